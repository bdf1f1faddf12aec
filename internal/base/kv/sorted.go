package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

const (
	// sortPrefixSizeBytes covers the keys of nearly all records.
	sortPrefixSizeBytes = 12
	// minRadixSortLength is the number of entries from which a radix pass beats an insertion sort.
	minRadixSortLength = 32
)

// sortEntry has no pointer, and most keys differ within it. So sorting reads no other memory.
type sortEntry struct {
	// high and low are the key's prefix in big-endian order, padded with zeros.
	high     uint64
	low      uint32
	position mutationPosition
}

func newSortEntry(key []byte, position mutationPosition) sortEntry {
	var prefix [sortPrefixSizeBytes]byte
	copy(prefix[:], key)
	return sortEntry{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint32(prefix[8:]), position}
}

// getDigit returns the 8 bits of the prefix that follow the first skippedBitCount, which is below 96.
func (e *sortEntry) getDigit(skippedBitCount uint) uint8 {
	if skippedBitCount >= 64 {
		return uint8(e.low << (skippedBitCount - 64) >> 24)
	}
	return uint8((e.high<<skippedBitCount | uint64(e.low)<<32>>(64-skippedBitCount)) >> 56)
}

// AllSorted iterates over mutations that have the same effect as those of All. Between two range deletions
// their keys ascend, so each has only its last mutation. A store inserts them several times faster.
func (b *Batch) AllSorted() iter.Seq[Mutation] {
	return func(yield func(Mutation) bool) {
		entries := make([]sortEntry, 0, b.mutationCount)
		for position, mutation := range b.iteratePositions {
			if mutation.Kind != MutationDeleteRange {
				entries = append(entries, newSortEntry(mutation.Key, position))
			} else if !b.visitSorted(entries, yield) || !yield(mutation) {
				return
			} else {
				entries = entries[:0]
			}
		}
		b.visitSorted(entries, yield)
	}
}

func (b *Batch) visitSorted(entries []sortEntry, yield func(Mutation) bool) bool {
	b.sortEntries(entries, make([]sortEntry, len(entries)))
	for index := range entries {
		if index+1 < len(entries) && b.compareKeys(&entries[index], &entries[index+1]) == 0 {
			continue
		}
		if mutation, _ := b.readMutation(entries[index].position); !yield(mutation) {
			return false
		}
	}
	return true
}

// sortEntries is a stable radix sort. scratch has the same length. Each pass starts at the first bit in
// which the entries differ. New listings and ledger pages arrive in order, and need none.
func (b *Batch) sortEntries(entries, scratch []sortEntry) {
	if len(entries) < minRadixSortLength {
		for index := 1; index < len(entries); index++ {
			for target := index; target > 0 && b.compareKeys(&entries[target-1], &entries[target]) > 0; target-- {
				entries[target-1], entries[target] = entries[target], entries[target-1]
			}
		}
		return
	}
	var highChanges uint64
	var lowChanges uint32
	isSorted := true
	for index := 1; index < len(entries); index++ {
		previous, current := &entries[index-1], &entries[index]
		highChanges, lowChanges = highChanges|(previous.high^current.high), lowChanges|(previous.low^current.low)
		isSorted = isSorted && b.compareKeys(previous, current) <= 0
	}
	if isSorted {
		return
	}
	commonBitCount := uint(bits.LeadingZeros64(highChanges))
	if highChanges == 0 {
		commonBitCount += uint(bits.LeadingZeros32(lowChanges))
	}
	if commonBitCount == 8*sortPrefixSizeBytes {
		slices.SortStableFunc(entries, func(left, right sortEntry) int { return b.compareKeys(&left, &right) })
		return
	}
	var offsets [256]int
	for index := range entries {
		offsets[entries[index].getDigit(commonBitCount)]++
	}
	start := 0
	for digit, count := range offsets {
		offsets[digit], start = start, start+count
	}
	for index := range entries {
		offset := &offsets[entries[index].getDigit(commonBitCount)]
		scratch[*offset] = entries[index]
		*offset++
	}
	copy(entries, scratch)
	start = 0
	for _, end := range offsets {
		if end-start > 1 {
			b.sortEntries(entries[start:end], scratch[start:end])
		}
		start = end
	}
}

func (b *Batch) compareKeys(left, right *sortEntry) int {
	switch {
	case left.high != right.high:
		return cmp.Compare(left.high, right.high)
	case left.low != right.low:
		return cmp.Compare(left.low, right.low)
	}
	leftMutation, _ := b.readMutation(left.position)
	rightMutation, _ := b.readMutation(right.position)
	return bytes.Compare(leftMutation.Key, rightMutation.Key)
}
