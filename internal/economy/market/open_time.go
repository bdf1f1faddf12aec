package market

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

// openTimeRules is the deadlineRules of deadlines in open time: that of the shard for a player's
// listing, and that of its drop for an auctioned copy. A gap or a switch changes no deadline.
//
// A listing's ClosesAt is only its published lower bound, which decides nothing. The sweep renews it.
type openTimeRules struct {
	*Listings
	deadlines deadlineQueues
	// expiry is the shard's timer for the earliest of deadlines.
	expiry apply.SharedTimer
	sweep  sweep
	// loadedDropAuctionIDs waits for finishLoad, because the drops are loaded after their auctions.
	loadedDropAuctionIDs []uint64
}

func (r *record) getDeadline() opentime.Time { return opentime.Time(r.ClosesAt - r.closesAtOffset) }

func (r *record) setTimes(deadline opentime.Time, closesAt hlc.Timestamp) {
	r.ClosesAt, r.closesAtOffset = closesAt, closesAt-hlc.Timestamp(deadline)
}

func (o *openTimeRules) getStopwatch(value *record) opentime.Stopwatch {
	if value.DropID == 0 {
		return opentime.ShardStopwatch
	}
	return o.Drops.GetStopwatch(value.ID)
}

func (o *openTimeRules) isDue(value *record) bool {
	return o.getStopwatch(value).IsDue(&o.OpenClock, value.getDeadline())
}

// computeClosesAt returns the earliest cell time at which value can reach deadline.
func (o *openTimeRules) computeClosesAt(value *record, deadline opentime.Time) hlc.Timestamp {
	stopwatch := o.getStopwatch(value)
	closesAt := stopwatch.GetEarliestClose(&o.OpenClock, deadline)
	if stopwatch.IsRunning() {
		return closesAt
	}
	return max(closesAt, o.Drops.GetOpensAt(value.ID)+hlc.Timestamp(deadline-stopwatch.GetElapsed(o.OpenClock.Now)))
}

// isStale reports whether the ClosesAt of value needs to be published again. While the clock is
// stopped that would never end, so it is true only of one that a backward step has made too late.
func (o *openTimeRules) isStale(value *record) bool {
	if !o.getStopwatch(value).IsRunning() || o.isDue(value) {
		return false
	}
	closesAt := o.computeClosesAt(value, value.getDeadline())
	return closesAt < value.ClosesAt || closesAt > value.ClosesAt && o.OpenClock.IsRunning()
}

// republishListing publishes the current ClosesAt of a listing that is not due, if that has changed.
func (o *openTimeRules) republishListing(target *Row) {
	deadline := target.Value.getDeadline()
	if closesAt := o.computeClosesAt(&target.Value, deadline); closesAt != target.Value.ClosesAt {
		o.rows.Edit(target).setTimes(deadline, closesAt)
		o.publishListing(&target.Value, nil)
	}
}

// scheduleDeadline follows a change of the deadline, the stopwatch or the queue of value.
func (o *openTimeRules) scheduleDeadline(value *record) {
	o.removeDeadline(value)
	if stopwatch := o.getStopwatch(value); stopwatch.IsRunning() {
		value.timer = o.deadlines.addDeadline(selectQueue(value), flat.Timer{Deadline: hlc.Timestamp(stopwatch.ToShardTime(value.getDeadline())), ID: value.ID})
	}
}

func (o *openTimeRules) moveDeadline(value *record, deadline opentime.Time) {
	value.setTimes(deadline, o.computeClosesAt(value, deadline))
	o.scheduleDeadline(value)
}

// resetDeadline also sets the cap on extensions.
func (o *openTimeRules) resetDeadline(value *record, deadline opentime.Time) {
	value.latestDeadline = int64(deadline + opentime.FromMilliseconds(value.Auction.MaxExtensionMilliseconds))
	o.moveDeadline(value, deadline)
}

func (o *openTimeRules) scheduleExpiry() {
	o.ScheduleEarliest(&o.expiry, apply.TimerListingExpiry, o.deadlines.findEarliestHeap())
}

// expireNext handles apply.TimerListingExpiry. It settles a listing of the first queue that has a due one.
func (o *openTimeRules) expireNext(uint64) {
	for queue := range o.deadlines {
		deadlines := &o.deadlines[queue]
		if o.Superseded.SettlesListingsByDeadline {
			deadlines = o.deadlines.findEarliestHeap()
		}
		if earliest, handle := deadlines.Peek(); handle != 0 && o.OpenClock.IsDue(opentime.Time(earliest.Deadline)) {
			o.ExpireIfDue(earliest.ID)
			break
		}
	}
	o.scheduleExpiry()
}

