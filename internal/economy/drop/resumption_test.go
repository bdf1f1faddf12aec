package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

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
		w.LoseSouthEntries(func() { lostSerial = buyDropCopy(w, buyer, id) })
		economytest.RequireEqual(t, "the serial was issued before", buyDropCopy(w, buyer, id) == lostSerial, false)
		laterID := w.CreateDrop("regions: 'south' stock_count: 3")
		economytest.RequireEqual(t, "serial of a drop created afterwards", buyDropCopy(w, buyer, laterID), w.GetDrop(laterID).GetFirstSerial())
	})
}

func TestResumedShardRenewsSerialsOfADropThatIsDatedAfterItsRestore(t *testing.T) {
	t.Parallel()
	const offset = 20 * time.Second
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.CellTimeOffsets[0] = offset
	w.AcceptClocks(w.Now)
	buyer, id := w.AddPlayer(economytest.SouthShard, 1000), w.CreateDrop("regions: 'south' stock_count: 3")
	var lostSerial uint64
	w.LoseSouthEntries(func() {
		w.AdvanceWithEntries(offset)
		lostSerial = buyDropCopy(w, buyer, id)
		w.CellTimeOffsets[economytest.SouthShard.Region()] = -offset / 2 // The new cell's clock is behind the lost one's.
	})
	w.AdvanceWithEntries(offset)
	economytest.RequireEqual(t, "the serial was issued before", buyDropCopy(w, buyer, id) == lostSerial, false)
}

func TestResumedShardWithAFastClockKeepsTheSerialsOfALaterDrop(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	buyer := w.AddPlayer(economytest.SouthShard, 1000)
	w.LoseSouthEntries(func() { w.CellTimeOffsets[economytest.SouthShard.Region()] = 20 * time.Second })
	id := w.CreateDrop("regions: 'south' stock_count: 3")
	economytest.RequireEqual(t, "serial", buyDropCopy(w, buyer, id), w.GetDrop(id).GetFirstSerial())
}

func TestCopyDonatedByResumedShardGetsNewSerial(t *testing.T) {
	t.Parallel()
	runWithAndWithoutEarlierRestore(t, func(t *testing.T, w *economytest.World) {
		const stockCount = 6
		buyer, id := w.AddPlayer(economytest.SouthShard, 1000), w.CreateDrop(fmt.Sprint("stock_count: ", stockCount))
		isIssued := map[uint64]bool{}
		w.LoseSouthEntries(func() { isIssued[buyDropCopy(w, buyer, id)] = true })
		for range stockCount {
			serial := buyDropCopy(w, w.AddPlayer(topology.NewShardID(1, 0), 1000), id)
			economytest.RequireEqual(t, fmt.Sprintf("serial=%d was issued before", serial), isIssued[serial], false)
			isIssued[serial] = true
			w.RequireReload()
		}
	})
}
