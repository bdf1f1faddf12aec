package feed

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const (
	// retentionDuration lets a subscriber resume after a pause or a short partition. At full
	// load, replaying that much costs less than half as much as a snapshot.
	retentionDuration = 30 * time.Second
	// While a region is unreachable, and for holdDuration afterwards, a shard also keeps
	// older history, as long as that is smaller than the snapshot that it replaces.
	holdDuration = time.Minute
	// maxRetentionFactor bounds a busy shard's history, as a multiple of its share of the retained size. Half of it applies unless history is held.
	maxRetentionFactor = 16
	// maxSegmentSizeBytes bounds the search for a cursor's record, which holds the log's mutex.
	maxSegmentSizeBytes = 128 << 10
)

// retention says how much history one shard keeps: retentionDuration of it, within two sizes.
type retention struct{ minSizeBytes, maxSizeBytes, segmentSizeBytes int }

func newRetention(minSizeBytes int) retention {
	return retention{minSizeBytes, maxRetentionFactor * minSizeBytes, min(1+minSizeBytes/2, maxSegmentSizeBytes)}
}

// segment has the records of the entries in (previousIndex, end.Index], in wire format. It is immutable.
type segment struct {
	previousIndex uint64
	end           Position
	data          []byte
}

// history has consecutive segments of applied changes, so it grows and shrinks without copying them.
type history struct {
	segments  []segment
	sizeBytes int
}

func (h *history) addSegment(added segment) {
	h.segments, h.sizeBytes = append(h.segments, added), h.sizeBytes+len(added.data)
}

// discardSegments drops the segments that limits does not cover at the shard's time now.
// It keeps heldSizeBytes of any age.
func (h *history) discardSegments(limits retention, now hlc.Timestamp, heldSizeBytes int) {
	count := 0
	for _, oldest := range h.segments {
		remainingSizeBytes := h.sizeBytes - len(oldest.data)
		isNeeded := h.sizeBytes <= heldSizeBytes || h.sizeBytes <= limits.maxSizeBytes/2 && now < oldest.end.Timestamp.Add(retentionDuration)
		if remainingSizeBytes < limits.minSizeBytes || h.sizeBytes <= limits.maxSizeBytes && isNeeded {
			break
		}
		h.sizeBytes, count = remainingSizeBytes, count+1
	}
	h.segments = slices.Delete(h.segments, 0, count)
}

// appendUpdates appends the changes after cursor and advances it, unless the history begins later.
func (h *history) appendUpdates(updates []Update, cursor *Cursor) []Update {
	if len(h.segments) == 0 || cursor.Index >= h.segments[len(h.segments)-1].end.Index {
		return updates
	}
	for _, current := range h.segments {
		if current.previousIndex <= cursor.Index && cursor.Index < current.end.Index {
			updates = append(updates, Update{
				Kind: KindChanges, Shard: cursor.Shard, PreviousIndex: cursor.Index, Position: current.end, Data: skipRecordsThrough(current.data, cursor.Index),
			})
			cursor.Position = current.end
		}
	}
	return updates
}

// skipRecordsThrough returns the records of data after index, of which there is at least one.
func skipRecordsThrough(data []byte, index uint64) []byte {
	for decoder := wire.NewDecoder(data); readPosition(&decoder).Index <= index; {
		decoder.ReadBytes()
		data = data[len(data)-decoder.Len():]
	}
	return data
}
