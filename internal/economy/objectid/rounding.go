package objectid

import "math/bits"

// A client whose numbers are doubles rounds an ID above 2^53. It then sends either the double's exact value, a
// multiple of a power of two, or its 17 or fewer significant digits followed by zeros. No new object gets such an ID.

const (
	significandBits = 53
	// maxExactDecimal has as many digits as a client prints of a double.
	maxExactDecimal = 1e17
	// maxSkippedCount bounds the IDs that one allocation leaves unused.
	maxSkippedCount = 256
)

// findNextRounded returns the first value from id on that rounding can produce, for an id of over significandBits bits.
func findNextRounded(id uint64) uint64 {
	binaryStep, decimalStep := uint64(1)<<(bits.Len64(id)-significandBits), uint64(10)
	for id/decimalStep >= maxExactDecimal {
		decimalStep *= 10
	}
	return id + min(-id%binaryStep, (decimalStep-id%decimalStep)%decimalStep)
}

// MayBeRounded reports whether a client that has rounded another ID to a double can send id.
func MayBeRounded(id uint64) bool {
	return bits.Len64(id) > significandBits && findNextRounded(id) == id
}

// CountSkippedIDs returns how many IDs from firstID on to leave unused, so that none of the next count MayBeRounded.
// It is zero if the range is too long to fit between such IDs, as every range of 1,000 is. One ID always fits.
func CountSkippedIDs(firstID, count uint64) (skippedCount uint64) {
	for bits.Len64(firstID) > significandBits && skippedCount <= maxSkippedCount {
		roundedID := findNextRounded(firstID + skippedCount)
		if roundedID-firstID >= skippedCount+count {
			return skippedCount
		}
		skippedCount = roundedID - firstID + 1
	}
	return 0
}
