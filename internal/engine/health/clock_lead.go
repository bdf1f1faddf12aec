package health

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// GetMaxClockLead returns an upper bound of node's clock minus this node's, from its last report:
// InboundDelay is that offset plus a delay. The bound does not expire, because only a step of a clock invalidates it.
func (c *Comparison) GetMaxClockLead(node topology.NodeID) (maxLead time.Duration, isKnown bool) {
	if found := c.findPath(node); found != nil {
		return found.report.InboundDelay, found.reportedAt != 0
	}
	return 0, false
}
