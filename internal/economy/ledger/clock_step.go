package ledger

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

const maxClockStepCount = 8

// clockStep is a range [first, end) of cell time that the cell's clocks have skipped.
type clockStep = valueRange[hlc.Timestamp]

// RecordClockStep records that the cell time has stepped forward by size to end. Beyond maxClockStepCount,
// the two oldest steps become one at the later's time, which can only move a converted time further back.
func (l *Ledger) RecordClockStep(end hlc.Timestamp, size time.Duration) {
	if l.clockSteps = append(l.clockSteps, clockStep{end.Add(-size), end}); len(l.clockSteps) > maxClockStepCount {
		l.clockSteps[1].first -= l.clockSteps[0].end - l.clockSteps[0].first
		l.clockSteps = l.clockSteps[1:]
	}
}

// DiscardClockSteps removes the steps that a correction of the cell time back to now has undone.
func (l *Ledger) DiscardClockSteps(now hlc.Timestamp) {
	l.clockSteps = slices.DeleteFunc(l.clockSteps, func(step clockStep) bool { return step.end > now })
}

// ListClockStepBounds returns the cell times before and after each recorded step, oldest first.
func (l *Ledger) ListClockStepBounds() (bounds []int64) {
	for _, step := range l.clockSteps {
		bounds = append(bounds, int64(step.first), int64(step.end))
	}
	return bounds
}