func (o *openTimeRules) beginEntry(previousTime hlc.Timestamp, followsGap bool) {
	if followsGap {
		o.removals.skipGap(o.Clock.Now.Sub(previousTime))
		if !o.Superseded.RejectsOnFloorOfAnyAge {
			o.facts.expireFloors(o.Clock.Timestamp)
		}
	}
	if o.OpenClock.SetRefusing(o.RefusesWrites) {
		o.Drops.ReportOutageEnd()
		followsGap = true
	}
	if followsGap {
		o.sweep.restart()
	}
	if history := &o.Holdings.Restrictions; history.NeedsPruning() {
		earliest := o.OpenClock.Cutoff + 1
		if first, handle := o.deadlines.findEarliestHeap().Peek(); handle != 0 {
			earliest = min(earliest, opentime.Time(first.Deadline))
		}
		history.Prune(hlc.Timestamp(earliest))
	}
	o.scheduleExpiry()
}

func (o *openTimeRules) endEntry() {
	o.scheduleExpiry()
	o.clearSupersededState()
}

func (o *openTimeRules) finishLoad() {
	for _, id := range o.loadedDropAuctionIDs {
		o.scheduleDeadline(&o.rows.Find(id).Value)
	}
	o.loadedDropAuctionIDs = nil
	o.scheduleExpiry()
}

func (o *openTimeRules) setTradingEnabled(isEnabled bool, version hlc.Timestamp) {
	if !o.OpenClock.SetTradingEnabled(isEnabled) {
		return
	}
	if isEnabled {
		o.sweep.isUrgent = true
		o.sweep.restart()
		o.Drops.ReportOutageEnd()
	} else {
		o.sweep.endUrgency(version)
	}
}

func (o *openTimeRules) deferAcknowledgement(notice *message.Notice) bool {
	if o.sweep.isUrgent {
		o.sweep.unacknowledged = append(o.sweep.unacknowledged, message.Notice{Player: notice.Player, HoldID: notice.HoldID})
	}
	return o.sweep.isUrgent
}

func (o *openTimeRules) startDeadline(value *record, durationMilliseconds uint64) {
	o.resetDeadline(value, o.OpenClock.Now+opentime.FromMilliseconds(durationMilliseconds))
}

func (o *openTimeRules) loadDeadline(value *record) {
	if value.DropID == 0 {
		o.scheduleDeadline(value)
	} else {
		o.loadedDropAuctionIDs = append(o.loadedDropAuctionIDs, value.ID)
	}
}

func (o *openTimeRules) removeDeadline(value *record) {
	o.deadlines[getQueue(value.timer)].Remove(value.timer >> queueBits)
	value.timer = 0
}

func (o *openTimeRules) prefetchDeadline(value *record) {
	o.deadlines[getQueue(value.timer)].Prefetch(&o.PrefetchQueue, value.timer>>queueBits)
}

func (o *openTimeRules) updateDeadline(target *Row) (isDue bool) {
	if o.isStale(&target.Value) {
		o.republishListing(target)
	}
	return o.isDue(&target.Value)
}

func (o *openTimeRules) expireListing(target *Row) {
	if o.removals.hasListing(target.Key) {
		o.completeRemoval(o.removals.takeRemoval(target.Key))
		return
	}
	if o.prolongAfterFailover(target) {
		return
	}
	var delay opentime.Time
	if target.Value.DropID != 0 && !target.Value.hasWinningBid() {
		delay = o.Drops.GetExpiryDelay(target.Key)
	}
	if delay == 0 {
		o.endDueListing(target)
		return
	}
	o.resetDeadline(o.rows.Edit(target), o.getStopwatch(&target.Value).GetElapsed(o.OpenClock.Now)+delay)
	o.publishListing(&target.Value, nil)
}

func (o *openTimeRules) checkRequest(*record, command.Operation) command.Result {
	return command.Passed
}

func (o *openTimeRules) isBidDeferred(*record) bool { return false }

func (o *openTimeRules) extendForBid(value *record) {
	extended := o.getStopwatch(value).GetElapsed(o.OpenClock.Now) + opentime.FromMilliseconds(value.Auction.ExtensionMilliseconds)
	if extended = min(extended, opentime.Time(value.latestDeadline)); extended > value.getDeadline() {
		o.moveDeadline(value, extended)
	} else if getQueue(value.timer) != selectQueue(value) {
		o.scheduleDeadline(value)
	}
}

func (o *openTimeRules) getDueTime(value *record) hlc.Timestamp {
	return hlc.Timestamp(o.getStopwatch(value).ToShardTime(value.getDeadline()))
}

func (o *openTimeRules) isSuspended(value *record) bool {
	return !o.isDue(value) && (!o.OpenClock.IsRunning() || !o.getStopwatch(value).IsRunning())
}
