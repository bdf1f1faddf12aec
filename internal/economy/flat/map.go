package flat

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	// A map's only segment doubles up to maxSegmentLength, and then splits. Long
	// segments keep a large map's directory in the processor's cache.
	minSegmentLength, maxSegmentLength = 64, 4096
	// occupiedBit is set in every stored hash. It lies between the bits that
	// select a slot and those that select a segment.
	occupiedBit = maxSegmentLength
)

// hashSeed is random, so that clients cannot choose colliding keys. No result
// depends on it, because a Map cannot be iterated.
var hashSeed = maphash.MakeSeed()

// Map is a hash table. It uses extendible hashing: a directory of bounded
// segments with linear probing, of which one insertion splits at most one.
// journal/flat-containers.md compares it with the built-in map.
type Map[K comparable, V any] struct {
	directory []segment[K, V]
	// depth is the number of leading hash bits that index the directory.
	depth     uint8
	length    int
	allocator Allocator[slot[K, V]]
}

type segment[K comparable, V any] struct {
	// The length of slots is a power of two. Array.chunks says why it is a slice.
	slots  []slot[K, V]
	header *segmentHeader
}

type segmentHeader struct {
	count int32
	// depth is the number of leading hash bits that the segment's keys share.
	depth uint8
}

type slot[K comparable, V any] struct {
	// hash is zero in an empty slot.
	hash  uint32
	value V
	key   K
}

// integerSeeds are the secrets of the hash of integer keys.
var integerSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

// Pair is a key of two integers, which is hashed faster than other structs.
type Pair struct{ First, Second uint64 }

func hashKey[K comparable](key K) uint32 {
	// Most keys are accounts and IDs. Two folded multiplications, as in wyhash,
	// avoid the general hash's indirect calls.
	var pair Pair
	switch typed := any(key).(type) {
	case uint64:
		pair = Pair{typed, typed}
	case Pair:
		pair = typed
	default:
		return uint32(maphash.Comparable(hashSeed, key)) | occupiedBit
	}
	high, low := bits.Mul64(pair.First^integerSeeds[0], pair.Second^integerSeeds[1])
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return uint32(high^low) | occupiedBit
}

func (m *Map[K, V]) allocateSegment(length int, depth uint8) segment[K, V] {
	return segment[K, V]{slots: m.allocator.Allocate(length), header: &segmentHeader{depth: depth}}
}

func (s segment[K, V]) getMask() uint32 { return uint32(len(s.slots) - 1) }

func (s segment[K, V]) isFull() bool { return int(s.header.count) >= len(s.slots)*3/4 }

// findSlot returns the index of the slot that holds key, or of the empty slot
// where key belongs.
func (s segment[K, V]) findSlot(hash uint32, key K) uint32 {
	mask := s.getMask()
	for index := hash & mask; ; index = (index + 1) & mask {
		if candidate := &s.slots[index]; candidate.hash == 0 || candidate.hash == hash && candidate.key == key {
			return index
		}
	}
}

func (m *Map[K, V]) getSegment(hash uint32) segment[K, V] {
	return m.directory[hash>>(32-m.depth)]
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.length }

// Get returns the value of key, or the zero value and false.
func (m *Map[K, V]) Get(key K) (V, bool) {
	if m.length == 0 {
		var zero V
		return zero, false
	}
	hash := hashKey(key)
	target := m.getSegment(hash)
	found := &target.slots[target.findSlot(hash, key)]
	return found.value, found.hash != 0
}

// Prefetch queues the memory that a lookup of key starts at.
func (m *Map[K, V]) Prefetch(queue *prefetch.Queue, key K) {
	if m.length == 0 {
		return
	}
	// The probe sequence often continues in the next slot.
	const slotCount = 2
	hash, mask := hashKey(key), uint32(maxSegmentLength-1)
	if m.depth == 0 {
		mask = m.directory[0].getMask()
	}
	prefetch.AddIndirect(queue, &m.directory[hash>>(32-m.depth)].slots, int(hash&mask), slotCount)
}

// Set stores value under key.
func (m *Map[K, V]) Set(key K, value V) {
	if m.directory == nil {
		m.directory = []segment[K, V]{m.allocateSegment(minSegmentLength, 0)}
	}
	hash := hashKey(key)
	target := m.getSegment(hash)
	for ; target.isFull(); target = m.getSegment(hash) {
		if len(target.slots) < maxSegmentLength {
			m.directory[0] = m.allocateSegment(2*len(target.slots), 0)
			m.reinsertSlots(target.slots)
		} else {
			m.splitSegment(hash)
		}
	}
	found := &target.slots[target.findSlot(hash, key)]
	if found.hash == 0 {
		target.header.count++
		m.length++
	}
	*found = slot[K, V]{hash: hash, value: value, key: key}
}

// Delete removes key and reports whether it was present.
func (m *Map[K, V]) Delete(key K) bool {
	if m.length == 0 {
		return false
	}
	hash := hashKey(key)
	target := m.getSegment(hash)
	vacant := target.findSlot(hash, key)
	if target.slots[vacant].hash == 0 {
		return false
	}
	// Shift the rest of the probe sequence back, so that no tombstone is needed.
	mask := target.getMask()
	for index := (vacant + 1) & mask; target.slots[index].hash != 0; index = (index + 1) & mask {
		if (index-target.slots[index].hash)&mask >= (index-vacant)&mask {
			target.slots[vacant] = target.slots[index]
			vacant = index
		}
	}
	target.slots[vacant] = slot[K, V]{}
	target.header.count--
	m.length--
	return true
}

// splitSegment moves half of the keys of the segment of hash to a new segment.
func (m *Map[K, V]) splitSegment(hash uint32) {
	lower := m.getSegment(hash)
	if lower.header.depth == m.depth {
		directory := make([]segment[K, V], 2*len(m.directory))
		for index := range directory {
			directory[index] = m.directory[index/2]
		}
		m.directory = directory
		m.depth++
	}
	depth := lower.header.depth + 1
	upper := m.allocateSegment(maxSegmentLength, depth)
	span := uint32(1) << (m.depth - depth)
	upperStart := (hash>>(32-depth) | 1) * span
	for index := range span {
		m.directory[upperStart+index] = upper
	}
	previous := slices.Clone(lower.slots)
	clear(lower.slots)
	*lower.header = segmentHeader{depth: depth}
	m.reinsertSlots(previous)
}

func (m *Map[K, V]) reinsertSlots(slots []slot[K, V]) {
	for index := range slots {
		if moved := &slots[index]; moved.hash != 0 {
			target := m.getSegment(moved.hash)
			target.slots[target.findSlot(moved.hash, moved.key)] = *moved
			target.header.count++
		}
	}
}
