package sequencer

import (
	"testing"
	"time"
)

const loadSampleInterval = 100 * time.Millisecond

type loadedNode struct {
	IntervalSelector
	now time.Duration
}

// runLoad returns the number of changes of the interval in duration. getLoad takes the current interval.
func (n *loadedNode) runLoad(duration time.Duration, getLoad func(time.Duration) float64) (changeCount int) {
	for range duration / loadSampleInterval {
		previous := n.GetInterval()
		n.now += loadSampleInterval
		if n.RecordLoad(getLoad(previous), n.now); n.GetInterval() != previous {
			changeCount++
		}
	}
	return changeCount
}

func newConstantLoad(load float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return load }
}

func TestIntervalLengthensAtOnceAndShortensInSteps(t *testing.T) {
	t.Parallel()
	var node loadedNode
	for index, phase := range []struct {
		duration time.Duration
		load     float64
		expected time.Duration
	}{
		{time.Minute, 0.55, MinRoundInterval},
		{loadSampleInterval, 1, MinRoundInterval},
		{time.Second, 0.2, MinRoundInterval},
		{2 * loadSampleInterval, 1.5, LongRoundInterval},
		{time.Minute, 0.7, LongRoundInterval},
		{minHoldTime, 0.5, ShortRoundInterval},
		{time.Minute, 0.5, ShortRoundInterval},
		{minHoldTime, 0.2, MinRoundInterval},
		{2 * loadSampleInterval, 0.7, ShortRoundInterval},
	} {
		if node.runLoad(phase.duration, newConstantLoad(phase.load)); node.GetInterval() != phase.expected {
			t.Fatalf("interval=%v after phase %d, expected %v", node.GetInterval(), index, phase.expected)
		}
	}
}

func TestIntervalSettlesAtAnyLoad(t *testing.T) {
	t.Parallel()
	costs := map[time.Duration]float64{LongRoundInterval: 1, ShortRoundInterval: 1.3, MinRoundInterval: 1.7}
	for baseLoad := 0.05; baseLoad < 1; baseLoad += 0.05 {
		var node loadedNode
		getLoad := func(interval time.Duration) float64 { return min(baseLoad*costs[interval], 1) }
		node.runLoad(10*time.Second, getLoad)
		if count := node.runLoad(time.Minute, getLoad); count != 0 || node.GetInterval() != LongRoundInterval && getLoad(node.GetInterval()) > 0.8 {
			t.Errorf("base_load=%.2f: change_count=%d and interval=%v, expected no change and a load within 0.8", baseLoad, count, node.GetInterval())
		}
	}
}

func TestStepThatOverloadsTheNodeIsTriedRarely(t *testing.T) {
	t.Parallel()
	var node loadedNode
	getLoad := func(interval time.Duration) float64 {
		if interval == LongRoundInterval {
			return 0.4
		}
		return 1
	}
	node.runLoad(2*maxHoldTime, getLoad)
	if count := node.runLoad(10*maxHoldTime, getLoad); count > 20 {
		t.Errorf("change_count=%d, expected at most two in each of ten hold times", count)
	}
	if node.runLoad(3*minHoldTime, newConstantLoad(0.1)); node.GetInterval() != MinRoundInterval {
		t.Errorf("interval=%v after the load has ended, expected %v", node.GetInterval(), MinRoundInterval)
	}
}

func TestBackoffOfOneStepDoesNotDelayTheRecoveryFromABurst(t *testing.T) {
	t.Parallel()
	var node loadedNode
	costs := map[time.Duration]float64{LongRoundInterval: 0.3, ShortRoundInterval: 0.35, MinRoundInterval: 0.7}
	getLoad := func(interval time.Duration) float64 { return costs[interval] }
	node.runLoad(3*maxHoldTime, getLoad)
	node.runLoad(time.Second, newConstantLoad(1))
	if node.runLoad(2*minHoldTime, getLoad); node.GetInterval() == LongRoundInterval {
		t.Errorf("interval=%v after a burst, expected a shorter one", node.GetInterval())
	}
}

func TestSpareCPUTimeShortensRoundsUnlessEntriesAreFull(t *testing.T) {
	t.Parallel()
	const affordable = MinRoundInterval
	var pacer RoundPacer
	for index, phase := range []struct {
		duration time.Duration
		round    Round
		expected time.Duration
		isSteady bool
	}{
		{2*probePeriod + probePeriod/4, Round{AffordableInterval: affordable, CommitLatency: 8 * time.Millisecond}, affordable, false},
		{affordable, Round{AffordableInterval: LongRoundInterval}, LongRoundInterval, true},
		{probePeriod, Round{AffordableInterval: ShortRoundInterval}, ShortRoundInterval, true},
		{probePeriod, Round{AffordableInterval: affordable, CommitLatency: time.Second}, affordable, false},
		{affordable, Round{AffordableInterval: affordable, HasRemainder: true}, ShortRoundInterval, false},
	} {
		runRounds(&pacer, phase.duration, newOpenLoop(30_000), phase.round)
		if pacer.GetInterval() != phase.expected || pacer.IsSteady() != phase.isSteady {
			t.Fatalf("interval=%v and is_steady=%t after phase %d, expected %v and %t", pacer.GetInterval(), pacer.IsSteady(), index, phase.expected, phase.isSteady)
		}
	}
}
