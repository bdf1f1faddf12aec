package health

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// A host that withholds CPU time delays a node in slices of a few milliseconds. Those multiply its p99 long before they show
// in a mean round trip, and a path cannot say which of its ends has them. So each node measures its own withheld share of the
// time, which does not depend on what it leads, and the nodes of a cell compare those (journal/slow-nodes.md).
const (
	withheldTimeConstant = 2 * time.Second
	// A node is starved from starvationFactor times a peer's share plus starvationMargin, until it is within half of that margin.
	starvationFactor = 1.5
	starvationMargin = 0.2
)

// starvation is a Comparison's state for that.
type starvation struct {
	// withheldShare is a moving average, as of sampledAt.
	withheldShare float64
	sampledAt     time.Duration
	isStarved     bool
	// isLatestFault is set if the node was starved in its last impaired window.
	isLatestFault bool
}

// RecordWithheldShare takes the share of the time since its last call, from 0 to 1, in which the node was ready to run and could not.
func (c *Comparison) RecordWithheldShare(share float64, now time.Duration) {
	s := &c.starvation
	// One long pause counts as one window, because the StallDetector covers it.
	weight := float64(min(now-s.sampledAt, windowDuration)) / float64(withheldTimeConstant)
	s.withheldShare, s.sampledAt = s.withheldShare+weight*(share-s.withheldShare), now
}

// GetWithheldShare returns the recent average of RecordWithheldShare.
func (c *Comparison) GetWithheldShare() float64 { return c.starvation.withheldShare }

// ReceiveWithheldShare records the GetWithheldShare of a peer.
func (c *Comparison) ReceiveWithheldShare(from topology.NodeID, share float64, now time.Duration) {
	if found := c.findPath(from); found != nil {
		found.withheldShare, found.withheldReportedAt = share, now
	}
}

// updateStarvation compares the node with each peer that has lately reported its share.
func (c *Comparison) updateStarvation(now time.Duration) {
	s, margin := &c.starvation, starvationMargin
	if s.isStarved {
		margin /= 2
	}
	s.isStarved = false
	for _, p := range c.paths {
		isCurrent := p.withheldReportedAt != 0 && now-p.withheldReportedAt < reportTimeout
		s.isStarved = s.isStarved || isCurrent && s.withheldShare >= starvationFactor*p.withheldShare+margin
	}
}
