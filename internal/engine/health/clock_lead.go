package health

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// GetMaxClockLead returns an upper bound of node's clock minus this node's, from its last report:
// InboundDelay is that offset plus a delay. The bound does not expire, because only a step of a clock invalidates it.
func (c *Comparison) GetMaxClockLead(node topology.NodeID) (maxLead time.Duration, isKnown bool) {
	if found := c.findPath(node); found != nil {
		return found.report.InboundDelay + found.getUnreportedStep(), found.reportedAt != 0
	}
	return 0, false
}

// RecordStepBack adds step, a decrease of this node's clock, to each GetMaxClockLead until the peer's reports
// include it. That takes a round trip, the peer's current and next windows, and the wait for its next frame.
func (c *Comparison) RecordStepBack(step, now time.Duration) {
	for index := range c.paths {
		p := &c.paths[index]
		roundTrip := max(0, p.earlier[1].maxDelay+p.report.InboundDelay)
		// The limit applies to a sum whose terms are from before and after another step.
		reportedAt := now + min(roundTrip, reportTimeout) + 3*windowDuration
		p.stepBack, p.stepReportedAt = p.getUnreportedStep()+step, max(p.stepReportedAt, reportedAt)
	}
}

// RecordStepForward subtracts step, an increase of this node's clock, from the recorded steps back.
// The remainder is the distance to the clock's highest offset that a report may describe.
func (c *Comparison) RecordStepForward(step time.Duration) {
	for index := range c.paths {
		c.paths[index].stepBack = max(0, c.paths[index].stepBack-step)
	}
}

func (p *path) getUnreportedStep() time.Duration {
	if p.reportedAt < p.stepReportedAt {
		return p.stepBack
	}
	return 0
}
