package drop

import (
	"cmp"
	"math"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// From format.Version3 a shard that has been down asks every region for the state of each running drop, and for the
// time for which trading was off. An announcement, an auction's close and a draw's seed are final, so they wait for the responses.

// syncTagPeriod precedes each period after the trading switch and the definition: the request's downtime.
const syncTagPeriod = 1

// isAnnouncementDeferred is IsCloseDeferred for the announcement.
func (d *Drop) isAnnouncementDeferred() bool {
	return d.sync.IsDeferred(d.Options.AnnouncesAt)
}

// isAnnouncedBy reports whether the drop is hidden, and its schedule announces it by deadline.
func (d *Drop) isAnnouncedBy(deadline hlc.Timestamp) bool {
	return d.isHidden && d.Phase < PhaseClosed && d.Options.AnnouncesAt <= deadline
}

// isAnnouncementOverdue reports whether the announcement of target is due but deferred, so that the shard cannot tell whether players know of it.
func (v *version3Rules) isAnnouncementOverdue(target *Drop) bool {
	return target != nil && target.isAnnouncedBy(v.Clock.Now) && target.isAnnouncementDeferred()
}

// needsSync reports whether target has an announcement or a running time that downtime can affect, before a request times out.
func (v *version3Rules) needsSync(target *Drop) bool {
	deadline := v.Clock.Now.Add(market.SyncTimeout)
	hasDeadline := target.Draw != nil && target.Draw.IsOpen()
	target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) { hasDeadline = hasDeadline || v.listings.IsOpenAndDueBy(id, math.MaxInt64) })
	return target.isAnnouncedBy(deadline) || hasDeadline && target.Terms.OpensAt <= deadline
}

// mayBeOutdated reports whether target, which has just arrived, is so late that a cancellation
// or a postponement may follow it, of an announcement or an auction's close that is final.
// Its deadlines may also lack a trading outage between its opening and its arrival.
func (v *version3Rules) mayBeOutdated(target *Drop) bool {
	now, hasAuction := v.Clock.Now, false
	target.visitAuctions(v.Shard, v.Layout, func(int, uint64) { hasAuction = true })
	if (hasAuction || target.Draw != nil) && now.Sub(target.Terms.OpensAt) >= market.MinDowntime {
		return true
	}
	if now.Sub(target.createdAt) > maxBroadcastDelay {
		return hasAuction || target.isAnnouncedBy(now)
	}
	return hasAuction && now >= apply.AddMilliseconds(target.Terms.OpensAt, target.AuctionDurationMilliseconds)
}

// startSyncs follows downtime.
func (v *version3Rules) startSyncs(downSince hlc.Timestamp) {
	for _, id := range v.ListIDs() {
		target := v.Find(id)
		if sync := target.sync; sync.Deadline != 0 {
			sync.ExtendDeadline(v.Clock.Now.Sub(downSince))
			v.setSync(target, sync)
			v.finalizePauses(target)
		} else if v.needsSync(target) {
			v.startSync(target, downSince)
		}
	}
}

// finishSync follows the last response, or the timeout.
func (v *version3Rules) finishSync(target *Drop) {
	v.addMissedOutages(target, v.listings.TakeOutagesAfterSync(&target.sync))
	if v.isAnnouncementOverdue(target) && target.Draw != nil {
		v.updateEntryWindow(target)
	}
	if sync := target.sync; sync.IsOutdated() && v.needsSync(target) {
		v.startSync(target, max(sync.KnownUntil, sync.RequestedAt))
	} else {
		target.blocked.confirmedPauses = nil
		v.setSync(target, sync.GetFinished())
	}
	v.finalizePauses(target)
	v.applyPhaseToAuctions(target)
	v.finishRound(target)
}

// startSync asks every region for the state of target.
func (v *version3Rules) startSync(target *Drop, knownUntil hlc.Timestamp) {
	sync := market.StartSync(v.Context, &target.sync, knownUntil, func(peer topology.ShardID) {
		v.sendSync(target, peer, market.SyncRequest, v.Clock.Now, market.Periods{{Start: knownUntil, End: v.Clock.Now}})
	})
	if sync.Deadline != 0 {
		v.setSync(target, sync)
	}
}

