// Package hlc owns time: the hybrid logical timestamp that orders log entries,
// and the clocks that lead from a machine's wall clock to a shard's time. It
// reads no clock itself. docs/time.md explains how they fit together.
package hlc

import (
	"math"
	"time"
)

// Timestamp is microseconds since the Unix epoch. A leader gives each entry
// the greatest of its cell's time, the previous entry's timestamp plus one, and
// the timestamp of any message or acknowledgement in the entry plus one. So
// the entries at or below one Timestamp form a consistent cut of the world.
type Timestamp int64

// FromTime converts a wall time.
func FromTime(wallTime time.Time) Timestamp { return Timestamp(wallTime.UnixMicro()) }

// Time converts the timestamp to a wall time.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)) }

// Add returns the timestamp advanced by duration.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Microseconds())
}

// Sub returns t minus earlier, saturating at 146 years so that two results can be subtracted.
func (t Timestamp) Sub(earlier Timestamp) time.Duration {
	const limit = Timestamp(math.MaxInt64 / 2 / time.Microsecond)
	return time.Duration(min(max(t-earlier, -limit), limit)) * time.Microsecond
}
