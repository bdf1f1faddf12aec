package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// loseSouthEntries runs write on the isolated south shard, and then resumes that shard from before write.
func loseSouthEntries(w *economytest.World, write func()) {
	south, checkpoint := w.ByID[economytest.SouthShard], kv.NewMemory()
	w.HealNetwork()
	records := w.CopyRecords(south, false)
	checkpoint.Apply(records)
	mark, err := economy.MarkResumed(south.ID, checkpoint, south.Leader.State.GetTimestamp())
	economytest.RequireNoError(w.T, err)
	w.IsolateRegion(2, true)
	write()
	w.Now, w.Packets = w.Now.Add(time.Second), nil
	w.InstallRecords(south, records, mark)
	w.CommitEntry(south)
	w.HealNetwork()
	w.AdvanceWithEntries(3 * time.Second)
	w.RequireReload()
}

func runWithAndWithoutEarlierRestore(t *testing.T, body func(t *testing.T, w *economytest.World)) {
	t.Helper()
	for _, wasRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("wasRestored=", wasRestored), func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			if wasRestored {
				w.BackUp()()
				w.AdvanceWithEntries(3 * time.Second)
			}
			body(t, w)
		})
	}
}

func TestResumedShardIssuesNoSerialTwice(t *testing.T) {
	t.Parallel()
	runWithAndWithoutEarlierRestore(t, func(t *testing.T, w *economytest.World) {
		buyer, id := w.AddPlayer(economytest.SouthShard, 1000), w.CreateDrop("regions: 'south' stock_count: 3")
		var lostSerial uint64
		loseSouthEntries(w, func() { lostSerial = buyDropCopy(w, buyer, id) })
		economytest.RequireEqual(t, "the serial was issued before", buyDropCopy(w, buyer, id) == lostSerial, false)
		laterID := w.CreateDrop("regions: 'south' stock_count: 3")
		economytest.RequireEqual(t, "serial of a drop created afterwards", buyDropCopy(w, buyer, laterID), w.GetDrop(laterID).GetFirstSerial())
	})
}

func TestCopyDonatedByResumedShardGetsNewSerial(t *testing.T) {
	t.Parallel()
	runWithAndWithoutEarlierRestore(t, func(t *testing.T, w *economytest.World) {
		const stockCount = 6
		buyer, id := w.AddPlayer(economytest.SouthShard, 1000), w.CreateDrop(fmt.Sprint("stock_count: ", stockCount))
		isIssued := map[uint64]bool{}
		loseSouthEntries(w, func() { isIssued[buyDropCopy(w, buyer, id)] = true })
		for range stockCount {
			serial := buyDropCopy(w, w.AddPlayer(topology.NewShardID(1, 0), 1000), id)
			economytest.RequireEqual(t, fmt.Sprintf("serial=%d was issued before", serial), isIssued[serial], false)
			isIssued[serial] = true
			w.RequireReload()
		}
	})
}
