package measure

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// Clock measures monotonic time from an origin that all machines of a run share.
type Clock struct {
	origin time.Time
	// originTimestamp is origin on the coordinating machine's wall clock.
	originTimestamp hlc.Timestamp
}

// NewClock returns a clock whose origin is now. offset is how far the
// coordinating machine's wall clock is ahead of this machine's.
func NewClock(offset time.Duration) Clock {
	now := time.Now()
	return Clock{now, hlc.FromTime(now).Add(offset)}
}

// WithOrigin returns the same clock with another origin.
func (c Clock) WithOrigin(origin hlc.Timestamp) Clock {
	return Clock{c.origin.Add(time.Duration(origin-c.originTimestamp) * time.Microsecond), origin}
}

// Now returns the time since the origin, which is negative before it.
func (c Clock) Now() time.Duration { return time.Since(c.origin) }

// GetTimestamp converts a time since the origin to a wall time.
func (c Clock) GetTimestamp(at time.Duration) hlc.Timestamp { return c.originTimestamp.Add(at) }

// GetWallClockStep returns how far the wall clock has moved against the monotonic one
// since NewClock. It moves when it is set, and when the machine is suspended.
func (c Clock) GetWallClockStep() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(c.origin.Round(0)) - now.Sub(c.origin)
}

// SleepUntil waits until at, and reports whether ctx is still live.
func (c Clock) SleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(at - c.Now()):
	}
	return ctx.Err() == nil
}
