package apply

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// maxDeadlineError bounds how much of its duration a trade or a mail can lose, because the shard's time lags when it starts.
const maxDeadlineError = time.Second

// GetDurationStart returns the time from which a duration of true time counts: Clock.Now, or LatestTime if that is much later.
func (c *Context) GetDurationStart() hlc.Timestamp {
	if c.LatestTime.Sub(c.Clock.Now) > maxDeadlineError && !c.Superseded.StartsDurationsAtLowerBound {
		return c.LatestTime
	}
	return c.Clock.Now
}

// AdvanceClock applies the time in the header of the next entry.
func (c *Context) AdvanceClock(entry hlc.EntryTime) {
	c.PreviousTime = c.Clock.Now
	c.Clock.Advance(entry)
	c.LatestTime = max(c.Clock.Now, entry.CellTime.Add(entry.MaxLag))
	c.FollowsFailover, c.RefusesWrites = entry.FollowsFailover, entry.RefusesWrites
	c.FollowsGap = entry.FollowsGap || c.PreviousTime != 0 && c.Clock.Now.Sub(c.PreviousTime) > hlc.MaxEntryInterval
}
