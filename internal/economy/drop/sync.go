package drop

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// From format.Version3 a shard that has been down asks every region for the state of each running drop, and for the
// time for which trading was off. An announcement and an auction's close are final, so they wait for the responses.

const (
	// minDowntime is the interval between two entries from which a shard was down. A serving one logs ten a second.
	minDowntime = time.Second
	// syncTimeout is how long a shard defers them for a region that does not answer.
	syncTimeout = 10 * time.Second
)

// The values of Arguments.Unsigned in a message.KindDropSync. Arguments.Signed is the time of the request.
const (
	syncRequest = iota
	syncResponse
)

// syncTagPeriod precedes each period after the definition: a request's downtime, or a response's outages within it.
const syncTagPeriod = 1

// pendingSync is a shard's request for the state of a drop, after downtime. It is zero if there is none.
type pendingSync struct {
	// knownUntil is the time before which the shard has missed no action.
	knownUntil hlc.Timestamp
	// deadline is syncTimeout after requestedAt, or later if the shard has been down again.
	requestedAt, deadline hlc.Timestamp
	awaitedRegions        topology.RegionSet
	timer                 flat.Handle
}

// IsCloseDeferred implements market.Drops.
func (s *Set) IsCloseDeferred(listingID uint64, closesAt hlc.Timestamp) bool {
	sync := &s.byListingID[listingID].sync
	return sync.deadline != 0 && closesAt > sync.knownUntil
}

// isAnnouncementDeferred is IsCloseDeferred for the announcement.
func (d *Drop) isAnnouncementDeferred() bool {
	return d.sync.deadline != 0 && d.Options.AnnouncesAt > d.sync.knownUntil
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
	deadline := s.Clock.Now.Add(syncTimeout)
	hasDeadline := target.Draw != nil && target.Draw.IsOpen()
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { hasDeadline = hasDeadline || s.listings.IsOpenAndDueBy(id, math.MaxInt64) })
	return target.isAnnouncedBy(deadline) || hasDeadline && target.Terms.OpensAt <= deadline
}

// mayBeOutdated reports whether target, which has just arrived, is so late that a cancellation
// or a postponement may follow it, of an announcement or an auction's close that is final.
func (s *Set) mayBeOutdated(target *Drop) bool {
	now, hasAuction := s.Clock.Now, false
	target.visitAuctions(s.Shard, s.Layout, func(int, uint64) { hasAuction = true })
	if now.Sub(target.createdAt) > maxBroadcastDelay {
		return hasAuction || target.isAnnouncedBy(now)
	}
	return hasAuction && now >= apply.AddMilliseconds(target.Terms.OpensAt, target.AuctionDurationMilliseconds)
}

// startSyncs follows downtime. A pending request stays valid, and the downtime counts as half of
// minDowntime against its timeout, so that a shard whose entries are always late still makes progress.
func (s *Set) startSyncs(downSince hlc.Timestamp) {
	for _, id := range s.ListIDs() {
		target := s.byID[id]
		if sync := target.sync; sync.deadline != 0 {
			sync.deadline = sync.deadline.Add(s.Clock.Now.Sub(downSince) - minDowntime/2)
			s.setSync(target, sync)
		} else if s.needsSync(target) {
			s.startSync(target, downSince)
		}
	}
}

// finishSync follows the last response, or the timeout. A response may precede a later downtime, which needs another request.
func (s *Set) finishSync(target *Drop) {
	if s.IsAnnouncementOverdue(target) && target.Draw != nil {
		s.updateEntryWindow(target)
	}
	if sync := target.sync; sync.deadline > sync.requestedAt.Add(syncTimeout) && s.needsSync(target) {
		s.startSync(target, max(sync.knownUntil, sync.requestedAt))
	} else {
		s.setSync(target, pendingSync{})
	}
}

// startSync asks every region for the state of target.
func (s *Set) startSync(target *Drop, knownUntil hlc.Timestamp) {
	sync := pendingSync{knownUntil: knownUntil, requestedAt: s.Clock.Now, deadline: s.Clock.Now.Add(syncTimeout)}
	for region := range topology.RegionID(len(s.Layout)) {
		// The shard of account 0 decides a region's actions by default, and gets those of its other shards.
		if peer := s.Shards.GetPlayerShard(topology.PlayerID{Region: region}); peer != s.Shard {
			sync.awaitedRegions = sync.awaitedRegions.With(region)
			s.sendSync(target, peer, syncRequest, sync.requestedAt, market.Periods{{Start: knownUntil, End: sync.requestedAt}})
		}
	}
	if sync.awaitedRegions != 0 {
		s.setSync(target, sync)
	}
}

func (s *Set) sendSync(target *Drop, peer topology.ShardID, direction uint64, requestedAt hlc.Timestamp, periods market.Periods) {
	s.Messages.SendNotice(peer, &message.Notice{
		Kind: message.KindDropSync, Target: target.ID, Arguments: message.Arguments{Unsigned: direction, Signed: int64(requestedAt)},
		Payload: periods.Append(target.append(nil), syncTagPeriod),
	})
}

func (s *Set) applySync(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition, requestedAt := readDefinition(&decoder, s.Layout), hlc.Timestamp(notice.Arguments.Signed)
	periods := market.ReadPeriods(&decoder, syncTagPeriod)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	target := s.learnDrop(definition)
	if notice.Arguments.Unsigned == syncRequest {
		var outages market.Periods
		for _, downtime := range periods {
			outages = append(outages, s.listings.ListOutages(0).Clip(downtime)...)
		}
		s.sendSync(target, notice.Source, syncResponse, requestedAt, outages)
		return nil
	}
	for _, outage := range periods {
		s.addMissedTime(target, outage)
	}
	if target.Draw != nil && len(periods) > 0 {
		s.requestReopening(target)
	}
	if requestedAt == target.sync.requestedAt {
		target.sync.awaitedRegions &^= topology.RegionSet(0).With(notice.Source.Region())
		if s.markDirty(target); target.sync.awaitedRegions == 0 {
			s.finishSync(target)
		}
	}
	return nil
}

// setSync replaces the pending request, and suspends or continues the drop's announcement and auctions.
func (s *Set) setSync(target *Drop, sync pendingSync) {
	s.Timers.Remove(target.sync.timer)
	target.sync = sync
	s.scheduleSyncTimeout(target)
	s.scheduleAnnouncement(target)
	s.markDirty(target)
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.UpdateBlock(id) })
}

func (s *Set) scheduleSyncTimeout(target *Drop) {
	if sync := &target.sync; sync.deadline != 0 {
		sync.timer = s.Timers.Add(flat.Timer{Deadline: sync.deadline, ID: target.ID, Kind: apply.TimerDropSync})
	}
}
