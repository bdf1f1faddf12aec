package search

import (
	"slices"

	"github.com/sulvane/sunreach/internal/economy/flat"
)

const leafCapacity = 64

// Key is a listing's position in a sort order: a price or a closing time, with
// the listing's ID to break ties.
type Key struct {
	Value     int64
	ListingID uint64
}

// IsLess reports whether k precedes other in ascending order.
func (k Key) IsLess(other Key) bool {
	return k.Value < other.Value || k.Value == other.Value && k.ListingID < other.ListingID
}

// entry carries the value of the other sort order too, so that a scan can
// filter on it without visiting the listing, and the listing's location, which
// saves each result two cache misses in its shard's map.
type entry struct {
	Key
	otherValue int64
	stored     location
}

type leaf struct {
	// lowerBound is above every key of the previous leaf, and at most every key
	// of this one. It is unused in the first leaf.
	lowerBound Key
	entries    []entry
}

// leafPool holds the entries of all lists' full-size leaves in few heap objects.
type leafPool struct {
	allocator flat.Allocator[entry]
	free      [][]entry
}

func (p *leafPool) allocate() []entry {
	if last := len(p.free) - 1; last >= 0 {
		entries := p.free[last]
		p.free = p.free[:last]
		return entries
	}
	return p.allocator.Allocate(leafCapacity)[:0]
}

func (p *leafPool) release(entries []entry) {
	// The first leaf of a short list is smaller.
	if cap(entries) == leafCapacity {
		p.free = append(p.free, entries[:0])
	}
}

// sortedList is a B+ tree of two levels. A list of 200,000 entries has about
// 4,500 leaves, so the directory stays in cache and a split moves little.
type sortedList struct {
	leaves []leaf
	length int
	// first and last are the extreme keys of a list that is not empty. They let a
	// search of many lists skip most without reading a leaf.
	first, last Key
}

// findLeaf returns the index of the leaf that key belongs in. It is zero in an empty list.
func (s *sortedList) findLeaf(key Key) int {
	low, high := 1, len(s.leaves)
	for low < high {
		if middle := int(uint(low+high) >> 1); key.IsLess(s.leaves[middle].lowerBound) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low - 1
}

// findLeafNear is findLeaf, but fast if the result is expectedIndex.
func (s *sortedList) findLeafNear(key Key, expectedIndex int) int {
	if expectedIndex < len(s.leaves) && (expectedIndex == 0 || !key.IsLess(s.leaves[expectedIndex].lowerBound)) &&
		(expectedIndex+1 == len(s.leaves) || key.IsLess(s.leaves[expectedIndex+1].lowerBound)) {
		return expectedIndex
	}
	return s.findLeaf(key)
}

// findEntry returns the index of the first of entries that is not less than
// key. A linear scan lets the processor prefetch, unlike a binary search.
func findEntry(entries []entry, key Key) int {
	for index := range entries {
		if !entries[index].IsLess(key) {
			return index
		}
	}
	return len(entries)
}

// insert adds an entry to the leaf that it belongs in, which is zero in an empty list.
func (s *sortedList) insert(leafIndex int, added entry, pool *leafPool) {
	if len(s.leaves) == 0 {
		s.leaves = []leaf{{}}
	}
	if full := s.leaves[leafIndex].entries; len(full) == leafCapacity {
		upper := append(pool.allocate(), full[leafCapacity/2:]...)
		s.leaves[leafIndex].entries = full[:leafCapacity/2]
		s.leaves = slices.Insert(s.leaves, leafIndex+1, leaf{upper[0].Key, upper})
		if !added.IsLess(upper[0].Key) {
			leafIndex++
		}
	}
	entries := &s.leaves[leafIndex].entries
	*entries = slices.Insert(*entries, findEntry(*entries, added.Key), added)
	if s.length == 0 || added.IsLess(s.first) {
		s.first = added.Key
	}
	if s.length == 0 || s.last.IsLess(added.Key) {
		s.last = added.Key
	}
	s.length++
}

// remove deletes the entry with key, which must be present in the given leaf.
func (s *sortedList) remove(leafIndex int, key Key, pool *leafPool) {
	entries := &s.leaves[leafIndex].entries
	index := findEntry(*entries, key)
	*entries = slices.Delete(*entries, index, index+1)
	s.length--
	if canMerge := leafIndex > 0 && len(s.leaves[leafIndex-1].entries)+len(*entries) <= leafCapacity/2; canMerge || len(*entries) == 0 {
		if canMerge {
			s.leaves[leafIndex-1].entries = append(s.leaves[leafIndex-1].entries, *entries...)
		}
		pool.release(*entries)
		s.leaves = slices.Delete(s.leaves, leafIndex, leafIndex+1)
	}
	if s.length > 0 && key == s.first {
		s.first = s.leaves[0].entries[0].Key
	}
	if s.length > 0 && key == s.last {
		lastEntries := s.leaves[len(s.leaves)-1].entries
		s.last = lastEntries[len(lastEntries)-1].Key
	}
}

// estimateCount estimates the number of entries with keys in [lower, upper].
func (s *sortedList) estimateCount(lower, upper Key) int {
	return max(0, s.estimateRank(upper)-s.estimateRank(lower))
}

func (s *sortedList) estimateRank(key Key) int {
	leafIndex := s.findLeaf(key)
	return leafIndex*s.length/len(s.leaves) + findEntry(s.leaves[leafIndex].entries, key)
}

// position addresses an entry of a list.
type position struct{ leafIndex, entryIndex int }

// findScanStart returns the first position, in scan order, of the leaf that key belongs in.
func (s *sortedList) findScanStart(key Key, isDescending bool) position {
	var start position
	if !key.IsLess(s.first) {
		start.leafIndex = s.findLeafNear(key, len(s.leaves)-1)
	}
	if isDescending {
		start.entryIndex = len(s.leaves[start.leafIndex].entries) - 1
	}
	return start
}

// scan calls visit for the entries from start on with keys in [lower, upper], in
// ascending or descending order, until it returns false.
func (s *sortedList) scan(start position, lower, upper Key, isDescending bool, visit func(entry) bool) {
	entries := s.leaves[start.leafIndex].entries
	if isDescending {
		for leafIndex, entries := start.leafIndex, entries[:start.entryIndex+1]; ; entries = s.leaves[leafIndex].entries {
			for _, current := range slices.Backward(entries) {
				if !upper.IsLess(current.Key) && (current.IsLess(lower) || !visit(current)) {
					return
				}
			}
			if leafIndex--; leafIndex < 0 {
				return
			}
		}
	}
	for leafIndex, entries := start.leafIndex, entries[start.entryIndex:]; ; entries = s.leaves[leafIndex].entries {
		for _, current := range entries {
			if !current.IsLess(lower) && (upper.IsLess(current.Key) || !visit(current)) {
				return
			}
		}
		if leafIndex++; leafIndex == len(s.leaves) {
			return
		}
	}
}
