package replication

import (
	"math"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

const (
	// clockTolerance is the error of a clock estimate. Within it, the node
	// prefers its own clock to the majority's.
	clockTolerance = 100 * time.Millisecond
	// maxClockSkew is the offset from the majority beyond which a node transfers
	// its leaderships.
	maxClockSkew = 500 * time.Millisecond
	// clockWindow is the period after which old clock samples start to expire.
	clockWindow = 500 * time.Millisecond
	// clockSampleLifetime is how long a silent peer keeps its estimate.
	clockSampleLifetime = 2 * clockWindow
	// minLocalStep exceeds the jitter of a clock reading. Smaller changes of the local clock are recorded once their sum reaches it.
	minLocalStep = time.Millisecond
	// adoptionPeriod is how long a node keeps a time from other cells against its own cell's majority.
	adoptionPeriod = 10 * time.Second
)

// peerClock estimates a peer's steady clock as a base plus this node's monotonic
// time. Delay can only make a sample too small, so the estimate is the maximum
// of the last two windows.
type peerClock struct {
	// sample arrived since the last Advance, if it is not zero.
	sample                    hlc.Timestamp
	currentBase, previousBase hlc.Timestamp
	windowStartedAt           time.Duration
	isKnown                   bool
}

func (c *peerClock) addSample(wall hlc.Timestamp) { c.sample = max(c.sample, wall) }

func (c *peerClock) consumeSample(receivedAt, now time.Duration, medianBase hlc.Timestamp) {
	if c.sample == 0 {
		return
	}
	base := c.sample.Add(-receivedAt)
	// A restarted peer sends its wall clock until it adopts the cell's time. That sample
	// must not outlast the adoption, or it forms a majority with the next restarted peer.
	// The same holds for a fast clock that is corrected. Any other small decrease may be a delay.
	estimate := max(c.currentBase, c.previousBase)
	isCorrected := estimate.Sub(medianBase) > maxClockSkew && base.Sub(medianBase) <= maxClockSkew
	hasSteppedBack := isCorrected || estimate.Sub(base) > hlc.MaxAutomaticStep
	if !c.isKnown || c.hasExpired(now) || hasSteppedBack {
		c.isKnown, c.currentBase, c.windowStartedAt = true, math.MinInt64, now-clockWindow
	}
	if now-c.windowStartedAt >= clockWindow {
		c.previousBase, c.currentBase, c.windowStartedAt = c.currentBase, base, now
	}
	c.currentBase, c.sample = max(c.currentBase, base), 0
}

func (c *peerClock) hasExpired(now time.Duration) bool {
	return now-c.windowStartedAt >= clockWindow+clockSampleLifetime
}

// cellClock is the median of the steady clocks of the cell's nodes.
type cellClock struct {
	local hlc.SteadyClock
	// medianBase is the median minus the monotonic time.
	medianBase hlc.Timestamp
	// offset is the local clock minus the median.
	offset    time.Duration
	estimates []hlc.Timestamp
	// upperBounds has the latest possible time of each clock, as estimates has the earliest.
	upperBounds []hlc.Timestamp
	// intervals has the same bounds in pairs, this node's clock first.
	intervals []clockInterval
	// isMeasured means that the bounds have been within clockTolerance of the cell's time since its last step.
	// A later delay does not move that time.
	isMeasured bool
	// maxLag is how early the median may be. It is zero if isMeasured.
	maxLag time.Duration
	// measuredLag is how early the median could be when it was measured.
	measuredLag time.Duration
	// localBase is local minus the monotonic time, as of its last recorded step.
	localBase hlc.Timestamp
	// liveEstimates is estimates without the silent peers' votes.
	liveEstimates []hlc.Timestamp
	// isLocalSlow means that a live majority, or other cells, have shown local to be the cell's wrong clock.
	isLocalSlow bool
	// mayLag is the result of MayCellTimeLag.
	mayLag bool
	// followsMedian means that local was adopted from a median that is not measured yet.
	followsMedian bool
	// hasJoined means that a majority of the cell has agreed on the time since
	// this process started.
	hasJoined bool
	// isTied means that the node has not joined, and hears two equal groups of clocks that
	// disagree. It cannot tell which is wrong, so it must not date entries.
	isTied bool
	// tiedTimes are the lower and the higher of those groups' times.
	tiedTimes [2]hlc.Timestamp
	// adoptedUntil ends the time in which the cell's other nodes may adopt the time that this one has.
	adoptedUntil time.Duration
}

func (c *cellClock) isSkewed() bool {
	return c.isTied || c.offset.Abs() > maxClockSkew || c.followsMedian && c.maxLag > maxClockSkew
}

// updateClock dates the previous cycle's samples one step back from the
// current time. Dating them by that cycle's own time would run the estimates
// ahead if the process was paused in the middle of it.
func (h *Host) updateClock(wall hlc.Timestamp, step time.Duration) {
	clock := &h.clock
	clock.local.Advance(h.monotonic, wall)
	localBase := clock.local.Now().Add(-h.monotonic)
	if localStep := localBase.Sub(clock.localBase); localStep.Abs() >= minLocalStep {
		h.comparison.RecordClockStep(localStep, h.now)
		clock.localBase = localBase
	}
	clock.liveEstimates = append(clock.liveEstimates[:0], clock.local.Now())
	clock.estimates, clock.upperBounds, clock.intervals = clock.estimates[:0], clock.upperBounds[:0], clock.intervals[:0]
	clock.addVote(clock.local.Now(), clock.local.Now())
	unchangedTime := clock.medianBase.Add(h.monotonic)
	latestTime, hasAllReports, hasUnreportedPeer := unchangedTime.Add(clock.maxLag), true, false
	for _, peer := range h.cellPeers {
		peer.clock.consumeSample(h.monotonic-step, h.now, clock.medianBase)
		switch {
		case peer.clock.isKnown && !peer.clock.hasExpired(h.now):
			estimate := max(peer.clock.currentBase, peer.clock.previousBase).Add(h.monotonic)
			upperBound := estimate
			maxLead, isReported := h.comparison.GetMaxClockLead(peer.node)
			if isReported {
				upperBound = max(estimate, clock.local.Now().Add(maxLead))
			}
			hasUnreportedPeer = hasUnreportedPeer || !isReported
			// A report that contradicts the estimate is from before a step of either clock.
			hasAllReports = hasAllReports && isReported && estimate.Sub(clock.local.Now().Add(maxLead)) <= clockTolerance
			clock.addVote(estimate, upperBound)
			clock.liveEstimates = append(clock.liveEstimates, estimate)
		case clock.hasJoined:
			// A silent peer votes for no change, so its last sample cannot form a
			// majority with a clock that goes wrong later. So does one that has never started.
			clock.addVote(unchangedTime, latestTime)
		default:
			hasAllReports = false
		}
	}
	slices.Sort(clock.estimates)
	slices.Sort(clock.upperBounds)
	slices.Sort(clock.liveEstimates)
	// Of two middle values take the lower: time that is dragged forward cannot
	// be taken back.
	medianIndex := (len(clock.estimates) - 1) / 2
	median, maxMedian := clock.estimates[medianIndex], clock.upperBounds[medianIndex]
	hadJoined := clock.hasJoined
	if !hadJoined {
		clock.joinMajority(median, len(h.cellPeers)+1)
	} else if unchangedTime.Sub(median) <= hlc.MaxAutomaticStep {
		// A delay lowers the estimates too, so the time decreases only as far as the upper bounds require.
		median = max(median, min(unchangedTime, maxMedian))
	}
	if !hadJoined || median.Sub(latestTime) > clockTolerance || unchangedTime.Sub(median) > clockTolerance {
		clock.isMeasured, latestTime = false, median.Add(maxFrameDelay)
	}
	clock.updateLocalSlowness(median, len(h.cellPeers)+1)
	if clock.mayLag = !h.HasMajorityTime(); clock.mayLag {
		// Any of the clocks may be the right one, and an unreported path may have any delay.
		if clock.maxLag = slices.Max(clock.upperBounds).Sub(median); hasUnreportedPeer {
			clock.maxLag = maxFrameDelay
		}
	} else if !clock.isMeasured {
		bounds := clockInterval{clock.estimates[medianIndex], latestTime}
		if hasAllReports {
			bounds = clock.narrowBounds(clockInterval{bounds.earliest, maxMedian}, len(h.cellPeers)+1)
		}
		median = max(median, clock.limitIncrease(bounds.earliest))
		clock.updateUncertainty(median, bounds, hasAllReports)
	}
	// A corrected clock that held its step would keep voting for the wrong time, and could
	// form a majority with the next wrong clock.
	if clock.hasJoined && h.now >= clock.adoptedUntil && clock.local.Now().Sub(median).Abs() > maxClockSkew && wall.Sub(median).Abs() <= maxClockSkew {
		clock.local.AcceptStep()
	}
	clock.medianBase, clock.offset = median.Add(-h.monotonic), clock.local.Now().Sub(median)
}

// joinMajority makes a new process continue its cell's time if that differs from
// its wall clock. Otherwise restarting the nodes in turn would accept a step that all were holding.
func (c *cellClock) joinMajority(median hlc.Timestamp, nodeCount int) {
	agreeingCount := 0
	for _, estimate := range c.estimates {
		if estimate.Sub(median).Abs() <= maxClockSkew {
			agreeingCount++
		}
	}
	c.hasJoined = agreeingCount > nodeCount/2
	c.tiedTimes = [2]hlc.Timestamp{median, c.estimates[len(c.estimates)/2]}
	c.isTied = !c.hasJoined && c.tiedTimes[1].Sub(median) > maxClockSkew
	// A clock that is corrected to the other group's time ends the tie at once.
	if _, isCorrected := c.findTiedTime(c.local.Now().Add(c.local.GetHeldStep())); isCorrected {
		c.local.AcceptStep()
	}
	if c.hasJoined && c.local.Now().Sub(median).Abs() > hlc.MaxAutomaticStep {
		c.local.Adopt(median)
		c.followsMedian = true
	}
}

// findTiedTime returns the nearer of tiedTimes, if there is a tie and that time agrees with reference.
func (c *cellClock) findTiedTime(reference hlc.Timestamp) (nearer hlc.Timestamp, isFound bool) {
	if nearer = c.tiedTimes[0]; c.tiedTimes[1].Sub(reference).Abs() < nearer.Sub(reference).Abs() {
		nearer = c.tiedTimes[1]
	}
	return nearer, c.isTied && nearer.Sub(reference).Abs() <= maxClockSkew
}

// IsClockTied reports whether the node hears two equal groups of clocks that disagree, and so does not lead.
func (h *Host) IsClockTied() bool { return h.clock.isTied }

// BreakClockTie makes the node join the group that agrees with reference, the time of other cells.
func (h *Host) BreakClockTie(reference hlc.Timestamp) {
	if chosen, isFound := h.clock.findTiedTime(reference); isFound {
		clock := &h.clock
		clock.hasJoined, clock.isTied, clock.isLocalSlow = true, false, chosen.Sub(clock.local.Now()) > maxSteppedOffset
		if clock.maxLag = maxFrameDelay; chosen < clock.tiedTimes[1] {
			// The silent nodes' votes must exclude the other group.
			clock.maxLag = min(maxFrameDelay, clock.tiedTimes[1].Sub(chosen)/2)
		}
		clock.medianBase, clock.offset = chosen.Add(-h.monotonic), clock.local.Now().Sub(chosen)
	}
}

// getWallOffset returns the wall clock minus the cell's time or, in a tie, minus the other group's.
func (c *cellClock) getWallOffset() time.Duration {
	if c.isTied && c.offset <= maxClockSkew {
		return c.local.Now().Sub(c.tiedTimes[1]) + c.local.GetHeldStep()
	}
	return c.offset + c.local.GetHeldStep()
}

// GetCellTime returns the time of the cell's majority as of the last Advance.
// One wrong clock, this node's included, shifts it by at most 100 ms.
func (h *Host) GetCellTime() hlc.Timestamp {
	if h.clock.prefersLocal(h.clock.offset) {
		return h.clock.local.Now()
	}
	return h.clock.local.Now().Add(-h.clock.offset)
}

// MayCellTimeLag reports whether GetCellTime may be off by over 100 ms, as when the peers'
// frames have been delayed since the node's start or since a step of the cell's time.
func (h *Host) MayCellTimeLag() bool { return h.clock.mayLag }

// GetMaxCellTimeLag returns how early GetCellTime may be, or zero if it is measured.
// The limit applies to a bound from a report that predates a step.
func (h *Host) GetMaxCellTimeLag() time.Duration { return min(h.clock.maxLag, maxFrameDelay) }

// GetEarliestClock returns the lowest estimate of a steady clock of the cell, as of the last Advance.
func (h *Host) GetEarliestClock() hlc.Timestamp { return h.clock.estimates[0] }

// HasJoinedCellTime reports whether GetCellTime has had the agreement of a majority of the cell.
func (h *Host) HasJoinedCellTime() bool { return h.clock.hasJoined }

// HasMajorityTime reports whether the node has joined, or GetCellTime is the untied median of a majority's clocks, which may all disagree.
func (h *Host) HasMajorityTime() bool {
	return h.clock.hasJoined || !h.clock.isTied && len(h.clock.estimates) > (len(h.cellPeers)+1)/2
}

// AdoptTime makes this node's clock continue from now, and hold its wall clock's date as a step.
// The cell's time follows once a majority of its nodes has done so.
func (h *Host) AdoptTime(now hlc.Timestamp) {
	h.clock.offset += now.Sub(h.clock.local.Now())
	h.clock.local.Adopt(now)
	h.clock.adoptedUntil, h.clock.followsMedian = h.now+adoptionPeriod, false
}

// GetSteadyClock returns this node's own clock, so that a step can be accepted.
func (h *Host) GetSteadyClock() *hlc.SteadyClock { return &h.clock.local }

// GetDelayUntilMultiple returns the time until the next multiple of period, on
// the cell's clock, that is at least a quarter period away. Timers that use it
// fire together on all nodes of the cell, and so share frames and wake-ups.
func (h *Host) GetDelayUntilMultiple(period time.Duration) time.Duration {
	now := time.Duration(h.GetCellTime()) * time.Microsecond
	return (now + period + period/4).Truncate(period) - now
}
