package feed

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

const (
	// MaxAwaitedLag exceeds the lag of a healthy feed from the farthest region.
	MaxAwaitedLag = 500 * time.Millisecond
	// maxBacklogWait covers the step that the View is applying, and the lead of another node.
	maxBacklogWait = 50 * time.Millisecond
)

// GetWaitDeadline returns until when a reader that has waited since startedAt should wait for timestamp. It is zero or
// past if the reader should not wait. A later status may have a later deadline. See journal/token-waits.md.
func (s *RegionStatus) GetWaitDeadline(timestamp hlc.Timestamp, startedAt time.Time) time.Time {
	if s.Watermark >= timestamp {
		return time.Time{}
	}
	// A current feed is awaited at any distance, because a clock step moves timestamps ahead without a backlog.
	deadline := s.currentAt.Add(stallThreshold)
	if s.HasReached(timestamp) || !s.HasReached(timestamp.Add(-MaxAwaitedLag)) {
		return deadline
	}
	// Any other feed is awaited only for a near timestamp, and only while it advances.
	nearDeadline := s.AdvancedAt.Add(stallThreshold)
	if backlogDeadline := startedAt.Add(maxBacklogWait); s.hasBacklog && backlogDeadline.Before(nearDeadline) {
		nearDeadline = backlogDeadline
	}
	if nearDeadline.After(deadline) {
		return nearDeadline
	}
	return deadline
}
