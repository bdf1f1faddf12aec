package drop

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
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

// reportOlderAuctionEnds reports the auctions of drops of format.Version1 that ended before
// format.Version3. Their results are only in the archive, so they count as unsold.
func (s *Set) reportOlderAuctionEnds() {
	for _, id := range s.ListIDs() {
		if target := s.byID[id]; target.IsOfVersion1() {
			for range s.CountEndedAuctions(target) {
				s.Messages.SendNotice(s.Shards.GetObjectShard(id), &message.Notice{Kind: message.KindDropAuctionEnd, Target: id})
			}
		}
	}
}

// ReportAuctionEnd implements market.Drops.
func (s *Set) ReportAuctionEnd(listingID uint64, isSold bool) {
	if parent := s.byListingID[listingID]; s.CountsAuctions(parent) {
		notice := message.Notice{Kind: message.KindDropAuctionEnd, Target: parent.ID}
		if isSold {
			notice.Arguments.Unsigned = 1
		}
		s.Messages.SendNotice(s.Shards.GetObjectShard(parent.ID), &notice)
	}
}

func (s *Set) applyAuctionEnd(notice *message.Notice) error {
	target := s.byID[notice.Target]
	target.EndedAuctionCount++
	target.SoldAuctionCount += uint32(notice.Arguments.Unsigned)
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
