package kv

import (
	"bytes"
	"iter"
	"slices"
)

const (
	// sortPrefixSizeBytes covers the keys of nearly all records.
	sortPrefixSizeBytes = 12
	// minRadixSortLength is the number of entries from which a radix pass beats comparisons.
	minRadixSortLength = 48
)

// sortEntry has no pointer, and most keys differ within it. So sorting reads no other memory.
type sortEntry struct {
	// keyPrefix is padded with zeros.
	keyPrefix [sortPrefixSizeBytes]byte
	position  mutationPosition
}

// AllSorted iterates over mutations that have the same effect as those of All. Between two range deletions
// their keys ascend, so each has only its last mutation. A store inserts them several times faster.
func (b *Batch) AllSorted() iter.Seq[Mutation] {
	return func(yield func(Mutation) bool) {
		entries := make([]sortEntry, 0, b.mutationCount)
		for position, mutation := range b.iteratePositions {
			if mutation.Kind != MutationDeleteRange {
				entries = append(entries, sortEntry{position: position})
				copy(entries[len(entries)-1].keyPrefix[:], mutation.Key)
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
	b.sortEntries(entries, make([]sortEntry, len(entries)), 0)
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

// sortEntries is a stable radix sort of entries whose first depth bytes are equal. scratch has the same length.
func (b *Batch) sortEntries(entries, scratch []sortEntry, depth int) {
	if len(entries) < minRadixSortLength || depth == sortPrefixSizeBytes {
		slices.SortStableFunc(entries, func(left, right sortEntry) int { return b.compareKeys(&left, &right) })
		return
	}
	var offsets [256]int
	for index := range entries {
		offsets[entries[index].keyPrefix[depth]]++
	}
	if offsets[entries[0].keyPrefix[depth]] == len(entries) {
		b.sortEntries(entries, scratch, depth+1)
		return
	}
	start := 0
	for digit, count := range offsets {
		offsets[digit], start = start, start+count
	}
	for index := range entries {
		offset := &offsets[entries[index].keyPrefix[depth]]
		scratch[*offset] = entries[index]
		*offset++
	}
	copy(entries, scratch)
	start = 0
	for _, end := range offsets {
		if end-start > 1 {
			b.sortEntries(entries[start:end], scratch[start:end], depth+1)
		}
		start = end
	}
}

func (b *Batch) compareKeys(left, right *sortEntry) int {
	if order := bytes.Compare(left.keyPrefix[:], right.keyPrefix[:]); order != 0 {
		return order
	}
	leftMutation, _ := b.readMutation(left.position)
	rightMutation, _ := b.readMutation(right.position)
	return bytes.Compare(leftMutation.Key, rightMutation.Key)
}
