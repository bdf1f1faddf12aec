package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortedMutationsHaveTheSameEffect(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	// Keys differ before or after the end of a sortEntry's prefix, or only by trailing zeros.
	drawKey := func() []byte {
		key := make([]byte, 1+random.IntN(20))
		key[random.IntN(len(key))] = byte(random.IntN(3))
		return key
	}
	for round := range 200 {
		var batch, sorted Batch
		for index := range random.IntN(1000) {
			switch value := fmt.Appendf(make([]byte, 5*round), "%d", index); random.IntN(100) / 33 {
			case 0:
				batch.Set(drawKey(), value)
			case 1:
				batch.SetShared(drawKey(), value)
			case 2:
				batch.Delete(drawKey())
			default:
				lower := drawKey()
				batch.DeleteRange(lower, append(slices.Clone(lower), 1))
			}
		}
		var previousKey []byte
		for mutation := range batch.AllSorted() {
			if mutation.Kind == MutationDeleteRange {
				previousKey = nil
			} else if bytes.Compare(previousKey, mutation.Key) >= 0 {
				t.Fatalf("round=%d: key=%x follows %x", round, mutation.Key, previousKey)
			} else {
				previousKey = mutation.Key
			}
			sorted.appendMutation(mutation.Kind, mutation.Key, mutation.Value)
		}
		actual, expected := NewMemory(), NewMemory()
		actual.Apply(&sorted)
		if expected.Apply(&batch); !slices.Equal(listRecords(t, actual, "\x00"), listRecords(t, expected, "\x00")) {
			t.Fatalf("round=%d: the sorted mutations give other records", round)
		}
	}
}

func TestKeysAreSortedWhicheverBitDiffersFirst(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	const keyBitCount = 8 * (sortPrefixSizeBytes + 2)
	for firstBit := range keyBitCount {
		var batch Batch
		var expected, actual []string
		for range 10 * minRadixSortLength {
			key := bytes.Repeat([]byte{0xa5}, keyBitCount/8)
			for bit := firstBit; bit < min(firstBit+12, keyBitCount); bit++ {
				key[bit/8] ^= byte(random.IntN(2)) << (7 - bit%8)
			}
			batch.Delete(key)
			expected = append(expected, string(key))
		}
		for mutation := range batch.AllSorted() {
			actual = append(actual, string(mutation.Key))
		}
		if slices.Sort(expected); !slices.Equal(actual, slices.Compact(expected)) {
			t.Fatalf("keys that differ from bit=%d on are sorted as %x", firstBit, actual)
		}
	}
}
