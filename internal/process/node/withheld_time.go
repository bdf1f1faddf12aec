package node

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// minWithheldLateness exceeds a timer's resolution, and most waits for another goroutine.
	minWithheldLateness = 3 * time.Millisecond
	stealInterval       = 500 * time.Millisecond
)

// withheldTimeMeter estimates the share of the time in which the process is ready to run and cannot. Only the event loop may use it.
type withheldTimeMeter struct {
	// stealShare is what the hypervisor reports. It also covers the threads that set no timer.
	stealShare float64
	// The event loop's timers sample any other cause, such as a CPU quota or another process.
	timerCount, lateTimerCount int
}

// recordWakeup takes the time from the end that the event loop had set for a sleep to its actual end. It is negative if an input came first.
func (m *withheldTimeMeter) recordWakeup(lateness time.Duration) {
	if lateness >= 0 {
		m.timerCount++
	}
	if lateness >= minWithheldLateness {
		m.lateTimerCount++
	}
}

// takeShare is replication.Config.TakeWithheldShare.
func (m *withheldTimeMeter) takeShare() float64 {
	share := max(m.stealShare, float64(m.lateTimerCount)/float64(max(m.timerCount, 1)))
	m.timerCount, m.lateTimerCount = 0, 0
	return share
}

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
		n.loop.post(func() { n.loop.withheldTime.stealShare = min(max(share, 0), 1) })
	})
}
