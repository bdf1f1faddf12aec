package drop

import (
	"maps"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
)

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

// upgradeProgress shows whether the creator of a drop of format.Version1 may still get a reportOlderSale.
type upgradeProgress struct {
	// bidCount is the number of this shard's bids on the drop's auctions, from the upgrade until it is first zero.
	bidCount uint32
	// The creator counts the shards that have sent a reportUpgrade, and those of them that owe a reportBidsSettled.
	reportedShardCount, biddingShardCount uint32
}

// updateAuctions applies the change from previous to the drop's auctions on this shard. Their deadlines
// include the blocked time until countedUntil: an auction adds a pause only at its end.
func (s *Set) updateAuctions(target *Drop, previous *Definition, countedUntil hlc.Timestamp, isNew bool) {
	closesAt := s.computeDeadline(target, previous, target.AuctionDurationMilliseconds, countedUntil)
	target.visitAuctions(s.Shard, s.Layout, func(copyIndex int, id uint64) {
		if isNew {
			s.listings.OpenDropAuction(&market.Listing{
				ID: id, DropID: target.ID, Asset: target.Terms.Item, Quantity: 1, Currency: target.Currency, Auction: target.Auction,
				Serial: s.getUnusedSerial(target, target.FirstSerial+uint64(target.Terms.StockCount)+uint64(copyIndex)),
			}, closesAt)
		}
		isRescheduled := target.Terms.OpensAt != previous.Terms.OpensAt
		if target.Phase == PhaseCancelled && (isNew || isRescheduled || target.sync.Deadline == 0) {
			s.listings.CancelDropAuction(id)
		} else if isRescheduled {
			s.listings.RescheduleDropAuction(id, closesAt, max(countedUntil, min(s.getLocalOpening(target, previous), s.Clock.Now)))
		}
	})
}

// applyPhaseToAuctions closes the auctions that were due before the pause or cancellation of target, and cancels the others
// of a cancelled drop. A deferred auction that seems to have been due waits, because a response may still add a missed outage.
func (s *Set) applyPhaseToAuctions(target *Drop) {
	if s.Version < format.Version3 || target.Phase != PhasePaused && target.Phase != PhaseCancelled {
		return
	}
	stoppedAt := target.getStopTime()
	elapsed := s.listCountedPeriods(target).GetUncoveredDuration(market.Period{Start: stoppedAt, End: s.Clock.Now})
	pending := s.getPendingOutageDuration(target, stoppedAt) + s.getPendingPauseDuration(target)
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) {
		s.listings.UpdateBlock(id)
		switch remaining, isDeferred := s.listings.GetRemainingDuration(id); {
		case isDeferred && remaining+elapsed <= 0:
		case remaining+elapsed+pending <= 0:
			s.listings.CloseDropAuction(id)
		case target.Phase == PhaseCancelled:
			s.listings.CancelDropAuction(id)
		}
	})
}

// CountsAuctions reports whether the auctions of target report their end to its creator.
func (s *Set) CountsAuctions(target *Drop) bool {
	return !target.IsOfVersion1() || s.Version >= format.Version3
}

// CountEndedAuctions returns the number of this shard's auctions of target that have ended.
func (s *Set) CountEndedAuctions(target *Drop) (count uint32) {
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) {
		if !s.listings.IsOpenAndDueBy(id, math.MaxInt64) {
			count++
		}
	})
	return count
}

// reportOlderAuctionEnds reports the auctions of drops of format.Version1 that ended before format.Version3.
// An auction's shard no longer has its result in memory, so the winner's shard reports the sale.
func (s *Set) reportOlderAuctionEnds() {
	claimCounts := map[uint64]int64{}
	for _, id := range s.ListIDs() {
		if target := s.byID[id]; target.IsOfVersion1() {
			for range s.CountEndedAuctions(target) {
				s.sendAuctionReport(target, reportUnsold)
			}
			for copyIndex := range int(target.Terms.AuctionCount) {
				claimCounts[target.GetAuctionListingID(s.Layout, copyIndex)] = 0
			}
		}
	}
	if len(claimCounts) == 0 {
		return
	}
	// A player's count under an auction is one for each of its holds there, and one for a delivered copy.
	s.Holdings.SumCounts(claimCounts)
	for hold := range s.Holds.All {
		if _, isOlder := claimCounts[hold.Value.Target]; isOlder && hold.Value.Operation == command.OperationBid {
			claimCounts[hold.Value.Target]--
			s.byListingID[hold.Value.Target].upgrade.bidCount++
		}
	}
	for _, listingID := range slices.Sorted(maps.Keys(claimCounts)) {
		if claimCounts[listingID] > 0 {
			s.sendAuctionReport(s.byListingID[listingID], reportOlderSale)
		}
	}
}

// sendUpgradeReport follows reportOlderAuctionEnds, or the later arrival of target.
func (s *Set) sendUpgradeReport(target *Drop) {
	if s.Version >= format.Version3 && target.IsOfVersion1() && target.Terms.AuctionCount > 0 {
		s.markDirty(target)
		s.Messages.SendNotice(s.Shards.GetObjectShard(target.ID), &message.Notice{
			Kind: message.KindDropAuctionEnd, Target: target.ID, Arguments: message.Arguments{Unsigned: reportUpgrade, Signed: int64(target.upgrade.bidCount)},
		})
	}
}

// changeBidCount follows the start or the end of a bid's hold on an auction of parent.
func (s *Set) changeBidCount(parent *Drop, change int32) {
	if count := &parent.upgrade.bidCount; *count > 0 {
		s.markDirty(parent)
		if *count = uint32(int32(*count) + change); *count == 0 {
			s.sendAuctionReport(parent, reportBidsSettled)
		}
	}
}

// GetConfirmedEndCount returns EndedAuctionCount without the ends that a reportOlderSale may still correct.
// While such a copy may be on its way, it omits only the last end, which would make the drop closed.
func (s *Set) GetConfirmedEndCount(target *Drop) uint32 {
	limit := target.EndedAuctionCount
	switch {
	case !target.IsOfVersion1():
	case int(target.upgrade.reportedShardCount) < len(s.Layout.ListShards()):
		limit = target.SoldAuctionCount
	case target.upgrade.biddingShardCount > 0:
		limit = max(target.SoldAuctionCount, target.Terms.AuctionCount-1)
	}
	return min(target.EndedAuctionCount, limit)
}

func (s *Set) sendAuctionReport(parent *Drop, report uint64) {
	s.Messages.SendNotice(s.Shards.GetObjectShard(parent.ID), &message.Notice{
		Kind: message.KindDropAuctionEnd, Target: parent.ID, Arguments: message.Arguments{Unsigned: report},
	})
}

// ReportAuctionEnd implements market.Drops.
func (s *Set) ReportAuctionEnd(listingID uint64, isSold bool) {
	switch parent := s.byListingID[listingID]; {
	case !s.CountsAuctions(parent):
	case isSold:
		s.sendAuctionReport(parent, reportSold)
	default:
		s.sendAuctionReport(parent, reportUnsold)
	}
}

func (s *Set) applyAuctionEnd(notice *message.Notice) error {
	target := s.byID[notice.Target]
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
	s.markDirty(target)
	return nil
}

// SuspendPausedAuctions stops the time of the auctions that were paused under format.Version1.
func (s *Set) SuspendPausedAuctions() {
	for _, id := range s.ListIDs() {
		if target := s.byID[id]; target.Phase == PhasePaused {
			target.visitAuctions(s.Shard, s.Layout, func(_ int, listingID uint64) { s.listings.UpdateBlock(listingID) })
		}
	}
}
