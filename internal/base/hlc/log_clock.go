package hlc

import (
	"math"
	"time"
)

// MaxGap is the longest interval between two entries that counts towards
// retention. A serving shard logs several entries a second, so a longer one is
// either downtime or a wrong clock, and the shard cannot tell which.
const MaxGap = 5 * time.Minute

// MaxEntryInterval is the longest interval between two entries in which a shard counts as serving.
const MaxEntryInterval = time.Second

// UnboundedLag is the MaxLag of a leader that has no upper bound of its time.
const UnboundedLag time.Duration = math.MaxInt64

// Continuity says how an entry's cell time relates to the previous entry's.
type Continuity uint8

const (
	// Continuous means that the time between the entries has really passed.
	Continuous Continuity = iota
	// AfterGap means that the entries are over MaxGap apart.
	AfterGap
	// Accepted means that an operator has confirmed the entry's cell time.
	Accepted
)

// EntryTime is the time in an entry's header.
type EntryTime struct {
	// Timestamp orders the entry among those of all shards.
	Timestamp Timestamp
	// CellTime is the clock of the shard's own cell, which no other cell can move.
	CellTime   Timestamp
	Continuity Continuity
	// Step is the part of the advance since the previous entry that is a step of the cell's clocks.
	Step time.Duration
	// MaxLag is how early CellTime may be: the rest of the leader's interval, or UnboundedLag.
	MaxLag time.Duration
	// FollowsGap says that the previous entry is over MaxEntryInterval old by the leader's
	// monotonic clock, or that the leader has received no entry since its start.
	FollowsGap bool
	// FollowsFailover says that the entry is its leader's first, and follows no such gap.
	FollowsFailover bool
	// RefusesWrites says that the leader has refused all players' writes for over MaxEntryInterval, because disks are nearly full.
	RefusesWrites bool
}

// LogClock is a shard's replicated time: a function of the entries that it has applied.
type LogClock struct {
	// Timestamp is the last entry's. It dates what is ordered across shards:
	// results, consistency tokens and ledger entries.
	Timestamp Timestamp
	// Now is the cell's time, which decides every opening, close and expiry. It
	// decreases only when an operator corrects a clock by more than MaxGap.
	Now Timestamp
	// UnconfirmedGap is the sum of the gaps since the last accepted entry.
	UnconfirmedGap time.Duration
}

// Advance applies the header of the next entry.
func (c *LogClock) Advance(entry EntryTime) {
	switch {
	case entry.Continuity == AfterGap && c.Now != 0 && entry.CellTime.Sub(c.Now) > MaxGap:
		c.UnconfirmedGap += entry.CellTime.Sub(c.Now)
	case entry.Continuity == Accepted:
		if c.UnconfirmedGap = 0; c.Now.Sub(entry.CellTime) > MaxGap {
			c.Now = entry.CellTime
		}
	}
	c.Timestamp, c.Now = max(c.Timestamp, entry.Timestamp), max(c.Now, entry.CellTime)
}

// GetRetentionTime returns the time by which keys expire and history is pruned.
// It skips unconfirmed gaps, so that a wrong clock deletes nothing early.
func (c *LogClock) GetRetentionTime() Timestamp { return c.Now.Add(-c.UnconfirmedGap) }
