package catalog

import "slices"

const (
	pageShift  = 8
	pageLength = 1 << pageShift
)

// pagedArray is a copy-on-write array. A clone shares every page until it writes to it,
// and the original must not change afterwards. Elements that were never set are zero.
type pagedArray[T any] struct {
	pages []*[pageLength]T
	// inherited is the directory of the original. It is nil once the array is immutable.
	inherited []*[pageLength]T
}

func (a *pagedArray[T]) clone() pagedArray[T] {
	return pagedArray[T]{pages: slices.Clone(a.pages), inherited: a.pages}
}

// getPage returns nil if no element of the page was set.
func getPage[T any](pages []*[pageLength]T, pageIndex int) *[pageLength]T {
	if pageIndex < len(pages) {
		return pages[pageIndex]
	}
	return nil
}

func (a *pagedArray[T]) get(index uint32) (element T) {
	if page := getPage(a.pages, int(index>>pageShift)); page != nil {
		element = page[index%pageLength]
	}
	return element
}

func (a *pagedArray[T]) set(index uint32, element T) {
	pageIndex := int(index >> pageShift)
	if missingCount := pageIndex + 1 - len(a.pages); missingCount > 0 {
		a.pages = append(a.pages, make([]*[pageLength]T, missingCount)...)
	}
	switch page := a.pages[pageIndex]; page {
	case nil:
		a.pages[pageIndex] = new([pageLength]T)
	case getPage(a.inherited, pageIndex):
		a.pages[pageIndex] = (*[pageLength]T)(slices.Clone(page[:]))
	}
	a.pages[pageIndex][index%pageLength] = element
}

// hashIndex is an insert-only, copy-on-write multimap from a hash to a positive value, with linear probing.
type hashIndex struct {
	// slots have the hash in their upper half and the value in the lower.
	slots pagedArray[uint64]
	// capacity is zero or a power of two, and at least twice count.
	count, capacity uint32
}

// findValue returns the first value of hash that isMatch accepts, or zero.
func (x *hashIndex) findValue(hash uint32, isMatch func(value uint32) bool) uint32 {
	for index := x.getFirstIndex(hash); ; index = (index + 1) & (x.capacity - 1) {
		if slot := x.slots.get(index); slot == 0 || uint32(slot>>32) == hash && isMatch(uint32(slot)) {
			return uint32(slot)
		}
	}
}

func (x *hashIndex) getFirstIndex(hash uint32) uint32 {
	return uint32(uint64(hash) * uint64(x.capacity) >> 32)
}

func (x *hashIndex) insertValue(hash, value uint32) {
	if 2*(x.count+1) > x.capacity {
		grown := hashIndex{capacity: max(pageLength, 2*x.capacity)}
		for index := range x.capacity {
			if slot := x.slots.get(index); slot != 0 {
				grown.insertValue(uint32(slot>>32), uint32(slot))
			}
		}
		*x = grown
	}
	index := x.getFirstIndex(hash)
	for x.slots.get(index) != 0 {
		index = (index + 1) & (x.capacity - 1)
	}
	x.slots.set(index, uint64(hash)<<32|uint64(value))
	x.count++
}
