package drop

import (
	"cmp"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// From format.Version3 a pause counts from its decision, however late a shard hears of it.

// blockedTime is what a shard needs to count no period twice in the deadlines of a drop. It is zero before format.Version3.
type blockedTime struct {
	// learnedAt is when the shard heard of the drop, if that was after its opening. No earlier outage is counted.
	learnedAt hlc.Timestamp
	// pausedAt is when the shard heard of the current pause.
	pausedAt hlc.Timestamp
	// counted has the periods that the deadlines include, except the shard's own outages and the current pause.
	counted market.Periods
	// superseded has the periods from a pause or a cancellation to a later action whose shard did not know of it. A resumption
	// in between may still arrive and an extension is final, so they are added only after the drop's pause and its pending request.
	superseded market.Periods
}

func (b *blockedTime) takeSuperseded() (periods market.Periods) {
	periods, b.superseded = b.superseded, nil
	return periods
}

// recordSupersededAction precedes the change of the definition of target to merged, its merge with received.
// It updates blockedTime.superseded, and reports whether that has gained a period.
func (s *Set) recordSupersededAction(target *Drop, received, merged *Definition) (isAdded bool) {
	if s.Version < format.Version3 || !target.hasDeadlines() {
		return false
	}
	periods, earlier := target.blocked.takeSuperseded(), &target.Definition
	// Without a pause or a pending request, the period of received would be added before a resumption that follows it.
	if received.phaseChangedAt < target.phaseChangedAt && (merged.Phase == PhasePaused || target.sync.Deadline != 0) {
		earlier = received
	}
	periods = slices.DeleteFunc(periods, func(period market.Period) bool { return merged.hasEndedPauseAt(period.Start) })
	added := market.Period{Start: earlier.phaseChangedAt, End: min(merged.phaseChangedAt, s.Clock.Now)}
	if earlier.Phase == PhasePaused && merged.closedAt != 0 {
		added.End = min(added.End, merged.closedAt)
	}
	isAdded = (earlier.Phase == PhasePaused || earlier.Phase == PhaseCancelled) && earlier.phaseChangedAt > merged.resumedAt &&
		!merged.hasEndedPauseAt(added.Start) && slices.Concat(periods, s.listCountedPeriods(target)).GetUncoveredDuration(added) > 0
	if isAdded {
		periods = periods.Add(added)
	}
	for _, period := range merged.excludeClosedTime(periods) {
		if merged.resumedAt > period.Start {
			period.End = min(period.End, merged.resumedAt)
		}
		target.blocked.superseded = target.blocked.superseded.Add(period)
	}
	return isAdded
}

// excludeClosedTime returns periods without the time from closedAt to cancelledAt, in which a close prevails over any pause.
func (d *Definition) excludeClosedTime(periods market.Periods) market.Periods {
	end := cmp.Or(d.cancelledAt, math.MaxInt64)
	if d.closedAt == 0 || end <= d.closedAt {
		return periods
	}
	return slices.Concat(periods.Clip(market.Period{End: d.closedAt}), periods.Clip(market.Period{Start: end, End: math.MaxInt64}))
}

func (d *Definition) hasEndedPauseAt(timestamp hlc.Timestamp) bool {
	timestamp = max(timestamp, d.Terms.OpensAt)
	return slices.ContainsFunc(d.endedPauses, func(pause market.Period) bool { return pause.Start <= timestamp && timestamp < pause.End })
}

// getSupersededDuration returns the time that blockedTime.superseded adds at the end of the current pause. It is zero if there is none.
func (s *Set) getSupersededDuration(target *Drop) hlc.Timestamp {
	if target.Phase != PhasePaused || len(target.blocked.superseded) == 0 {
		return 0
	}
	counted, bounds := s.listCountedPeriods(target), market.Period{Start: target.Terms.OpensAt, End: s.Clock.Now}
	return counted.GetUncoveredDuration(bounds) - slices.Concat(counted, target.blocked.superseded).GetUncoveredDuration(bounds)
}

// getPausedDuration returns the time from the opening until now for which the drop has been paused.
func (d *Definition) getPausedDuration(now hlc.Timestamp) hlc.Timestamp {
	if start := d.getPauseStart(); start != 0 {
		return d.pausedDuration + max(0, now-start)
	}
	return d.pausedDuration
}

// getPauseStart returns the time from which the current pause counts, or zero if there is none or it is from format.Version1.
func (d *Definition) getPauseStart() hlc.Timestamp {
	if d.Phase != PhasePaused || d.phaseChangedAt == 0 {
		return 0
	}
	return max(d.phaseChangedAt, d.Terms.OpensAt)
}

// getLocalPause returns the part of the current pause for which the shard has known of it. It is empty if there is none.
func (s *Set) getLocalPause(target *Drop) market.Period {
	if target.Phase != PhasePaused {
		return market.Period{}
	}
	return market.Period{Start: target.blocked.pausedAt, End: s.Clock.Now}
}

// getPauseDelay returns how late the shard heard of the current pause. The deadlines get that
// time only with the resumption, which may be on its way.
func (s *Set) getPauseDelay(target *Drop) hlc.Timestamp {
	if start := target.getPauseStart(); start != 0 {
		return max(0, s.getLocalPause(target).Start-start)
	}
	return 0
}

// getPendingBlockedDuration returns the most missed time that the ends of the current pause and outage can add to the deadlines of target.
func (s *Set) getPendingBlockedDuration(target *Drop) hlc.Timestamp {
	return s.getPauseDelay(target) + s.getSupersededDuration(target) + s.getPendingOutageDuration(target, s.Clock.Now)
}

// recordPhase precedes the change of the definition of target to merged.
func (s *Set) recordPhase(target *Drop, merged *Definition, isNew bool) {
	if s.Version < format.Version3 || !target.hasDeadlines() {
		return
	}
	blocked := &target.blocked
	if isNew && s.Clock.Now > merged.Terms.OpensAt {
		blocked.learnedAt = s.Clock.Now
	}
	switch wasPaused := !isNew && target.Phase == PhasePaused; {
	case merged.Phase == PhasePaused && !wasPaused:
		blocked.pausedAt = s.Clock.Now
	case merged.Phase != PhasePaused && wasPaused:
		blocked.counted, blocked.pausedAt = blocked.counted.Add(s.getLocalPause(target)), 0
	}
}

// markOlderTimeCounted follows the upgrade to format.Version3. The earlier rules counted blocked time until end without recording its periods.
func (s *Set) markOlderTimeCounted(target *Drop, end hlc.Timestamp) {
	if target.hasDeadlines() {
		target.blocked.counted = target.blocked.counted.Add(market.Period{Start: target.Terms.OpensAt, End: end})
		if s.markDirty(target); target.Phase == PhasePaused {
			target.blocked.pausedAt = cmp.Or(target.phaseChangedAt, end)
		}
	}
}

// markLateOpeningCounted follows a reschedule from previous. The durations count from the local opening, so no earlier blocked time is added.
func (s *Set) markLateOpeningCounted(target *Drop, previous *Definition) {
	if s.Version >= format.Version3 && target.hasDeadlines() {
		target.blocked.counted = target.blocked.counted.Add(market.Period{Start: target.Terms.OpensAt, End: s.getLocalOpening(target, previous)})
	}
}

func (d *Definition) hasDeadlines() bool { return d.Terms.AuctionCount > 0 || d.Options.IsDraw() }

// addEndedPauses is addMissedTime for each of pauses that is not among known.
func (s *Set) addEndedPauses(target *Drop, pauses, known market.Periods) {
	for _, pause := range pauses {
		if !slices.Contains(known, pause) {
			s.addMissedTime(target, pause)
		}
	}
}

// listCountedPeriods returns the blocked periods that the shard's deadlines of target include.
func (s *Set) listCountedPeriods(target *Drop) market.Periods {
	return slices.Concat(target.blocked.counted, s.listings.ListOutages(target.blocked.learnedAt), market.Periods{s.getLocalPause(target)})
}

// getBlockedDuration returns the time between the opening and end that the shard's deadlines of target include.
func (s *Set) getBlockedDuration(target *Drop, end hlc.Timestamp) hlc.Timestamp {
	bounds := market.Period{Start: min(target.Terms.OpensAt, end), End: end}
	return bounds.End - bounds.Start - s.listCountedPeriods(target).GetUncoveredDuration(bounds)
}

// addMissedTime extends the deadlines of target by the part of period that they do not include yet.
func (s *Set) addMissedTime(target *Drop, period market.Period) {
	if s.Version < format.Version3 || !target.hasDeadlines() {
		return
	}
	period = market.Period{Start: max(period.Start, target.Terms.OpensAt), End: min(period.End, s.Clock.Now)}
	added := s.listCountedPeriods(target).GetUncoveredDuration(period)
	if added == 0 {
		return
	}
	target.blocked.counted = target.blocked.counted.Add(period)
	s.markDirty(target)
	// An earlier period may still arrive, so a deadline before this one moves too. Without such a period it stays in the past.
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.ExtendAuction(id, added) })
	if state := target.Draw; state != nil {
		if state.addBlockedTime(added); state.IsOpen() {
			s.countDrawChange(target)
		}
	}
}
