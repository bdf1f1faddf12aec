package idempotency

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// bucketGenerationCount makes a bucket span about 70 minutes.
	bucketGenerationCount = 16 * expiryStep
	// opaqueBucket is the bucket of the keys that never expire.
	opaqueBucket = math.MaxUint64
)

func getBucket(key command.KeyID) uint64 {
	if !key.IsTimed() {
		return opaqueBucket
	}
	return getGeneration(key) / bucketGenerationCount
}

type bucketCount struct{ bucket, keyCount uint64 }

// keyCounts has the numbers of decided keys in ascending order of bucket, so that an audit
// can tell whether a store has lost some. It counts only the records of format.Version2.
type keyCounts []bucketCount

func (c *keyCounts) addKey(key command.KeyID) {
	bucket := getBucket(key)
	// Nearly every key is in one of the last two buckets.
	end := len(*c)
	for end > 0 && (*c)[end-1].bucket > bucket {
		end--
	}
	if end > 0 && (*c)[end-1].bucket == bucket {
		(*c)[end-1].keyCount++
	} else {
		*c = slices.Insert(*c, end, bucketCount{bucket, 1})
	}
}

// dropExpired drops each bucket of which some generation is below firstRetained.
func (c *keyCounts) dropExpired(firstRetained uint64) {
	for len(*c) > 0 && (*c)[0].bucket < (firstRetained+bucketGenerationCount-1)/bucketGenerationCount {
		*c = (*c)[1:]
	}
}

// append adds nothing for empty counts, which leaves the record of format.Version1.
func (c keyCounts) append(buffer []byte) []byte {
	if len(c) > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(c)))
	}
	for _, count := range c {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, count.bucket), count.keyCount)
	}
	return buffer
}

func readKeyCounts(decoder *wire.Decoder) (counts keyCounts) {
	if decoder.Len() == 0 {
		return nil
	}
	for range decoder.ReadCount() {
		counts = append(counts, bucketCount{decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	return counts
}
