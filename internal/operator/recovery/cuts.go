package recovery

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// cutTolerance is how far apart the archived logs of a region's shards may end and still share one cut.
// Busy shards that fail together depend on each other's last entries, and a shared cut saves replaying them again.
const cutTolerance = 200 * time.Millisecond

// ShardCut is how far a lost shard is restored.
type ShardCut struct {
	Shard topology.ShardID
	// Timestamp is the latest of a restored entry, and ArchivedEnd that of an archived one.
	Timestamp, ArchivedEnd hlc.Timestamp
	// chain reaches Timestamp.
	chain *archive.Chain
}

// PlanCuts returns a cut near the end of each of chains, which are the shards' latest.
func PlanCuts(chains []*archive.Chain) []ShardCut {
	ends := map[topology.RegionID][]hlc.Timestamp{}
	for _, chain := range chains {
		ends[chain.Shard.Region()] = append(ends[chain.Shard.Region()], chain.End.Timestamp)
	}
	var cuts []ShardCut
	for _, chain := range chains {
		var shared hlc.Timestamp
		for _, end := range slices.Sorted(slices.Values(ends[chain.Shard.Region()])) {
			if end <= chain.End.Timestamp && end > shared.Add(cutTolerance) {
				shared = end
			}
		}
		cuts = append(cuts, ShardCut{Shard: chain.Shard, Timestamp: max(shared, chain.Checkpoint.Timestamp), ArchivedEnd: chain.End.Timestamp, chain: chain})
	}
	return cuts
}

// FindLimit returns the earliest timestamp among cuts[index] and the cuts of its region that omit an entry on which it depends.
// No entry up to that limit depends on an omitted one, because an entry is later than its dependencies.
func FindLimit(cuts []ShardCut, index int, dependsOnMissingEntries func(otherIndex int) bool) hlc.Timestamp {
	limit := cuts[index].Timestamp
	for otherIndex, other := range cuts {
		if other.Shard.Region() == cuts[index].Shard.Region() && other.Timestamp < limit && dependsOnMissingEntries(otherIndex) {
			limit = other.Timestamp
		}
	}
	return limit
}
