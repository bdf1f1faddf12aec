package objectid

import (
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/topology"
)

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

// Nothing is routed by a serial, so a range that is too long to skip such values can move below 2^53, where a double is exact.
// Its kind there is that of no other serial. A restored shard's sequence numbers are too large for that.
const (
	exactSequenceBits = 35
	exactSerialKind   = 6
	// The shard's lowShardBits follow the sequence, up to the kind's lowest bit. Its other bits are where an ID has its shard.
	lowShardBits = kindShift + 1 - exactSequenceBits
	// firstExactSequence keeps an exact serial above the IDs of drops' auctions that have the same other bits.
	firstExactSequence = 1 << 26
)

// SelectSerials returns the first of the serials that stand for the count consecutive IDs from firstID. They are
// those IDs, unless one of them MayBeRounded and the range fits below 2^53.
func SelectSerials(firstID, count uint64) uint64 {
	sequence := firstExactSequence + GetSequence(firstID)
	if bits.Len64(firstID) <= significandBits || findNextRounded(firstID)-firstID >= count || sequence+count > 1<<exactSequenceBits {
		return firstID
	}
	shard := topology.GetObjectCreator(firstID)
	return New(shard>>lowShardBits, exactSerialKind, uint64(shard%(1<<lowShardBits))<<exactSequenceBits|sequence)
}

// GetSerialIssuer returns the shard that has issued serial.
func GetSerialIssuer(serial uint64) topology.ShardID {
	shard := topology.GetObjectCreator(serial)
	if bits.Len64(serial) > significandBits || serial>>kindShift&exactSerialKind != exactSerialKind {
		return shard
	}
	return shard<<lowShardBits | topology.ShardID(serial>>exactSequenceBits%(1<<lowShardBits))
}
