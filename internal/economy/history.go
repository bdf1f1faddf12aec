package economy

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
)

// HistoryLayout tells replication which records a snapshot may leave out.
type HistoryLayout struct{}

// ListSealedRanges returns all of kv.SpaceHistory except the keys that Load reads.
func (HistoryLayout) ListSealedRanges(checkpoint kv.Reader) (kv.Ranges, error) {
	loaded, err := idempotency.GetLoadedRange(checkpoint)
	return kv.Ranges{kv.NewPrefixRange(kv.SpaceHistory)}.Subtract(loaded), err
}

// GetUnitPrefix returns the prefix of the generation of idempotency keys that key is a page of, or nil.
func (HistoryLayout) GetUnitPrefix(key []byte) []byte { return idempotency.GetGenerationPrefix(key) }
