package holdings

import (
	"math"
	"testing"
)

func TestPackedQuantitiesKeepValuesAcrossSizeBoundary(t *testing.T) {
	quantities := []int64{0, 1, largeQuantityBit - 1, largeQuantityBit, math.MaxUint32, math.MaxUint32 + 1, math.MaxInt64}
	var store quantityStore
	var target, neighbor packedQuantity
	for _, previous := range quantities {
		for _, next := range quantities {
			store.pack(&target, previous)
			store.pack(&neighbor, previous)
			store.pack(&target, next)
			if store.unpack(&target) != next || store.unpack(&neighbor) != previous {
				t.Errorf("unpacked %d and %d, expected %d and %d", store.unpack(&target), store.unpack(&neighbor), next, previous)
			}
		}
	}
	store.pack(&target, 0)
	if store.pack(&neighbor, 0); store.large.Len() != 0 {
		t.Errorf("%d large quantities remain allocated, expected 0", store.large.Len())
	}
}
