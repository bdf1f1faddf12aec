package trail

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// ListCountedRanges returns the decided actions.
func ListCountedRanges(checkpoint kv.Reader) ([]kv.CountedRange, error) {
	actionCount := uint64(0)
	value, err := checkpoint.Get(summaryKey)
	if value != nil {
		decoder := wire.NewDecoder(value)
		actionCount, err = decoder.ReadUvarint(), decoder.Err()
	}
	return []kv.CountedRange{kv.NewCountedRange(checkpoint, kv.NewPrefixRange(storedPrefix...), actionCount, kv.CountRecord)}, err
}
