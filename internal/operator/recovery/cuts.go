package recovery

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// ShardCut is how far a lost shard is restored.
type ShardCut struct {
	Shard topology.ShardID
	// Timestamp is the latest of a restored entry, and ArchivedEnd that of an archived one.
	Timestamp, ArchivedEnd hlc.Timestamp
}

// ReplayFunc replays each shard whose element of traces is not nil up to its cut, and records that trace.
// It may lower the cut, where the archive has a gap.
type ReplayFunc func(cuts []ShardCut, traces []*ChannelTrace) error

// SelectCuts lowers cuts to the greatest at which no shard depends on an entry that another of them omits. Every other
// such set of cuts is at or below those, so if the surviving shards depend on more, no restore is possible.
// The last replay of each shard is at its final cut. That is its first or second, unless the cut precedes a checkpoint.
func SelectCuts(cuts []ShardCut, replay ReplayFunc) error {
	var shards []topology.ShardID
	for _, cut := range cuts {
		shards = append(shards, cut.Shard)
	}
	traces := make([]*ChannelTrace, len(cuts))
	for slices.Contains(traces, nil) {
		// An entry is later than all that it depends on, so no cut falls below the earliest.
		earliest := slices.MinFunc(cuts, func(left, right ShardCut) int { return cmp.Compare(left.Timestamp, right.Timestamp) }).Timestamp
		requested := make([]*ChannelTrace, len(cuts))
		for index := range traces {
			if traces[index] == nil {
				traces[index] = newChannelTrace(shards[index], shards, earliest)
				requested[index] = traces[index]
			}
		}
		if err := replay(cuts, requested); err != nil {
			return err
		}
		replayed := slices.Clone(cuts)
		lowerCuts(cuts, traces)
		for index := range cuts {
			if cuts[index] != replayed[index] {
				traces[index] = nil
			}
		}
	}
	return nil
}

// lowerCuts ends each cut before the shard's first entry that depends on an omitted one, which can omit what a third depends on.
func lowerCuts(cuts []ShardCut, traces []*ChannelTrace) {
	for isLowered := true; isLowered; {
		isLowered = false
		for index, trace := range traces {
			for otherIndex, other := range traces {
				// A dependent entry at or before the other cut means a forked log, which no cut repairs and the verification refuses.
				otherCut := cuts[otherIndex].Timestamp
				if dependent := trace.findFirstDependent(other, otherCut); otherCut < dependent && dependent <= cuts[index].Timestamp {
					cuts[index].Timestamp, isLowered = dependent-1, true
				}
			}
		}
	}
}
