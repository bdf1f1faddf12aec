package flat

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

func checkPackedMap(t *testing.T, pool *PackedPool, actual PackedMap, expected map[uint32]uint64, firstKey uint32, maxCount int) {
	t.Helper()
	keys := slices.Sorted(maps.Keys(expected))
	firstIndex, _ := slices.BinarySearch(keys, firstKey)
	keys = keys[firstIndex:]
	var visitedKeys []uint32
	for key, value := range pool.AllFrom(actual, firstKey) {
		if visitedKeys = append(visitedKeys, key); value != expected[key] {
			t.Fatalf("key=%d has value=%d, expected %d", key, value, expected[key])
		}
	}
	if actual.Len() != len(expected) || !slices.Equal(visitedKeys, keys) {
		t.Fatalf("length=%d and keys=%v from %d on, expected %d and %v", actual.Len(), visitedKeys, firstKey, len(expected), keys)
	}
	var expectedEncoding []byte
	var previousKey, expectedNextKey uint32
	if len(keys) > maxCount {
		keys, expectedNextKey = keys[:maxCount], keys[maxCount]
	}
	for _, key := range keys {
		expectedEncoding, previousKey = AppendPackedEntry(expectedEncoding, key-previousKey, expected[key]), key
	}
	encoded, count, nextKey := pool.AppendEntries(nil, new(prefetch.Queue), actual, firstKey, maxCount)
	if !bytes.Equal(encoded, expectedEncoding) || count != len(keys) || nextKey != expectedNextKey {
		t.Fatalf("%d entries from key=%d on are %x with count=%d and next_key=%d, expected %x, %d and %d",
			maxCount, firstKey, encoded, count, nextKey, expectedEncoding, len(keys), expectedNextKey)
	}
}

func TestPackedMapsEqualBuiltInMaps(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var pool PackedPool
	var actual [4]PackedMap
	for _, keyCount := range []uint32{5, 60, 400, 55_000, math.MaxUint32} {
		var expected [len(actual)]map[uint32]uint64
		var keys [len(actual)][]uint32
		for index := range expected {
			expected[index] = map[uint32]uint64{}
		}
		const growthStepCount = 5000
		for step := 0; step < growthStepCount || len(slices.Concat(keys[:]...)) > 0; step++ {
			index, key := random.IntN(len(actual)), 1+random.Uint32N(keyCount)
			if len(keys[index]) > 0 && (step >= growthStepCount || random.IntN(2) == 0) {
				key = keys[index][random.IntN(len(keys[index]))]
			}
			var position PackedPosition
			pool.Find(actual[index], key, &position)
			value, isFound := expected[index][key]
			if position.IsFound != isFound || position.Value != value || pool.Get(actual[index], key) != value {
				t.Fatalf("key=%d has position=%+v, expected is_found=%t and value=%d", key, position, isFound, value)
			}
			switch {
			case isFound && random.IntN(3) == 0:
				pool.Delete(&actual[index], &position)
				delete(expected[index], key)
				keys[index] = slices.DeleteFunc(keys[index], func(other uint32) bool { return other == key })
			case isFound || step < growthStepCount:
				expected[index][key] = random.Uint64() >> max(random.IntN(65), index*random.IntN(22))
				if pool.Set(&actual[index], &position, expected[index][key]); !isFound {
					keys[index] = append(keys[index], key)
				}
			}
			if step%7 == 0 {
				checkPackedMap(t, &pool, actual[index], expected[index], []uint32{0, key, key + 1}[random.IntN(3)], random.IntN(2+2*len(keys[index])))
			}
		}
	}
	for index := range pool.classes {
		if class := &pool.classes[index]; int(class.blockCount) != class.free.Len() {
			t.Errorf("class=%d has freed %d of %d blocks", index, class.free.Len(), class.blockCount)
		}
	}
	for index := range pool.directories {
		if class := &pool.directories[index]; int(class.blockCount) != class.free.Len() {
			t.Errorf("class=%d has freed %d of %d directories", index, class.free.Len(), class.blockCount)
		}
	}
}

func TestBuiltPackedMapsCanChange(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	var pool PackedPool
	for length := range 200 {
		expected := map[uint32]uint64{}
		var lastKey uint32
		built := pool.BuildMap(length, func() (uint32, uint64) {
			lastKey += 1 + random.Uint32N(300)
			expected[lastKey] = random.Uint64() >> random.IntN(64)
			return lastKey, expected[lastKey]
		})
		var position PackedPosition
		for _, key := range slices.Sorted(maps.Keys(expected)) {
			// The blocks are full, so a deletion can split the next one.
			if pool.Find(built, key, &position); random.IntN(4) == 0 {
				pool.Delete(&built, &position)
				delete(expected, key)
			}
		}
		checkPackedMap(t, &pool, built, expected, 0, length)
	}
}
