package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
)

// addedShard is the first shard of the region that a script adds.
var addedShard = topology.NewShardID(2, 0)

func (s *script) getLeaderState(shard topology.ShardID) *economy.State {
	if leader := s.findLeader(shard); leader != nil {
		return leader.process.engine.GetState(shard)
	}
	return nil
}

func TestAddedRegionServesOnlyWithEveryEarlierDrop(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		const dropCount = 1100 // They take at least three entries.
		for range dropCount {
			s.beginWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:1 stock_count:1}`)
		}
		s.awaitRecovery()
		s.startRegionAddition(s.requests)
		s.runUntil(s.now+recoveryTimeout, func() bool {
			state := s.getLeaderState(s.shard)
			return state != nil && len(state.GetLayout()) == 3
		})
		s.restartAllAfterPowerLoss()
		s.requireWithin(recoveryTimeout, "the addition", func() string {
			if state := s.getLeaderState(addedShard); state == nil || state.IsJoining() {
				return "the added shard does not serve"
			}
			return ""
		})
		if count := len(s.getLeaderState(addedShard).GetView().Drops.ListIDs()); count != dropCount {
			s.failRun("the added shard serves with drop_count=%d, expected %d", count, dropCount)
		}
	}))
}

// A shard stops at a part or a revision whose predecessor it has missed.
func TestRegionThatIsAddedBetweenThePartsOfACatalogGetsEveryRevision(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		const updateCount = 4
		var sendUpdate func(revision int)
		sendUpdate = func(revision int) {
			var assets strings.Builder
			for index := range 4000 {
				fmt.Fprintf(&assets, `{ id = %d, name = "item%d", display_name = "Season %d", kind = "stackable" },`, 100_000+index*100, index, revision)
			}
			file := strings.Replace(string(s.catalogFile), "assets = [", "assets = ["+assets.String(), 1)
			s.startWrite(write{request: s.newRequest("", `update_catalog{catalog_toml:%q}`, file), done: func(*sunreachv1.WriteResponse) {
				if revision < updateCount {
					sendUpdate(revision + 1)
				}
			}})
		}
		sendUpdate(1)
		s.runFor(50 * time.Millisecond)
		s.startRegionAddition(s.requests)
		s.awaitRecovery()
		if revision := s.getLeaderState(addedShard).GetCatalog().GetRevision(); revision != updateCount {
			s.failRun("the added shard has catalog revision=%d, expected %d", revision, updateCount)
		}
	})
}
