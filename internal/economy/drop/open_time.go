package drop

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// openTimeRules is the current deadlineRules. Each fact has one owning log, and no shard reads another's date of it:
//
//   - A control takes effect on a shard at the entry that applies it; see controlRules.
//   - Only the creator's log announces a drop; see scheduleRules.
//   - A deadline counts the drop's open time on the shard that owns it; see windowRules for a draw's.
//   - The creator knows which shards have its copy of the definition; see confirmations.
type openTimeRules struct {
	*registry
	*controlRules
	*scheduleRules
	*windowRules
	confirmations *confirmations
	firstCome     *firstComeSale
	olderAuctions *supersededReports
}

// openTimeState is the part of a Drop that only openTimeRules uses.
type openTimeState struct {
	// stopwatch is the drop's open time on this shard.
	stopwatch opentime.Stopwatch
	// reservedFrom is the reading of stopwatch from which the own bucket keeps its share; see beginReservation.
	reservedFrom opentime.Time
	// After a gap the creator does not announce the drop before deferredUntil, which further gaps raise up to deferralLimit.
	deferredUntil, deferralLimit hlc.Timestamp
	// lateRescheduleVersion is that of the last postponement that arrived after the drop had opened here.
	lateRescheduleVersion hlc.Timestamp
	// latestOpensAt is zero, or the latest opening that an earlier one has replaced while mayKeepShownClose. The auctions keep the close that it gave them.
	latestOpensAt hlc.Timestamp
	// confirmationCounts has, on the creator's shard and by region, the other shards that have its controlState.
	confirmationCounts [topology.MaxRegionCount]uint32
}

func newOpenTimeRules(m *Module) *openTimeRules {
	return &openTimeRules{
		registry: m.registry, controlRules: &controlRules{m.admission}, scheduleRules: &scheduleRules{m.registry, map[uint64]*Drop{}},
		windowRules: &windowRules{m.registry, m.Draws}, confirmations: m.confirmations, firstCome: m.firstCome, olderAuctions: m.olderAuctions,
	}
}

func (o *openTimeRules) beginEntry(transition Transition) {
	if transition.IsRestore {
		o.draws.renewRestoredDrops(transition)
	}
	isStepBack := o.Clock.Now < transition.PreviousTime
	if o.FollowsGap || isStepBack {
		o.deferAnnouncements(max(0, o.Clock.Now-transition.PreviousTime))
		o.countWindowChanges()
	}
	if isStepBack { // Every timer is in the previous time, and an opening may be ahead again.
		for _, id := range o.ListIDs() {
			o.settleDueDeadlines(o.Find(id))
			o.applyState(o.Find(id), o.OpenClock.Now)
		}
	}
	o.sendSeeds(transition.Entropy)
}

func (o *openTimeRules) learnDrop(definition *Definition) *Drop {
	target := o.Find(definition.ID)
	o.convertDefinition(definition, target)
	if target == nil {
		target = o.insertDrop(definition)
		o.initializeDrop(target)
		o.olderAuctions.sendUpgradeReport(target)
	} else if merged, isChanged := target.merge(definition); isChanged {
		o.changeDefinition(target, merged)
	}
	return target
}

// initializeDrop follows the first arrival of target.
func (o *openTimeRules) initializeDrop(target *Drop) {
	if target.isHidden = !target.isAnnounced; !target.IsOfVersion1() {
		target.activeSince = o.Clock.Now
	}
	if target.hasAuctions() {
		o.createAuctions(target)
	}
	if target.Draw != nil {
		target.Draw.number, target.Draw.deadline = o.draws.entries.allocateDrawNumber(), target.getEntryDuration()
	}
	if !o.IsCreator(target) { // The creator's own copy is from the broadcast of create_drop.
		o.confirmations.publishState(target, settings.Relay)
	}
	o.applyState(target, o.OpenClock.Now)
}

// changeDefinition makes next the definition of target, as of the current entry.
func (o *openTimeRules) changeDefinition(target *Drop, next Definition) {
	// A timer that is late must not let the change precede an opening or a close.
	o.updateStopwatch(target, o.OpenClock.GetTimeAt(target.Terms.OpensAt))
	o.settleDueDeadlines(target)

	previous, wasOpen, hadAuctions := target.Definition, !target.isHidden && target.Terms.OpensAt <= o.Clock.Now, target.hasAuctions()
	wasHidden, mayKeepClose := target.isHidden, target.mayKeepShownClose()
	if target.Definition = next; next.Phase != previous.Phase || next.phaseChangedAt != previous.phaseChangedAt {
		target.PhaseChangeCount++
	}
	isAnnouncement := target.isHidden && next.isAnnounced
	if target.isHidden = target.isHidden && !next.isAnnounced; (isAnnouncement || previous.Phase == PhasePaused) && !target.IsOfVersion1() {
		target.activeSince = o.Clock.Now
	}
	if next.Terms.OpensAt != previous.Terms.OpensAt {
		o.replacedOpenings = append(o.replacedOpenings, Opening{target.ID, previous.Terms.OpensAt})
	}
	if next.Terms.OpensAt > previous.Terms.OpensAt {
		if wasOpen {
			target.lateRescheduleVersion = next.rescheduleVersion
		}
		target.deferralLimit = 0
		o.resetDeadlines(target, wasHidden)
	}
	if advance := previous.Terms.OpensAt - max(next.Terms.OpensAt, o.Clock.Now); advance > 0 && !o.Superseded.AdvancesShownClose {
		// The auctions open earlier, and keep the closes_at that they have shown.
		target.visitAuctions(o.Shard, o.Layout, func(_ int, id uint64) {
			if o.keepsShownClose(id, wasHidden) {
				o.listings.ExtendDropAuction(id, opentime.Time(advance))
			}
		})
		if mayKeepClose {
			target.latestOpensAt = max(target.latestOpensAt, previous.Terms.OpensAt)
		}
	}
	if isAnnouncement && hadAuctions {
		target.visitAuctions(o.Shard, o.Layout, func(_ int, id uint64) { o.listings.AnnounceDropAuction(id) })
	} else if isAnnouncement {
		o.createAuctions(target)
	}
	if target.Draw != nil && next.round != previous.round {
		o.startRound(target)
	}
	if next.getControlState() != previous.getControlState() {
		relay := settings.Relay
		if next.Phase != previous.Phase || next.phaseChangedAt != previous.phaseChangedAt || next.rescheduleVersion != previous.rescheduleVersion {
			relay = settings.RelayControl
		}
		o.confirmations.publishState(target, relay)
	}
	o.applyState(target, o.OpenClock.Now)
}

