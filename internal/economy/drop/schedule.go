package drop

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// maxTimeAge is how far in the past a time may be and still mean "now".
const maxTimeAge = time.Minute

// checkTimes checks the times of a new or rescheduled drop, each of which is zero for "now".
func (s *Set) checkTimes(opensAt, announcesAt hlc.Timestamp) command.Result {
	switch earliest := s.Clock.Now.Add(-maxTimeAge); {
	case s.Version < format.Version2:
	case opensAt != 0 && opensAt < earliest:
		return command.NewArgumentResult(command.RuleOpeningIsPast, int64(opensAt))
	case announcesAt != 0 && announcesAt < earliest:
		return command.NewArgumentResult(command.RuleAnnouncementIsPast, int64(announcesAt))
	case announcesAt > max(opensAt, s.Clock.Now):
		return command.NewArgumentResult(command.RuleAnnouncementIsLate, int64(announcesAt))
	}
	return command.Passed
}

// getLocalOpening returns the time from which the durations of target count on this shard.
// An earlier opening that arrives late has opened nothing here, so it shortens no duration.
func (s *Set) getLocalOpening(target *Drop, previous *Definition) hlc.Timestamp {
	if s.Version < format.Version2 {
		return target.Terms.OpensAt
	}
	return max(target.Terms.OpensAt, min(s.Clock.Now, previous.Terms.OpensAt))
}

// computeDeadline returns the end of a duration from the local opening, with the time from then until countedUntil for which target was blocked.
func (s *Set) computeDeadline(target *Drop, previous *Definition, durationMilliseconds uint64, countedUntil hlc.Timestamp) hlc.Timestamp {
	opening := s.getLocalOpening(target, previous)
	deadline := apply.AddMilliseconds(opening, durationMilliseconds)
	if s.Version >= format.Version3 && countedUntil > opening {
		deadline += s.getBlockedDuration(target, countedUntil) - s.getBlockedDuration(target, opening)
	}
	return deadline
}

// IsAnnounced reports whether players may know of target. A drop that ends first is never announced.
func (s *Set) IsAnnounced(target *Drop) bool {
	return !target.isHidden || target.hasRecordedAnnouncement(s.Clock.Now) || target.isAnnouncedBy(s.Clock.Now) && !target.isAnnouncementDeferred()
}

// hasRecordedAnnouncement reports whether wasAnnounced is in effect at now. Before AnnouncesAt only
// the creator's value is, because another shard may have set it without knowing of a postponement.
func (d *Definition) hasRecordedAnnouncement(now hlc.Timestamp) bool {
	return d.wasAnnounced && (d.announcementVersion > 0 || d.Options.AnnouncesAt <= now)
}

// mayBeAnnounced reports whether this shard has announced target, or others may have while it was down.
func (s *Set) mayBeAnnounced(target *Drop) bool {
	return s.IsAnnounced(target) || s.IsAnnouncementOverdue(target)
}

// publishAnnouncement tells every shard whether the creator, whose view players read, has announced a drop that was ended
// as unannounced, or by a shard that had missed its postponement.
func (s *Set) publishAnnouncement(target *Drop) {
	if s.Version >= format.Version3 && s.Shard == s.Shards.GetObjectShard(target.ID) &&
		target.Phase >= PhaseClosed && target.Options.AnnouncesAt != 0 && target.announcementVersion == 0 &&
		(!target.wasAnnounced || target.isHidden && s.Clock.Now < target.Options.AnnouncesAt) {
		hasWinners := target.Draw != nil && target.Draw.Tally.WinnerCount > 0 // It was decided under format.Version2.
		if target.wasAnnounced = !target.isHidden || hasWinners; target.isHidden {
			target.announcementVersion++
		}
		s.announceIfDue(target)
		s.markDirty(target)
		s.sendDefinition(&target.Definition)
	}
}

// IsHidden implements market.Drops.
func (s *Set) IsHidden(listingID uint64) bool {
	parent := s.byListingID[listingID]
	return parent != nil && !s.IsAnnounced(parent)
}

// scheduleAnnouncement replaces the announcement's timer.
func (s *Set) scheduleAnnouncement(target *Drop) {
	s.Timers.Remove(target.announcementTimer)
	if target.announcementTimer = 0; target.isHidden && (target.wasAnnounced || target.Phase < PhaseClosed && !target.isAnnouncementDeferred()) {
		target.announcementTimer = s.Timers.Add(flat.Timer{Deadline: target.Options.AnnouncesAt, ID: target.ID, Kind: apply.TimerDropAnnouncement})
	}
}

// announceIfDue gives the drop's auctions to the search indexes.
func (s *Set) announceIfDue(target *Drop) {
	if target.isHidden && s.IsAnnounced(target) {
		target.isHidden = false
		s.scheduleAnnouncement(target)
		s.markDirty(target)
		target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.AnnounceDropAuction(id) })
	}
}

// retractAnnouncement hides target again if the shard announced it under previous, and now
// learns that the creator has postponed the announcement or ended the drop without one.
func (s *Set) retractAnnouncement(target *Drop, previous *Definition) {
	isPostponed := target.Options.AnnouncesAt > max(previous.Options.AnnouncesAt, s.Clock.Now)
	if s.Version >= format.Version3 && !target.isHidden && !target.hasRecordedAnnouncement(s.Clock.Now) && (isPostponed || target.announcementVersion > 0) {
		target.isHidden = true
		target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.HideDropAuction(id) })
	}
}

// moveAnnouncement returns the announcement time of target, which is unannounced, after a reschedule to opensAt.
func (s *Set) moveAnnouncement(target *Drop, opensAt hlc.Timestamp) hlc.Timestamp {
	moved := target.Options.AnnouncesAt + max(opensAt, s.Clock.Now) - target.Terms.OpensAt
	if s.Version < format.Version3 {
		return moved
	}
	return max(moved, s.Clock.Now)
}

// IsAnnouncementUnderflow reports whether a reschedule to opensAt would give target a negative
// announcement time, which the released binary of format.Version2 cannot decode.
func (s *Set) IsAnnouncementUnderflow(target *Drop, opensAt hlc.Timestamp) bool {
	return !s.IsAnnounced(target) && s.moveAnnouncement(target, opensAt) < 0
}

// GetAnnouncementTime returns the announces_at that reads show, which is never negative.
func (d *Definition) GetAnnouncementTime() hlc.Timestamp {
	if d.Options.AnnouncesAt < 0 {
		return d.createdAt
	}
	return d.Options.AnnouncesAt
}
