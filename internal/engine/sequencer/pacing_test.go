package sequencer

import (
	"testing"
	"time"
)

// runRounds feeds the pacer a constant load for duration and returns its last interval.
func runRounds(pacer *RoundPacer, duration time.Duration, workPerSecond float64, commitLatency time.Duration) time.Duration {
	interval := minCommitInterval
	for end := pacer.lastRoundAt + duration; pacer.lastRoundAt < end; {
		pacer.workCount = int(workPerSecond * interval.Seconds())
		interval = pacer.RecordRound(pacer.lastRoundAt+interval, commitLatency)
	}
	return interval
}

func TestOnlySmallRoundsFollowTheCommitLatency(t *testing.T) {
	for _, testCase := range []struct {
		workPerSecond           float64
		commitLatency, expected time.Duration
	}{
		{1000, 2 * time.Millisecond, 5 * time.Millisecond},
		{1000, 7 * time.Millisecond, 10 * time.Millisecond},
		{1000, 15 * time.Millisecond, 20 * time.Millisecond},
		{1000, time.Minute, maxCommitInterval},
		{4000, time.Second, 10 * time.Millisecond},
		{40_000, time.Second, minCommitInterval},
	} {
		if interval := runRounds(&RoundPacer{}, 5*time.Second, testCase.workPerSecond, testCase.commitLatency); interval != testCase.expected {
			t.Errorf("interval = %v for %+v", interval, testCase)
		}
	}
}

func TestBurstShortensTheNextRound(t *testing.T) {
	var pacer RoundPacer
	runRounds(&pacer, 5*time.Second, 1000, time.Second)
	pacer.workCount = 1000
	if interval := pacer.RecordRound(pacer.lastRoundAt+maxCommitInterval, time.Second); interval != minCommitInterval {
		t.Errorf("interval = %v after a round of 1000 calls, expected %v", interval, minCommitInterval)
	}
}

func TestBriefStallKeepsTheInterval(t *testing.T) {
	var pacer RoundPacer
	runRounds(&pacer, 5*time.Second, 1000, 2*time.Millisecond)
	if interval := runRounds(&pacer, 50*time.Millisecond, 1000, 200*time.Millisecond); interval != minCommitInterval {
		t.Errorf("interval = %v after slow commits for 50 ms, expected %v", interval, minCommitInterval)
	}
}
