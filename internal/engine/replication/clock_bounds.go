package replication

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// maxFrameDelay is the delay that is assumed possible on a path that has not been measured.
const maxFrameDelay = 10 * time.Second

// maxSteppedOffset is how far one step that is followed at once can separate two clocks, neither of which is the wrong one.
const maxSteppedOffset = hlc.MaxFollowedStep + clockTolerance

// clockInterval has the earliest and the latest possible reading of a clock.
type clockInterval struct{ earliest, latest hlc.Timestamp }

func (c *cellClock) addVote(earliest, latest hlc.Timestamp) {
	c.estimates, c.upperBounds = append(c.estimates, earliest), append(c.upperBounds, latest)
	c.intervals = append(c.intervals, clockInterval{earliest, latest})
}

// narrowBounds restricts the median's bounds to the times on which a majority of the clocks can agree.
// The right clocks are such a majority, so the true time stays within the result.
func (c *cellClock) narrowBounds(bounds clockInterval, nodeCount int) clockInterval {
	intervals := c.intervals
	if c.followsMedian {
		// A copy of the median is no evidence for it.
		intervals = intervals[1:]
	}
	agreed := clockInterval{earliest: math.MaxInt64}
	for _, candidate := range intervals {
		earliestCount, latestCount := 0, 0
		for _, other := range intervals {
			if other.earliest <= candidate.earliest && candidate.earliest <= other.latest.Add(maxSteppedOffset) {
				earliestCount++
			}
			if other.earliest.Add(-clockTolerance) <= candidate.latest && candidate.latest <= other.latest {
				latestCount++
			}
		}
		if earliestCount > nodeCount/2 {
			agreed.earliest = min(agreed.earliest, candidate.earliest)
		}
		if latestCount > nodeCount/2 {
			agreed.latest = max(agreed.latest, candidate.latest)
		}
	}
	if agreed.latest == 0 || agreed.earliest > bounds.earliest.Add(maxFrameDelay) {
		// No majority agrees, or only by a report from before a step.
		return bounds
	}
	return clockInterval{min(agreed.earliest, bounds.latest), min(agreed.latest, bounds.latest)}
}

func (c *cellClock) updateLocalSlowness(median hlc.Timestamp, nodeCount int) {
	limit, majorityIndex := c.local.Now().Add(maxSteppedOffset), len(c.liveEstimates)-1-nodeCount/2
	c.isLocalSlow = c.isLocalSlow && median > limit || majorityIndex >= 0 && c.liveEstimates[majorityIndex] > limit
}

// limitIncrease keeps a silent peer's vote from confirming a fast clock. It limits target to the
// second latest live estimate, or to the only peer's if the cell's wrong clock is this node's.
func (c *cellClock) limitIncrease(target hlc.Timestamp) hlc.Timestamp {
	liveCount := len(c.liveEstimates)
	// After an adoption, the reports may describe the clock before it, and so agree with any later one.
	hasOnlyMeasuredVotes := liveCount == len(c.estimates) && !c.followsMedian
	if hasOnlyMeasuredVotes || liveCount == 2 && (c.isLocalSlow || c.followsMedian) {
		return min(target, c.liveEstimates[liveCount-1])
	}
	return min(target, c.liveEstimates[max(0, liveCount-2)])
}

// prefersLocal reports whether a clock at offset from the median is within clockTolerance of both measured bounds.
func (c *cellClock) prefersLocal(offset time.Duration) bool {
	return c.measuredLag-clockTolerance <= offset && offset <= clockTolerance
}

// updateUncertainty compares the time that GetCellTime will return for median with the bounds of the true time.
func (c *cellClock) updateUncertainty(median hlc.Timestamp, bounds clockInterval, hasAllReports bool) {
	if c.followsMedian = c.followsMedian && c.local.GetHeldStep().Abs() > hlc.MaxAutomaticStep-maxFrameDelay; c.followsMedian && median > c.local.Now() {
		c.local.Adopt(median)
	}
	if c.maxLag, c.measuredLag = max(0, bounds.latest.Sub(median)), 0; c.maxLag <= clockTolerance {
		c.measuredLag = c.maxLag
	}
	cellTime := median
	if c.prefersLocal(c.local.Now().Sub(median)) {
		cellTime = c.local.Now()
	}
	isAccurate := hasAllReports && max(bounds.latest.Sub(cellTime), cellTime.Sub(bounds.earliest)) <= clockTolerance
	c.mayLag = !isAccurate
	if isAccurate && c.hasJoined {
		c.isMeasured, c.followsMedian, c.maxLag = true, false, 0
	}
}
