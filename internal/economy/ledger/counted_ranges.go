package ledger

import (
	"errors"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// ListCountedRanges returns the sealed pages and the provenance. The shard must have run no version before format.Version3.
func ListCountedRanges(checkpoint kv.Reader) ([]kv.CountedRange, error) {
	stored, err := Load(checkpoint)
	if err != nil {
		return nil, err
	}
	retained := kv.Range{Lower: makeKey(pagePrefix, stored.firstSequence), Upper: kv.GetPrefixEnd(pagePrefix)}
	pages := kv.NewCountedRange(checkpoint, retained, uint64(stored.sizeBytes), func(page []byte) uint64 { return uint64(len(page)) })
	pages.Pruned = kv.Range{Lower: pagePrefix, Upper: retained.Lower}
	return []kv.CountedRange{pages, kv.NewCountedRange(checkpoint, kv.NewPrefixRange(itemPrefix...), stored.itemRecordCount, kv.CountRecord)}, nil
}

// CompareCheckpoints returns the store keys of the pages that later has pruned, and of those that earlier had all sealed.
func CompareCheckpoints(earlier, later kv.Reader) (pruned, final kv.Range, err error) {
	earlierLedger, earlierError := Load(earlier)
	laterLedger, laterError := Load(later)
	if err := errors.Join(earlierError, laterError); err != nil {
		return pruned, final, err
	}
	// The open page may be sealed without another entry.
	return GetPageKeys(laterLedger.firstSequence), GetPageKeys(earlierLedger.nextSequence - 1), nil
}
