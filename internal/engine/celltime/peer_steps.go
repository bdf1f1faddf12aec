package celltime

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// heldStepLifetime is how long a peer's report counts. The peer repeats it while it holds the step.
const heldStepLifetime = 2 * time.Second

// AddHeldStep records that node's wall clock is step ahead of its steady clock.
func (c *Clock) AddHeldStep(node topology.NodeID, step time.Duration) {
	if peer := c.findPeer(node); peer != nil {
		peer.heldStep, peer.heldStepExpiresAt = step, c.monotonic+heldStepLifetime
	}
}

// isStepHeldByPeer reports whether any peer holds a step. Its size is irrelevant, since each clock may have made another.
func (c *Clock) isStepHeldByPeer() bool {
	for _, peer := range c.peers {
		if c.monotonic < peer.heldStepExpiresAt {
			return true
		}
	}
	return false
}

// getPeersHeldStep returns the greatest step forward that a peer holds, or zero if most of the cell's clocks are known to hold none.
func (c *Clock) getPeersHeldStep() (step time.Duration) {
	unsteppedCount := 0
	if c.GetHeldStep() <= 0 {
		unsteppedCount++
	}
	for _, peer := range c.peers {
		if c.monotonic < peer.heldStepExpiresAt && peer.heldStep > 0 {
			step = max(step, peer.heldStep)
		} else if peer.bounds != unbounded {
			unsteppedCount++
		}
	}
	if unsteppedCount > (len(c.peers)+1)/2 {
		return 0
	}
	return step
}

// getCellHeldStep returns the step that this node holds, unless it is one forward that most of the cell's clocks have not made.
func (c *Clock) getCellHeldStep() time.Duration {
	if own := c.GetHeldStep(); own < 0 || len(c.peers) == 0 {
		return own
	}
	return c.getPeersHeldStep()
}
