package economy

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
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

// ListAppendOnlyRanges returns the sealed ranges in each of which a later checkpoint adds records or
// units only after the last, and deletes them only before the first that it keeps. An archive stores those once.
func (l HistoryLayout) ListAppendOnlyRanges(checkpoint kv.Reader) (kv.Ranges, error) {
	sealed, err := l.ListSealedRanges(checkpoint)
	return sealed.Intersect(idempotency.GetGenerationKeys(), ledger.GetPageKeys(math.MaxUint64)), err
}
