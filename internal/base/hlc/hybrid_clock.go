package hlc

import "time"

// MaxSlowdownFactor is the most by which a running node's timestamps are slower than its monotonic clock.
const MaxSlowdownFactor = 2

// HybridClock is a node's source of entry timestamps: its cell's time, or later
// if a cell with a faster clock has sent it a timestamp. While it is ahead it
// runs at half speed. So the cell's time catches up, and meanwhile cuts and
// feeds, which wait for timestamps to pass, keep working.
type HybridClock struct {
	// observed has no reading of the cell's time, which may be one node's alone
	// until that has heard its peers.
	observed, cellTime Timestamp
	monotonic          time.Duration
}

// Advance sets the monotonic time and the cell's time.
func (c *HybridClock) Advance(monotonic time.Duration, cellTime Timestamp) {
	c.observed += Timestamp(monotonic.Microseconds()/MaxSlowdownFactor - c.monotonic.Microseconds()/MaxSlowdownFactor)
	c.monotonic, c.cellTime = monotonic, cellTime
}

// Observe moves the clock forward to the timestamp of a log entry.
func (c *HybridClock) Observe(timestamp Timestamp) { c.observed = max(c.observed, timestamp) }

// Now returns the time as of the last Advance or Observe.
func (c *HybridClock) Now() Timestamp { return max(c.observed, c.cellTime) }

// GetObserved returns the part of Now that other nodes may observe in turn.
func (c *HybridClock) GetObserved() Timestamp { return c.observed }
