package replicastore

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// PlanHistoryReuse takes a replica's checkpoint, and a later snapshot without history. It returns the keys of the
// first whose records are part of the second's history, and what a generation with those and the snapshot is missing.
func PlanHistoryReuse(layout HistoryLayout, shard topology.ShardID, earlier, snapshot kv.Reader, omitted MissingHistory) (kept kv.Ranges, missing MissingHistory, err error) {
	sealed, err := layout.ListSealedRanges(earlier)
	if err != nil {
		return nil, missing, err
	}
	pruned, final, err := layout.CompareCheckpoints(shard, earlier, snapshot)
	if err != nil {
		return nil, missing, err
	}
	earlierMissing, err := LoadMissingHistory(earlier)
	if err != nil {
		return nil, missing, err
	} else if earlierMissing == nil {
		earlierMissing = &MissingHistory{}
	}
	begunUnits := earlierMissing.RestartUnits(layout).Ranges.Subtract(earlierMissing.Ranges...)
	kept = sealed.Intersect(omitted.Ranges...).Subtract(pruned...).Subtract(begunUnits...)
	complete := kept.Intersect(final...).Subtract(earlierMissing.Ranges...)
	return kept, MissingHistory{
		Ranges: omitted.Ranges.Subtract(complete...), Index: omitted.Index, SourceIndex: earlierMissing.SourceIndex, HasEarlierRecords: true,
	}, nil
}

// ContinuesLog reports whether no restore or forced membership can have discarded a committed entry between two positions.
func ContinuesLog(earlier, later Position) bool {
	return earlier.Index <= later.Index && GetLife(earlier.Index) == GetLife(later.Index) && later.Term-earlier.Term < ForcedTermStep/2
}
