package drop

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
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
	// confirmedPauses has the timestamps of the pauses that were not final after another region's response had them. It is empty unless a request is pending.
	confirmedPauses []hlc.Timestamp
}

// listActions returns the actions of definition with its prevailing one, which the rules of format.Version2 do not record.
func (s *Set) listActions(definition *Definition) actionHistory {
	prevailing := action{timestamp: definition.phaseChangedAt, phase: definition.Phase}
	if s.Version < format.Version3 || !definition.hasDeadlines() || definition.actions.findAction(prevailing).timestamp == prevailing.timestamp {
		return definition.actions
	}
	return definition.actions.merge(prevailing)
}

// recordAction adds to controlled the change of the phase of target that this shard has decided. The pause that it ends
// is final. After a resumption every known pause is, because players need the remaining time at once.
func (s *Set) recordAction(controlled *Definition, target *Drop) {
	if controlled.hasDeadlines() {
		decided := action{timestamp: controlled.phaseChangedAt, phase: controlled.Phase}
		controlled.actions = target.actions.merge(decided).markFinal(func(pause action) bool {
			return decided.phase == PhaseActive || pause.timestamp == target.phaseChangedAt
		})
	}
}

// hasPendingPause reports whether a running deadline of target lacks a pause that is not final.
func (s *Set) hasPendingPause(target *Drop) bool {
	return s.Version >= format.Version3 && target.Phase != PhasePaused && s.Clock.Now > target.Terms.OpensAt &&
		len(target.actions.listPendingPauses()) > 0 && (s.needsSync(target) || target.Draw != nil && s.mayReopen(target))
}

// syncPendingPauses follows a change of the definition of target. A pending pause precedes an action whose
// shard did not know of it, and its own resumption may be queued behind it. So the shard asks every region first.
func (s *Set) syncPendingPauses(target *Drop) {
	if target.sync.Deadline == 0 && s.hasPendingPause(target) {
		s.startSync(target, s.Clock.Now)
	}
	s.finalizePauses(target) // There may be no shard to ask, or the action may have ended a confirmed pause.
}

// confirmPauses records the pauses of response, which is the history in another region's response to the pending request.
func (d *Drop) confirmPauses(response actionHistory) {
	for _, known := range d.actions {
		if known.phase == PhasePaused && !known.isFinal && response.findAction(known) != (action{}) && !slices.Contains(d.blocked.confirmedPauses, known.timestamp) {
			d.blocked.confirmedPauses = append(d.blocked.confirmedPauses, known.timestamp)
		}
	}
}

// hasDeadlineDuringSync reports whether a deadline of target can refuse a request, or be moved by a bid, before the pending request times out.
func (s *Set) hasDeadlineDuringSync(target *Drop) bool {
	limit := apply.AddMilliseconds(target.sync.Deadline, target.Auction.ExtensionMilliseconds)
	isDue := target.Draw != nil && target.Draw.ClosesAt <= limit
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { isDue = isDue || s.listings.IsOpenAndDueBy(id, limit) })
	return isDue
}

// finalizePauses adds the pending pauses to the deadlines of target if no request is pending. Until then any region may have an
// earlier resumption, so it adds only the confirmed ones, and only if an active drop would otherwise lose time for bids or entries.
func (s *Set) finalizePauses(target *Drop) {
	if previous := target.actions; s.hasPendingPause(target) {
		isUrgent := target.Phase == PhaseActive && s.hasDeadlineDuringSync(target)
		target.actions = previous.markFinal(func(pause action) bool {
			return target.sync.Deadline == 0 || isUrgent && slices.Contains(target.blocked.confirmedPauses, pause.timestamp)
		})
		s.addMissedOutages(target, target.actions.listFinalPauses(previous))
	}
}

// getPendingPauseDuration returns the most time that the pending pauses of target can add to its deadlines.
func (s *Set) getPendingPauseDuration(target *Drop) (duration hlc.Timestamp) {
	if s.Version < format.Version3 {
		return 0
	}
	for _, period := range target.actions.listPendingPauses().Clip(market.Period{Start: target.Terms.OpensAt, End: s.Clock.Now}) {
		duration += s.listCountedPeriods(target).GetUncoveredDuration(period)
	}
	return duration
}

// getStopTime returns the time of the earliest cancellation, or else of the prevailing action.
func (d *Definition) getStopTime() hlc.Timestamp {
	if index := slices.IndexFunc(d.actions, func(candidate action) bool { return candidate.phase == PhaseCancelled }); index >= 0 {
		return d.actions[index].timestamp
	}
	return d.phaseChangedAt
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
	return s.getPauseDelay(target) + s.getPendingPauseDuration(target) + s.getPendingOutageDuration(target, s.Clock.Now)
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
		blocked.counted, blocked.pausedAt = blocked.counted.Join(s.getLocalPause(target)), 0
	}
}

// markOlderTimeCounted follows the upgrade to format.Version3. The earlier rules counted blocked time until end without recording its periods.
func (s *Set) markOlderTimeCounted(target *Drop, end hlc.Timestamp) {
	if target.hasDeadlines() {
		target.actions = s.listActions(&target.Definition)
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

// addEndedPauses is addMissedTime for each of pauses.
func (s *Set) addEndedPauses(target *Drop, pauses market.Periods) {
	for _, pause := range pauses {
		s.addMissedTime(target, pause)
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
	target.blocked.counted = target.blocked.counted.Join(period)
	s.markDirty(target)
	// An earlier period may still arrive, so a deadline before this one moves too. Without such a period it stays in the past.
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.ExtendAuction(id, added) })
	if state := target.Draw; state != nil {
		if state.addBlockedTime(added); state.IsOpen() {
			s.countDrawChange(target)
		}
	}
}
