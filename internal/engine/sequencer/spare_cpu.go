package sequencer

import (
	"sync/atomic"
	"time"
)

const (
	// A step down follows minHoldTime of low load. One that is undone within trialDuration waits twice as long the next time.
	minHoldTime   = time.Second
	maxHoldTime   = 32 * time.Second
	trialDuration = 4 * time.Second
	// That backoff ends when the load falls below maxReducedLoadShare of what it was before the step.
	maxReducedLoadShare = 0.7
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
	// unreducedAt is the same for a sample that did not end the backoff.
	loadedAt, unreducedAt time.Duration
	// trials has the latest step down from each step.
	trials [len(intervalSteps)]stepTrial
}

type stepTrial struct {
	// holdTime is zero unless the step was undone before endsAt. previousHoldTime and load preceded it.
	endsAt, holdTime, previousHoldTime time.Duration
	load                               float64
}

// GetInterval returns Round.AffordableInterval. Any goroutine may call it.
func (s *IntervalSelector) GetInterval() time.Duration { return intervalSteps[s.step.Load()].interval }

// RecordLoad takes the share of the node's CPU time that was in use until the monotonic time now.
func (s *IntervalSelector) RecordLoad(load float64, now time.Duration) {
	// A garbage collection takes all idle processors for about one sample, and yields them to requests.
	load, s.previousLoad = min(load, s.previousLoad, 1), load
	step := s.step.Load()
	trial := &s.trials[step]
	if load >= maxReducedLoadShare*trial.load {
		s.unreducedAt = now
	} else if now-s.unreducedAt >= minHoldTime {
		trial.holdTime = 0
	}
	switch holdTime := max(trial.holdTime, minHoldTime); {
	case load > intervalSteps[step].maxLoad:
		if undone := &s.trials[step+1]; now < undone.endsAt {
			undone.endsAt, undone.holdTime = 0, min(2*undone.previousHoldTime, maxHoldTime)
		}
		for load > intervalSteps[step].maxLoad {
			step++
		}
		s.loadedAt, s.unreducedAt = now, now
	case load >= intervalSteps[step].minLoad || step == 0:
		s.loadedAt = now
	case now-s.loadedAt >= holdTime:
		*trial = stepTrial{endsAt: now + trialDuration, previousHoldTime: holdTime, load: load}
		step, s.loadedAt, s.unreducedAt = step-1, now, now
	}
	s.step.Store(step)
}
