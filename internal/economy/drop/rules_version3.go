package drop

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// version3Rules is the deadlineRules of format.Version1 to format.Version3. It counts a pause from its decision,
// so a shard reconstructs the blocked periods from other regions' dates, and asks them after downtime.
type version3Rules struct {
	*admission
	firstCome *firstComeSale
	entries   *EntryBook
	draws     *DrawProtocol
}

func (v *version3Rules) beginEntry(transition Transition) {
	if v.Version < format.Version3 {
		return
	}
	if transition.IsRestore || transition.PreviousVersion < format.Version3 {
		v.draws.renewRestoredDrops(transition)
	}
	if transition.PreviousVersion < format.Version3 {
		v.olderAuctions.reportOlderAuctionEnds()
		v.draws.sealOlderDraws()
		for _, id := range v.ListIDs() {
			v.markOlderTimeCounted(v.Find(id), transition.PreviousTime)
			v.olderAuctions.sendUpgradeReport(v.Find(id))
			v.publishAnnouncement(v.Find(id))
		}
	}
	if v.Clock.Now.Sub(transition.PreviousTime) >= market.MinDowntime {
		v.startSyncs(transition.PreviousTime)
	}
}

func (v *version3Rules) loadTimers(target *Drop) {
	v.scheduleAnnouncement(target)
	v.scheduleSyncTimeout(target)
}

func (v *version3Rules) checkBuyDate(target *Drop, request *command.Command, result command.Result) command.Result {
	switch {
	case !request.IsDatedByOtherCell && v.isRejectedByClockLag(result, request.ReceivedAt):
		return command.NewResult(command.CodeUnavailable)
	case result.Code != 0 || !target.isDatedBeforeOpening(request):
		return result
	case request.IsDatedByOtherCell:
		return command.NewDateCheckResult(v.Clock.Now, target.Terms.OpensAt)
	}
	return command.Result{Code: command.CodeDropNotOpen, Value: int64(target.Terms.OpensAt)}
}

func (v *version3Rules) learnDrop(definition *Definition) *Drop {
	definition.actions = v.listActions(definition)
	target := v.Find(definition.ID)
	isNew := target == nil
	if isNew {
		target = v.insertDrop(definition)
		target.isHidden = definition.Options.AnnouncesAt != 0
	}
	merged, isChanged := target.merge(definition)
	if !isNew && !isChanged {
		return target
	}
	if isNew && v.Version >= format.Version3 && v.mayBeOutdated(target) {
		v.startSync(target, 0)
	}
	// A late timer must not let the new definition hide an announced drop, or pause or cancel an auction past its close.
	v.advanceSchedule(target)
	hasMissedPause := target.actions.lacksPauseOf(merged.actions)
	endedPauses, setsDeadlines := merged.actions.listFinalPauses(target.actions), isNew || merged.Terms.OpensAt != target.Terms.OpensAt
	if isNew {
		endedPauses = merged.actions.listFinalPauses(nil)
	} else if !setsDeadlines {
		v.addEndedPauses(target, endedPauses)
	}
	if target.Draw != nil && !isNew {
		v.updateEntryWindow(target)
	}
	target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) { v.listings.ExpireIfDue(id) })
	previous, previousPause := target.Definition, v.getLocalPause(target)
	v.recordPhase(target, &merged, isNew)
	if target.Definition = merged; merged.phaseChangedAt != previous.phaseChangedAt {
		target.PhaseChangeCount++
	}
	if (isNew || previous.Phase == PhasePaused) && !target.IsOfVersion1() {
		target.activeSince = v.Clock.Now
	}
	v.retractAnnouncement(target, &previous)
	if v.updateAuctions(target, &previous, cmp.Or(previousPause.Start, v.Clock.Now), isNew); target.Draw != nil {
		v.updateDraw(target, &previous, isNew)
	}
	if setsDeadlines {
		v.markLateOpeningCounted(target, &previous)
		v.addEndedPauses(target, endedPauses)
	}
	v.syncPendingPauses(target)
	target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) { v.listings.UpdateBlock(id) })
	if v.applyPhaseToAuctions(target); target.Draw != nil {
		v.draws.endIfCancelled(target)
		v.advanceEntryWindow(target)
	}
	v.publishAnnouncement(target)
	if v.scheduleAnnouncement(target); target.wasAnnounced {
		v.advanceSchedule(target)
	}
	if isNew {
		v.olderAuctions.sendUpgradeReport(target)
	}
	v.markDirty(target)
	v.firstCome.serveWaitlist(target)
	if hasMissedPause && target.Phase < PhaseClosed && v.draws.hasSecretSeed(target) && slices.Max(target.Draw.Tally.reportCounts[:]) > 0 {
		v.repeatRound(target)
	}
	return target
}

func (v *version3Rules) mayOpenBy(hlc.Timestamp) bool { return true }

func (v *version3Rules) listUnconfirmedRegions(*Drop) ([]topology.RegionID, bool) { return nil, false }
