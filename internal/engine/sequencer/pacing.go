package sequencer

import (
	"cmp"
	"math"
	"time"
)

// journal/aligned-rounds.md has the measurements behind these constants.
const (
	// These divide the intervals of all ticks, so that a tick needs no frame of its own.
	MinRoundInterval   = 2500 * time.Microsecond
	ShortRoundInterval = 5 * time.Millisecond
	LongRoundInterval  = 12500 * time.Microsecond

	// A node is busy from minBusyWorkCount calls and messages per round, until it has under maxIdleWorkCount.
	// A round counts with at most maxWorkSample, so that the end of any load shows within a few.
	minBusyWorkCount = 2.5
	maxIdleWorkCount = 1.5
	maxWorkSample    = 8
	// In a large region, a node is also busy from minLargeRegionWorkPerSecond until under two thirds of that.
	// Its share of the load is small, and a round on demand for each call would cost twice the frames of long rounds.
	minLargeRegionWorkPerSecond = 180
	// From amortizedStepsPerSecond commands and messages, a long round's entries would be nearly full. Reads do
	// not count: at any rate they are cheapest when clients align them to long rounds.
	amortizedStepsPerSecond = 200_000

	// Each probePeriod of the cell's time begins with probeDuration of short rounds, and then as much of long ones.
	probePeriod   = 2 * time.Second
	probeDuration = 50 * time.Millisecond
	// minClosedLoopGain is the ratio of the two request rates from which the callers count as waiting for their answers.
	minClosedLoopGain = 1.6
	// closedLoopProbeCount such probes in a row end long rounds. A single one may have met the end of a burst.
	closedLoopProbeCount = 2
	// A probe costs CPU time and unaligns the clients. While the rate stays within maxRateChange
	// of that at the last probe, and that found an open loop, there is only one in each stableProbePeriod.
	maxRateChange     = 0.1
	stableProbePeriod = 8 * probePeriod

	// The averages forget with these time constants. A burst must show at once,
	// and a single stall must not.
	stepTimeConstant    = 50 * time.Millisecond
	latencyTimeConstant = 500 * time.Millisecond
	rateTimeConstant    = 500 * time.Millisecond
)

// Round describes a commit round that has just started.
type Round struct {
	// Now is the monotonic time, and CellTime the time since the epoch on which the cell's nodes agree.
	Now, CellTime time.Duration
	CommitLatency time.Duration
	// AffordableInterval is the shortest interval for which the node has the CPU time. Zero means LongRoundInterval.
	AffordableInterval time.Duration
	// HasRemainder says that an entry was full.
	HasRemainder bool
	// IsRegionLarge says that the node's region is reached through gateways.
	IsRegionLarge bool
}

// RoundPacer chooses the time between commit rounds. A round costs about as much CPU time as a hundred requests. So unless a node can
// afford less than ShortRoundInterval, a steady load gets long rounds, which have the affordable interval and to which clients align.
// They stay short while that would save little, or would lower the throughput.
type RoundPacer struct {
	// workCount is the number of calls and messages since lastRoundAt.
	workCount int
	// stepCount is the number of commands and messages that have been proposed since lastRoundAt.
	stepCount                                   int
	lastRoundAt                                 time.Duration
	stepsPerSecond, workPerSecond, workPerRound float64
	commitLatency                               time.Duration
	isBusy, isLong                              bool
	// interval is zero before the first round.
	interval time.Duration

	// remainingProbeCount is positive while a recent probe has shown that the requests arrive at their own rate.
	remainingProbeCount int
	// probedWorkPerSecond is workPerSecond at the end of the last probe.
	probedWorkPerSecond float64
	shortRate, longRate workRate
	// nextDecisionAt is the cell's time at the end of the next probe.
	nextDecisionAt time.Duration
}

type workRate struct {
	count    int
	duration time.Duration
}

func (r workRate) getPerSecond() float64 { return float64(r.count) / r.duration.Seconds() }

// AddWork counts calls or messages for the next round.
func (p *RoundPacer) AddWork(count int) { p.workCount += count }

// IsSteady reports whether the next round is a long one under load. It then starts on time even without work, and nothing starts before it.
func (p *RoundPacer) IsSteady() bool { return p.isLong && p.isBusy }

// GetInterval returns the time from the last round to the next.
func (p *RoundPacer) GetInterval() time.Duration { return cmp.Or(p.interval, ShortRoundInterval) }

