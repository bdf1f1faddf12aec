package search

import "math/bits"

// seek is a binary search for a key in a list. Several run in lockstep and
// without branches on what they load, so that their cache misses overlap.
type seek struct {
	list *sortedList
	key  Key
	// The result is among the candidateCount leaves from leafIndex on, and then
	// among the candidateCount entries from entryIndex on.
	position
	candidateCount int
	// entries are those of the leaf, once it is found.
	entries []entry
}

func newSeek(list *sortedList, key Key) seek { return seek{list: list, key: key} }

// selectIfNotLess returns value if key is not less than other, and otherwise zero.
func selectIfNotLess(value int, key, other Key) int {
	const signBit = 1 << 63
	_, borrow := bits.Sub64(key.ListingID, other.ListingID, 0)
	_, borrow = bits.Sub64(uint64(key.Value)^signBit, uint64(other.Value)^signBit, borrow)
	return value & (int(borrow) - 1)
}

// findLeaves sets each seek's leafIndex and entries.
func findLeaves(seeks []seek) {
	maxCount := 0
	for index := range seeks {
		seeks[index].candidateCount = len(seeks[index].list.leaves)
		maxCount = max(maxCount, seeks[index].candidateCount)
	}
	for ; maxCount > 1; maxCount -= maxCount / 2 {
		for index := range seeks {
			if current := &seeks[index]; current.candidateCount > 1 {
				half := current.candidateCount / 2
				current.leafIndex += selectIfNotLess(half, current.key, current.list.leaves[current.leafIndex+half].lowerBound)
				current.candidateCount -= half
			}
		}
	}
	for index := range seeks {
		if current := &seeks[index]; current.candidateCount > 0 {
			current.entries = current.list.leaves[current.leafIndex].entries
		}
	}
}

// findEntries sets each seek's entryIndex to the last entry of its leaf that is
// not above the key, or else to zero. It follows findLeaves on lists that are not empty.
func findEntries(seeks []seek) {
	for index := range seeks {
		seeks[index].candidateCount = len(seeks[index].entries)
	}
	for range bits.Len(leafCapacity - 1) {
		for index := range seeks {
			current := &seeks[index]
			half := current.candidateCount / 2
			current.entryIndex += selectIfNotLess(half, current.key, current.entries[current.entryIndex+half].Key)
			current.candidateCount -= half
		}
	}
}

// getFirstKey returns the first key of a scan that starts at the seek's. It follows findEntries.
func (s *seek) getFirstKey(isDescending bool) (key Key, exists bool) {
	leaves, found := s.list.leaves, s.entries[s.entryIndex].Key
	switch {
	case found == s.key || found.IsLess(s.key) == isDescending:
		return found, true
	case isDescending && s.leafIndex > 0:
		previous := leaves[s.leafIndex-1].entries
		return previous[len(previous)-1].Key, true
	case !isDescending && s.entryIndex+1 < len(s.entries):
		return s.entries[s.entryIndex+1].Key, true
	case !isDescending && s.leafIndex+1 < len(leaves):
		return leaves[s.leafIndex+1].entries[0].Key, true
	default:
		return Key{}, false
	}
}
