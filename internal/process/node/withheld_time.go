package node

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
)

const stealInterval = 100 * time.Millisecond

// startStealPolling does nothing on a system without /proc.
func (n *Node) startStealPolling() (stop func()) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return func() {}
	}
	var previous procfs.Stat
	var previousReadAt time.Time
	return startPolling(stealInterval, func(context.Context) {
		current, _ := system.Stat() // After an error it has no CPU.
		now, share := time.Now(), 0.0
		if len(previous.CPU) > 0 && len(current.CPU) > 0 {
			share = (current.CPUTotal.Steal - previous.CPUTotal.Steal) / float64(len(current.CPU)) / now.Sub(previousReadAt).Seconds()
		}
		previous, previousReadAt = current, now
		n.loop.post(func() { n.loop.withheldTime.StealShare = min(max(share, 0), 1) })
	})
}