// RecordRound chooses the interval until the next round.
func (p *RoundPacer) RecordRound(round Round) {
	elapsed := round.Now - p.lastRoundAt
	p.updateAverages(elapsed, round)
	p.compareRates(elapsed, round.CellTime)
	p.workCount, p.stepCount, p.interval, p.lastRoundAt = 0, 0, ShortRoundInterval, round.Now

	affordableInterval := cmp.Or(round.AffordableInterval, LongRoundInterval)
	switch phase := round.CellTime % probePeriod; {
	case round.HasRemainder || p.stepsPerSecond >= amortizedStepsPerSecond:
		p.isLong = false
	case affordableInterval < ShortRoundInterval:
		// A burst that takes the spare CPU time gets long rounds at once, until the next probe.
		p.isLong, p.interval, p.remainingProbeCount = false, affordableInterval, 1
	case p.commitLatency > 2*ShortRoundInterval:
		// A caller misses the short rounds during a commit anyway, and fewer rounds relieve a cell that lacks CPU time.
		p.isLong = true
	case p.isBusy && phase < 2*probeDuration && (round.CellTime%stableProbePeriod < probePeriod || !p.isStableOpenLoop()):
		p.isLong = phase >= probeDuration
	default:
		p.isLong = p.remainingProbeCount > 0
	}
	if p.isLong {
		p.interval = affordableInterval
	}
}

func (p *RoundPacer) isStableOpenLoop() bool {
	return p.remainingProbeCount == closedLoopProbeCount && math.Abs(p.workPerSecond-p.probedWorkPerSecond) < maxRateChange*p.probedWorkPerSecond
}

func (p *RoundPacer) updateAverages(elapsed time.Duration, round Round) {
	p.stepsPerSecond = updateRate(p.stepsPerSecond, stepTimeConstant, p.stepCount, elapsed)
	p.workPerSecond = updateRate(p.workPerSecond, rateTimeConstant, p.workCount, elapsed)
	p.commitLatency += (min(round.CommitLatency, 2*LongRoundInterval) - p.commitLatency) * min(elapsed, latencyTimeConstant) / latencyTimeConstant
	interval := p.GetInterval()
	sample := float64(p.workCount) * float64(max(interval, ShortRoundInterval)) / float64(max(elapsed, interval))
	p.workPerRound += (min(sample, maxWorkSample) - p.workPerRound) / 4
	minWorkCount, minWorkPerSecond := minBusyWorkCount, float64(minLargeRegionWorkPerSecond)
	if p.isBusy {
		minWorkCount, minWorkPerSecond = maxIdleWorkCount, minWorkPerSecond*2/3
	}
	p.isBusy = p.workPerRound >= minWorkCount || round.IsRegionLarge && p.workPerSecond >= minWorkPerSecond
}

// updateRate adds count events within elapsed to a moving average of events per second.
func updateRate(perSecond float64, timeConstant time.Duration, count int, elapsed time.Duration) float64 {
	return (perSecond*timeConstant.Seconds() + float64(count)) / (timeConstant + elapsed).Seconds()
}

// compareRates finds callers that send their next request when they get an answer, whose throughput long rounds would divide.
// They use all nodes of the cell, so those must probe at the same time.
func (p *RoundPacer) compareRates(elapsed, cellTime time.Duration) {
	rate := &p.shortRate
	if p.isLong {
		rate = &p.longRate
	}
	// The load may change over a longer time.
	if p.nextDecisionAt-cellTime <= 4*probeDuration {
		rate.count, rate.duration = rate.count+p.workCount, rate.duration+elapsed
	}
	if p.isBusy && cellTime < p.nextDecisionAt && cellTime >= p.nextDecisionAt-probePeriod {
		return
	}
	if !p.isBusy {
		p.remainingProbeCount = 0
	} else if p.shortRate.duration > 0 && p.longRate.duration > 0 {
		p.remainingProbeCount, p.probedWorkPerSecond = max(p.remainingProbeCount-1, 0), p.workPerSecond
		if p.shortRate.getPerSecond() < minClosedLoopGain*p.longRate.getPerSecond() {
			p.remainingProbeCount = closedLoopProbeCount
		}
	}
	p.shortRate, p.longRate = workRate{}, workRate{}
	p.nextDecisionAt = (cellTime - 2*probeDuration).Truncate(probePeriod) + probePeriod + 2*probeDuration
}
