package drop

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// getLocalOpening returns the time from which the durations of target count on this shard.
// An earlier opening that arrives late has opened nothing here, so it shortens no duration.
func (v *version3Rules) getLocalOpening(target *Drop, previous *Definition) hlc.Timestamp {
	if v.Version < format.Version2 {
		return target.Terms.OpensAt
	}
	return max(target.Terms.OpensAt, min(v.Clock.Now, previous.Terms.OpensAt))
}

// computeDeadline returns the end of a duration from the local opening, with the time from then until countedUntil for which target was blocked.
func (v *version3Rules) computeDeadline(target *Drop, previous *Definition, durationMilliseconds uint64, countedUntil hlc.Timestamp) hlc.Timestamp {
	opening := v.getLocalOpening(target, previous)
	deadline := apply.AddMilliseconds(opening, durationMilliseconds)
	if v.Version >= format.Version3 && countedUntil > opening {
		deadline += v.getBlockedDuration(target, countedUntil) - v.getBlockedDuration(target, opening)
	}
	return deadline
}

func (v *version3Rules) isAnnounced(target *Drop) bool {
	return !target.isHidden || target.hasRecordedAnnouncement(v.Clock.Now) || target.isAnnouncedBy(v.Clock.Now) && !target.isAnnouncementDeferred()
}

// hasRecordedAnnouncement reports whether wasAnnounced is in effect at now. Before AnnouncesAt only
// the creator's value is, because another shard may have set it without knowing of a postponement.
func (d *Definition) hasRecordedAnnouncement(now hlc.Timestamp) bool {
	return d.wasAnnounced && (d.announcementVersion > 0 || d.Options.AnnouncesAt <= now)
}

// mayBeAnnounced reports whether this shard has announced target, or others may have while it was down.
func (v *version3Rules) mayBeAnnounced(target *Drop) bool {
	return v.isAnnounced(target) || v.isAnnouncementOverdue(target)
}

// publishAnnouncement tells every shard whether the creator, whose view players read, has announced a drop that was ended
// as unannounced, or by a shard that had missed its postponement.
func (v *version3Rules) publishAnnouncement(target *Drop) {
	if v.Version >= format.Version3 && v.Shard == v.Shards.GetObjectShard(target.ID) &&
		target.Phase >= PhaseClosed && target.Options.AnnouncesAt != 0 && target.announcementVersion == 0 &&
		(!target.wasAnnounced || target.isHidden && v.Clock.Now < target.Options.AnnouncesAt) {
		hasWinners := target.Draw != nil && target.Draw.Tally.WinnerCount > 0 // It was decided under format.Version2.
		if target.wasAnnounced = !target.isHidden || hasWinners; target.isHidden {
			target.announcementVersion++
		}
		v.advanceSchedule(target)
		v.markDirty(target)
		v.sendDefinition(&target.Definition)
	}
}

// scheduleAnnouncement replaces the announcement's timer.
func (v *version3Rules) scheduleAnnouncement(target *Drop) {
	v.Timers.Remove(target.scheduleTimer)
	if target.scheduleTimer = 0; target.isHidden && (target.wasAnnounced || target.Phase < PhaseClosed && !target.isAnnouncementDeferred()) {
		target.scheduleTimer = v.Timers.Add(flat.Timer{Deadline: target.Options.AnnouncesAt, ID: target.ID, Kind: apply.TimerDropAnnouncement})
	}
}

// advanceSchedule gives the drop's auctions to the search indexes.
func (v *version3Rules) advanceSchedule(target *Drop) {
	if target.isHidden && v.isAnnounced(target) {
		target.isHidden = false
		v.scheduleAnnouncement(target)
		v.markDirty(target)
		target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) { v.listings.AnnounceDropAuction(id) })
	}
}

// retractAnnouncement hides target again if the shard announced it under previous, and now
// learns that the creator has postponed the announcement or ended the drop without one.
func (v *version3Rules) retractAnnouncement(target *Drop, previous *Definition) {
	isPostponed := target.Options.AnnouncesAt > max(previous.Options.AnnouncesAt, v.Clock.Now)
	if v.Version >= format.Version3 && !target.isHidden && !target.hasRecordedAnnouncement(v.Clock.Now) && (isPostponed || target.announcementVersion > 0) {
		target.isHidden = true
		target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) { v.listings.HideDropAuction(id) })
	}
}

// moveAnnouncement returns the announcement time of target, which is unannounced, after a reschedule to opensAt.
func (v *version3Rules) moveAnnouncement(target *Drop, opensAt hlc.Timestamp) hlc.Timestamp {
	moved := target.Options.AnnouncesAt + max(opensAt, v.Clock.Now) - target.Terms.OpensAt
	if v.Version < format.Version3 {
		return moved
	}
	return max(moved, v.Clock.Now)
}

func (v *version3Rules) isAbsenceUncertain(id uint64, latest hlc.Timestamp) bool {
	return v.isAnnouncementOverdue(v.findByTarget(id)) || latest > v.Clock.Now && v.mayNameDueDrop(id, latest)
}

// isAnnouncementUnapplied reports whether id is a drop, or its auction, whose announcement is after the last entry and due by deadline.
func (v *version3Rules) isAnnouncementUnapplied(id uint64, deadline hlc.Timestamp) bool {
	target := v.findByTarget(id)
	return target != nil && !v.isAnnounced(target) && (target.isAnnouncedBy(deadline) || target.hasRecordedAnnouncement(deadline))
}

// mayNameDueDrop reports whether id is hidden or unused while the announcement of any drop is unapplied and due by deadline.
// A refusal of only that drop's IDs would reveal them.
func (v *version3Rules) mayNameDueDrop(id uint64, deadline hlc.Timestamp) bool {
	if target := v.findByTarget(id); target != nil && v.isAnnounced(target) {
		return false
	}
	for dropID := range v.byID {
		if v.isAnnouncementUnapplied(dropID, deadline) {
			return true
		}
	}
	return false
}

// IsVisibilityUnknown reports whether id is a drop, or its auction, whose announcement is overdue.
func (m *Module) IsVisibilityUnknown(id uint64) bool {
	return m.version3.isAnnouncementOverdue(m.findByTarget(id))
}

// IsAnnouncementUnapplied is isAnnouncementUnapplied for reads.
func (m *Module) IsAnnouncementUnapplied(id uint64, deadline hlc.Timestamp) bool {
	return m.version3.isAnnouncementUnapplied(id, deadline)
}

// MayNameDueDrop is mayNameDueDrop for reads.
func (m *Module) MayNameDueDrop(id uint64, deadline hlc.Timestamp) bool {
	return m.version3.mayNameDueDrop(id, deadline)
}
