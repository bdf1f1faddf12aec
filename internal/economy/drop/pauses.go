package drop

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// From format.Version3 a pause counts from its decision, however late a shard hears of it.
// An announcement and an auction's close are final, so a shard that has been down first asks for the drop's state.

const (
	// minDowntime is the interval between two entries from which a shard was down. A serving one logs ten a second.
	minDowntime = time.Second
	// syncTimeout is how long a shard defers them for a region that does not answer.
	syncTimeout = 10 * time.Second
)

// The values of Arguments.Unsigned in a message.KindDropSync. Arguments.Signed is the request's deadline.
const (
	syncRequest = iota
	syncResponse
)

// pendingSync is a shard's request for the state of a drop, after downtime. It is zero if there is none.
type pendingSync struct {
	// knownUntil is the time before which the shard has missed no action.
	knownUntil, deadline hlc.Timestamp
	awaitedRegions       topology.RegionSet
	timer                flat.Handle
}

// getPausedDuration returns the time from the opening until now for which the drop has been paused.
func (d *Definition) getPausedDuration(now hlc.Timestamp) hlc.Timestamp {
	if d.Phase != PhasePaused || d.phaseChangedAt == 0 {
		return d.pausedDuration
	}
	return d.pausedDuration + max(0, now-max(d.phaseChangedAt, d.Terms.OpensAt))
}

// addMissedPauses extends the deadlines of target by the paused time that merged has
// and the shard has not counted, which is all of it if isNew. It reports whether there was any.
func (s *Set) addMissedPauses(target *Drop, merged *Definition, isNew bool) bool {
	now := s.Clock.Now
	missed := merged.getPausedDuration(now)
	if !isNew {
		missed -= target.getPausedDuration(now)
	}
	if missed = min(missed, now-merged.Terms.OpensAt); missed <= 0 || s.Version < format.Version3 {
		return false
	}
	endedAt := now
	if merged.Phase != PhasePaused {
		endedAt = min(now, merged.phaseChangedAt)
	}
	// A deadline that had passed before the pause stays.
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.ExtendDropAuction(id, endedAt-missed, missed) })
	if state := target.Draw; state != nil && state.ClosesAt+state.closedBlockedDuration+s.getUncountedBlockedTime(target) > endedAt-missed {
		state.addBlockedTime(missed)
	}
	return true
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

// startSyncs follows downtime, for each drop whose announcement or auction would be due before an answer.
func (s *Set) startSyncs(downSince hlc.Timestamp) {
	deadline := s.Clock.Now.Add(syncTimeout)
	for _, id := range s.ListIDs() {
		target := s.byID[id]
		isDue := target.isAnnouncedBy(deadline)
		target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { isDue = isDue || s.listings.IsOpenAndDueBy(id, deadline) })
		switch {
		case !isDue:
		case target.sync.deadline == 0:
			s.startSync(target, downSince)
		case s.Clock.Now.Sub(downSince) > syncTimeout:
			s.startSync(target, target.sync.knownUntil)
		}
	}
}

// startSync asks every region for the state of target.
func (s *Set) startSync(target *Drop, knownUntil hlc.Timestamp) {
	sync := pendingSync{knownUntil: knownUntil, deadline: s.Clock.Now.Add(syncTimeout)}
	for region := range topology.RegionID(len(s.Layout)) {
		// The shard of account 0 decides a region's actions by default, and gets those of its other shards.
		if peer := s.Shards.GetPlayerShard(topology.PlayerID{Region: region}); peer != s.Shard {
			sync.awaitedRegions = sync.awaitedRegions.With(region)
			s.sendSync(target, peer, syncRequest, sync.deadline)
		}
	}
	if sync.awaitedRegions != 0 {
		s.setSync(target, sync)
	}
}

func (s *Set) sendSync(target *Drop, peer topology.ShardID, direction uint64, deadline hlc.Timestamp) {
	s.Messages.SendNotice(peer, &message.Notice{
		Kind: message.KindDropSync, Target: target.ID, Arguments: message.Arguments{Unsigned: direction, Signed: int64(deadline)}, Payload: target.append(nil),
	})
}

func (s *Set) applySync(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition, deadline := readDefinition(&decoder, s.Layout), hlc.Timestamp(notice.Arguments.Signed)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	switch target := s.learnDrop(definition); {
	case notice.Arguments.Unsigned == syncRequest:
		s.sendSync(target, notice.Source, syncResponse, deadline)
	case deadline == target.sync.deadline:
		target.sync.awaitedRegions &^= topology.RegionSet(0).With(notice.Source.Region())
		if s.markDirty(target); target.sync.awaitedRegions == 0 {
			s.setSync(target, pendingSync{})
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
