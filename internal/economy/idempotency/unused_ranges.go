package idempotency

import (
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// An accepted date that is wrong by more than the retention expires the generations of the true present, and an expiry
// is final. But the table knows which of them never had a key. Once the time is set back, their keys execute
// under their permanent IDs, as opaque keys do.

const maxUnusedRangeCount = 8

// generationRange has the generations from first, and before end.
type generationRange struct{ first, end uint64 }

// unusedRanges has the latest ranges of generations that expired without a key, oldest first.
type unusedRanges []generationRange

// recordUnusedRange follows a rise of firstRetained, and precedes the eviction. Memory has every key from firstInMemory on.
func (t *Table) recordUnusedRange() {
	unused := generationRange{t.firstInMemory, t.firstRetained}
	for _, generation := range t.generations {
		if generation.number < unused.end {
			unused.first = generation.number + 1
		}
	}
	if unused.first < unused.end {
		t.unusedRanges = append(t.unusedRanges[max(0, len(t.unusedRanges)+1-maxUnusedRangeCount):], unused)
	}
}

// getUnrecordedStatus returns the status of an expired key that has no permanent record.
func (t *Table) getUnrecordedStatus(key command.KeyID) Status {
	generation := getGeneration(key)
	switch {
	case key.GetTimestamp() < t.now.Add(-t.retention),
		!slices.ContainsFunc(t.unusedRanges, func(unused generationRange) bool { return unused.first <= generation && generation < unused.end }):
		return StatusExpired
	case t.isInFuture(key):
		return StatusFuture
	}
	return StatusNew
}

// append adds nothing without a range, which leaves the record of format.Version4. The ranges follow counts, which then need their length.
func (r unusedRanges) append(buffer []byte, counts keyCounts) []byte {
	if len(r) == 0 {
		return buffer
	}
	if len(counts) == 0 {
		buffer = append(buffer, 0)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(r)))
	for _, unused := range r {
		buffer = wire.AppendUvarints(buffer, unused.first, unused.end)
	}
	return buffer
}

func readUnusedRanges(decoder *wire.Decoder) (ranges unusedRanges) {
	if decoder.Len() == 0 {
		return nil
	}
	for range decoder.ReadCount() {
		ranges = append(ranges, generationRange{decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	return ranges
}
