package catalog

import "math"

// IDFilter is a set of the low 16 bits of IDs. A loop can test it without a branch or a call.
type IDFilter [(math.MaxUint16 + 1) / bitsPerWord]uint64

// GetBit returns 1 for a member, and otherwise 0.
func (f *IDFilter) GetBit(lowBits uint16) uint64 {
	return f[lowBits/bitsPerWord] >> (lowBits % bitsPerWord) & 1
}

// FillIDFilter overwrites filter with the members of the Selection. isExact says that all of their IDs have at most 16 bits.
func (s *Selection) FillIDFilter(filter *IDFilter) (isExact bool) {
	// A dense ID is its own slot.
	denseWords := s.bitSet[:min(len(s.bitSet), int(s.catalog.countDenseSlots()/bitsPerWord))]
	clear(filter[copy(filter[:], denseWords):])
	var highBits uint64
	for index := len(filter); index < len(denseWords); index++ {
		filter[index%len(filter)] |= denseWords[index]
		highBits |= denseWords[index]
	}
	var storage [bitsPerWord]AssetID
	for ids, cursor := storage[:], len(denseWords)*bitsPerWord; len(ids) == len(storage); {
		ids, cursor = s.AppendIDs(storage[:0], cursor)
		for _, id := range ids {
			filter[uint16(id)/bitsPerWord] |= 1 << (id % bitsPerWord)
			highBits |= uint64(id &^ math.MaxUint16)
		}
	}
	return highBits == 0
}
