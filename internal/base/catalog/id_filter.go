package catalog

import "math/bits"

// minIDFilterWordCount keeps the false members of a small Selection's IDFilter rare.
const minIDFilterWordCount = 64

// IDFilter is a set of IDs that a loop can test without a branch or a call. Its length is a power of two, and its bits repeat beyond it.
type IDFilter []uint64

// GetBit returns 1 for a member, and otherwise 0.
func (f IDFilter) GetBit(id AssetID) uint64 {
	return f[int(id/bitsPerWord)&(len(f)-1)] >> (id % bitsPerWord) & 1
}

// FillIDFilter returns a filter that has every member of the Selection, and may have other IDs. It reuses buffer.
func (s *Selection) FillIDFilter(buffer IDFilter) IDFilter {
	wordCount := max(minIDFilterWordCount, 1<<bits.Len(uint(len(s.bitSet))))
	filter, cursor := append(buffer[:0], make(IDFilter, wordCount)...), 0
	if s.bitSet != nil {
		// A dense ID is its own slot.
		cursor = copy(filter, s.bitSet[:s.catalog.countDenseSlots()/bitsPerWord]) * bitsPerWord
	}
	var storage [bitsPerWord]AssetID
	for ids := storage[:]; len(ids) == len(storage); {
		ids, cursor = s.AppendIDs(storage[:0], cursor)
		for _, id := range ids {
			filter[int(id/bitsPerWord)&(wordCount-1)] |= 1 << (id % bitsPerWord)
		}
	}
	return filter
}
