package worker

import "github.com/sulvane/sunreach/internal/base/kv"

// A read from the store costs one unit for each of these.
const lookupsPerCostUnit, storedBytesPerCostUnit = 4, 16 << 10

// meteredReader counts what one query reads from the store, which its response does not show if it has a filter.
type meteredReader struct {
	kv.Reader
	lookupCount, sizeBytes int
}

func (r *meteredReader) Get(key []byte) ([]byte, error) {
	value, err := r.Reader.Get(key)
	r.lookupCount, r.sizeBytes = r.lookupCount+1, r.sizeBytes+len(value)
	return value, err
}

func (r *meteredReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	r.lookupCount++
	return r.Reader.Scan(lower, upper, func(key, value []byte) bool {
		r.sizeBytes += len(key) + len(value)
		return visit(key, value)
	})
}

func (r *meteredReader) getCost() uint32 {
	return uint32(r.lookupCount/lookupsPerCostUnit + r.sizeBytes/storedBytesPerCostUnit)
}
