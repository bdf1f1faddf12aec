package ledger

import "github.com/sulvane/sunreach/internal/base/kv"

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
