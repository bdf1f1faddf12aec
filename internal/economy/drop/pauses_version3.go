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
func (v *version3Rules) listActions(definition *Definition) actionHistory {
	prevailing := action{timestamp: definition.phaseChangedAt, phase: definition.Phase}
	if v.Version < format.Version3 || !definition.hasDeadlines() || definition.actions.findAction(prevailing).timestamp == prevailing.timestamp {
		return definition.actions
	}
	return definition.actions.merge(prevailing)
}

// recordAction adds to controlled the change of the phase of target that this shard has decided. The pause that it ends
// is final. After a resumption every known pause is, because players need the remaining time at once.
func (v *version3Rules) recordAction(controlled *Definition, target *Drop) {
	if controlled.hasDeadlines() {
		decided := action{timestamp: controlled.phaseChangedAt, phase: controlled.Phase}
		controlled.actions = target.actions.merge(decided).markFinal(func(pause action) bool {
			return decided.phase == PhaseActive || pause.timestamp == target.phaseChangedAt
		})
	}
}

// hasPendingPause reports whether a running deadline of target lacks a pause that is not final.
func (v *version3Rules) hasPendingPause(target *Drop) bool {
	return v.Version >= format.Version3 && target.Phase != PhasePaused && v.Clock.Now > target.Terms.OpensAt &&
		len(target.actions.listPendingPauses()) > 0 && (v.needsSync(target) || target.Draw != nil && v.mayReopen(target))
}

// syncPendingPauses follows a change of the definition of target. A pending pause precedes an action whose
// shard did not know of it, and its own resumption may be queued behind it. So the shard asks every region first.
func (v *version3Rules) syncPendingPauses(target *Drop) {
	if target.sync.Deadline == 0 && v.hasPendingPause(target) {
		v.startSync(target, v.Clock.Now)
	}
	v.finalizePauses(target) // There may be no shard to ask, or the action may have ended a confirmed pause.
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
func (v *version3Rules) hasDeadlineDuringSync(target *Drop) bool {
	limit := apply.AddMilliseconds(target.sync.Deadline, target.Auction.ExtensionMilliseconds)
	isDue := target.Draw != nil && target.Draw.ClosesAt <= limit
	target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) { isDue = isDue || v.listings.IsOpenAndDueBy(id, limit) })
	return isDue
}

// finalizePauses adds the pending pauses to the deadlines of target if no request is pending. Until then any region may have an
// earlier resumption, so it adds only the confirmed ones, and only if an active drop would otherwise lose time for bids or entries.
func (v *version3Rules) finalizePauses(target *Drop) {
	if previous := target.actions; v.hasPendingPause(target) {
		isUrgent := target.Phase == PhaseActive && v.hasDeadlineDuringSync(target)
		target.actions = previous.markFinal(func(pause action) bool {
			return target.sync.Deadline == 0 || isUrgent && slices.Contains(target.blocked.confirmedPauses, pause.timestamp)
		})
		v.addMissedOutages(target, target.actions.listFinalPauses(previous))
	}
}

