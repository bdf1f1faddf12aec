package economy

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// Timers that are due together fire at a rate in log time, so that mass expiry
// takes a small part of each commit round, however frequent the rounds are.
const (
	// timerInterval is the time per timer while none is overdue. Each
	// catchUpDelay that they are overdue adds that rate again, so a backlog ends.
	timerInterval = 250 * time.Microsecond
	catchUpDelay  = time.Second

	minTimersPerEntry, maxTimersPerEntry = 4, 256
)

// getTimerBudget returns how many timers the entry after previousTime may fire.
func (s *State) getTimerBudget(previousTime hlc.Timestamp) int {
	earliest, _ := s.context.Timers.Peek()
	baseCount := min(int64(max(0, s.context.Clock.Now-previousTime))/timerInterval.Microseconds(), maxTimersPerEntry)
	catchUpCount := baseCount * int64(max(0, s.context.Clock.Now-earliest.Deadline)) / catchUpDelay.Microseconds()
	return int(min(max(baseCount+catchUpCount, minTimersPerEntry), maxTimersPerEntry))
}

func (s *State) fireTimers(previousTime hlc.Timestamp) {
	for range s.getTimerBudget(previousTime) {
		timer, handle := s.context.Timers.Peek()
		if handle == 0 || timer.Deadline > s.context.Clock.Now {
			return
		}
		s.handlers.timers[timer.Kind](timer.ID)
		s.deliverLocalMessages()
	}
}
