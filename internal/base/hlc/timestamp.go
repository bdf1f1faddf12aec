// Package hlc defines the hybrid logical timestamp that orders log entries.
package hlc

import "time"

// Timestamp is microseconds since the Unix epoch. A leader gives each entry
// the greatest of the wall time, the previous entry's timestamp plus one, and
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
