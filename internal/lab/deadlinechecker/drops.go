package deadlinechecker

import (
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/drop"
)

func (o *Observer) getCreator(dropID uint64) *timeline {
	return o.timelines[topology.GetObjectCreator(dropID)]
}

// checkAnnouncement requires that only the creator announces a drop, on time, and not before the controls that a gap has queued.
func (o *Observer) checkAnnouncement(log *timeline, id uint64) {
	isAnnounced := func(state dropState) bool { return state.isAnnounced }
	index, creator := log.findFirst(id, isAnnounced), o.getCreator(id)
	if index < 0 || creator.hasDropBeforeUpgrade(id) {
		return
	}
	announcing := &log.entries[index]
	if log != creator {
		if creatorIndex := creator.findFirst(id, isAnnounced); creatorIndex < 0 || creator.entries[creatorIndex].appliedAt > announcing.appliedAt {
			o.addViolation("hidden-purchase", log, "drop=%d is announced in %v, before its creator's announcement", id, announcing)
		}
		return
	}
	announcesAt := announcing.drops[id].announcesAt
	if !log.entries[index-1].drops[id].isKnown {
		return
	}
	if o.countCase("announcement"); announcing.cellTime < announcesAt {
		o.addViolation("hidden-purchase", log, "drop=%d is announced in %v, %v early", id, announcing, announcesAt.Sub(announcing.cellTime))
	}
	for ; log.entries[index-1].drops[id].isKnown; index-- {
		if gap := &log.entries[index]; gap.isGap {
			o.countCase("announcement_after_gap")
			if delay := announcing.cellTime.Sub(gap.cellTime); delay < gracePeriod && announcing.cellTime.Sub(announcesAt) < maxGraceDuration {
				o.addViolation("missed-control", log, "drop=%d is announced in %v, only %v after a gap", id, announcing, delay)
			}
			return
		}
	}
}

// checkFinalOpening requires that the creator clears mayBePostponed when it opens the drop, and no shard does so earlier or sets it again.
// checkConvergence requires that the others follow.
func (o *Observer) checkFinalOpening(log *timeline, id uint64) {
	creator := o.getCreator(id)
	for index := 1; index < len(log.entries); index++ {
		current, previous := &log.entries[index], log.entries[index-1].drops[id]
		state, created := current.drops[id], creator.entries[creator.findIndex(current.appliedAt)].drops[id]
		isOpen := state.isAnnounced && state.opensAt <= current.cellTime
		switch isCleared := previous.mayBePostponed && !state.mayBePostponed; {
		case previous.isKnown && !previous.mayBePostponed && state.mayBePostponed:
			o.addViolation("final-opening", log, "drop=%d may be postponed again in %v", id, current)
		case isCleared && (log == creator && !isOpen || log != creator && created.mayBePostponed):
			o.addViolation("final-opening", log, "drop=%d has a final opening in %v, before its creator has opened it", id, current)
		case log == creator && isOpen && state.mayBePostponed && state.phase == drop.PhaseActive && !current.mayDeferSettlement():
			o.addViolation("final-opening", log, "drop=%d is open in %v, but may still be postponed", id, current)
			return
		case isCleared:
			o.countCase("final_opening")
		}
	}
}

// checkConfirmedState requires that every shard has a state of a drop that its creator shows as confirmed. A read relies on that.
func (o *Observer) checkConfirmedState(creator *timeline, id uint64) {
	for index := 1; index < len(creator.entries); index++ {
		confirming := &creator.entries[index]
		expected := confirming.drops[id]
		previous := creator.entries[index-1].drops[id]
		if previous.entryCount = expected.entryCount; !expected.isConfirmed || expected == previous {
			continue
		}
		o.countCase("confirmed_drop_state")
		for _, shard := range o.layout.ListShards() {
			log := o.timelines[shard]
			if log == creator || confirming.appliedAt < log.joinedAt {
				continue
			}
			actual := log.entries[log.findIndex(confirming.appliedAt)].drops[id]
			hasPhase := actual.phase >= drop.PhaseClosed && actual.phase >= expected.phase || expected.phase < drop.PhaseClosed && actual.phaseVersion >= expected.phaseVersion
			if !actual.isKnown || !hasPhase || expected.isAnnounced && !actual.isAnnounced || actual.opensAt != expected.opensAt {
				o.addViolation("stale-read", log, "drop=%d is %+v, but its creator confirms %+v in %v", id, actual, expected, confirming)
				return
			}
		}
	}
}

