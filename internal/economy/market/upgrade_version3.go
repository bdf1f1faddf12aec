package market

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

// convertToOpenTime precedes a shard's first entry of format.Version4, so Clock.Now is the time of the previous one.
// The open time starts equal to it. A fixed-price listing's ClosesAt is therefore its deadline, and its record does not change.
func (l *Listings) convertToOpenTime() {
	l.OpenClock.Start(l.Clock.Now)
	pendingDowntimes := l.listPendingDowntimes()
	for target := range l.rows.All {
		value := &target.Value
		l.Timers.Remove(value.timer)
		if value.timer = 0; value.DropID != 0 {
			l.replaceDeadline(target, l.computeRemainingDuration(value)) // The drop's stopwatch starts at zero.
			continue
		}
		if value.IsAuction() {
			l.replaceDeadline(target, l.computeConvertedDeadline(value, pendingDowntimes))
		}
		l.current.scheduleDeadline(value)
	}
	sweep := &l.current.sweep
	sweep.isUrgent, sweep.unacknowledged, l.outages.unacknowledged = len(l.outages.unacknowledged) > 0, l.outages.unacknowledged, nil
	l.outages.setSync(l.outages.sync.GetFinished())
	l.stopSweep()
	if l.rows.Len() > 0 || sweep.isUrgent {
		sweep.restart()
	}
}

// listPendingDowntimes returns the downtimes for which a response could still have reported an outage that no deadline includes.
func (l *Listings) listPendingDowntimes() (downtimes Periods) {
	sync := &l.outages.sync
	if downtimes = slices.Clone(sync.Answered); sync.Deadline != 0 {
		downtimes = append(downtimes, Period{sync.DownSince, l.Clock.Now})
	}
	return downtimes
}

// computeConvertedDeadline returns the deadline of a player's auction, with the most that pendingDowntimes could add.
func (l *Listings) computeConvertedDeadline(value *record, pendingDowntimes Periods) hlc.Timestamp {
	dueAt, added := l.computeDueTime(value), hlc.Timestamp(0)
	for _, downtime := range pendingDowntimes.Clip(Period{value.CreatedAt, l.Clock.Now}) {
		if dueAt+added > downtime.Start {
			added += l.listCountedPeriods().GetUncoveredDuration(downtime)
		}
	}
	if added == 0 {
		return dueAt
	}
	return value.ClosesAt + l.outages.getDuration(l.Clock.Now) - value.block.outageDuration + added
}

// computeRemainingDuration returns the time that the auction of a drop has left, which is negative if it is overdue.
func (l *Listings) computeRemainingDuration(value *record) hlc.Timestamp {
	now, opensAt := l.Clock.Now, l.Drops.GetOpensAt(value.ID)
	remaining := value.ClosesAt - max(cmp.Or(value.block.pausedAt, now), opensAt)
	if value.block.pausedAt != 0 {
		return remaining
	}
	return remaining + min(l.outages.getDuration(now)-value.block.outageDuration, max(0, now-opensAt))
}

// replaceDeadline keeps the published ClosesAt of an auction, and the extension that it may still get.
func (l *Listings) replaceDeadline(target *Row, deadline hlc.Timestamp) {
	if deadline == target.Value.ClosesAt && target.Value.supersededListing == (supersededListing{}) {
		return
	}
	value := l.rows.Edit(target)
	value.latestDeadline += int64(deadline - value.ClosesAt)
	value.setTimes(opentime.Time(deadline), value.getPublicClosesAt())
	value.supersededListing = supersededListing{}
}
