package feed

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// ErrGap means that an update does not continue a shard's log. The subscriber
// subscribes again from the index that it has.
var ErrGap = errors.New("gap in feed")

// maxUnappliedSizeBytes bounds a log whose View has stopped applying it.
const maxUnappliedSizeBytes = 64 << 20

// record locates the changes of one entry in changeLog.data.
type record struct {
	Position
	offset int
}

// changeLog holds the changes of one shard's entries in (base.Index, head.Index].
type changeLog struct {
	base, head Position
	// applied is what the View contains. Unless the log was rewound, it is below
	// base exactly when snapshot, the contents at base, has yet to be applied.
	applied  Position
	snapshot []byte
	records  []record
	// data is the records in wire format. Its bytes are never overwritten, so a
	// reader can keep a slice of it after releasing the log's lock.
	data []byte
	// history has the changes up to base that subscribers may still need.
	history history
	// gaps has the positions at which the timestamps jump, oldest first.
	gaps []Position
	// rewindCount counts the snapshots that have rewound the log, of which the View has had appliedRewindCount.
	rewindCount, appliedRewindCount int
}

func (l *changeLog) hasPendingSnapshot() bool {
	return l.applied.Index < l.base.Index || l.appliedRewindCount != l.rewindCount
}

// findOffsetAfter returns the offset of the first record whose index exceeds index.
func (l *changeLog) findOffsetAfter(index uint64) int {
	return l.getOffset(l.countRecordsThrough(index))
}

func (l *changeLog) countRecordsThrough(index uint64) int {
	return sort.Search(len(l.records), func(i int) bool { return l.records[i].Index > index })
}

func (l *changeLog) getOffset(recordIndex int) int {
	if recordIndex == len(l.records) {
		return len(l.data)
	}
	return l.records[recordIndex].offset
}

// checkContinuity returns an error unless changes after previousIndex can be appended, up to end.
func (l *changeLog) checkContinuity(previousIndex uint64, end Position) error {
	switch {
	case end.rewinds(l.head):
		return fmt.Errorf("%w: index=%d is later than index=%d", ErrRewound, end.Index, l.head.Index)
	case l.head.rewinds(end), previousIndex < l.head.Index && end.isMuchLater(l.head):
		// In the second case the entries that the log would skip may differ from its own. The source can tell from a new cursor.
		return fmt.Errorf("%w: timestamp=%d of index=%d is far from timestamp=%d of index=%d", ErrGap, end.Timestamp, end.Index, l.head.Timestamp, l.head.Index)
	}
	if l.head.Index == 0 || previousIndex > l.head.Index {
		return fmt.Errorf("%w: previous_index=%d does not follow index=%d", ErrGap, previousIndex, l.head.Index)
	}
	if len(l.data) > maxUnappliedSizeBytes && len(l.data)-l.findOffsetAfter(l.applied.Index) > maxUnappliedSizeBytes {
		return fmt.Errorf("%w: more than %d bytes are waiting to be applied", ErrGap, maxUnappliedSizeBytes)
	}
	return nil
}

// appendEntry advances the log to position, unless it is already there.
func (l *changeLog) appendEntry(position Position, changes []byte) {
	if position.Index <= l.head.Index {
		return
	}
	if len(changes) > 0 {
		l.records = append(l.records, record{position, len(l.data)})
		l.data = wire.AppendBytes(position.append(l.data), changes)
	}
	l.recordGap(position)
	l.head = position
}

// appendRecords appends the part of a KindChanges update that the log lacks.
func (l *changeLog) appendRecords(update Update) error {
	if update.isMuchLater(l.head) && l.hasEqualOverlap(update) {
		// Nothing that the log skips differs from its own, so the jump needs no new subscription, which would interrupt all of its shards.
		update.PreviousIndex = l.head.Index
	}
	if err := l.checkContinuity(update.PreviousIndex, update.Position); err != nil {
		return err
	}
	for decoder := wire.NewDecoder(update.Data); decoder.Len() > 0; {
		position, changes := readPosition(&decoder), decoder.ReadBytes()
		if err := decoder.Err(); err != nil {
			return err
		}
		l.appendEntry(position, changes)
	}
	l.appendEntry(update.Position, nil)
	return nil
}

