package economy

import (
	"errors"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// CompareCheckpoints returns the history that may have been deleted between two checkpoints, and that which has gained no
// record. Individual idempotency keys, provenance, the trail and recently closed objects are inserted anywhere, so they are not final.
func (HistoryLayout) CompareCheckpoints(shard topology.ShardID, earlier, later kv.Reader) (pruned, final kv.Ranges, err error) {
	earlierState, earlierError := loadHeaderState(shard, earlier)
	laterState, laterError := loadHeaderState(shard, later)
	if err := errors.Join(earlierError, laterError); err != nil || earlierState.prunesByEarlierRules() {
		return kv.Ranges{kv.NewPrefixRange(kv.SpaceHistory)}, nil, err
	}
	prunedKeys, keysError := idempotency.ListPrunedRanges(later)
	loadedKeys, loadedError := idempotency.GetLoadedRange(earlier)
	prunedPages, finalPages, ledgerError := ledger.CompareCheckpoints(earlier, later)
	pruned = prunedKeys.Add(prunedPages).Add(listPrunedObjects(shard, earlierState.archiveMarks, laterState.archiveMarks)...)
	final = kv.Ranges{idempotency.GetGenerationKeys()}.Subtract(loadedKeys).Add(finalPages)
	if marks := earlierState.archiveMarks; len(marks) > 0 {
		final = final.Add(marks[len(marks)-1].listRanges(shard)...)
	}
	return pruned, final, errors.Join(keysError, loadedError, ledgerError)
}

// listPrunedObjects returns the ranges of the marks that pruneArchive has used, or all objects if earlier lacks some of those.
func listPrunedObjects(shard topology.ShardID, earlier, later []archiveMark) (pruned kv.Ranges) {
	if len(later) == 0 || !slices.Contains(earlier, later[0]) {
		return kv.Ranges{kv.NewPrefixRange(records.ArchivePrefix...)}
	}
	for _, mark := range earlier[:slices.Index(earlier, later[0])] {
		pruned = pruned.Add(mark.listRanges(shard)...)
	}
	return pruned
}

// listRanges returns the store keys of the objects up to the mark.
func (m archiveMark) listRanges(shard topology.ShardID) kv.Ranges {
	getRange := func(kind objectid.Kind, lastSequence uint64) kv.Range {
		return kv.Range{Lower: records.FormatArchiveKey(objectid.New(shard, kind, 0)), Upper: records.FormatArchiveKey(objectid.New(shard, kind, lastSequence+1))}
	}
	return kv.Ranges{getRange(objectid.Listing, m.listingSequence), getRange(objectid.Trade, m.tradeSequence)}
}

// loadHeaderState returns a state that has only the checkpoint's header.
func loadHeaderState(shard topology.ShardID, checkpoint kv.Reader) (*State, error) {
	header, err := checkpoint.Get(headerKey)
	if err != nil {
		return nil, err
	}
	s := newState(shard)
	return s, s.loadHeader(header)
}