func (v *version3Rules) sendSync(target *Drop, peer topology.ShardID, direction uint64, requestedAt hlc.Timestamp, periods market.Periods) {
	v.Messages.SendNotice(peer, &message.Notice{
		Kind: message.KindDropSync, Target: target.ID, Arguments: message.Arguments{Unsigned: direction, Signed: int64(requestedAt)},
		Payload: periods.Append(target.append(wire.AppendBytes(nil, v.listings.Switch.EncodeTradingSwitch())), syncTagPeriod),
	})
}

func (v *version3Rules) applySync(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	setting := decoder.ReadBytes()
	definition, requestedAt := readDefinition(&decoder, v.Layout), hlc.Timestamp(notice.Arguments.Signed)
	periods := market.ReadPeriods(&decoder, syncTagPeriod)
	if err := cmp.Or(decoder.Err(), v.listings.Switch.MergeTradingSwitch(setting)); err != nil {
		return err
	}
	target := v.learnDrop(definition)
	if notice.Arguments.Unsigned == market.SyncRequest {
		v.sendSync(target, notice.Source, market.SyncResponse, requestedAt, v.listings.ListAnswerableDowntimes(notice.Source, periods))
		return nil
	}
	isFinished := target.sync.RecordResponse(notice.Source, requestedAt, periods)
	v.addMissedOutages(target, v.listings.TakeMissedOutages(&target.sync, false))
	if target.sync.Deadline != 0 && notice.Source.Region() != v.Shard.Region() { // A shard of the same region may have been down too.
		target.confirmPauses(definition.actions)
		v.finalizePauses(target)
	}
	if v.markDirty(target); isFinished {
		v.finishSync(target)
	}
	return nil
}

// AddAnsweredOutages is market.Listings.AddAnsweredOutages for the drops.
func (m *Module) AddAnsweredOutages(isForced bool) { m.version3.addAnsweredOutages(isForced) }

func (v *version3Rules) addAnsweredOutages(isForced bool) {
	for _, id := range v.ListIDs() {
		if target := v.Find(id); target.sync.Deadline != 0 || len(target.sync.Answered) > 0 {
			v.addMissedOutages(target, v.listings.TakeMissedOutages(&target.sync, isForced))
			v.markDirty(target)
		}
	}
}

// getPendingOutageDuration is market.Listings.GetPendingOutageDuration for the time of target before end.
func (v *version3Rules) getPendingOutageDuration(target *Drop, end hlc.Timestamp) hlc.Timestamp {
	if len(target.sync.Answered) == 0 {
		return 0
	}
	return v.listings.GetPendingOutageDuration(&target.sync, v.listCountedPeriods(target), market.Period{Start: target.Terms.OpensAt, End: end})
}

func (v *version3Rules) addMissedOutages(target *Drop, outages market.Periods) {
	for _, outage := range outages {
		v.addMissedTime(target, outage)
	}
	if len(outages) > 0 {
		v.applyPhaseToAuctions(target)
	}
	if target.Draw != nil && (len(outages) > 0 || v.getPendingOutageDuration(target, v.Clock.Now) > 0) {
		v.requestReopening(target)
	}
}

// setSync replaces the pending request, and suspends or continues the drop's announcement and auctions.
func (v *version3Rules) setSync(target *Drop, sync market.PendingSync) {
	v.Timers.Remove(target.sync.Timer)
	target.sync = sync
	v.scheduleSyncTimeout(target)
	v.scheduleAnnouncement(target)
	v.markDirty(target)
	target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) { v.listings.UpdateBlock(id) })
}

func (v *version3Rules) scheduleSyncTimeout(target *Drop) {
	if sync := &target.sync; sync.Deadline != 0 {
		sync.Timer = v.Timers.Add(flat.Timer{Deadline: sync.Deadline, ID: target.ID, Kind: apply.TimerDropSync})
	}
}
