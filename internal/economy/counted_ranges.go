package economy

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
	"github.com/sulvane/sunreach/internal/economy/trail"
)

// ListCountedRanges returns the history in which checkpoint has deleted nothing, and whose amount it records.
func (HistoryLayout) ListCountedRanges(shard topology.ShardID, checkpoint kv.Reader) (retained kv.Ranges, err error) {
	counted, err := listCountedRanges(shard, checkpoint)
	for _, part := range counted {
		retained = retained.Add(part.Retained)
	}
	return retained, err
}

// ListCompleteRanges returns the part of missing in which checkpoint provably has every record.
func (HistoryLayout) ListCompleteRanges(shard topology.ShardID, checkpoint kv.Reader, missing kv.Ranges) (complete kv.Ranges, err error) {
	counted, err := listCountedRanges(shard, checkpoint)
	for _, part := range counted {
		if complete = complete.Add(part.Pruned); !slices.ContainsFunc(missing, part.Retained.Overlaps) {
			continue
		}
		if isComplete, err := part.IsComplete(); err != nil {
			return nil, err
		} else if isComplete {
			complete = complete.Add(part.Retained)
		}
	}
	return missing.Intersect(complete...), err
}

// listCountedRanges returns none for a shard that has run a version before format.Version3, whose counts may omit records.
func listCountedRanges(shard topology.ShardID, checkpoint kv.Reader) (counted []kv.CountedRange, err error) {
	s, err := loadHeaderState(shard, checkpoint)
	if err != nil || s.hasUncountedRecords() {
		return nil, err
	}
	for _, list := range [...]func(kv.Reader) ([]kv.CountedRange, error){idempotency.ListCountedRanges, ledger.ListCountedRanges, trail.ListCountedRanges} {
		listed, err := list(checkpoint)
		if err != nil {
			return nil, err
		}
		counted = append(counted, listed...)
	}
	if len(s.archiveMarks) > 0 {
		oldest := s.archiveMarks[0]
		counted = append(counted, newArchiveRange(shard, checkpoint, objectid.Listing, oldest.listingSequence), newArchiveRange(shard, checkpoint, objectid.Trade, oldest.tradeSequence))
	}
	// No archived record has an ID between those of the listings and the trades.
	unused := kv.Range{Lower: records.FormatArchiveKey(objectid.New(shard, objectid.Listing+1, 0)), Upper: records.FormatArchiveKey(objectid.New(shard, objectid.Trade, 1))}
	return append(counted, kv.CountedRange{Pruned: unused}), nil
}

// newArchiveRange returns the closed objects of kind after markSequence. They are complete if each assigned ID is stored or open.
func newArchiveRange(shard topology.ShardID, checkpoint kv.Reader, kind objectid.Kind, markSequence uint64) kv.CountedRange {
	markID := objectid.New(shard, kind, markSequence)
	retained := kv.Range{Lower: records.FormatArchiveKey(markID + 1), Upper: records.FormatArchiveKey(objectid.New(shard, kind+1, 0))}
	return kv.CountedRange{Retained: retained, IsComplete: func() (bool, error) {
		s, err := Load(shard, checkpoint)
		if err != nil {
			return false, err
		}
		closedCount := s.countAssignedIDs(idRange{markID + 1, s.context.IDs.GetLastID(kind) + 1})
		for _, id := range slices.AppendSeq(slices.Collect(s.listings.OpenIDs), s.visitOpenTradesAndOrders) {
			if objectid.GetKind(id) == kind && id > markID {
				closedCount--
			}
		}
		return kv.NewCountedRange(checkpoint, retained, closedCount, kv.CountRecord).IsComplete()
	}}
}