// getPendingPauseDuration returns the most time that the pending pauses of target can add to its deadlines.
func (v *version3Rules) getPendingPauseDuration(target *Drop) (duration hlc.Timestamp) {
	if v.Version < format.Version3 {
		return 0
	}
	for _, period := range target.actions.listPendingPauses().Clip(market.Period{Start: target.Terms.OpensAt, End: v.Clock.Now}) {
		duration += v.listCountedPeriods(target).GetUncoveredDuration(period)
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
func (v *version3Rules) getLocalPause(target *Drop) market.Period {
	if target.Phase != PhasePaused {
		return market.Period{}
	}
	return market.Period{Start: target.blocked.pausedAt, End: v.Clock.Now}
}

// getPauseDelay returns how late the shard heard of the current pause. The deadlines get that
// time only with the resumption, which may be on its way.
func (v *version3Rules) getPauseDelay(target *Drop) hlc.Timestamp {
	if start := target.getPauseStart(); start != 0 {
		return max(0, v.getLocalPause(target).Start-start)
	}
	return 0
}

// getPendingBlockedDuration returns the most missed time that the ends of the current pause and outage can add to the deadlines of target.
func (v *version3Rules) getPendingBlockedDuration(target *Drop) hlc.Timestamp {
	return v.getPauseDelay(target) + v.getPendingPauseDuration(target) + v.getPendingOutageDuration(target, v.Clock.Now)
}

// recordPhase precedes the change of the definition of target to merged.
func (v *version3Rules) recordPhase(target *Drop, merged *Definition, isNew bool) {
	if v.Version < format.Version3 || !target.hasDeadlines() {
		return
	}
	blocked := &target.blocked
	if isNew && v.Clock.Now > merged.Terms.OpensAt {
		blocked.learnedAt = v.Clock.Now
	}
	switch wasPaused := !isNew && target.Phase == PhasePaused; {
	case merged.Phase == PhasePaused && !wasPaused:
		blocked.pausedAt = v.Clock.Now
	case merged.Phase != PhasePaused && wasPaused:
		blocked.counted, blocked.pausedAt = blocked.counted.Join(v.getLocalPause(target)), 0
	}
}

// markOlderTimeCounted follows the upgrade to format.Version3. The earlier rules counted blocked time until end without recording its periods.
func (v *version3Rules) markOlderTimeCounted(target *Drop, end hlc.Timestamp) {
	if target.hasDeadlines() {
		target.actions = v.listActions(&target.Definition)
		target.blocked.counted = target.blocked.counted.Add(market.Period{Start: target.Terms.OpensAt, End: end})
		if v.markDirty(target); target.Phase == PhasePaused {
			target.blocked.pausedAt = cmp.Or(target.phaseChangedAt, end)
		}
	}
}

// markLateOpeningCounted follows a reschedule from previous. The durations count from the local opening, so no earlier blocked time is added.
func (v *version3Rules) markLateOpeningCounted(target *Drop, previous *Definition) {
	if v.Version >= format.Version3 && target.hasDeadlines() {
		target.blocked.counted = target.blocked.counted.Add(market.Period{Start: target.Terms.OpensAt, End: v.getLocalOpening(target, previous)})
	}
}

func (d *Definition) hasDeadlines() bool { return d.Terms.AuctionCount > 0 || d.Options.IsDraw() }

// addEndedPauses is addMissedTime for each of pauses.
func (v *version3Rules) addEndedPauses(target *Drop, pauses market.Periods) {
	for _, pause := range pauses {
		v.addMissedTime(target, pause)
	}
}

// listCountedPeriods returns the blocked periods that the shard's deadlines of target include.
func (v *version3Rules) listCountedPeriods(target *Drop) market.Periods {
	return slices.Concat(target.blocked.counted, v.listings.ListOutages(target.blocked.learnedAt), market.Periods{v.getLocalPause(target)})
}

// getBlockedDuration returns the time between the opening and end that the shard's deadlines of target include.
func (v *version3Rules) getBlockedDuration(target *Drop, end hlc.Timestamp) hlc.Timestamp {
	bounds := market.Period{Start: min(target.Terms.OpensAt, end), End: end}
	return bounds.End - bounds.Start - v.listCountedPeriods(target).GetUncoveredDuration(bounds)
}

// addMissedTime extends the deadlines of target by the part of period that they do not include yet.
func (v *version3Rules) addMissedTime(target *Drop, period market.Period) {
	if v.Version < format.Version3 || !target.hasDeadlines() {
		return
	}
	period = market.Period{Start: max(period.Start, target.Terms.OpensAt), End: min(period.End, v.Clock.Now)}
	added := v.listCountedPeriods(target).GetUncoveredDuration(period)
	if added == 0 {
		return
	}
	target.blocked.counted = target.blocked.counted.Join(period)
	v.markDirty(target)
	// An earlier period may still arrive, so a deadline before this one moves too. Without such a period it stays in the past.
	target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) { v.listings.ExtendAuction(id, added) })
	if state := target.Draw; state != nil {
		if state.addBlockedTime(added); state.IsOpen() {
			v.countDrawChange(target)
		}
	}
}
