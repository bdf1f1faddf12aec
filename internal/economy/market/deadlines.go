package market

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// deadlineRules decides when a listing's time runs out.
type deadlineRules interface {
	// beginEntry precedes an entry's timers, and endEntry follows its last message.
	beginEntry(previousTime hlc.Timestamp, followsGap bool)
	endEntry()
	setTradingEnabled(isEnabled bool, version hlc.Timestamp)
	deferAcknowledgement(notice *message.Notice) bool

	// startDeadline schedules a player's new listing.
	startDeadline(value *record, durationMilliseconds uint64)
	// loadDeadline schedules a listing from a checkpoint, and removeDeadline ends the schedule of one that closes.
	loadDeadline(value *record)
	removeDeadline(value *record)
	prefetchDeadline(value *record)
	// updateDeadline brings the ClosesAt of a listing that a write has reached up to date, and reports whether it is due.
	updateDeadline(target *Row) (isDue bool)
	// expireListing ends a listing that is due.
	expireListing(target *Row)
	// checkRequest passes if an operation may change an open listing that updateDeadline has not found due.
	checkRequest(value *record, operation command.Operation) command.Result
	// isBidDeferred reports whether the auction of a drop that is open to bids refuses them all the same.
	isBidDeferred(value *record) bool
	// extendForBid follows each accepted bid, and applies its anti-sniping extension.
	extendForBid(value *record)
	// getDueTime returns when the time of a due listing ran out, in the time of holdings.RestrictionHistory.
	getDueTime(value *record) hlc.Timestamp
	isSuspended(value *record) bool
}

// BeginEntry runs before the timers of the entry that follows the one of previousTime. followsGap is the result of opentime.Clock.Advance.
func (l *Listings) BeginEntry(previousTime hlc.Timestamp, followsGap bool) {
	l.RefusedBidTargets, l.reportedBidTargets = l.RefusedBidTargets[:0], l.reportedBidTargets[:0]
	l.rules.beginEntry(previousTime, followsGap)
}

// EndEntry follows the last message of an entry.
func (l *Listings) EndEntry() { l.rules.endEntry() }

// FinishLoad follows the loading of every module's records.
func (l *Listings) FinishLoad() { l.current.finishLoad() }

// SetTradingEnabled tells the market the value of the shard's trading switch, and its version.
func (l *Listings) SetTradingEnabled(isEnabled bool, version hlc.Timestamp) {
	l.rules.setTradingEnabled(isEnabled, version)
}

// DeferAcknowledgement reports whether the sweep will acknowledge notice, a trading switch
// that the shard has applied. The switch's consistency token must cover the new deadlines.
func (l *Listings) DeferAcknowledgement(notice *message.Notice) bool {
	return notice.HoldID != 0 && l.rules.deferAcknowledgement(notice)
}

// ExpireIfDue does the work of a listing's timer that is due but has not fired,
// so that the number of timers per entry does not influence any result. It
// returns the listing if it is still open.
func (l *Listings) ExpireIfDue(id uint64) *Row {
	target := l.rows.Find(id)
	if target == nil {
		return nil
	}
	if !l.rules.updateDeadline(target) {
		return target
	}
	caller := l.Caller
	if !l.Superseded.AttributesExpiryToCaller {
		l.Caller = nil // The ledger has no caller for the effect of a timer.
	}
	l.RunWithReference(nil, func() { l.rules.expireListing(target) })
	l.Caller = caller
	return l.rows.Find(id)
}
