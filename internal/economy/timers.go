package economy

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
)

// Timers of one class that are due together fire at a rate in log time, so that mass expiry
// takes a small part of each commit round, however frequent the rounds are.
const (
	// timerInterval is the time per timer while none is overdue. Each
	// catchUpDelay that they are overdue adds that rate again, so a backlog ends.
	timerInterval = 250 * time.Microsecond
	catchUpDelay  = time.Second

	minTimersPerEntry, maxTimersPerEntry = 4, 256
	// The expiry of a trade or a mail counts as one more timer for each ledgerEntriesPerTimer entries that it appends.
	// A trade's amounts count instead if they are more, because those of a party on another shard are appended there.
	ledgerEntriesPerTimer = 4
)

// getTimerBudget returns how many timers of a class the entry after previousTime may fire. The first of them has deadline.
func (s *State) getTimerBudget(previousTime, deadline hlc.Timestamp) int {
	baseCount := min(int64(max(0, s.context.Clock.Now-previousTime))/timerInterval.Microseconds(), maxTimersPerEntry)
	catchUpCount := baseCount * int64(max(0, s.context.Clock.Now-deadline)) / catchUpDelay.Microseconds()
	return int(min(max(baseCount+catchUpCount, minTimersPerEntry), maxTimersPerEntry))
}

// fireTimers fires the due timers in order, except those of a class that has spent its budget.
func (s *State) fireTimers(previousTime hlc.Timestamp) {
	// A remaining count is zero until the class's first timer.
	var remainingCounts [apply.TimerClassCount]int
	for spentClasses := apply.TimerClassSet(0); ; {
		timer, exists := s.context.Timers.FindEarliest(spentClasses)
		if !exists || timer.Deadline > s.context.Clock.Now {
			return
		}
		class := apply.GetTimerClass(timer.Kind)
		budgetClasses := apply.TimerClassSet(1) << class
		if s.context.Superseded.SharesTimerBudget {
			class, budgetClasses = 0, ^apply.TimerClassSet(0)
		}
		if remainingCounts[class] == 0 {
			remainingCounts[class] = s.getTimerBudget(previousTime, timer.Deadline)
		}
		_, firstSequence := s.holdings.Ledger.GetRange()
		s.context.ReleasedAmountCount = 0
		s.handlers.timers[timer.Kind](timer.ID)
		s.deliverLocalMessages()
		if (timer.Kind == apply.TimerTrade || timer.Kind == apply.TimerMail) && !s.context.Superseded.SharesTimerBudget {
			_, nextSequence := s.holdings.Ledger.GetRange()
			remainingCounts[class] -= max(int(nextSequence-firstSequence), s.context.ReleasedAmountCount) / ledgerEntriesPerTimer
		}
		if remainingCounts[class]--; remainingCounts[class] <= 0 {
			spentClasses |= budgetClasses
		}
	}
}