// installSnapshot restarts the log at position, unless it is already there.
func (l *changeLog) installSnapshot(position Position, snapshot []byte) {
	if !position.supersedes(l.head) {
		return
	}
	if position.Index <= l.head.Index {
		l.rewindCount++
	}
	position.Timestamp = max(position.Timestamp, l.head.Timestamp)
	*l = changeLog{
		base: position, head: position, applied: l.applied, snapshot: snapshot, gaps: []Position{position},
		rewindCount: l.rewindCount, appliedRewindCount: l.appliedRewindCount,
	}
}

// limitToStep returns latest, or else maxStepDuration after the first unapplied record if that is earlier.
func (l *changeLog) limitToStep(latest hlc.Timestamp) hlc.Timestamp {
	if first := l.countRecordsThrough(l.applied.Index); first < len(l.records) && !l.hasPendingSnapshot() {
		return min(latest, l.records[first].Timestamp.Add(maxStepDuration))
	}
	return latest
}

// readUnapplied returns the unapplied records with timestamps up to regionTimestamp, the
// timestamp of the last of them, and the position that applying them reaches.
func (l *changeLog) readUnapplied(regionTimestamp hlc.Timestamp) (data []byte, changedAt hlc.Timestamp, reached Position) {
	first := l.countRecordsThrough(l.applied.Index)
	end := first + sort.Search(len(l.records)-first, func(i int) bool { return l.records[first+i].Timestamp > regionTimestamp })
	if end > first {
		changedAt = l.records[end-1].Timestamp
	}
	reached = l.head
	if end < len(l.records) {
		// Entries without a record change nothing, so the View is complete up
		// to the entry before the next record.
		reached = Position{Index: l.records[end].Index - 1, Timestamp: l.records[end].Timestamp - 1}
	}
	return l.data[l.getOffset(first):l.getOffset(end)], changedAt, reached
}

// sealRecords moves the applied records to the history, once they fill a segment.
func (l *changeLog) sealRecords(segmentSizeBytes int) {
	count := l.countRecordsThrough(l.applied.Index)
	offset := l.getOffset(count)
	if offset < segmentSizeBytes {
		return
	}
	previousIndex := l.base.Index
	l.base = l.records[count-1].Position
	// A slice would retain the unapplied records too, which the history does not count.
	l.history.addSegment(segment{previousIndex, l.base, slices.Clip(slices.Clone(l.data[:offset]))})
	// A backlog is sealed in many steps, so it is not copied.
	if l.data = l.data[offset:]; len(l.data) < segmentSizeBytes {
		// The spare capacity keeps the event loop's appends from copying the log.
		l.data = append(make([]byte, 0, segmentSizeBytes*9/8), l.data...)
	}
	l.records = slices.Delete(l.records, 0, count)
	for index := range l.records {
		l.records[index].offset -= offset
	}
}

// getOldestIndex returns the least index that a subscriber can resume from.
func (l *changeLog) getOldestIndex() uint64 {
	if len(l.history.segments) > 0 {
		return l.history.segments[0].previousIndex
	}
	return l.base.Index
}

// shardRecords is what changeLog.readUnapplied has returned for a shard.
type shardRecords struct {
	shard   topology.ShardID
	data    []byte
	reached Position
}

// iterateChanges iterates over the changes of each record in batch.
func iterateChanges(batch []shardRecords) iter.Seq2[topology.ShardID, []byte] {
	return func(yield func(topology.ShardID, []byte) bool) {
		for _, records := range batch {
			for decoder := wire.NewDecoder(records.data); decoder.Len() > 0; {
				if readPosition(&decoder); !yield(records.shard, decoder.ReadBytes()) {
					return
				}
			}
		}
	}
}
