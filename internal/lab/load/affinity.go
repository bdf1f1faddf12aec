package load

import (
	"fmt"
	"math/rand/v2"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// With Config.HasPartAffinity, every part of a region goes through all arrivals
// of a traffic that has findShard, and sends those of its own cells. The player
// of an arrival depends only on its index, so the merged traffic is unchanged.

func (g *Generator) checkAffinity() error {
	for region, parts := range g.config.RegionParts {
		if g.config.HasPartAffinity && g.cellCounts[region] < len(parts) {
			return fmt.Errorf("part affinity needs a cell for each part, but region %s has %d cells for %d parts", g.layout[region].Name, g.cellCounts[region], len(parts))
		}
	}
	return nil
}

// ownsShard reports whether, of the parts of the worker's region, this one sends to shard.
func (w *worker) ownsShard(shard topology.ShardID) bool {
	parts := w.config.RegionParts[w.region]
	return parts[w.cellIndexes[shard]%len(parts)] == w.config.PartIndex
}

// routeByPlayer sets findShard for a traffic whose requests go to their player's shard.
func (t *traffic) routeByPlayer(getPlayer func(w *worker, index int) topology.PlayerID) {
	t.findShard = func(w *worker, index int) topology.ShardID {
		return w.layout.GetShardMap().GetPlayerShard(getPlayer(w, index))
	}
}

// getIndexedRandom returns values that depend only on seed and index, until its next call.
func (w *worker) getIndexedRandom(seed uint64, index int) *rand.Rand {
	if w.indexedRandom == nil {
		w.indexedRandom = rand.New(&w.indexed)
	}
	// Multiplying spreads consecutive indexes over the generator's state.
	w.indexed.Seed(seed, uint64(index)*0x9e3779b97f4a7c15)
	return w.indexedRandom
}

// drawPartListing is drawListing, within this part's cells if it has affinity and finds one.
func (w *worker) drawPartListing(region *regionPlan, isAuction bool) uint64 {
	const maxDrawCount = 256
	listingID := w.drawListing(region, isAuction)
	if !w.config.HasPartAffinity || region.id != w.region {
		return listingID
	}
	for drawCount := 1; listingID != 0 && !w.ownsShard(w.layout.GetShardMap().GetObjectShard(listingID)) && drawCount < maxDrawCount; drawCount++ {
		listingID = w.drawListing(region, isAuction)
	}
	return listingID
}
