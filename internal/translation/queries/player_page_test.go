package queries

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const testPlayer = "europe:1"

var testLayout = topology.Layout{{Name: "europe", ShardCount: 1}}

// testShard is the only shard of a world.
type testShard struct {
	t       *testing.T
	version format.Version
	now     hlc.Timestamp
	store   *kv.Memory
	state   *economy.State
}

func newTestShard(t *testing.T, version format.Version) *testShard {
	s := &testShard{t: t, version: version, now: 1_800_000_000_000_000, store: kv.NewMemory()}
	s.store.Apply(economy.NewGenesis(0, testLayout, catalog.GetDefault()))
	var err error
	if s.state, err = economy.Load(0, s.store); err != nil {
		t.Fatal(err)
	}
	s.applyEntry(&economy.EntryBuilder{})
	return s
}

func (s *testShard) applyEntry(builder *economy.EntryBuilder) (output economy.Output) {
	s.now, builder.Version = s.now+1000, s.version
	s.state.Apply(0, builder.Finish(s.now, 0), &output)
	return output
}

// grantItems mints with an operator's token, which a command of format.Version1 does not show.
func (s *testShard) grantItems(count int64) {
	s.t.Helper()
	translator := protocol.Translator{Layout: testLayout, Catalog: catalog.GetDefault(), HasOperatorToken: s.version > format.Version1}
	translated, failure := translator.TranslateWrite(&sunreachv1.WriteRequest{
		Player: testPlayer, IdempotencyKey: client.DeriveKey(s.now.Time(), fmt.Sprint(s.now)),
		Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "case_77", Amounts: []*sunreachv1.Amount{{Asset: "sunblade", Quantity: count}}}},
	})
	if failure != nil {
		s.t.Fatal(failure)
	}
	var builder economy.EntryBuilder
	builder.AddCommand(translated.Append(nil), nil)
	if code := s.applyEntry(&builder).Results[0].Code; code != command.CodeOK {
		s.t.Fatalf("the mint has code=%s, expected ok", code)
	}
}

func (s *testShard) queryPage(pageToken string) *sunreachv1.ReadResponse {
	response, _ := NewReader(s.state).Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{
		GetPlayer: &sunreachv1.GetPlayerRequest{Player: testPlayer, PageSize: 1, PageToken: pageToken},
	}})
	return response
}

func (s *testShard) requirePage(pageToken string, isChangeExpected bool) (nextPageToken string) {
	s.t.Helper()
	response := s.queryPage(pageToken)
	if response.GetPlayer() == nil || response.GetPlayer().GetChangedSinceFirstPage() != isChangeExpected {
		s.t.Fatalf("page_token=%q has response {%v}, expected changed_since_first_page=%t", pageToken, response, isChangeExpected)
	}
	return response.GetPlayer().GetNextPageToken()
}

func TestEveryPageAfterAChangeOfThePlayerIsMarked(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, format.Latest)
	s.grantItems(3)
	token := s.requirePage(s.requirePage("", false), false)
	s.grantItems(1)
	if token = s.requirePage(s.requirePage(token, true), true); token != "" {
		t.Errorf("the last page has next_page_token=%q, expected none", token)
	}
	s.requirePage(s.requirePage("", false), false)
}

func TestPageTokenOfVersion3HasNoVersionAndWorksAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, format.Version3)
	s.grantItems(3)
	token := s.requirePage("", false)
	if strings.Trim(token, "0123456789.") != "" {
		t.Fatalf("next_page_token=%q, expected only the digits and periods that the binary of version 3 accepts", token)
	}
	s.version = format.Latest
	s.grantItems(1)
	s.requirePage(s.requirePage(token, false), false)
}

func TestPageTokenWithAnInvalidVersionIsRefused(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, format.Latest)
	s.grantItems(1)
	for _, token := range []string{"v1", "5v", "5vx", "5v1v1", "5v-1"} {
		if code := s.queryPage(token).GetError().GetCode(); code != "invalid_argument" {
			t.Errorf("page_token=%q has code=%q, expected invalid_argument", token, code)
		}
	}
}

// The server hides a reason from a player token if it is marked, or if the trail has an action with its timestamp.
func TestGrantOfAnOperatorHasAMarkedReason(t *testing.T) {
	t.Parallel()
	checkMark := func(version format.Version) error {
		s := newTestShard(t, version)
		s.grantItems(1)
		_, readStore := NewReader(s.state).Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{
			ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: testPlayer},
		}})
		response, err := readStore(s.store)
		if err != nil {
			t.Fatal(err)
		}
		trail, err := NewReader(s.state).queryOperatorActions(&sunreachv1.ListOperatorActionsRequest{})(s.store)
		if err != nil {
			t.Fatal(err)
		}
		entry, actions := response.GetLedgerEntryPage().GetEntries()[0], trail.GetOperatorActionPage().GetActions()
		if !entry.GetHasOperatorReason() && (version >= format.Version4 || len(actions) == 0 || actions[0].GetTimestamp() != entry.GetTimestamp()) {
			return errors.New("the entry lacks has_operator_reason, and no action replaces that")
		}
		return nil
	}
	if err := errors.Join(checkMark(format.Latest), checkMark(format.Version3), checkMark(format.Version2)); err != nil {
		t.Error(err)
	}
	expectedfailure.Require(t, "defaults-5", checkMark(format.Version1))
}

// testing.AllocsPerRun counts the whole process, so this test is not parallel.
func TestEncodedInventoryAllocatesNothing(t *testing.T) {
	s := newTestShard(t, format.Latest)
	s.grantItems(3)
	reader := NewReader(s.state)
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: testPlayer, PageSize: 2}}}
	var encoded []byte
	if count := testing.AllocsPerRun(1000, func() { encoded, _, _ = reader.AppendResponse(encoded[:0], request) }); count != 0 || len(encoded) == 0 {
		t.Errorf("allocation_count=%v size_bytes=%d, expected a response without an allocation", count, len(encoded))
	}
}
