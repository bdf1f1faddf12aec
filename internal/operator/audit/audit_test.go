package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var testLayout = topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}}

type testShard struct {
	*testing.T
	state   *economy.State
	records *kv.Memory
	index   uint64
	version format.Version
	elapsed time.Duration
}

func newTestShard(t *testing.T, region topology.RegionID) *testShard {
	id, records := topology.NewShardID(region, 0), kv.NewMemory()
	records.Apply(economy.NewGenesis(id, testLayout, catalog.GetDefault()))
	state, err := economy.Load(id, records)
	if err != nil {
		t.Fatal(err)
	}
	return &testShard{T: t, state: state, records: records}
}

func (s *testShard) getTimestamp() hlc.Timestamp {
	return hlc.Timestamp(1e15 + s.index*1000).Add(s.elapsed)
}

// advanceTime applies an empty entry every minute, as a clock that does not jump would.
func (s *testShard) advanceTime(duration time.Duration) {
	for range duration / time.Minute {
		s.elapsed += time.Minute
		s.applyEntry(func(*economy.EntryBuilder) {})
	}
}

func (s *testShard) applyEntry(build func(*economy.EntryBuilder)) []command.Result {
	builder := economy.EntryBuilder{Version: s.version}
	var output economy.Output
	builder.Reset()
	build(&builder)
	s.index++
	s.state.Apply(s.index, builder.Finish(s.getTimestamp(), 0), &output)
	return output.Results
}

func (s *testShard) applyWrite(request *sunreachv1.WriteRequest) command.Result {
	request.IdempotencyKey = cmp.Or(request.IdempotencyKey, client.DeriveKey(s.getTimestamp().Time(), ""))
	translator := protocol.Translator{Layout: testLayout, Catalog: catalog.GetDefault(), Version: cmp.Or(s.version, format.Latest), HasOperatorToken: true}
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		s.Fatal(failure)
	}
	if s.version == format.Version1 {
		translated.IsVariantKnown, translated.OperatorRequest = false, nil // The first release had neither field.
	}
	var evidence []byte
	if lookUpKey := s.state.PrepareLookup(command.Peek(translated.Append(nil))); lookUpKey != nil {
		var err error
		if evidence, err = lookUpKey(s.records); err != nil {
			s.Fatal(err)
		}
	}
	result := s.applyEntry(func(builder *economy.EntryBuilder) { builder.AddCommand(translated.Append(nil), evidence) })[0]
	// A catalog update waits for the other shard.
	if result.Code != command.CodeOK && (result.Code != command.CodePending || request.GetUpdateCatalog() == nil) {
		s.Fatalf("request {%v} has code=%s", request, result.Code)
	}
	return result
}

func (s *testShard) mintAsset(player, asset string, quantity int64) command.Result {
	mint := &sunreachv1.Mint{Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: asset, Quantity: quantity}}}
	return s.applyWrite(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}})
}

// takeCheckpoint returns the shard's records as of now.
func (s *testShard) takeCheckpoint() *kv.Memory {
	s.records.Apply(s.state.TakeCheckpoint())
	return s.records.Clone()
}

func scanRecords(records *kv.Memory, visit func(key, value []byte) error) error {
	return kv.ScanRange(records, []byte{0}, []byte{math.MaxUint8}, visit)
}

// transferCheckpoints has both shards at each step of a transfer of 30 gold and a unique item.
type transferCheckpoints struct{ beforeDebit, debited, acknowledged, beforeCredit, credited *kv.Memory }

func runTransfer(t *testing.T) (steps transferCheckpoints) {
	east, west := newTestShard(t, 0), newTestShard(t, 1)
	for range 2000 { // These fill several ledger pages.
		east.mintAsset("east:1", "gold", 1)
	}
	serial := east.mintAsset("east:1", "sunblade", 1).Reference
	west.mintAsset("west:1", "gold", 5)
	steps.beforeDebit, steps.beforeCredit = east.takeCheckpoint(), west.takeCheckpoint()
	east.applyWrite(&sunreachv1.WriteRequest{Player: "east:1", Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{
		Recipient: "west:1", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 30}, {Asset: "sunblade", Quantity: 1, Serial: serial}},
	}}})
	steps.debited = east.takeCheckpoint()
	destination := west.state.GetShard()
	west.applyEntry(func(builder *economy.EntryBuilder) {
		builder.AddMessages(east.state.Outbox().Read(destination, outbox.LaneTransfer, 1, 1<<20))
	})
	east.applyEntry(func(builder *economy.EntryBuilder) { builder.AddAcknowledgement(destination, outbox.LaneTransfer, 1) })
	steps.credited, steps.acknowledged = west.takeCheckpoint(), east.takeCheckpoint()
	return steps
}

// runAudit audits one replica of the west shard and any number of the east shard.
func runAudit(t *testing.T, west *kv.Memory, eastReplicas ...*kv.Memory) *Report {
	return runAuditor(t, &Auditor{}, west, eastReplicas...)
}

