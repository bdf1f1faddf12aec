package drop_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestFinishedDropsBecomeDormantAndKeepTheirAnswers(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	cancelled, open := w.CreateDrop("stock_count: 1 "+economytest.DropAuctionTerms), w.CreateDrop("stock_count: 1")
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, cancelled, "CANCEL")
	w.AdvanceWithEntries(3 * time.Second)
	auctions := w.SendQuery("get_drop {drop_id: %d}", cancelled).GetDrop().GetAuctionListingIds()
	for _, shard := range w.Shards {
		state := shard.Leader.State
		drops, hash := state.GetView().Drops, state.GetHash()
		state.BeginCheckpoint()
		economytest.FinishCheckpoint(state, shard.Leader.Store)
		if active := drops.ListActiveIDs(); !slices.Equal(active, []uint64{open}) {
			t.Fatalf("shard=%s has the active drops %v, expected only the open one, %d", shard.ID, active, open)
		}
		economytest.RequireEqual(t, "hash with a dormant drop", state.GetHash(), hash)
		economytest.RequireEqual(t, "all drops", fmt.Sprint(drops.ListIDs()), fmt.Sprint([]uint64{cancelled, open}))
		economytest.RequireEqual(t, "drop of an unused auction ID", drops.FindDropID(auctions[len(auctions)-1]+2), 0)
		economytest.RequireEqual(t, "drop of the last auction", drops.FindDropID(auctions[len(auctions)-1]), cancelled)
		economytest.RequireEqual(t, "hash after the lookup", state.GetHash(), hash)
	}
}

// BenchmarkDormantDrop reports the heap that a shard keeps for a cancelled drop with 50 auctions.
func BenchmarkDormantDrop(b *testing.B) {
	const dropCount = 500
	w := economytest.NewWorld(b, economytest.DefaultLayout, 1)
	shard := w.ByID[economytest.SouthShard]
	measureLoadedHeap := func() float64 {
		w.RestartLeaders()
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		loaded, err := economy.Load(shard.ID, shard.Leader.Store)
		economytest.RequireNoError(b, err)
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(loaded)
		return float64(after.HeapAlloc) - float64(before.HeapAlloc)
	}
	emptySizeBytes := measureLoadedHeap()
	for range dropCount {
		id := w.CreateDrop("stock_count: 1 auction_count: 50 auction {starting_bid: 1} auction_duration_ms: 60000")
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CANCEL")
	}
	for b.Loop() {
		b.ReportMetric((measureLoadedHeap()-emptySizeBytes)/dropCount, "B/drop")
	}
}
