package health

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// stepTimeResolution bounds the number of a path's unreportedSteps.
const stepTimeResolution = 25 * time.Millisecond

// unreportedStep is how far this node's clock is below an earlier offset, which a report that arrives before reportedAt may describe.
type unreportedStep struct{ size, reportedAt time.Duration }

// GetMaxClockLead returns an upper bound of node's clock minus this node's, from its last report:
// InboundDelay is that offset plus a delay. The bound does not expire, because only a step of a clock invalidates it.
func (c *Comparison) GetMaxClockLead(node topology.NodeID) (maxLead time.Duration, isKnown bool) {
	if found := c.findPath(node); found != nil {
		return found.report.InboundDelay + found.getUnreportedStep(), found.reportedAt != 0
	}
	return 0, false
}

// RecordClockStep takes every change of this node's clock, with its sign. GetMaxClockLead adds the distance to the clock's highest
// offset that a report may describe. A report includes a change after a round trip, the peer's current and next windows, and the wait for its next frame.
func (c *Comparison) RecordClockStep(step, now time.Duration) {
	for index := range c.paths {
		p := &c.paths[index]
		if step < 0 {
			p.addUnreportedStep(now)
		}
		for stepIndex := range p.unreportedSteps {
			p.unreportedSteps[stepIndex].size = max(0, p.unreportedSteps[stepIndex].size-step)
		}
	}
}

// RecordPeerRestart keeps the frames of node's previous process out of the next report, because that process had another steady clock.
func (c *Comparison) RecordPeerRestart(node topology.NodeID) {
	if found := findNodePath(c.reportedPaths, node); found != nil {
		found.current.delaySum, found.current.frameCount = 0, 0
	}
}

// addUnreportedStep records the clock's current offset.
func (p *path) addUnreportedStep(now time.Duration) {
	// A step back shortens this node's measurement at once, and lengthens the peer's only when it is reported.
	roundTrip := max(0, p.earlier[1].maxDelay+p.report.InboundDelay+p.getUnreportedStep())
	// The limit applies to a sum whose terms are from before and after another step.
	reportedAt := (now + min(roundTrip, reportTimeout) + 3*windowDuration).Round(stepTimeResolution)
	steps := p.unreportedSteps
	if len(steps) > 1 && steps[1].reportedAt <= now {
		steps = slices.Delete(steps, 1, 2) // The peer is silent. Its next report ends both steps, and the first is the greater.
	}
	if len(steps) == 0 || steps[len(steps)-1].reportedAt < reportedAt {
		steps = append(steps, unreportedStep{reportedAt: reportedAt})
	}
	p.unreportedSteps = steps
}

func (p *path) discardReportedSteps() {
	p.unreportedSteps = slices.DeleteFunc(p.unreportedSteps, func(step unreportedStep) bool { return step.reportedAt <= p.reportedAt })
}

func (p *path) getUnreportedStep() time.Duration {
	if len(p.unreportedSteps) == 0 {
		return 0
	}
	return p.unreportedSteps[0].size
}
