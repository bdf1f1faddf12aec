// Package opentime measures the time for which a shard accepts requests. Every
// deadline of a listing or draw is in that time, so only its owner's log decides it.
package opentime

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/records"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

// Time is an instant or a duration of open time, in microseconds.
type Time int64

const (
	// GracePeriod is the open time after a gap in which no deadline becomes due, so that queued controls and bids arrive first.
	GracePeriod = Time(10 * time.Second / time.Microsecond)
	// MaxCutoffLag limits the renewals of a grace period for a draw, and before format.Version5 for every deadline.
	MaxCutoffLag = Time(60 * time.Second / time.Microsecond)
)

// FromMilliseconds converts a duration.
func FromMilliseconds(milliseconds uint64) Time { return Time(milliseconds * 1000) }

// ToDuration converts a duration.
func (t Time) ToDuration() time.Duration { return time.Duration(t) * time.Microsecond }

// Clock is a shard's open time. It follows the cell time, except during gaps between entries,
// while trading is off, and while the leader refuses all writes. The zero value ignores Advance until Start.
type Clock struct {
	// Now never decreases.
	Now Time
	// Cutoff equals Now, except that it is constant during a grace period. A deadline is due once Cutoff reaches it.
	Cutoff   Time
	graceEnd Time
	// limitedCutoff and limitedGraceEnd are those values with MaxCutoffLag.
	limitedCutoff, limitedGraceEnd Time
	// previous is Now as of the previous entry.
	previous Time
	// cellTime is that of the current entry.
	cellTime                         hlc.Timestamp
	isStarted, isStopped, isRefusing bool
	// limitsGracePeriods follows from the shard's version, so it is not encoded.
	limitsGracePeriods bool
}

// Start makes the open time equal to cellTime, that of the shard's last entry, and starts a grace period.
// cellTime is zero for a shard without entries, which starts at its first one and has no queued request to wait for.
func (c *Clock) Start(cellTime hlc.Timestamp) {
	*c = Clock{isStarted: true, limitsGracePeriods: c.limitsGracePeriods}
	if cellTime != 0 {
		c.setOrigin(cellTime)
		c.startGracePeriod()
	}
}

func (c *Clock) setOrigin(cellTime hlc.Timestamp) {
	c.Now, c.Cutoff, c.previous, c.cellTime = Time(cellTime), Time(cellTime), Time(cellTime), cellTime
	c.limitedCutoff = c.Cutoff
}

// SetRules selects the rules. It must follow ReadClock.
func (c *Clock) SetRules(rules *superseded.Rules) { c.limitsGracePeriods = rules.LimitsGracePeriods }

func (c *Clock) startGracePeriod() {
	c.limitedGraceEnd = min(c.Now+GracePeriod, c.limitedCutoff+MaxCutoffLag)
	if c.graceEnd = c.Now + GracePeriod; c.limitsGracePeriods {
		c.graceEnd = c.limitedGraceEnd
	}
}

// LimitGracePeriods returns the clock as if gaps renewed a grace period for at most MaxCutoffLag.
// A draw needs that, because it waits for every shard of the world.
func (c *Clock) LimitGracePeriods() *Clock {
	limited := *c
	limited.Cutoff, limited.graceEnd = c.limitedCutoff, c.limitedGraceEnd
	return &limited
}

// HasHadGracePeriod reports whether a gap or an upgrade can have delayed any deadline so far.
func (c *Clock) HasHadGracePeriod() bool { return c.graceEnd != 0 }

// Advance applies the time of the next entry, and reports whether it follows a gap. A backward step of cellTime is one too.
func (c *Clock) Advance(cellTime hlc.Timestamp, followsGap bool) (isGap bool) {
	if !c.isStarted {
		return false
	}
	if c.cellTime == 0 {
		c.setOrigin(cellTime)
		return false
	}
	elapsed := Time(cellTime - c.cellTime)
	c.previous, c.cellTime = c.Now, cellTime
	if isGap = followsGap || elapsed < 0; isGap {
		c.startGracePeriod()
	} else if c.IsRunning() {
		c.Now += elapsed
	}
	if c.Now >= c.graceEnd {
		c.Cutoff = c.Now
	}
	if c.Now >= c.limitedGraceEnd {
		c.limitedCutoff = c.Now
	}
	return isGap
}

// SetRefusing follows Advance, and stops the clock while the leader refuses all writes.
// It reports whether such a period has ended, which starts a grace period as a gap does.
func (c *Clock) SetRefusing(isRefusing bool) (hasEnded bool) {
	if hasEnded, c.isRefusing = c.isRefusing && !isRefusing, isRefusing; hasEnded {
		c.startGracePeriod()
	}
	return hasEnded
}

// SetTradingEnabled resumes or stops the clock at the current entry, and reports whether that is a change.
func (c *Clock) SetTradingEnabled(isEnabled bool) (isChanged bool) {
	isChanged, c.isStopped = c.isStopped == isEnabled, !isEnabled
	return isChanged
}

// IsRunning reports whether the time until the next entry counts, unless it is a gap.
func (c *Clock) IsRunning() bool { return !c.isStopped && !c.isRefusing }

// GetTimeAt returns the open time at cellTime, which is clamped to the interval from the previous entry to the current one.
func (c *Clock) GetTimeAt(cellTime hlc.Timestamp) Time {
	return max(c.previous, c.Now-Time(max(0, c.cellTime-cellTime)))
}

// IsDue reports whether deadline has passed.
func (c *Clock) IsDue(deadline Time) bool { return deadline <= c.Cutoff }

// GetEarliestClose returns the cell time at which deadline becomes due if the clock runs from now on without a gap.
// That is after the current entry's time, unless deadline is due.
func (c *Clock) GetEarliestClose(deadline Time) hlc.Timestamp {
	if !c.IsDue(deadline) {
		deadline = max(deadline, c.graceEnd)
	}
	return c.cellTime + hlc.Timestamp(deadline-c.Now)
}

// Append appends tag and the clock to buffer, unless the clock has not started.
func (c *Clock) Append(buffer []byte, tag uint8) []byte {
	if !c.isStarted {
		return buffer
	}
	// Only the current entry uses previous, and the next Advance overwrites it.
	buffer = records.AppendIntegers(append(buffer, tag), uint64(c.Now), uint64(c.Cutoff), uint64(c.graceEnd), uint64(c.cellTime))
	buffer = wire.AppendBool(wire.AppendBool(buffer, c.isStopped), c.isRefusing)
	if c.limitedCutoff == c.Cutoff && c.limitedGraceEnd == c.graceEnd {
		return buffer
	}
	return records.AppendIntegers(append(buffer, tag), uint64(c.limitedCutoff), uint64(c.limitedGraceEnd))
}

// ReadClock reads a value written by Clock.Append.
func ReadClock(decoder *wire.Decoder, tag uint8) (clock Clock) {
	if clock.isStarted = decoder.SkipTag(tag); !clock.isStarted {
		return clock
	}
	records.ReadInteger(decoder, &clock.Now)
	records.ReadInteger(decoder, &clock.Cutoff)
	records.ReadInteger(decoder, &clock.graceEnd)
	records.ReadInteger(decoder, &clock.cellTime)
	clock.previous, clock.isStopped, clock.isRefusing = clock.Now, decoder.ReadBool(), decoder.ReadBool()
	if clock.limitedCutoff, clock.limitedGraceEnd = clock.Cutoff, clock.graceEnd; decoder.SkipTag(tag) {
		records.ReadInteger(decoder, &clock.limitedCutoff)
		records.ReadInteger(decoder, &clock.limitedGraceEnd)
	}
	return clock
}
