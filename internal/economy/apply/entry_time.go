package apply

import "github.com/sulvane/sunreach/internal/base/hlc"

// AdvanceClock applies the time in the header of the next entry.
func (c *Context) AdvanceClock(entry hlc.EntryTime) {
	c.PreviousTime = c.Clock.Now
	c.Clock.Advance(entry)
	c.LatestTime = max(c.Clock.Now, entry.CellTime.Add(entry.MaxLag))
	c.RefusesWrites = entry.RefusesWrites
	c.FollowsGap = entry.FollowsGap || c.PreviousTime != 0 && c.Clock.Now.Sub(c.PreviousTime) > hlc.MaxEntryInterval
}
