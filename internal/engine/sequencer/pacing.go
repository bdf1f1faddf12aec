package sequencer

import "time"

const (
	// The adaptive interval is minCommitInterval times a power of two, so that
	// the rounds of nodes with different intervals still coincide.
	minCommitInterval = 5 * time.Millisecond
	maxCommitInterval = 20 * time.Millisecond
	// efficientWorkCount is the number of calls and messages from which a round's
	// frames, syncs and wake-ups no longer cost more than its work.
	efficientWorkCount = 32
	// The averages forget with these time constants. A burst must show at once,
	// and a single stall must not.
	workTimeConstant    = 50 * time.Millisecond
	latencyTimeConstant = 500 * time.Millisecond
)

// RoundPacer chooses the time between commit rounds. It lengthens small rounds
// up to the commit latency: a client or a message that follows a commit misses
// the rounds that start during it anyway. Commits also slow down when a machine
// of the cell is short of CPU, and fewer rounds then relieve it.
type RoundPacer struct {
	// workCount is the number of calls and messages since lastRoundAt.
	workCount     int
	lastRoundAt   time.Duration
	workPerSecond float64
	commitLatency time.Duration
}

// AddWork counts calls or messages for the next round.
func (p *RoundPacer) AddWork(count int) { p.workCount += count }

// RecordRound updates the averages, and returns the interval until the next round.
func (p *RoundPacer) RecordRound(now, commitLatency time.Duration) time.Duration {
	elapsed := now - p.lastRoundAt
	p.workPerSecond = (p.workPerSecond*workTimeConstant.Seconds() + float64(p.workCount)) / (workTimeConstant + elapsed).Seconds()
	p.commitLatency += (min(commitLatency, maxCommitInterval) - p.commitLatency) * min(elapsed, latencyTimeConstant) / latencyTimeConstant
	p.workCount, p.lastRoundAt = 0, now

	interval := minCommitInterval
	for interval < p.commitLatency && p.workPerSecond*interval.Seconds() < efficientWorkCount {
		interval *= 2
	}
	return interval
}
