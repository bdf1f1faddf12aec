package market

import (
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// pausedAuctionExtension is how far the close of a paused drop's auction moves
// each time that it is reached, in format.Version1.
const pausedAuctionExtension = time.Minute

// The tags of the optional fields of a listingVersion3.
const (
	listingTagOutageDuration = iota + 2
	listingTagPausedAt
	listingTagBlocked
	listingTagOverdueBlockedDuration
)

type listingVersion3 struct {
	block blockState
	// overdueBlockedDuration is the blocked time in ClosesAt that began after the auction's time had run out. Clients do not see it.
	// ClosesAt keeps it because an earlier outage or pause may still arrive, after which it counts. It is zero before format.Version3.
	overdueBlockedDuration hlc.Timestamp
}

func (v *listingVersion3) appendSuperseded(buffer []byte) []byte {
	buffer = wire.AppendOptional(buffer, listingTagOutageDuration, uint64(v.block.outageDuration))
	if buffer = wire.AppendOptional(buffer, listingTagPausedAt, uint64(v.block.pausedAt)); v.block.isSuspended {
		buffer = append(buffer, listingTagBlocked)
	}
	return wire.AppendOptional(buffer, listingTagOverdueBlockedDuration, uint64(v.overdueBlockedDuration))
}

func (v *listingVersion3) decodeSuperseded(decoder *wire.Decoder) {
	v.block.outageDuration = hlc.Timestamp(decoder.ReadOptional(listingTagOutageDuration))
	v.block.pausedAt, v.block.isSuspended = hlc.Timestamp(decoder.ReadOptional(listingTagPausedAt)), decoder.SkipTag(listingTagBlocked)
	v.overdueBlockedDuration = hlc.Timestamp(decoder.ReadOptional(listingTagOverdueBlockedDuration))
}

type dropsVersion3 interface {
	IsPaused(listingID uint64) bool
	// IsCloseDeferred reports whether the shard has been down at closesAt, and has yet to learn of any pause meanwhile.
	IsCloseDeferred(listingID uint64, closesAt hlc.Timestamp) bool
	// GetPendingOutageDuration is Listings.GetPendingOutageDuration for the auction's drop.
	GetPendingOutageDuration(listingID uint64) hlc.Timestamp
	// ListAuctionBlockedPeriods returns the pauses and outages that the auction's remaining duration includes.
	ListAuctionBlockedPeriods(listingID uint64) Periods
}

// rulesVersion3 is the deadlineRules up to format.Version3. A deadline is ClosesAt, in cell time, to which blocked time is added.
type rulesVersion3 struct{ *Listings }

func (r rulesVersion3) beginEntry(previousTime hlc.Timestamp, _ bool) {
	r.updateRestrictionHistory()
	r.detectDowntime(previousTime)
}

func (rulesVersion3) endEntry() {}

func (r rulesVersion3) setTradingEnabled(isEnabled bool, _ hlc.Timestamp) {
	r.setOutageState(isEnabled)
}

func (r rulesVersion3) deferAcknowledgement(notice *message.Notice) bool {
	if r.Version < format.Version3 || r.outages.sweepAt == 0 {
		return false
	}
	r.outages.unacknowledged = append(r.outages.unacknowledged, message.Notice{Player: notice.Player, HoldID: notice.HoldID})
	return true
}

func (r rulesVersion3) startDeadline(value *record, durationMilliseconds uint64) {
	r.scheduleNewListing(value, apply.AddMilliseconds(r.Clock.Now, durationMilliseconds))
}

func (r rulesVersion3) loadDeadline(value *record) { r.setDeadline(value, value.ClosesAt) }

func (r rulesVersion3) removeDeadline(value *record) { r.Timers.Remove(value.timer) }

func (r rulesVersion3) prefetchDeadline(value *record) {
	r.Timers.Prefetch(&r.PrefetchQueue, value.timer)
}

func (r rulesVersion3) updateDeadline(target *Row) (isDue bool) {
	r.addBlockedTime(target)
	return r.Clock.Now >= target.Value.ClosesAt && !target.Value.block.isSuspended
}

func (r rulesVersion3) expireListing(target *Row) {
	if target.Value.DropID != 0 && r.Drops.IsPaused(target.Key) {
		r.scheduleListing(r.rows.Edit(target), r.Clock.Now.Add(pausedAuctionExtension))
		r.publishListing(&target.Value, nil)
	} else {
		r.endDueListing(target)
	}
}

func (r rulesVersion3) checkRequest(value *record, operation command.Operation) command.Result {
	if value.DropID == 0 || operation == command.OperationRemoveListing {
		if remaining, isDeferred := r.GetRemainingDuration(value.ID); isDeferred && remaining <= 0 {
			return command.NewResult(command.CodeListingSuspended)
		}
	}
	return command.Passed
}

func (r rulesVersion3) isBidDeferred(value *record) bool {
	return r.Clock.Now >= value.ClosesAt && r.Drops.IsCloseDeferred(value.ID, value.ClosesAt)
}

func (r rulesVersion3) extendForBid(value *record) {
	if extended := min(apply.AddMilliseconds(r.Clock.Now, value.Auction.ExtensionMilliseconds), hlc.Timestamp(value.latestDeadline)); extended > value.ClosesAt {
		r.setDeadline(value, extended)
	}
}

func (r rulesVersion3) getDueTime(value *record) hlc.Timestamp { return r.computeDueTime(value) }

func (rulesVersion3) isSuspended(*record) bool { return false }

func (l *Listings) scheduleNewListing(value *record, closesAt hlc.Timestamp) {
	if value.IsAuction() {
		value.block.outageDuration = l.outages.getDuration(l.Clock.Now)
	}
	l.scheduleListing(value, closesAt)
}

// scheduleListing sets the closing time, and the cap on extensions after it.
func (l *Listings) scheduleListing(value *record, closesAt hlc.Timestamp) {
	value.latestDeadline, value.overdueBlockedDuration = int64(apply.AddMilliseconds(closesAt, value.Auction.MaxExtensionMilliseconds)), 0
	l.setDeadline(value, closesAt)
}

func (l *Listings) setDeadline(value *record, closesAt hlc.Timestamp) {
	l.Timers.Remove(value.timer)
	if value.ClosesAt, value.timer = closesAt, 0; !value.block.isSuspended {
		value.timer = l.Timers.Add(flat.Timer{Deadline: closesAt, ID: value.ID, Kind: apply.TimerListing})
	}
}

// computeDueTime returns when the time of a listing ran out, or a future time if it has some left.
// That precedes ClosesAt if the listing was blocked while it was overdue, because such a period moves ClosesAt too.
func (l *Listings) computeDueTime(value *record) hlc.Timestamp {
	if !value.IsAuction() {
		return value.ClosesAt
	}
	end := l.Clock.Now
	overdue := end - value.ClosesAt - (l.outages.getDuration(end) - value.block.outageDuration)
	if value.block.pausedAt != 0 {
		overdue = value.block.pausedAt - value.ClosesAt
	}
	if overdue < 0 {
		return end - overdue
	}
	periods := l.listCountedPeriods()
	if value.DropID != 0 {
		periods = l.Drops.ListAuctionBlockedPeriods(value.ID)
	}
	periods = periods.Clip(Period{0, end})
	slices.SortFunc(periods, func(a, b Period) int { return cmp.Compare(b.End, a.End) })
	for _, period := range periods {
		unblocked := max(0, end-period.End)
		if unblocked > overdue {
			break
		}
		end, overdue = min(end, period.Start), overdue-unblocked
	}
	return end - overdue
}

// updateRestrictionHistory follows a backward step of the cell time, and prunes the changes that precede the due time of every listing.
func (l *Listings) updateRestrictionHistory() {
	history, earliest := &l.Holdings.Restrictions, l.Clock.Now
	if history.ClampTimes(l.Clock.Now); history.NeedsPruning() {
		for candidate := range l.rows.All {
			earliest = min(earliest, l.computeDueTime(&candidate.Value))
		}
		history.Prune(earliest)
	}
}

// OpenDropAuction is OpenTimedDropAuction with a deadline in cell time.
func (l *Listings) OpenDropAuction(terms *Listing, closesAt hlc.Timestamp) {
	value := l.insertListing(terms)
	l.scheduleNewListing(value, closesAt)
	l.publishListing(value, nil)
}

// RescheduleDropAuction moves the close of an auction, if it is open. A bidder has
// relied on the close, so an auction with a bid never closes earlier.
// The end of a current pause adds the time since countedUntil to closesAt.
func (l *Listings) RescheduleDropAuction(id uint64, closesAt, countedUntil hlc.Timestamp) {
	if target := l.rows.Find(id); target != nil && (l.Version < format.Version2 || target.Value.HighestBid == 0 || closesAt > target.Value.ClosesAt) {
		value := l.rows.Edit(target)
		if l.Version >= format.Version3 && value.block.pausedAt != 0 {
			value.block.pausedAt = countedUntil
		}
		l.scheduleListing(value, closesAt)
		l.publishListing(value, nil)
	}
}

// IsOpenAndDueBy reports whether id is an open listing whose closing time is at most deadline.
func (l *Listings) IsOpenAndDueBy(id uint64, deadline hlc.Timestamp) bool {
	target := l.rows.Find(id)
	return target != nil && target.Value.ClosesAt <= deadline
}

// ExtendAuction adds missed blocked time to an open auction. One that was due before that time stays due.
func (l *Listings) ExtendAuction(id uint64, duration hlc.Timestamp) {
	if target := l.rows.Find(id); target != nil {
		l.addBlockedTime(target)
		value := l.rows.Edit(target)
		l.extendDeadline(value, duration)
		l.publishListing(value, nil)
	}
}

// GetRemainingDuration returns the time that auction id has left, which is negative if it is overdue, and whether its close is deferred.
// It is zero for an auction that has ended.
func (l *Listings) GetRemainingDuration(id uint64) (remaining hlc.Timestamp, isDeferred bool) {
	target := l.rows.Find(id)
	if target == nil {
		return 0, false
	}
	value := &target.Value
	return value.ClosesAt - cmp.Or(value.block.pausedAt, l.Clock.Now), l.isCloseDeferred(value, value.ClosesAt)
}

// CloseDropAuction ends an auction as its closing time does, if it is open, even if its drop is paused.
func (l *Listings) CloseDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		caller := l.Caller
		l.Caller = nil // The ledger has no caller for the effect of a timer.
		l.endDueListing(target)
		l.Caller = caller
	}
}

// HideDropAuction removes an auction from the search indexes, which treat any image that is not open as a removal.
func (l *Listings) HideDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		removal := Image{Listing: target.Value.Listing}
		removal.State = StateCancelled
		l.Changes = append(l.Changes, removal)
	}
}
