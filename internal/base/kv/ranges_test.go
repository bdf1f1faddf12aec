package kv

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRangesMatchSetOfKeys(t *testing.T) {
	const keyCount = 24
	random := rand.New(rand.NewPCG(1, 1))
	var ranges Ranges
	var expected [keyCount]bool
	for range 5000 {
		lower, upper := byte(random.IntN(keyCount)), byte(random.IntN(keyCount))
		operand, isAdded := Range{[]byte{lower}, []byte{upper}}, random.IntN(2) == 0
		if overlaps := slices.ContainsFunc(ranges, operand.Overlaps); overlaps != (lower < upper && slices.Contains(expected[lower:upper], true)) {
			t.Fatalf("ranges=%v and operand=%v have overlaps=%t", ranges, operand, overlaps)
		}
		if isAdded {
			ranges = ranges.Add(operand)
		} else {
			ranges = ranges.Subtract(operand)
		}
		for key := range byte(keyCount) {
			if lower <= key && key < upper {
				expected[key] = isAdded
			}
			if ranges.Contains([]byte{key}) != expected[key] {
				t.Fatalf("ranges=%v after operand=%v: expected Contains(%d)=%t", ranges, operand, key, expected[key])
			}
		}
		for index, part := range ranges {
			if part.isEmpty() || index > 0 && ranges[index-1].Upper[0] >= part.Lower[0] {
				t.Fatalf("ranges=%v are not ascending, separate and non-empty", ranges)
			}
		}
	}
}
