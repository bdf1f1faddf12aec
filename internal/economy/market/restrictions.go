package market

import "github.com/sulvane/sunreach/internal/economy/command"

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
	dueAt := l.rules.getDueTime(value)
	if value.hasWinningBid() && l.Holdings.WasFrozen(value.HighestBidder, dueAt) {
		return true
	}
	return value.DropID == 0 &&
		(l.Holdings.WasFrozen(value.Seller, dueAt) || l.Holdings.WasSoulbound(value.Asset, dueAt) || l.Holdings.WasSoulbound(value.Currency, dueAt))
}
