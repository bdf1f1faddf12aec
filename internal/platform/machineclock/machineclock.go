// Package machineclock reads a machine's wall clock together with a monotonic clock that no time daemon slews.
// A slewed one would follow a wrong wall clock, at up to 8% under chrony, and carry a node's interval away from the true time.
package machineclock

import "time"

// maxReadingDuration bounds how far apart the two clocks are read. A longer preemption would look like a step of the wall clock.
const maxReadingDuration = time.Millisecond

// Read returns simultaneous readings. The monotonic time has an arbitrary origin.
func Read() (monotonic time.Duration, wall time.Time) {
	for {
		wall = time.Now()
		if monotonic = readMonotonic(); time.Since(wall) <= maxReadingDuration {
			return monotonic, wall
		}
	}
}
