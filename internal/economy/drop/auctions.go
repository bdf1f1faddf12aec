package drop

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

// AuctionSet is what the auctions of package market need from their drops. It counts their ends on a drop's creator.
type AuctionSet struct {
	*admission
	sales *SaleBook
}

// The values of Arguments.Unsigned in a message.KindDropAuctionEnd.
const (
	reportUnsold = iota
	reportSold
	// reportOlderSale corrects a reportUnsold of reportOlderAuctionEnds. The two arrive in either order.
	reportOlderSale
	// reportUpgrade follows a shard's reports of reportOlderAuctionEnds. Arguments.Signed is the number of its bids then.
	reportUpgrade
	// reportBidsSettled follows a reportUpgrade with bids, once the shard has none left.
	reportBidsSettled
)

// HasAuction implements market.Drops.
func (a *AuctionSet) HasAuction(listingID uint64) bool {
	parent := a.findByAuction(listingID)
	return parent != nil && parent.hasAuctions()
}

// IsOpeningDueBy reports whether listingID is an auction of an active drop that opens after the last entry and by deadline.
func (a *AuctionSet) IsOpeningDueBy(listingID uint64, deadline hlc.Timestamp) bool {
	parent := a.findByAuction(listingID)
	return parent != nil && a.checkDropOpen(parent).Code == command.CodeDropNotOpen && parent.Terms.OpensAt <= deadline
}

// GetStopwatch implements market.Drops.
func (a *AuctionSet) GetStopwatch(listingID uint64) opentime.Stopwatch {
	return a.findByAuction(listingID).stopwatch
}

// GetExpiryDelay implements market.Drops. An auction that has ended cannot reopen, so its copy would never be sold.
func (a *AuctionSet) GetExpiryDelay(listingID uint64) opentime.Time {
	const minDelayMilliseconds, maxDelayMilliseconds = 1000, 10_000
	parent := a.findByAuction(listingID)
	if !parent.MayBePostponed || parent.Phase >= PhaseClosed {
		return 0
	}
	return opentime.FromMilliseconds(min(max(parent.AuctionDurationMilliseconds, minDelayMilliseconds), maxDelayMilliseconds))
}

// IsHidden implements market.Drops.
func (a *AuctionSet) IsHidden(listingID uint64) bool {
	parent := a.findByAuction(listingID)
	return parent != nil && !a.IsAnnounced(parent)
}

// ListUndeferredIDs returns this shard's auctions that may have existed while they were hidden. Later calls return them first, in the same order.
func (a *AuctionSet) ListUndeferredIDs() []uint64 { return a.undeferredAuctionIDs }

// CheckOpen implements market.Drops.
func (a *AuctionSet) CheckOpen(listingID uint64) command.Result {
	return a.checkDropOpen(a.findByAuction(listingID))
}

// CheckBid implements market.Drops.
func (a *AuctionSet) CheckBid(listingID uint64, bidder *holdings.Player) command.Result {
	target := a.findByAuction(listingID)
	if target == nil || !a.IsAnnounced(target) {
		return a.RejectUnknown(listingID, command.CodeListingNotFound)
	}
	result := a.checkOpenForPlayer(target)
	if result.Code == command.CodeDropPaused && !a.Superseded.RejectsPausedBidsAtBidder {
		result = command.Passed // The auction's time may run on its own shard, which has or gets the later control.
	}
	if result.Code == 0 {
		result = a.checkEligibility(target, bidder)
	}
	if result.Code == 0 && a.Holdings.GetCount(bidder, listingID) == 0 {
		result = a.checkPlayerLimit(target, bidder)
	}
	return result
}

// CountBid implements market.Drops.
func (a *AuctionSet) CountBid(listingID uint64) { a.countRequest(a.findByAuction(listingID)) }

// GetOpensAt implements market.Drops.
func (a *AuctionSet) GetOpensAt(listingID uint64) hlc.Timestamp {
	return a.findByAuction(listingID).Terms.OpensAt
}

// ReportAuctionEnd implements market.Drops.
func (a *AuctionSet) ReportAuctionEnd(listingID uint64, isSold bool) {
	switch parent := a.findByAuction(listingID); {
	case !a.CountsAuctions(parent):
	case isSold:
		a.sendAuctionReport(parent, reportSold)
	default:
		a.sendAuctionReport(parent, reportUnsold)
	}
}

func (a *AuctionSet) applyAuctionEnd(notice *message.Notice) error {
	target := a.Find(notice.Target)
	switch notice.Arguments.Unsigned {
	case reportUnsold:
		target.EndedAuctionCount++
	case reportSold:
		target.EndedAuctionCount++
		target.SoldAuctionCount++
	case reportOlderSale:
		target.SoldAuctionCount++
	case reportUpgrade:
		if target.upgrade.reportedShardCount++; notice.Arguments.Signed > 0 {
			target.upgrade.biddingShardCount++
		}
	case reportBidsSettled:
		target.upgrade.biddingShardCount--
	}
	a.markDirty(target)
	return nil
}

// DeliverCopy implements market.Drops.
func (a *AuctionSet) DeliverCopy(buyer *holdings.Player, listingID uint64, settlement *message.Settlement) {
	a.sales.DeliverCopy(buyer, listingID, settlement)
}

// ReportOutageEnd implements market.Drops.
func (a *AuctionSet) ReportOutageEnd() { a.deadlines.reportOutageEnd() }
