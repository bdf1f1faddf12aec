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
)

// peerClock estimates a peer's wall time as a base plus this node's monotonic
// time. Delay can only make a sample too small, so the estimate is the maximum
// of the last two windows. A silent peer keeps its last estimate.
type peerClock struct {
	// sample arrived since the last Advance, if it is not zero.
	sample                    hlc.Timestamp
	currentBase, previousBase hlc.Timestamp
	windowStartedAt           time.Duration
	isKnown                   bool
}

func (c *peerClock) addSample(wall hlc.Timestamp) { c.sample = max(c.sample, wall) }

func (c *peerClock) consumeSample(receivedAt, now time.Duration) {
	if c.sample == 0 {
		return
	}
	base := c.sample.Add(-receivedAt)
	if !c.isKnown {
		c.isKnown, c.currentBase = true, math.MinInt64
	}
	if now-c.windowStartedAt >= clockWindow {
		c.previousBase, c.currentBase, c.windowStartedAt = c.currentBase, base, now
	}
	c.currentBase, c.sample = max(c.currentBase, base), 0
}

// cellClock is the median of the cell's wall clocks.
type cellClock struct {
	localWall hlc.Timestamp
	// offset is localWall minus the median.
	offset    time.Duration
	estimates []hlc.Timestamp
}

func (c *cellClock) isSkewed() bool { return c.offset.Abs() > maxClockSkew }

// updateClock dates the previous cycle's samples one step back from the
// current time. Dating them by that cycle's own time would run the estimates
// ahead if the process was paused in the middle of it.
func (h *Host) updateClock(wall hlc.Timestamp, step time.Duration) {
	clock := &h.clock
	clock.localWall = wall
	clock.estimates = append(clock.estimates[:0], wall)
	for _, peer := range h.cellPeers {
		peer.clock.consumeSample(h.monotonic-step, h.now)
		if peer.clock.isKnown {
			clock.estimates = append(clock.estimates, max(peer.clock.currentBase, peer.clock.previousBase).Add(h.monotonic))
		}
	}
	slices.Sort(clock.estimates)
	// Of two middle values take the lower: time that is dragged forward cannot
	// be taken back.
	clock.offset = time.Duration(wall-clock.estimates[(len(clock.estimates)-1)/2]) * time.Microsecond
}

// GetWallTime returns the wall time of the cell's majority as of the last
// Advance. One wrong clock, this node's included, shifts it by at most 100 ms.
func (h *Host) GetWallTime() hlc.Timestamp {
	if h.clock.offset.Abs() <= clockTolerance {
		return h.clock.localWall
	}
	return h.clock.localWall.Add(-h.clock.offset)
}

// GetDelayUntilMultiple returns the time until the next multiple of period, on
// the cell's clock, that is at least a quarter period away. Timers that use it
// fire together on all nodes of the cell, and so share frames and wake-ups.
func (h *Host) GetDelayUntilMultiple(period time.Duration) time.Duration {
	wall := time.Duration(h.GetWallTime()) * time.Microsecond
	return (wall + period + period/4).Truncate(period) - wall
}
