package drop

import (
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// version1Auctions gives the creator of a drop of format.Version1 the ends of its auctions, which those rules did not report.
type version1Auctions struct{ *registry }

// upgradeProgress shows whether the creator of a drop of format.Version1 may still get a reportOlderSale.
type upgradeProgress struct {
	// bidCount is the number of this shard's bids on the drop's auctions, from the upgrade until it is first zero.
	bidCount uint32
	// The creator counts the shards that have sent a reportUpgrade, and those of them that owe a reportBidsSettled.
	reportedShardCount, biddingShardCount uint32
}

// reportOlderAuctionEnds reports the auctions of drops of format.Version1 that ended before format.Version3.
// An auction's shard no longer has its result in memory, so the winner's shard reports the sale.
func (o *version1Auctions) reportOlderAuctionEnds() {
	claimCounts := map[uint64]int64{}
	for _, id := range o.ListIDs() {
		if target := o.Find(id); target.IsOfVersion1() {
			for range o.CountEndedAuctions(target) {
				o.sendAuctionReport(target, reportUnsold)
			}
			for copyIndex := range int(target.Terms.AuctionCount) {
				claimCounts[target.GetAuctionListingID(o.Layout, copyIndex)] = 0
			}
		}
	}
	if len(claimCounts) == 0 {
		return
	}
	// A player's count under an auction is one for each of its holds there, and one for a delivered copy.
	o.Holdings.SumCounts(claimCounts)
	for hold := range o.Holds.All {
		if _, isOlder := claimCounts[hold.Value.Target]; isOlder && hold.Value.Operation == command.OperationBid {
			claimCounts[hold.Value.Target]--
			o.findByAuction(hold.Value.Target).upgrade.bidCount++
		}
	}
	for _, listingID := range slices.Sorted(maps.Keys(claimCounts)) {
		if claimCounts[listingID] > 0 {
			o.sendAuctionReport(o.findByAuction(listingID), reportOlderSale)
		}
	}
}

// sendUpgradeReport follows reportOlderAuctionEnds, or the later arrival of target.
func (o *version1Auctions) sendUpgradeReport(target *Drop) {
	if o.Version >= format.Version3 && target.IsOfVersion1() && target.Terms.AuctionCount > 0 && target.IncludesRegion(o.Layout, o.Shard.Region()) {
		o.markDirty(target)
		o.Messages.SendNotice(o.Shards.GetObjectShard(target.ID), &message.Notice{
			Kind: message.KindDropAuctionEnd, Target: target.ID, Arguments: message.Arguments{Unsigned: reportUpgrade, Signed: int64(target.upgrade.bidCount)},
		})
	}
}

// changeBidCount follows the start or the end of a bid's hold on an auction of parent.
func (o *version1Auctions) changeBidCount(parent *Drop, change int32) {
	if count := &parent.upgrade.bidCount; *count > 0 {
		o.markDirty(parent)
		if *count = uint32(int32(*count) + change); *count == 0 {
			o.sendAuctionReport(parent, reportBidsSettled)
		}
	}
}

// GetConfirmedEndCount returns EndedAuctionCount without the ends that a reportOlderSale may still correct.
// While such a copy may be on its way, it omits only the last end, which would make the drop closed.
func (a *AuctionSet) GetConfirmedEndCount(target *Drop) uint32 {
	limit := target.EndedAuctionCount
	switch {
	case !target.IsOfVersion1():
	case int(target.upgrade.reportedShardCount) < a.Layout.GetInitial().CountShards():
		limit = target.SoldAuctionCount
	case target.upgrade.biddingShardCount > 0:
		limit = max(target.SoldAuctionCount, target.Terms.AuctionCount-1)
	}
	return min(target.EndedAuctionCount, limit)
}

// countDelivery follows the delivery of a copy of target, a drop or its auction.
func (o *version1Auctions) countDelivery(target uint64, settlement *message.Settlement) {
	if parent := o.findByAuction(target); parent != nil && parent.IsOfVersion1() && !o.Superseded.OmitsOlderAuctionCounts {
		if settlement.Version < format.Version3 {
			o.sendAuctionReport(parent, reportOlderSale) // The copy was on its way during reportOlderAuctionEnds.
		}
		o.changeBidCount(parent, -1)
	}
}

// SuspendPausedAuctions stops the time of the auctions that were paused under format.Version1.
func (m *Module) SuspendPausedAuctions() {
	for _, id := range m.ListIDs() {
		if target := m.Find(id); target.Phase == PhasePaused && m.deadlines == m.version3 {
			target.visitAuctions(m.Shard, m.Layout, func(_ int, listingID uint64) { m.listings.UpdateBlock(listingID) })
		}
	}
}
