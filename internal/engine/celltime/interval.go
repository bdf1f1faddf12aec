// Package celltime tells a node what time it is: an interval that contains the true time as long as
// a majority of its cell's clocks are right, whatever the network's delays. A date has passed if the
// interval's lower bound has reached it, and is ahead if the upper bound has not. Otherwise callers wait or refuse.
//
// The package is deterministic: it reads no clock and sends nothing. docs/time.md describes the rule.
package celltime

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

const (
	// MaxAccurateWidth is the width up to which a node knows its cell's time. It is also how far two right clocks may differ.
	MaxAccurateWidth = 100 * time.Millisecond
	// driftDivisor bounds the error of a monotonic clock's rate: one part in this many, or 200 ppm.
	driftDivisor = 5000

	// MaxTime is the upper bound of a clock about which nothing is known. Its distance from MinTime does not overflow.
	MaxTime hlc.Timestamp = math.MaxInt64 / 4
	// MinTime is the lower bound of such a clock.
	MinTime = -MaxTime
)

// interval has the earliest and the latest possible reading of a clock.
type interval struct{ earliest, latest hlc.Timestamp }

var unbounded = interval{MinTime, MaxTime}

func (i interval) getWidth() time.Duration { return i.latest.Sub(i.earliest) }

// clamp returns the time in i that is nearest to target.
func (i interval) clamp(target hlc.Timestamp) hlc.Timestamp {
	return min(max(target, i.earliest), i.latest)
}

// getDistance returns zero if i contains target.
func (i interval) getDistance(target hlc.Timestamp) time.Duration {
	return target.Sub(i.clamp(target)).Abs()
}

// advance returns the bounds at the monotonic time to, given those at from.
func (i interval) advance(from, to time.Duration) interval {
	if i == unbounded {
		return i
	}
	// Truncating the readings, not their difference, keeps rounding errors from adding up.
	elapsed := hlc.Timestamp(to.Microseconds() - from.Microseconds())
	drift := hlc.Timestamp(to.Microseconds()/driftDivisor - from.Microseconds()/driftDivisor)
	return interval{i.earliest + elapsed - drift, i.latest + elapsed + drift}
}

// restrictTo returns the part of i that measured confirms. If they are disjoint by more than right
// clocks can differ, a majority of the clocks has stepped, and measured replaces i.
func (i interval) restrictTo(measured interval) interval {
	if max(i.earliest.Sub(measured.latest), measured.earliest.Sub(i.latest)) > MaxAccurateWidth {
		return measured
	}
	return interval{measured.clamp(i.earliest), measured.clamp(i.latest)}
}

// SubtractMaxDrift returns a duration that has certainly passed on another machine's monotonic clock while elapsed passed on this one's.
func SubtractMaxDrift(elapsed time.Duration) time.Duration { return elapsed - 2*elapsed/driftDivisor }
