package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// The west counts the south's early waiters for its sold_out, so they must keep their claims after the postponement.
func TestSoldOutThatCountsTheWaitersOfAMissedPostponementIsTrue(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop(fmt.Sprintf("stock_count: 6 opens_at: %d", w.Now.Add(10*time.Second)))
	queueBuys := func(shard topology.ShardID, count int) (keys []command.KeyID) {
		for range count {
			keys = append(keys, w.QueueWrite(w.AddPlayer(shard, 100), w.NewKey(), economytest.BuyDropFormat, id))
		}
		w.RunUntilIdle()
		return keys
	}
	west, south := economytest.WestShard.Region(), economytest.SouthShard.Region()
	w.IsolateRegion(0, false)
	w.QueueWrite(economytest.Operator, w.NewKey(), economytest.RescheduleFormat, id, w.Now.Add(time.Minute))
	w.AdvanceWithEntries(10 * time.Second)
	southKeys := queueBuys(economytest.SouthShard, 4)

	w.RestoreLinks()
	w.IsolateRegion(west, false)
	w.AdvanceWithEntries(time.Second)
	economytest.RequireEqual(t, "opens_at in the south is ahead", w.GetShardView(topology.NewShardID(south, 0), id).GetTerms().GetOpensAt() > int64(w.Now), true)
	westKeys := queueBuys(economytest.WestShard, 3)

	w.HealNetwork()
	w.AdvanceWithEntries(time.Minute)
	economytest.RequireEqual(t, "codes and sold_count", fmt.Sprintf("south %s, west %s, sold_count=%d", w.CountCodes(southKeys), w.CountCodes(westKeys), w.GetDrop(id).GetSoldCount()),
		"south ok:4, west ok:2 sold_out:1, sold_count=6")
}
