package market

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// checkSeller passes if the goods may leave the seller, in return for the listing's currency.
func (l *Listings) checkSeller(value *record) command.Result {
	if value.DropID != 0 {
		return command.Passed
	}
	return l.Holdings.CheckHandover(value.Seller, value.getGoods(1), value.getFunds(1))
}

// hasWinningBid reports whether the highest bid would win at the close.
func (l *Listing) hasWinningBid() bool {
	return l.HighestBid > 0 && l.HighestBid >= l.Auction.ReservePrice
}

// isCloseRestricted reports whether closing a listing would move value that a
// freeze or a binding held when its time ran out: the goods, the deposit or the winning bid.
func (l *Listings) isCloseRestricted(value *record) bool {
	dueAt := l.computeDueTime(value)
	if value.hasWinningBid() && l.Holdings.WasFrozen(value.HighestBidder, dueAt) {
		return true
	}
	return value.DropID == 0 &&
		(l.Holdings.WasFrozen(value.Seller, dueAt) || l.Holdings.WasSoulbound(value.Asset, dueAt) || l.Holdings.WasSoulbound(value.Currency, dueAt))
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
