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

// IsCloseDeferred implements market.Drops.
func (s *Set) IsCloseDeferred(listingID uint64, closesAt hlc.Timestamp) bool {
	parent := s.byListingID[listingID]
	return parent.sync.Deadline != 0 && parent.sync.IsDeferred(closesAt+s.getPendingPauseDuration(parent))
}

// isAnnouncementDeferred is IsCloseDeferred for the announcement.
func (d *Drop) isAnnouncementDeferred() bool {
	return d.sync.IsDeferred(d.Options.AnnouncesAt)
}

// isAnnouncedBy reports whether the drop is hidden, and its schedule announces it by deadline.
func (d *Drop) isAnnouncedBy(deadline hlc.Timestamp) bool {
	return d.isHidden && d.Phase < PhaseClosed && d.Options.AnnouncesAt <= deadline
}

// IsAnnouncementOverdue reports whether the announcement of target is due but deferred, so that the shard cannot tell whether players know of it.
func (s *Set) IsAnnouncementOverdue(target *Drop) bool {
	return target != nil && target.isAnnouncedBy(s.Clock.Now) && target.isAnnouncementDeferred()
}

// needsSync reports whether target has an announcement or a running time that downtime can affect, before a request times out.
func (s *Set) needsSync(target *Drop) bool {
	deadline := s.Clock.Now.Add(market.SyncTimeout)
	hasDeadline := target.Draw != nil && target.Draw.IsOpen()
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { hasDeadline = hasDeadline || s.listings.IsOpenAndDueBy(id, math.MaxInt64) })
	return target.isAnnouncedBy(deadline) || hasDeadline && target.Terms.OpensAt <= deadline
}

// mayBeOutdated reports whether target, which has just arrived, is so late that a cancellation
// or a postponement may follow it, of an announcement or an auction's close that is final.
// Its deadlines may also lack a trading outage between its opening and its arrival.
func (s *Set) mayBeOutdated(target *Drop) bool {
	now, hasAuction := s.Clock.Now, false
	target.visitAuctions(s.Shard, s.Layout, func(int, uint64) { hasAuction = true })
	if (hasAuction || target.Draw != nil) && now.Sub(target.Terms.OpensAt) >= market.MinDowntime {
		return true
	}
	if now.Sub(target.createdAt) > maxBroadcastDelay {
		return hasAuction || target.isAnnouncedBy(now)
	}
	return hasAuction && now >= apply.AddMilliseconds(target.Terms.OpensAt, target.AuctionDurationMilliseconds)
}

// startSyncs follows downtime.
func (s *Set) startSyncs(downSince hlc.Timestamp) {
	for _, id := range s.ListIDs() {
		target := s.byID[id]
		if sync := target.sync; sync.Deadline != 0 {
			sync.ExtendDeadline(s.Clock.Now.Sub(downSince))
			s.setSync(target, sync)
			s.finalizePauses(target)
		} else if s.needsSync(target) {
			s.startSync(target, downSince)
		}
	}
}

// finishSync follows the last response, or the timeout.
func (s *Set) finishSync(target *Drop) {
	s.addMissedOutages(target, s.listings.TakeOutagesAfterSync(&target.sync))
	if s.IsAnnouncementOverdue(target) && target.Draw != nil {
		s.updateEntryWindow(target)
	}
	if sync := target.sync; sync.IsOutdated() && s.needsSync(target) {
		s.startSync(target, max(sync.KnownUntil, sync.RequestedAt))
	} else {
		target.blocked.confirmedPauses = nil
		s.setSync(target, sync.GetFinished())
	}
	s.finalizePauses(target)
	s.applyPhaseToAuctions(target)
	s.finishRound(target)
}

// startSync asks every region for the state of target.
func (s *Set) startSync(target *Drop, knownUntil hlc.Timestamp) {
	sync := market.StartSync(s.Context, &target.sync, knownUntil, func(peer topology.ShardID) {
		s.sendSync(target, peer, market.SyncRequest, s.Clock.Now, market.Periods{{Start: knownUntil, End: s.Clock.Now}})
	})
	if sync.Deadline != 0 {
		s.setSync(target, sync)
	}
}

