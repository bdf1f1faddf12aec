package worker_test

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
)

type scanCounter struct {
	*kv.Memory
	scanCount int
}

func (s *scanCounter) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	s.scanCount++
	return s.Memory.Scan(lower, upper, visit)
}

func TestLeaderIndexesItsLedgerAndReleasesTheIndex(t *testing.T) {
	t.Parallel()
	const entryCount, mintsPerEntry, indexedCount = 50, 512, 48
	node := localtest.NewNode(localtest.NewWorld(), 1)
	store := &scanCounter{Memory: workertest.NewGenesis(node)}
	replica := workertest.Load(t, node, store)
	var mint command.Command
	if err := mint.Decode(replica.NewWrite(t, 1, workertest.MintGold).Command); err != nil {
		t.Fatal(err)
	}
	// Each ledger entry of account 1 is in another page.
	for range entryCount {
		replica.ApplyEntry(1, func(builder *economy.EntryBuilder) {
			for index := range uint64(mintsPerEntry) {
				mint.Key.Low, mint.Player.Account = mint.Key.Low+1, 1+index
				builder.AddCommand(mint.Append(nil), nil)
			}
		})
	}
	var batch *kv.Batch
	for replica.BeginCheckpoint(); batch == nil; {
		batch = replica.ContinueCheckpoint()
	}
	store.Apply(batch)
	replica.FinishCheckpoint()

	var set worker.Set
	set.Add(replica.Worker)
	runCycle := func(duration time.Duration) {
		localtest.AdvanceTime(node, duration)
		replica.ServeReads(&set)
		localtest.RunTasks(node)
	}
	readLedger := func() (scanCount int) {
		call := replica.NewPlayerRead()
		call.Query.Query = &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: call.Query.GetGetPlayer().GetPlayer()}}
		replica.AddRead(call)
		store.scanCount = 0
		runCycle(0)
		if replica.Router.RequireCodes(t, command.CodeOK); len(call.Response.GetLedgerEntryPage().GetEntries()) != entryCount {
			t.Fatalf("the response is %v, expected %d entries", call.Response, entryCount)
		}
		scanCount = store.scanCount
		runCycle(20 * time.Millisecond)
		return scanCount
	}
	leaveTerm := func(duration time.Duration) {
		replica.EndTerm(func(*rpc.Call) {})
		runCycle(duration)
		replica.BeginTerm()
	}
	replica.BeginTerm()
	firstCount := readLedger()
	for range 30 {
		readLedger()
	}
	leaveTerm(time.Minute)
	if scanCount := readLedger(); firstCount < indexedCount || scanCount > entryCount-indexedCount {
		t.Errorf("a page took scan_count=%d at first and %d later, expected %d fewer", firstCount, scanCount, indexedCount)
	}
	if leaveTerm(time.Hour); readLedger() != firstCount {
		t.Error("a follower has kept its index for an hour")
	}
}
