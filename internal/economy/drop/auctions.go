package drop

import (
	"maps"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/apply"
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
)

// updateAuctions applies the change from previous to the drop's auctions on this shard.
func (s *Set) updateAuctions(target *Drop, previous *Definition, isNew bool) {
	closesAt := apply.AddMilliseconds(s.getLocalOpening(target, previous), target.AuctionDurationMilliseconds)
	target.visitAuctions(s.Shard, s.Layout, func(copyIndex int, id uint64) {
		if isNew {
			s.listings.OpenDropAuction(&market.Listing{
				ID: id, DropID: target.ID, Asset: target.Terms.Item, Quantity: 1, Currency: target.Currency, Auction: target.Auction,
				Serial: s.getUnusedSerial(target, target.FirstSerial+uint64(target.Terms.StockCount)+uint64(copyIndex)),
			}, closesAt)
		}
		if target.Phase == PhaseCancelled {
			s.listings.CancelDropAuction(id)
		} else if target.Terms.OpensAt != previous.Terms.OpensAt {
			s.listings.RescheduleDropAuction(id, closesAt)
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
		}
	}
	for _, listingID := range slices.Sorted(maps.Keys(claimCounts)) {
		if claimCounts[listingID] > 0 {
			s.sendAuctionReport(s.byListingID[listingID], reportOlderSale)
		}
	}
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
	if notice.Arguments.Unsigned != reportOlderSale {
		target.EndedAuctionCount++
	}
	if notice.Arguments.Unsigned != reportUnsold {
		target.SoldAuctionCount++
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