func (s *Set) sendSync(target *Drop, peer topology.ShardID, direction uint64, requestedAt hlc.Timestamp, periods market.Periods) {
	s.Messages.SendNotice(peer, &message.Notice{
		Kind: message.KindDropSync, Target: target.ID, Arguments: message.Arguments{Unsigned: direction, Signed: int64(requestedAt)},
		Payload: periods.Append(target.append(wire.AppendBytes(nil, s.listings.Switch.EncodeTradingSwitch())), syncTagPeriod),
	})
}

func (s *Set) applySync(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	setting := decoder.ReadBytes()
	definition, requestedAt := readDefinition(&decoder, s.Layout), hlc.Timestamp(notice.Arguments.Signed)
	periods := market.ReadPeriods(&decoder, syncTagPeriod)
	if err := cmp.Or(decoder.Err(), s.listings.Switch.MergeTradingSwitch(setting)); err != nil {
		return err
	}
	target := s.learnDrop(definition)
	if notice.Arguments.Unsigned == market.SyncRequest {
		s.sendSync(target, notice.Source, market.SyncResponse, requestedAt, s.listings.ListAnswerableDowntimes(notice.Source, periods))
		return nil
	}
	isFinished := target.sync.RecordResponse(notice.Source, requestedAt, periods)
	s.addMissedOutages(target, s.listings.TakeMissedOutages(&target.sync, false))
	if target.sync.Deadline != 0 && notice.Source.Region() != s.Shard.Region() { // A shard of the same region may have been down too.
		target.confirmPauses(definition.actions)
		s.finalizePauses(target)
	}
	if s.markDirty(target); isFinished {
		s.finishSync(target)
	}
	return nil
}

// AddAnsweredOutages is market.Listings.AddAnsweredOutages for the drops.
func (s *Set) AddAnsweredOutages(isForced bool) {
	for _, id := range s.ListIDs() {
		if target := s.byID[id]; target.sync.Deadline != 0 || len(target.sync.Answered) > 0 {
			s.addMissedOutages(target, s.listings.TakeMissedOutages(&target.sync, isForced))
			s.markDirty(target)
		}
	}
}

// GetPendingOutageDuration implements market.Drops.
func (s *Set) GetPendingOutageDuration(listingID uint64) hlc.Timestamp {
	return s.getPendingOutageDuration(s.byListingID[listingID], s.Clock.Now)
}

// getPendingOutageDuration is market.Listings.GetPendingOutageDuration for the time of target before end.
func (s *Set) getPendingOutageDuration(target *Drop, end hlc.Timestamp) hlc.Timestamp {
	if len(target.sync.Answered) == 0 {
		return 0
	}
	return s.listings.GetPendingOutageDuration(&target.sync, s.listCountedPeriods(target), market.Period{Start: target.Terms.OpensAt, End: end})
}

func (s *Set) addMissedOutages(target *Drop, outages market.Periods) {
	for _, outage := range outages {
		s.addMissedTime(target, outage)
	}
	if len(outages) > 0 {
		s.applyPhaseToAuctions(target)
	}
	if target.Draw != nil && (len(outages) > 0 || s.getPendingOutageDuration(target, s.Clock.Now) > 0) {
		s.requestReopening(target)
	}
}

// setSync replaces the pending request, and suspends or continues the drop's announcement and auctions.
func (s *Set) setSync(target *Drop, sync market.PendingSync) {
	s.Timers.Remove(target.sync.Timer)
	target.sync = sync
	s.scheduleSyncTimeout(target)
	s.scheduleAnnouncement(target)
	s.markDirty(target)
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.UpdateBlock(id) })
}

func (s *Set) scheduleSyncTimeout(target *Drop) {
	if sync := &target.sync; sync.Deadline != 0 {
		sync.Timer = s.Timers.Add(flat.Timer{Deadline: sync.Deadline, ID: target.ID, Kind: apply.TimerDropSync})
	}
}
