package flat

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// drawRandom returns a generator for tests that need more operations than
// rapid can draw one by one.
func drawRandom(t *rapid.T) *rand.Rand {
	return rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
}

func TestSlabReusesZeroedElements(t *testing.T) {
	var slab Slab[int]
	expected := map[Handle]int{}
	for value := 1; value <= 3<<(arrayChunkBits+chunkGrowthBits); value++ {
		handle, element := slab.Allocate()
		if *element != 0 || expected[handle] != 0 {
			t.Fatalf("Allocate returned handle=%d with element=%d, expected an unused, zeroed one", handle, *element)
		}
		*element, expected[handle] = value, value
		if value%3 == 0 {
			slab.Free(handle)
			delete(expected, handle)
		}
	}
	actual := map[Handle]int{}
	for handle, element := range slab.All() {
		actual[handle] = *element
	}
	if !maps.Equal(actual, expected) || slab.Len() != len(expected) {
		t.Errorf("slab has %d elements and Len=%d, expected the %d of the model", len(actual), slab.Len(), len(expected))
	}
}

func TestMapMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random, keyCount := drawRandom(t), rapid.Uint64Range(1, 3*maxSegmentLength).Draw(t, "keyCount")
		var actual Map[uint64, int]
		expected := map[uint64]int{}
		for value := range 4 * int(keyCount) {
			key := random.Uint64N(keyCount)
			expectedValue, isPresent := expected[key]
			if actualValue, found := actual.Get(key); found != isPresent || actualValue != expectedValue {
				t.Fatalf("Get(%d) = %d, %t, expected %d, %t", key, actualValue, found, expectedValue, isPresent)
			}
			if random.IntN(3) > 0 {
				actual.Set(key, value)
				expected[key] = value
			} else if delete(expected, key); actual.Delete(key) != isPresent {
				t.Fatalf("Delete(%d) = %t, expected %t", key, !isPresent, isPresent)
			}
		}
		if actual.Len() != len(expected) {
			t.Fatalf("Len = %d, expected %d", actual.Len(), len(expected))
		}
	})
}

func TestMapKeepsKeysThroughManySplits(t *testing.T) {
	const keyCount = 300_000
	var actual Map[uint64, uint64]
	for key := range uint64(keyCount) {
		actual.Set(key<<20, key)
	}
	for key := range uint64(keyCount) {
		if value, found := actual.Get(key << 20); !found || value != key {
			t.Fatalf("Get(%d) = %d, %t, expected %d", key<<20, value, found, key)
		}
	}
}

func checkVector(t *rapid.T, pool *Pool[int, int], vector Vector, expected map[int]int, firstKey int) {
	var keys, laterKeys []int
	for key, value := range pool.All(vector) {
		if keys = append(keys, key); *value != expected[key] {
			t.Fatalf("key=%d has value=%d, expected %d", key, *value, expected[key])
		}
	}
	for key := range pool.AllFrom(vector, firstKey) {
		laterKeys = append(laterKeys, key)
	}
	expectedKeys := slices.Sorted(maps.Keys(expected))
	firstIndex, _ := slices.BinarySearch(expectedKeys, firstKey)
	if !slices.Equal(keys, expectedKeys) || !slices.Equal(laterKeys, expectedKeys[firstIndex:]) || vector.Len() != len(expected) {
		t.Fatalf("All = %v, AllFrom(%d) = %v, Len = %d, expected keys %v", keys, firstKey, laterKeys, vector.Len(), expectedKeys)
	}
}

func TestPoolMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random, keyCount := drawRandom(t), rapid.IntRange(1, 600).Draw(t, "keyCount")
		var pool Pool[int, int]
		var vectors [3]Vector
		models := [3]map[int]int{{}, {}, {}}
		for range 10 {
			index, insertPercent := random.IntN(len(vectors)), []int{0, 10, 50, 100}[random.IntN(4)]
			vector, expected := &vectors[index], models[index]
			for range random.IntN(3 * keyCount) {
				key := random.IntN(keyCount)
				if _, isPresent := expected[key]; (pool.Get(*vector, key) != nil) != isPresent {
					t.Fatalf("Get(%d) found=%t, expected %t", key, !isPresent, isPresent)
				} else if random.IntN(100) < insertPercent {
					*pool.Put(vector, key) += key + 1
					expected[key] += key + 1
				} else if delete(expected, key); pool.Delete(vector, key) != isPresent {
					t.Fatalf("Delete(%d) = %t, expected %t", key, !isPresent, isPresent)
				}
			}
			if random.IntN(10) == 0 {
				pool.Clear(vector)
				clear(expected)
			}
			for index := range vectors {
				checkVector(t, &pool, vectors[index], models[index], random.IntN(keyCount))
			}
		}
	})
}

func TestTimerHeapMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := drawRandom(t)
		var heap TimerHeap
		var timers []Timer
		handles := map[Timer]Handle{}
		for id := range uint64(400) {
			timer := Timer{Deadline: hlc.Timestamp(random.IntN(50)), ID: id / 2, Kind: uint8(id % 2)}
			timers, handles[timer] = append(timers, timer), heap.Add(timer)
			if index := random.IntN(3 * len(timers)); index < len(timers) {
				heap.Remove(handles[timers[index]])
				timers = slices.Delete(timers, index, index+1)
			}
		}
		// The timers were added in the order of ID and Kind.
		slices.SortStableFunc(timers, func(left, right Timer) int { return int(left.Deadline - right.Deadline) })
		for _, expected := range timers {
			timer, handle := heap.Peek()
			if timer != expected || handle != handles[expected] {
				t.Fatalf("Peek = %+v, %d, expected %+v, %d", timer, handle, expected, handles[expected])
			}
			heap.Remove(handle)
		}
		if _, handle := heap.Peek(); handle != 0 || heap.Len() != 0 {
			t.Fatalf("drained heap has handle=%d and Len=%d", handle, heap.Len())
		}
	})
}

func TestDirtySetWritesEachChangedRecordAsOfBegin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := drawRandom(t)
		var dirty DirtySet
		values, changed := map[Handle]int{}, map[Handle]int{}
		for range 10 {
			expected, written := changed, map[Handle]int{}
			changed = map[Handle]int{}
			writeRecord := func(handle Handle) {
				if _, isDuplicate := written[handle]; isDuplicate {
					t.Fatalf("handle=%d was written twice", handle)
				}
				written[handle] = values[handle]
			}
			dirty.BeginCheckpoint()
			for range random.IntN(200) {
				switch handle := Handle(1 + random.IntN(150)); random.IntN(4) {
				case 0:
					if handle = dirty.Pop(); handle != 0 {
						writeRecord(handle)
					}
				case 1:
					if dirty.Remove(handle) {
						writeRecord(handle)
					}
					delete(values, handle)
					delete(changed, handle)
				default:
					if dirty.Mark(handle) {
						writeRecord(handle)
					}
					values[handle]++
					changed[handle] = values[handle]
				}
			}
			for handle := dirty.Pop(); handle != 0; handle = dirty.Pop() {
				writeRecord(handle)
			}
			if !maps.Equal(written, expected) {
				t.Fatalf("checkpoint has %v, expected %v", written, expected)
			}
		}
	})
}

func BenchmarkMapGet(b *testing.B) {
	for _, keyCount := range []uint64{1000, 170_000, 1_300_000} {
		var flatMap Map[uint64, Handle]
		builtIn := map[uint64]Handle{}
		for key := range keyCount {
			flatMap.Set(key, Handle(key))
			builtIn[key] = Handle(key)
		}
		// Each key depends on the previous value, as a record's address does in apply.
		b.Run(fmt.Sprint("flat/", keyCount), func(b *testing.B) {
			for value := Handle(0); b.Loop(); {
				value, _ = flatMap.Get((uint64(value) + 7919) % keyCount)
			}
		})
		b.Run(fmt.Sprint("built-in/", keyCount), func(b *testing.B) {
			for value := Handle(0); b.Loop(); {
				value = builtIn[(uint64(value)+7919)%keyCount]
			}
		})
	}
}

func BenchmarkPoolPutDelete(b *testing.B) {
	for name, length := range map[string]uint64{"20": 20, "50000": 50_000} {
		b.Run(name, func(b *testing.B) {
			var pool Pool[uint64, int64]
			var vector Vector
			for key := range length {
				pool.Put(&vector, 2*key)
			}
			for b.Loop() {
				key := 2*rand.Uint64N(length) + 1
				pool.Put(&vector, key)
				pool.Delete(&vector, key)
			}
		})
	}
}

func TestSparseArrayKeepsSmallAndLargeIndexesApart(t *testing.T) {
	var array SparseArray[uint32]
	indexes := []uint32{7, 0, maxDenseLength, maxDenseLength - 1, 1<<32 - 1, 8}
	for _, index := range indexes {
		if found := array.Find(index); found != nil && *found != 0 {
			t.Errorf("unset element %d = %d, expected 0", index, *found)
		}
		*array.Put(index) = index ^ 1
	}
	for _, index := range indexes {
		if found := array.Find(index); found != array.Put(index) || *found != index^1 {
			t.Errorf("element %d = %d, expected %d", index, *found, index^1)
		}
	}
}
