package sequencer

import (
	"sync/atomic"
	"time"
)

// A step down follows a hold time of low load. That doubles if the step is undone within trialDuration, and otherwise returns to minHoldTime.
const (
	trialDuration = 4 * time.Second
	minHoldTime   = time.Second
	maxHoldTime   = 32 * time.Second
)

// intervalSteps has the intervals, each with the load above which it ends, and that below which the previous one
// resumes. A shorter interval gains less latency for more CPU time. journal/spare-cpu-rounds.md has the measurements.
var intervalSteps = [...]struct {
	interval         time.Duration
	minLoad, maxLoad float64
}{
	{MinRoundInterval, 0, 0.6},
	{ShortRoundInterval, 0.45, 0.8},
	{LongRoundInterval, 0.6, 1},
}

// IntervalSelector finds the shortest time between commit rounds for which a node has the CPU time. The zero value starts at the shortest.
type IntervalSelector struct {
	step         atomic.Int32
	previousLoad float64
	// loadedAt is the time of the last step, or of the last sample that allowed no step down.
	loadedAt time.Duration
	// shortenedAt is that of a step down within the last trialDuration, or zero.
	shortenedAt, holdTime time.Duration
}

// GetInterval returns Round.AffordableInterval. Any goroutine may call it.
func (s *IntervalSelector) GetInterval() time.Duration { return intervalSteps[s.step.Load()].interval }

// RecordLoad takes the share of the node's CPU time that was in use until the monotonic time now.
func (s *IntervalSelector) RecordLoad(load float64, now time.Duration) {
	// A garbage collection takes all idle processors for about one sample, and yields them to requests.
	load, s.previousLoad = min(load, s.previousLoad, 1), load
	if s.holdTime == 0 || s.shortenedAt != 0 && now-s.shortenedAt >= trialDuration {
		s.shortenedAt, s.holdTime = 0, minHoldTime
	}
	switch step := s.step.Load(); {
	case load > intervalSteps[step].maxLoad:
		for load > intervalSteps[step].maxLoad {
			step++
		}
		if s.shortenedAt != 0 {
			s.holdTime = min(2*s.holdTime, maxHoldTime)
		}
		s.loadedAt, s.shortenedAt = now, 0
		s.step.Store(step)
	case load >= intervalSteps[step].minLoad || step == 0:
		s.loadedAt = now
	case now-s.loadedAt >= s.holdTime:
		s.loadedAt, s.shortenedAt = now, now
		s.step.Store(step - 1)
	}
}
