package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// encodeOperatorWrite returns the command that a node with the current catalog makes of an operator's request.
func (w *world) encodeOperatorWrite(key, text string) *command.Command {
	w.t.Helper()
	request := &sunreachv1.WriteRequest{}
	requireNoError(w.t, prototext.Unmarshal([]byte(text), request))
	request.IdempotencyKey = key
	translator := protocol.Translator{Layout: w.layout, Catalog: w.shards[0].leader.state.GetCatalog(), Version: format.Latest, HasOperatorToken: true}
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		w.t.Fatal(failure)
	}
	translated.Caller = []byte("support-7")
	return translated
}

func (w *world) requireOperatorWrite(expectedCode string, request *command.Command) command.Result {
	w.t.Helper()
	w.queueCommand(request)
	w.runUntilIdle()
	w.requireCode(request.Key, expectedCode)
	return w.results[request.Key]
}

// requireTrail pages through the trail of the only shard of the first region.
func (w *world) requireTrail(expected ...string) (actions []*sunreachv1.OperatorAction) {
	w.t.Helper()
	leader, query := &w.shards[0].leader, &sunreachv1.ListOperatorActionsRequest{PageSize: 2}
	var summaries []string
	for isFirst := true; isFirst || query.PageToken != ""; isFirst = false {
		_, readDisk := leader.reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListOperatorActions{ListOperatorActions: query}})
		response, err := readDisk(leader.store)
		requireNoError(w.t, err)
		actions, query.PageToken = append(actions, response.GetOperatorActionPage().GetActions()...), response.GetOperatorActionPage().GetNextPageToken()
	}
	for _, action := range actions {
		outcome := strings.TrimPrefix(action.GetResponse().GetOutcome().String(), "OUTCOME_")
		summaries = append(summaries, strings.TrimSpace(fmt.Sprintln(action.GetOperation(), action.GetPlayer(), outcome, action.GetResponse().GetError().GetCode())))
		requireEqual(w.t, "caller", action.GetCaller(), "support-7")
	}
	requireEqual(w.t, "trail", strings.Join(summaries, "; "), strings.Join(expected, "; "))
	return actions
}

func TestOperatorTrailIsCompleteAndPermanent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}}, 1)
	w.mintAsset("east:5", "gold", 1) // A game server's mint is no action.
	grant := w.encodeOperatorWrite(w.newKey(), "player: 'east:5' mint {reason: 'support' amounts {asset: 'gold' quantity: 77}}")
	w.requireOperatorWrite("ok", grant)
	w.requireOperatorWrite("ok", grant)
	w.requireOperatorWrite("player_not_found", w.encodeOperatorWrite(w.newKey(), "player: 'east:6' freeze_player {frozen: true}"))
	w.restartLeaders()
	w.requireOperatorWrite("ok", w.encodeOperatorWrite(w.newKey(), "player: 'east:9' "+fmt.Sprintf(tradingSwitchFormat, true)))
	w.isolateRegion(1, false)
	w.requireOperatorWrite("pending", w.encodeOperatorWrite(w.newKey(), fmt.Sprintf("remove_listing {listing_id: %d}", topology.NewObjectID(topology.NewShardID(1, 0), 7))))
	decided := []string{"set_switch east:9 OK", "freeze_player east:6 REJECTED player_not_found", "mint east:5 OK"}
	for range 2 {
		w.requireTrail(append([]string{"remove_listing east:0 PENDING"}, decided...)...)
		w.restartLeaders()
	}
	w.healNetwork()
	requireEqual(t, "ledger entry", string(w.getLastLedgerEntry().Reason), "remove_listing rejected=listing_not_found")
	for range 3 {
		actions := w.requireTrail(append([]string{"remove_listing east:0 REJECTED listing_not_found"}, decided...)...)
		requireEqual(t, "granted quantity", actions[3].GetRequest().GetMint().GetAmounts()[0].GetQuantity(), 77)
		w.advanceTime(400 * 24 * time.Hour)
		w.mintAsset("east:5", "gold", 1)
		w.restartLeaders()
	}
	if firstSequence, _ := w.shards[0].leader.state.Ledger().GetRange(); firstSequence == 1 {
		t.Fatal("the ledger has pruned nothing")
	}
}

func TestShardDecidesWhetherCatalogUpdateResetsOrPrunes(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	encodeUpdate := func(key, addition, fields string) *command.Command {
		return w.encodeOperatorWrite(key, fmt.Sprintf("update_catalog {catalog_toml: %q %s}", testCatalog+addition, fields))
	}
	// A node translates all of them before the first is applied.
	firstKey, secondKey := w.newKey(), w.newKey()
	first, longer := encodeUpdate(firstKey, "", ""), encodeUpdate(w.newKey(), "[retention]\nledger = '2000h'", "")
	omitting, shorter := encodeUpdate(w.newKey(), "", "confirm_pruning: true"), encodeUpdate(secondKey, "[retention]\nledger = '1000h'", "")
	original := w.requireOperatorWrite("ok", first)
	w.requireOperatorWrite("ok", longer)
	w.requireOperatorWrite("invalid_argument", omitting)
	rejection := w.requireOperatorWrite("invalid_argument", shorter)
	assets := w.shards[0].leader.state.GetCatalog()
	requireEqual(t, "retention", assets.GetRules().LedgerRetention, 2000*time.Hour)
	if message := protocol.BuildResultError(&rejection, w.layout, assets).GetMessage(); !strings.Contains(message, "older history (retention.ledger)") {
		t.Errorf("message = %q, expected the change", message)
	}
	requireEqual(t, "result of a retry", w.requireOperatorWrite("ok", encodeUpdate(firstKey, "", "")), original)
	w.requireOperatorWrite("ok", encodeUpdate(w.newKey(), "[retention]\nledger = '1000h'", "confirm_pruning: true"))
	// It would pass now, but an operator who has seen it fail must not find it applied later.
	delayed := w.requireOperatorWrite("invalid_argument", shorter)
	requireEqual(t, "outcome of a delayed attempt", delayed.GetOutcome(), command.OutcomeRejected)
}