// applyState brings the time, auctions, entries and bucket of target in line with its definition.
// If its time starts, it does so at the shard's open time startedAt.
func (o *openTimeRules) applyState(target *Drop, startedAt opentime.Time) {
	o.updateStopwatch(target, startedAt)
	target.visitAuctions(o.Shard, o.Layout, func(_ int, id uint64) {
		if target.Phase == PhaseCancelled {
			o.listings.CancelDropAuction(id)
		} else {
			o.listings.UpdateDropAuction(id)
		}
	})
	if o.IsCreator(target) && target.Phase >= PhaseClosed && !target.hasAuctions() {
		target.EndedAuctionCount = target.Terms.AuctionCount // It is never announced, so no shard creates one.
	}
	if target.MayBePostponed && o.IsCreator(target) && !target.isHidden && target.Terms.OpensAt <= o.Clock.Now {
		target.MayBePostponed = false
		o.sendDefinition(&target.Definition)
	}
	if target.Draw != nil {
		o.draws.endIfCancelled(target)
		o.advanceEntryWindow(target)
	}
	o.setScheduleTimer(target)
	o.markDirty(target)
	o.firstCome.serveWaitlist(target)
}

// advanceSchedule handles the timer of setScheduleTimer.
func (o *openTimeRules) advanceSchedule(target *Drop) {
	if o.awaitsAnnouncement(target) {
		o.announce(target)
	} else {
		o.applyState(target, o.OpenClock.GetTimeAt(target.Terms.OpensAt))
	}
}

// announce runs on the creator's shard.
func (o *openTimeRules) announce(target *Drop) {
	announced := target.Definition
	announced.isAnnounced = true
	o.changeDefinition(target, announced)
}

// announceWinners is needed only for entries from before format.Version4, when any shard could announce a draw.
func (o *openTimeRules) announceWinners(target *Drop) Definition {
	if target.isHidden && target.Draw.Tally.EntryCount > 0 {
		o.announce(target)
	}
	return target.Definition
}

func (o *openTimeRules) settleDueDeadlines(target *Drop) {
	target.visitAuctions(o.Shard, o.Layout, func(_ int, id uint64) { o.listings.ExpireIfDue(id) })
	if target.Draw != nil {
		o.closeEntriesIfDue(target)
	}
}

// createAuctions gives this shard's auctions of target their whole duration.
func (o *openTimeRules) createAuctions(target *Drop) {
	deadline := target.stopwatch.GetElapsed(o.OpenClock.Now) + opentime.FromMilliseconds(target.AuctionDurationMilliseconds)
	target.visitAuctions(o.Shard, o.Layout, func(copyIndex int, id uint64) {
		o.listings.OpenTimedDropAuction(o.buildAuction(target, copyIndex, id), deadline)
	})
}

// resetDeadlines follows a postponement. A shard that has opened target meanwhile keeps its bids and entries.
// An auction gets at least its whole duration, and closes no earlier than a closes_at that it has shown.
func (o *openTimeRules) resetDeadlines(target *Drop, wasHidden bool) {
	elapsed, startsAt := target.stopwatch.GetElapsed(o.OpenClock.Now), max(target.Terms.OpensAt, o.Clock.Now)
	target.visitAuctions(o.Shard, o.Layout, func(_ int, id uint64) {
		duration := opentime.FromMilliseconds(target.AuctionDurationMilliseconds)
		if o.keepsShownClose(id, wasHidden) {
			duration = max(duration, opentime.Time(o.listings.GetShownClose(id)-startsAt))
		}
		o.listings.SetDropAuctionDeadline(id, elapsed+duration)
	})
	if target.Draw != nil {
		target.Draw.deadline = elapsed + target.getEntryDuration()
	}
}

// checkBuyDate rejects a buy as early only if the shard and the node that dated it agree. Otherwise the key stays unused.
func (o *openTimeRules) checkBuyDate(target *Drop, request *command.Command, result command.Result) command.Result {
	isDateRefused := request.IsDatedByOtherCell && o.Superseded.RefusesUncertainBuyDates
	if o.isRejectedByClockLag(result, request.ReceivedAt) || result.Code == 0 && (isDateRefused || target.isDatedBeforeOpening(request)) {
		return command.NewResult(command.CodeUnavailable)
	}
	if result.Code == 0 && request.ReceivedAt != 0 {
		// A drop that opened at its creation has no earlier buy, and its bucket must not reject one.
		request.ReceivedAt = max(request.ReceivedAt, target.Terms.OpensAt)
	}
	return result
}

func (o *openTimeRules) listUnconfirmedRegions(target *Drop) (regions []topology.RegionID, isTracked bool) {
	return o.confirmations.listUnconfirmedRegions(target), true
}