func runAuditor(t *testing.T, auditor *Auditor, west *kv.Memory, eastReplicas ...*kv.Memory) *Report {
	for index, records := range append([]*kv.Memory{west}, eastReplicas...) {
		replica := Replica{Node: topology.NodeID(index), ReadRecords: func(visit func(key, value []byte) error) error { return scanRecords(records, visit) }}
		if index == 0 {
			replica.Shard = topology.NewShardID(1, 0)
		}
		if err := auditor.AddReplica(replica); err != nil {
			t.Fatal(err)
		}
	}
	report, err := auditor.Finish(testLayout, 0)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestEveryConsistentCutCountsATransferOnce(t *testing.T) {
	steps := runTransfer(t)
	for name, cut := range map[string]struct {
		east, west        *kv.Memory
		expectedInTransit int64
	}{
		"before":         {steps.beforeDebit, steps.beforeCredit, 0},
		"in transit":     {steps.debited, steps.beforeCredit, 30},
		"unacknowledged": {steps.debited, steps.credited, 0},
		"acknowledged":   {steps.acknowledged, steps.credited, 0},
	} {
		report := runAudit(t, cut.west, cut.east, cut.east)
		if gold := report.Assets[0]; report.ViolationCount != 0 || report.UniqueItemCount != 1 ||
			gold.InTransit.Int64() != cut.expectedInTransit || gold.Available.Int64() != 2005-cut.expectedInTransit {
			t.Errorf("%s: report = %+v", name, report)
		}
	}
}

func TestPlayersOfEveryPartAreCountedAndCompared(t *testing.T) {
	const playerCount = 5000
	filled := newTestShard(t, 0)
	for account := 1; account <= playerCount; account++ {
		filled.mintAsset(fmt.Sprint("east:", account), "gold", 2)
	}
	// The owner of a unique item belongs to the first part.
	filled.mintAsset("east:3000", "sunblade", 1)
	west, east := newTestShard(t, 1).takeCheckpoint(), filled.takeCheckpoint()
	report := runAudit(t, west, east, east)
	if report.ViolationCount != 0 || report.PlayerCount != playerCount || report.UniqueItemCount != 1 || report.Assets[0].Available.Int64() != 2*playerCount {
		t.Errorf("report = %+v, expected %d players with 2 gold each and one unique item", report, playerCount)
	}

	var deletion kv.Batch
	deletion.Delete(binary.BigEndian.AppendUint64([]byte{kv.SpaceState, 'p'}, playerCount))
	withoutLastPlayer := east.Clone()
	withoutLastPlayer.Apply(&deletion)
	if violations := runAudit(t, west, withoutLastPlayer).Violations; !strings.Contains(strings.Join(violations, "\n"), "account=5000: the inventory differs") {
		t.Errorf("violations = %q, expected the lost player", violations)
	}
}

// Only a shard's first replica is replayed, so the hash must cover every record that the checks read.
func TestLossOfAnyRecordOfAFurtherReplicaIsFound(t *testing.T) {
	steps := runTransfer(t)
	deletedCount := 0
	err := scanRecords(steps.debited, func(key, _ []byte) error {
		if !ledger.IsPageKey(key) && !economy.IsRowKey(key) {
			return nil
		}
		var deletion kv.Batch
		deletion.Delete(key)
		damaged := steps.debited.Clone()
		damaged.Apply(&deletion)
		deletedCount++
		if violations := runAudit(t, steps.beforeCredit, steps.debited, damaged).Violations; len(violations) != 1 || !strings.Contains(violations[0], "replicas differ") {
			t.Errorf("without key=%x: violations = %q, expected different replicas", key, violations)
		}
		return nil
	})
	if err != nil || deletedCount < 4 {
		t.Errorf("deleted %d records with error %v, expected pages, a player and totals", deletedCount, err)
	}
}

func TestHashOfStoredRecordsIsTheStateHash(t *testing.T) {
	east := newTestShard(t, 0)
	east.mintAsset("east:1", "sunblade", 1)
	if hash := runAudit(t, newTestShard(t, 1).takeCheckpoint(), east.takeCheckpoint()).Replicas[0].Hash; hash != fmt.Sprintf("%016x", east.state.GetHash()) {
		t.Errorf("hash=%s, expected %016x for a shard without a sealed ledger page", hash, east.state.GetHash())
	}
}

func TestPlantedDefectsAreFound(t *testing.T) {
	steps := runTransfer(t)
	withoutPage := steps.beforeDebit.Clone()
	var deletion kv.Batch
	// The player's record comes from a shard that minted one gold more.
	other, withWrongBalance := newTestShard(t, 1), steps.beforeCredit.Clone()
	other.mintAsset("west:1", "gold", 6)
	err := scanRecords(withoutPage, func(key, _ []byte) error {
		if ledger.IsPageKey(key) && deletion.SizeBytes() == 0 {
			deletion.Delete(key)
		}
		return nil
	})
	if withoutPage.Apply(&deletion); err != nil {
		t.Fatal(err)
	}
	err = scanRecords(other.takeCheckpoint(), func(key, value []byte) error {
		if bytes.HasPrefix(key, []byte{kv.SpaceState, 'p'}) {
			withWrongBalance.Set(key, value)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}

	for name, defect := range map[string]struct {
		report   *Report
		expected []string
	}{
		"lost credit":          {runAudit(t, steps.beforeCredit, steps.acknowledged), []string{"high_water_mark=0 is outside", "asset=gold: available=1975"}},
		"credit without debit": {runAudit(t, steps.credited, steps.beforeDebit), []string{"high_water_mark=1 is outside", "is in two locations", "available=2035"}},
		"diverged replica":     {runAudit(t, steps.beforeCredit, steps.beforeDebit, steps.debited), []string{"replicas differ"}},
		"lost ledger page":     {runAudit(t, steps.beforeCredit, withoutPage), []string{"the ledger has sequences", "the ledger sums to"}},
		"wrong balance":        {runAudit(t, withWrongBalance, steps.beforeDebit), []string{"the state holds 6, but the running totals give 5", "account=1: the inventory differs"}},
	} {
		for _, expected := range defect.expected {
			if !slices.ContainsFunc(defect.report.Violations, func(violation string) bool { return strings.Contains(violation, expected) }) {
				t.Errorf("%s: violations = %q, expected one containing %q", name, defect.report.Violations, expected)
			}
		}
	}
}
