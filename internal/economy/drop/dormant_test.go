package drop_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
