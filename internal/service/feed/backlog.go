package feed

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// minBacklogAge is how far behind its region a change must be to count as a backlog. No reader waits for one.
const minBacklogAge = 2 * MaxAwaitedLag

// readRecordsAfter returns the records that follow index, up to the end of their segment. index is at least getOldestIndex.
func (l *changeLog) readRecordsAfter(index uint64) []byte {
	for _, current := range l.history.segments {
		if index < current.end.Index {
			return skipRecordsThrough(current.data, index)
		}
	}
	return l.data[l.findOffsetAfter(index):]
}

// appendStep appends an update with the next records up to the stepEnd of cursor, if there are any, and advances it.
func (l *changeLog) appendStep(updates []Update, cursor *Cursor) []Update {
	records, step := l.readRecordsAfter(cursor.Index), Update{Kind: KindChanges, Shard: cursor.Shard, PreviousIndex: cursor.Index}
	for decoder := wire.NewDecoder(records); decoder.Len() > 0; {
		position := readPosition(&decoder)
		if position.Timestamp > cursor.stepEnd {
			break
		}
		decoder.ReadBytes()
		step.Position, step.Data = position, records[:len(records)-decoder.Len()]
	}
	if len(step.Data) == 0 {
		return updates
	}
	cursor.Position = step.Position
	return append(updates, step)
}

// findNextChange returns the timestamp of the first change after cursor, or false if there is none or cursor needs a snapshot.
func (m *Mirror) findNextChange(cursor *Cursor) (hlc.Timestamp, bool) {
	feed := m.getShard(cursor.Shard)
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if cursor.Index < feed.log.getOldestIndex() || feed.log.hasLost(cursor.Position) {
		return 0, false
	}
	decoder := wire.NewDecoder(feed.log.readRecordsAfter(cursor.Index))
	return readPosition(&decoder).Timestamp, decoder.Err() == nil
}

// planBacklogStep sets the cursors' stepEnd for the next batch, and reports whether that is a step of a backlog.
//
// The shards' backlogs are sent side by side, in the order of their timestamps. Sent one after another, the
// first would put the readers' tokens ahead of all others, and those would count as stalled and be requested twice.
func (s *sender) planBacklogStep(regionTimestamp hlc.Timestamp) bool {
	backlogEnd := regionTimestamp.Add(-minBacklogAge)
	oldest := backlogEnd
	for index := range s.cursors {
		if cursor := &s.cursors[index]; cursor.Timestamp < backlogEnd {
			if timestamp, exists := s.mirror.findNextChange(cursor); exists {
				oldest = min(oldest, timestamp)
			}
		}
	}
	for index := range s.cursors {
		cursor := &s.cursors[index]
		if cursor.stepEnd = 0; oldest < backlogEnd && cursor.Timestamp < backlogEnd.Add(maxStepDuration) {
			cursor.stepEnd = oldest.Add(maxStepDuration)
		}
	}
	return oldest < backlogEnd
}
