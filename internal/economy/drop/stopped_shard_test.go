package drop_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// blockLinks delays by an hour the packets between two different shards for which isBlocked is true in either direction.
func blockLinks(w *economytest.World, isBlocked func(first, second topology.ShardID) bool) {
	w.GetDelay = func(source, destination topology.ShardID) time.Duration {
		if source != destination && (isBlocked(source, destination) || isBlocked(destination, source)) {
			return time.Hour
		}
		return 0
	}
}

func TestAnyShardStopsADropWithoutTheFirstShardOfItsRegion(t *testing.T) {
	t.Parallel()
	for action, expectedCode := range map[string]string{"PAUSE": "drop_paused", "CLOSE": "drop_closed", "CANCEL": "drop_closed"} {
		w := economytest.NewCheckedWorld(t)
		id, operator, buyer := w.CreateDrop("stock_count: 30"), w.AddPlayer(topology.NewShardID(0, 1), 0), w.AddPlayer(topology.NewShardID(0, 2), 100)
		blockLinks(w, func(first, _ topology.ShardID) bool { return first == 0 })
		operatorShard := w.ByID[topology.NewShardID(0, 1)]
		economytest.RequireEqual(t, "the control shard is probed", slices.Contains(operatorShard.Leader.State.ListWatchedShards(), 0), true)
		operatorShard.Builder.AddStalledShard(0)
		key := w.QueueWrite(operator, w.NewKey(), economytest.ControlDropFormat, id, action)
		w.RunUntilIdle()
		w.AdvanceWithEntries(6 * time.Second)
		w.RequireCode(key, "ok")
		w.RequireWrite(expectedCode, buyer, economytest.BuyDropFormat, id)
		for shard, expectedCount := range map[topology.ShardID]int{0: 0, topology.NewShardID(0, 1): 1} {
			response, _ := w.ByID[shard].Leader.Reader.Query(queries.BuildDropPhasesRequest(id+1000, id))
			views := response.GetDropPage().GetDrops()
			if len(views) != expectedCount || expectedCount > 0 && (views[0].GetDropId() != id || views[0].GetShardPhaseChangedAt() == 0 || views[0].GetControlVersion() == 0) {
				t.Errorf("action=%s: shard %s has the phases {%v}, expected %d with a control", action, shard, response, expectedCount)
			}
		}
		w.EndDelays()
	}
}

func TestControlsAreRelayedWithoutTheFirstShardOfARegion(t *testing.T) {
	t.Parallel()
	for _, isSwitch := range []bool{false, true} {
		w := economytest.NewCheckedWorld(t)
		id, buyer := w.CreateDrop("stock_count: 30"), w.AddPlayer(economytest.SouthShard, 100)
		blockLinks(w, func(first, second topology.ShardID) bool {
			return first == topology.NewShardID(1, 0) || first.Region() == 0 && second == economytest.SouthShard
		})
		expectedCode := "drop_closed"
		if isSwitch {
			expectedCode = "feature_disabled"
			w.QueueWrite(economytest.Operator, w.NewKey(), economytest.SwitchFormat, false)
		} else {
			w.QueueWrite(economytest.Operator, w.NewKey(), economytest.ControlDropFormat, id, "CANCEL")
		}
		w.RunUntilIdle()
		w.RequireWrite(expectedCode, buyer, economytest.BuyDropFormat, id)
		w.EndDelays()
	}
}
