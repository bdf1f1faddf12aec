package feed

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// An override that loses committed entries rewinds a shard's log: other entries get
// the same indexes. It follows an outage, so their timestamps are much later than
// those of the lost ones, whereas in one log the timestamps rise with the index.
const (
	// rewindMargin is less than such an outage, and more than a snapshot's timestamp may be too low.
	rewindMargin = 2 * time.Second
	// maxGapCount bounds changeLog.gaps.
	maxGapCount = 64
)

// ErrRewound means that the Mirror has entries that the shard has lost. It needs a snapshot.
var ErrRewound = errors.New("the shard's log has been rewound")

// isMuchLater reports whether an outage may separate p from earlier, whose timestamp must be known.
func (p Position) isMuchLater(earlier Position) bool {
	return earlier.Timestamp != 0 && p.Timestamp > earlier.Timestamp.Add(rewindMargin)
}

// rewinds reports whether p shows that the log no longer has the prefix lost.
func (p Position) rewinds(lost Position) bool { return p.Index <= lost.Index && p.isMuchLater(lost) }

// supersedes reports whether the contents at p replace those at other.
func (p Position) supersedes(other Position) bool {
	return p.rewinds(other) || p.Index > other.Index && !other.rewinds(p)
}

// recordGap notes the first position after a gap in time, before next becomes the head.
func (l *changeLog) recordGap(next Position) {
	if next.isMuchLater(l.head) {
		l.gaps = append(l.gaps[max(0, len(l.gaps)-maxGapCount+1):], Position{Index: l.head.Index + 1, Timestamp: next.Timestamp})
	}
}

// hasLost reports whether a subscriber at position has entries that this log has replaced.
func (l *changeLog) hasLost(position Position) bool {
	return slices.ContainsFunc(l.gaps, func(gap Position) bool { return gap.rewinds(position) })
}

// hasEqualOverlap reports whether update starts within the log, and has exactly the log's records up to its head.
func (l *changeLog) hasEqualOverlap(update Update) bool {
	if update.PreviousIndex < l.base.Index || update.PreviousIndex >= l.head.Index {
		return false
	}
	remainder, hasPrefix := bytes.CutPrefix(update.Data, l.data[l.findOffsetAfter(update.PreviousIndex):])
	decoder := wire.NewDecoder(remainder)
	return hasPrefix && (len(remainder) == 0 || readPosition(&decoder).Index > l.head.Index)
}
