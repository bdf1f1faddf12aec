package drop

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// maxBroadcastDelay is the age from which a definition's first arrival moves the shard's entry window.
const maxBroadcastDelay = 5 * time.Second

// updateDraw applies the change from previous. updateEntryWindow has run under previous, unless isNew.
func (v *version3Rules) updateDraw(target *Drop, previous *Definition, isNew bool) {
	state := target.Draw
	if isNew {
		state.number, state.updatedAt, state.outageDuration = v.entries.allocateDrawNumber(), v.Clock.Now, v.listings.GetOutageDuration()
	}
	if target.round != previous.round {
		v.reopenEntries(target)
	}
	if state.IsOpen() && (isNew || target.Terms.OpensAt != previous.Terms.OpensAt) {
		closesAt := v.computeDeadline(target, previous, target.Options.EntryDurationMilliseconds, v.Clock.Now)
		if v.Version >= format.Version3 && v.Clock.Now >= previous.Terms.OpensAt { // A late reschedule does not shorten a window that has opened here.
			closesAt = max(closesAt, state.ClosesAt)
		}
		state.ClosesAt = closesAt
	}
	if isNew && v.Version >= format.Version3 && v.Clock.Now >= min(state.ClosesAt, target.Terms.OpensAt.Add(maxBroadcastDelay)) {
		v.restartEntryWindow(target)
	}
}

// restartEntryWindow leaves the whole duration to the shard's players, who could not enter so far.
func (v *version3Rules) restartEntryWindow(target *Drop) {
	state := target.Draw
	state.ClosesAt = max(state.ClosesAt, apply.AddMilliseconds(v.Clock.Now, target.Options.EntryDurationMilliseconds))
	target.blocked.counted = market.Periods{}.Add(market.Period{Start: target.Terms.OpensAt, End: v.Clock.Now})
}

func (v *version3Rules) advanceEntryWindow(target *Drop) {
	v.updateEntryWindow(target)
	v.scheduleClose(target)
}

func (v *version3Rules) checkEntryWindow(target *Drop) command.Result {
	switch v.updateEntryWindow(target); {
	case target.Draw.IsOpen():
		return command.Passed
	case v.Version >= format.Version3 && !target.Options.IncludesRegion(v.Shard.Region()):
		return command.NewResult(command.CodeNotEligible) // No round reopens this shard's window, so it may differ from the draw's.
	case v.hasClosedEarly(target) || v.mayHaveClosedEarly(target):
		return command.NewResult(command.CodeUnavailable) // The shard awaits the next round, or the responses that may start one.
	}
	return command.NewResult(command.CodeDropClosed)
}

// updateEntryWindow adds back the time for which a pause or the trading switch has
// blocked entries, and closes them if they are due.
func (v *version3Rules) updateEntryWindow(target *Drop) {
	state, now, outageDuration := target.Draw, v.Clock.Now, v.listings.GetOutageDuration()
	if !state.IsOpen() && !v.mayReopen(target) {
		return
	}
	state.addBlockedTime(v.getUncountedBlockedTime(target))
	state.updatedAt, state.outageDuration = now, outageDuration
	if v.markDirty(target); !state.IsOpen() {
		return
	}
	if v.isAnnouncementOverdue(target) {
		v.restartEntryWindow(target)
	}
	if target.Phase == PhaseClosed {
		state.ClosesAt = min(state.ClosesAt, now)
	}
	switch {
	case now < state.ClosesAt, target.Phase < PhaseClosed && now < state.ClosesAt+v.getPendingBlockedDuration(target):
	case target.isSealed():
		v.draws.closeEntries(target, v.draws.sendClose)
	default:
		v.draws.closeEntries(target, v.draws.sendReport)
	}
}

// mayReopen reports whether the shard has closed its entries, and may still get another round.
func (v *version3Rules) mayReopen(target *Drop) bool {
	return v.Version >= format.Version3 && target.Draw.stage == stageReported && !target.Draw.hasSeed
}

// getUncountedBlockedTime returns the time for which entries have been blocked since updateEntryWindow last ran.
func (v *version3Rules) getUncountedBlockedTime(target *Drop) hlc.Timestamp {
	blocked := v.listings.GetOutageDuration() - target.Draw.outageDuration
	if target.Phase == PhasePaused {
		blocked = v.Clock.Now - target.Draw.updatedAt
	}
	return max(0, min(blocked, v.Clock.Now-target.Terms.OpensAt))
}

func (d *Draw) addBlockedTime(blocked hlc.Timestamp) {
	if d.IsOpen() {
		d.ClosesAt += blocked
	} else if d.stage == stageReported {
		d.closedBlockedDuration += blocked
	}
}

func (v *version3Rules) reportOutageEnd() {
	for _, target := range v.ListCreated() {
		if target.Draw != nil && target.Draw.IsOpen() && v.Clock.Now > target.Terms.OpensAt {
			v.countDrawChange(target)
		}
	}
}

// getClosingTime returns when a draw's entries close on this shard, with all the time for which they have been blocked.
func (v *version3Rules) getClosingTime(target *Drop) hlc.Timestamp {
	if !target.Draw.IsOpen() {
		return target.Draw.ClosesAt
	}
	return target.Draw.ClosesAt + v.getUncountedBlockedTime(target)
}

// scheduleClose also wakes the draw at its opening, so that no earlier outage is added back.
func (v *version3Rules) scheduleClose(target *Drop) {
	switch state := target.Draw; {
	case !state.IsOpen():
	case v.Clock.Now < target.Terms.OpensAt:
		v.setDrawTimer(target, target.Terms.OpensAt)
	default:
		v.setDrawTimer(target, max(state.ClosesAt, v.Clock.Now.Add(minBlockedInterval)))
	}
}