// findDrop returns the drop that source buys from, enters or bids on, and the shard that decides whether that is open. id is zero for other requests.
func (o *Observer) findDrop(source *write) (id uint64, decider *timeline) {
	if bid := source.request.GetBid(); bid != nil {
		owner := o.timelines[o.layout.GetShardMap().GetObjectShard(bid.ListingId)]
		if changes := owner.listings[bid.ListingId]; len(changes) > 0 {
			return changes[0].DropID, owner
		}
	}
	id = max(source.request.GetBuyDrop().GetDropId(), source.request.GetEnterDraw().GetDropId())
	return id, o.timelines[o.layout.GetShardMap().GetPlayerShard(o.getPlayer(source))]
}

// checkDropRequest compares the result of a purchase, entry or bid with the states that its drop had meanwhile.
func (o *Observer) checkDropRequest(source *write) {
	id, log := o.findDrop(source)
	if id == 0 || source.response == nil || o.hasUpgradeAfter(source.invokedAt) {
		return
	}
	entries := log.listEntriesDuring(source)
	hasState := func(matches func(*entry, dropState) bool) bool {
		return slices.ContainsFunc(entries, func(candidate entry) bool { return matches(&candidate, candidate.drops[id]) })
	}
	// A state that lasts for part of an entry is not recorded.
	hasPhaseChange := entries[0].drops[id].phaseVersion != entries[len(entries)-1].drops[id].phaseVersion
	switch code := source.response.GetError().GetCode(); {
	case source.isOK():
		o.countCase("drop_request_ok")
		if !hasState(func(e *entry, state dropState) bool {
			return state.isAnnounced && (state.phase == drop.PhaseActive || hasPhaseChange) && e.cellTime >= min(state.opensAt, entries[0].getOpening(id))
		}) {
			o.addViolation("early-purchase", log, "{%v} succeeds, with its drop at %+v", source.request, entries[len(entries)-1].drops[id])
		}
	case code == "drop_paused" && source.request.GetBid() != nil:
		if o.countCase("bid_on_paused_drop"); !hasPhaseChange && entries[0].drops[id].phase != drop.PhasePaused {
			o.addViolation("refused-while-running", log, "{%v} gets drop_paused, with its drop at %+v", source.request, entries[0].drops[id])
		}
	case code == "drop_not_open":
		o.countCase("drop_not_open")
		o.checkEarlyRejection(source, id, log)
	}
}

// getOpening returns the greatest time for an unknown drop.
func (e *entry) getOpening(id uint64) hlc.Timestamp {
	if state := e.drops[id]; state.isKnown {
		return state.opensAt
	}
	return math.MaxInt64
}

// checkEarlyRejection requires that drop_not_open precedes the latest opening that any shard had, by the slowest clocks that take part.
func (o *Observer) checkEarlyRejection(source *write, id uint64, decider *timeline) {
	var opensAt hlc.Timestamp
	for _, log := range o.timelines {
		for _, candidate := range log.listEntriesDuring(source) {
			opensAt = max(opensAt, candidate.drops[id].opensAt)
		}
	}
	offset := min(o.clockRanges[decider.shard.Region()].least, o.clockRanges[o.getPlayer(source).Region].least)
	if delay := source.invokedAt.Add(offset).Sub(opensAt); delay > clockError {
		o.addViolation("rejected-after-opening", decider, "{%v} gets drop_not_open, although it was sent %v after the opening", source.request, delay)
	}
}

// hasUpgradeAfter reports whether some shard still had the rules of an earlier version at trueTime.
func (o *Observer) hasUpgradeAfter(trueTime hlc.Timestamp) bool {
	for _, log := range o.timelines {
		if !log.entries[log.findIndex(trueTime)].hasOpenTime {
			return true
		}
	}
	return false
}
