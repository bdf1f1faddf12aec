package divergence

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// Positions show a loss only to a shard that has had a message since. So while a cell changes, each
// of its shards sends checksum probes, messages without effect, to its verifier shards. An idle shard does
// too, or it would pass on what it gets from a forked shard of its cell. A probe is no change, so an idle world sends none.

// probeInterval is the least time between two probes to one verifier shard.
const probeInterval = time.Second

type checksumProbes struct {
	// probedChanges has, by verifier shard, the timestamp of the cell's last change before its last probe. probedChangeAt is at most their minimum.
	probedChanges  map[topology.ShardID]hlc.Timestamp
	probedChangeAt hlc.Timestamp
	nextProbeAt    time.Duration
}

// listVerifierShards returns one shard of each other region, and one of the next cell of shard's own region.
func listVerifierShards(world *topology.World, shard topology.ShardID) (verifiers []topology.ShardID) {
	for index, region := range world.Regions {
		if id := topology.RegionID(index); id != shard.Region() {
			verifiers = append(verifiers, topology.NewShardID(id, shard.Index()%region.ShardCount))
		}
	}
	ownIndex := slices.IndexFunc(world.Cells, func(cell topology.Cell) bool { return slices.Contains(cell.Shards, shard) })
	for offset := 1; offset < len(world.Cells); offset++ {
		if cell := &world.Cells[(ownIndex+offset)%len(world.Cells)]; cell.Region == shard.Region() && len(cell.Shards) > 0 {
			return append(verifiers, cell.Shards[shard.Index()%len(cell.Shards)])
		}
	}
	return verifiers
}

// addChecksumProbes adds a probe for each verifier shard that has had none since the cell's last change. A channel
// with unacknowledged messages gets none, which bounds the probes that wait for a heal.
func (c *Check) addChecksumProbes(builder *economy.EntryBuilder) {
	probes := &c.leadership.probes
	if c.node.Now < probes.nextProbeAt {
		return
	}
	var changedAt hlc.Timestamp
	for _, check := range c.detector.checks {
		changedAt = max(changedAt, check.replica.GetProgress().GetChangeTimestamp())
	}
	if changedAt <= probes.probedChangeAt {
		return
	}
	probes.nextProbeAt = c.node.Now + probeInterval
	isComplete := true
	for _, verifier := range listVerifierShards(c.node.World, c.shard) {
		switch acknowledged, last := c.replica.GetState().Outbox().GetRange(verifier, outbox.LaneMarket); {
		case probes.probedChanges[verifier] >= changedAt:
		case acknowledged < last || c.node.Unreachable.Contains(verifier.Region()):
			isComplete = false
		default:
			builder.AddChecksumProbe(verifier)
			probes.probedChanges[verifier] = changedAt
		}
	}
	if isComplete {
		probes.probedChangeAt = changedAt
	}
}
