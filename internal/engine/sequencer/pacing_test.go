package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"
)

// pacedLoad returns the work of a round that follows the previous one after interval.
type pacedLoad func(interval time.Duration) (workCount int)

func newOpenLoop(workPerSecond float64) pacedLoad {
	random := rand.New(rand.NewPCG(1, 2))
	return func(interval time.Duration) (workCount int) {
		for elapsed := random.ExpFloat64(); elapsed < workPerSecond*interval.Seconds(); elapsed += random.ExpFloat64() {
			workCount++
		}
		return workCount
	}
}

func newClosedLoop(callerCount int) pacedLoad { return func(time.Duration) int { return callerCount } }

// runRounds returns the share of duration that had long rounds.
func runRounds(pacer *RoundPacer, duration time.Duration, load pacedLoad, round Round) (longShare float64) {
	for end := pacer.lastRoundAt + duration; pacer.lastRoundAt < end; {
		interval := pacer.GetInterval()
		if interval == LongRoundInterval {
			longShare += interval.Seconds() / duration.Seconds()
		}
		round.Now = pacer.lastRoundAt + interval
		round.CellTime = time.Hour + round.Now
		workCount := load(interval)
		pacer.AddWork(workCount)
		pacer.stepCount += workCount
		pacer.RecordRound(round)
	}
	return longShare
}

func TestRoundsAreLongWhereThatCostsNoThroughput(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		load   pacedLoad
		round  Round
		isLong bool
	}{
		"a few calls":                     {newOpenLoop(100), Round{}, false},
		"a small share":                   {newOpenLoop(250), Round{}, false},
		"a small share of a large region": {newOpenLoop(250), Round{IsRegionLarge: true}, true},
		"two callers in a large region":   {newClosedLoop(2), Round{IsRegionLarge: true}, false},
		"a small region":                  {newOpenLoop(1200), Round{}, true},
		"a busy cell":                     {newOpenLoop(80_000), Round{}, true},
		"large rounds":                    {newOpenLoop(2 * amortizedStepsPerSecond), Round{CommitLatency: time.Second}, false},
		"full entries":                    {newOpenLoop(80_000), Round{HasRemainder: true}, false},
		"eight callers":                   {newClosedLoop(8), Round{}, false},
		"a bulk job":                      {newClosedLoop(500), Round{}, false},
		"a slow cell":                     {newClosedLoop(2), Round{CommitLatency: 15 * time.Millisecond}, true},
	} {
		var pacer RoundPacer
		runRounds(&pacer, 2*probePeriod, test.load, test.round)
		if longShare := runRounds(&pacer, 20*probePeriod, test.load, test.round); test.isLong && longShare < 0.9 || !test.isLong && longShare > 0.05 {
			t.Errorf("%s: long_share=%.2f, expected is_long=%t", name, longShare, test.isLong)
		}
	}
}

func TestReadsAtAnyRateKeepLongRounds(t *testing.T) {
	t.Parallel()
	var pacer RoundPacer
	load := func(interval time.Duration) int {
		pacer.AddWork(int(10 * amortizedStepsPerSecond * interval.Seconds()))
		return int(amortizedStepsPerSecond / 2 * interval.Seconds())
	}
	runRounds(&pacer, 2*probePeriod, load, Round{})
	if longShare := runRounds(&pacer, 5*probePeriod, load, Round{}); longShare < 0.9 {
		t.Errorf("long_share=%.2f, expected at least 0.9", longShare)
	}
}

func TestSteadyRoundsEndWithABurstOrWithTheLoad(t *testing.T) {
	t.Parallel()
	for workCount, duration := range map[int]time.Duration{20_000: LongRoundInterval, 0: 8 * LongRoundInterval} {
		var pacer RoundPacer
		runRounds(&pacer, 5*probePeriod/2, newOpenLoop(30_000), Round{})
		wasSteady := pacer.IsSteady()
		if runRounds(&pacer, duration, newClosedLoop(workCount), Round{}); !wasSteady || pacer.IsSteady() {
			t.Errorf("is_steady=%t before and %t after %v with work_count=%d, expected true and false", wasSteady, pacer.IsSteady(), duration, workCount)
		}
	}
}

func TestBurstIsNotTakenForAClosedLoop(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < probePeriod; offset += probeDuration {
		var pacer RoundPacer
		runRounds(&pacer, 2*probePeriod+offset, newOpenLoop(10_000), Round{})
		runRounds(&pacer, time.Second, newOpenLoop(2*amortizedStepsPerSecond), Round{})
		if longShare := runRounds(&pacer, 2*probePeriod, newOpenLoop(10_000), Round{}); longShare < 0.9 {
			t.Errorf("offset=%v: long_share=%.2f after a burst, expected at least 0.9", offset, longShare)
		}
	}
}

func TestClosedLoopEndsLongRounds(t *testing.T) {
	t.Parallel()
	var pacer RoundPacer
	runRounds(&pacer, 2*probePeriod, newOpenLoop(10_000), Round{})
	runRounds(&pacer, (closedLoopProbeCount+1)*probePeriod, newClosedLoop(100), Round{})
	if longShare := runRounds(&pacer, probePeriod, newClosedLoop(100), Round{}); longShare > 0.05 {
		t.Errorf("long_share=%.2f, expected only the probe's", longShare)
	}
}

func TestStableLoadIsProbedRarely(t *testing.T) {
	t.Parallel()
	var pacer RoundPacer
	const workPerSecond = 40_000
	runRounds(&pacer, 3*probePeriod, newOpenLoop(workPerSecond), Round{})
	if longShare := runRounds(&pacer, 2*stableProbePeriod, newOpenLoop(workPerSecond), Round{}); longShare < 0.99 {
		t.Errorf("long_share=%.3f, expected at least 0.99", longShare)
	}
	sameRate := newClosedLoop(int(workPerSecond * LongRoundInterval / time.Second))
	runRounds(&pacer, stableProbePeriod+closedLoopProbeCount*probePeriod, sameRate, Round{})
	if longShare := runRounds(&pacer, probePeriod, sameRate, Round{}); longShare > 0.05 {
		t.Errorf("long_share=%.2f for a closed loop of the same rate, expected only the probe's", longShare)
	}
}

func TestBriefStallKeepsTheInterval(t *testing.T) {
	t.Parallel()
	var pacer RoundPacer
	runRounds(&pacer, 5*time.Second, newClosedLoop(2), Round{CommitLatency: 2 * time.Millisecond})
	if longShare := runRounds(&pacer, 50*time.Millisecond, newClosedLoop(2), Round{CommitLatency: 200 * time.Millisecond}); longShare > 0 {
		t.Errorf("long_share=%.2f during slow commits for 50 ms, expected 0", longShare)
	}
}
