package health

import (
	"math"
	"slices"
	"time"
)

const minWriteTimeout = 50 * time.Millisecond

// logWatch times this node's log writes for a StallDetector, by its runningTime.
type logWatch struct {
	// finishedCount and isWriting are as of the last cycle. startedAt is the start of the write in progress.
	finishedCount           uint64
	isWriting, isStalled    bool
	startedAt, lastDuration time.Duration
	durations               jitterEstimate
}

func (w *logWatch) getAge(now time.Duration) time.Duration {
	if !w.isWriting {
		return 0
	}
	return now - w.startedAt
}

// getDuration returns what a write may take without being stalled.
func (w *logWatch) getDuration(now time.Duration) time.Duration {
	return max(w.getAge(now), w.lastDuration, w.durations.value)
}

// ObserveLog takes the number of finished log writes, and whether one is in progress. It reports whether
// that write has just become stalled: it is overdue by comparison with the disks of a majority of the cell.
func (d *StallDetector) ObserveLog(finishedCount uint64, isWriting bool) (hasStalled bool) {
	log := &d.log
	if finishedCount != log.finishedCount {
		log.lastDuration = log.getAge(d.runningTime)
		log.durations.addSample(log.lastDuration)
		log.finishedCount, log.isWriting, log.isStalled = finishedCount, false, false
	}
	if !log.isWriting {
		log.isWriting, log.startedAt = isWriting, d.runningTime
	}
	if age := log.getAge(d.runningTime); log.isStalled || age < minWriteTimeout || age < d.getWriteTimeout() {
		return false
	}
	log.isStalled = true
	return true
}

func (d *StallDetector) getWriteTimeout() time.Duration {
	var durations []time.Duration
	for index := range d.peers {
		if peer := &d.peers[index]; peer.mayBecomeSuspected() {
			// The peer's own write may have begun to stall just after its report.
			durations = append(durations, jitterFactor*peer.report.WriteDuration+d.runningTime-peer.receivedAt)
		}
	}
	if len(durations) < d.getQuorumSize() || !d.HasCellWork() {
		return math.MaxInt64
	}
	slices.Sort(durations)
	// A disk that is always slow is left to the Comparison.
	return max(minWriteTimeout, jitterFactor*max(d.cycleLateness.value, d.log.durations.value)) + durations[d.getQuorumSize()-1] + d.getPenalty()
}

// IsDiskStalled reports whether this node's log write in progress is stalled.
func (d *StallDetector) IsDiskStalled() bool { return d.log.isStalled }
