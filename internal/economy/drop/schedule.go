package drop

import (
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

const (
	// announcementDelay is the least time from a gap of the creator's shard to an announcement, so that a queued cancellation arrives first.
	announcementDelay = 10 * time.Second
	// maxAnnouncementDelay limits the time for which the shard serves while repeated gaps defer an announcement.
	maxAnnouncementDelay = time.Minute
)

// scheduleRules decides when a drop is announced, and when its time runs on this shard.
// Both wait for the earliest time that the shard's leader considers possible.
type scheduleRules struct {
	*registry
	// waiting has, by ID, the drops that may yet be announced or start their time here. It is not stored.
	waiting map[uint64]*Drop
}

func (s *scheduleRules) isAnnounced(target *Drop) bool { return !target.isHidden }

// awaitsAnnouncement reports whether this shard's log has yet to announce target.
func (s *scheduleRules) awaitsAnnouncement(target *Drop) bool {
	return target.isHidden && target.Phase < PhaseClosed && s.IsCreator(target)
}

// isRunnable reports whether the time of d runs from its opening. That of a closed drop does, so that its auctions end.
func (d *Drop) isRunnable() bool {
	if d.Draw != nil && !d.Draw.IsOpen() {
		return false
	}
	return d.Phase == PhaseActive && !d.isHidden || d.Phase == PhaseClosed
}

// updateStopwatch stops the time of target, or starts it at the shard's open time startedAt.
func (s *scheduleRules) updateStopwatch(target *Drop, startedAt opentime.Time) {
	if target.isRunnable() && target.Terms.OpensAt <= s.Clock.Now {
		if !target.stopwatch.IsRunning() {
			s.beginReservation(target)
		}
		target.stopwatch.Start(startedAt)
	} else {
		target.stopwatch.Stop(s.OpenClock.Now)
	}
}

// setScheduleTimer replaces the timer of the announcement or opening of target.
func (s *scheduleRules) setScheduleTimer(target *Drop) {
	s.Timers.Remove(target.scheduleTimer)
	target.scheduleTimer = 0
	delete(s.waiting, target.ID)
	timer := flat.Timer{Deadline: target.Terms.OpensAt, ID: target.ID, Kind: apply.TimerDropAnnouncement}
	switch {
	case s.awaitsAnnouncement(target):
		timer.Deadline = max(target.Options.AnnouncesAt, target.deferredUntil, 1)
	case target.isHidden && target.Phase < PhaseClosed:
		s.waiting[target.ID] = target
		return
	case target.stopwatch.IsRunning() || !target.isRunnable():
		return
	}
	s.waiting[target.ID], target.scheduleTimer = target, s.Timers.Add(timer)
}

func (s *scheduleRules) loadTimers(target *Drop) { s.setScheduleTimer(target) }

// deferAnnouncements follows a gap of gapDuration.
func (s *scheduleRules) deferAnnouncements(gapDuration hlc.Timestamp) {
	for _, id := range slices.Sorted(maps.Keys(s.waiting)) {
		if target := s.Find(id); s.awaitsAnnouncement(target) {
			if target.deferralLimit == 0 {
				target.deferralLimit = max(s.Clock.Now, target.Options.AnnouncesAt).Add(maxAnnouncementDelay)
			} else {
				target.deferralLimit += gapDuration
			}
			target.deferredUntil = min(s.Clock.Now.Add(announcementDelay), target.deferralLimit)
			s.setScheduleTimer(target)
			s.markDirty(target)
		}
	}
}

// isAbsenceUncertain is true for every hidden or unused ID of a creator that has a due announcement.
// A refusal of only that drop's IDs would reveal them, although it may still be cancelled.
func (s *scheduleRules) isAbsenceUncertain(id uint64, latest hlc.Timestamp) bool {
	if target := s.findByTarget(id); target != nil && !target.isHidden || s.findCreator(id) != s.Shard {
		return false
	}
	for _, target := range s.waiting {
		if s.awaitsAnnouncement(target) && target.Options.AnnouncesAt <= latest {
			return true
		}
	}
	return false
}

func (s *scheduleRules) mayOpenBy(deadline hlc.Timestamp) bool {
	for _, target := range s.waiting {
		if s.Clock.Now < target.Terms.OpensAt && target.Terms.OpensAt <= deadline {
			return true
		}
	}
	return false
}
