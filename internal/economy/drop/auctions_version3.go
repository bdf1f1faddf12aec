package drop

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// version3Auctions has the methods of market.Drops that only the superseded rules call.
type version3Auctions struct{ rules *version3Rules }

// updateAuctions applies the change from previous to the drop's auctions on this shard. Their deadlines
// include the blocked time until countedUntil: an auction adds a pause only at its end.
func (v *version3Rules) updateAuctions(target *Drop, previous *Definition, countedUntil hlc.Timestamp, isNew bool) {
	closesAt := v.computeDeadline(target, previous, target.AuctionDurationMilliseconds, countedUntil)
	target.visitAuctions(v.Shard, v.Layout, func(copyIndex int, id uint64) {
		if isNew {
			v.listings.OpenDropAuction(v.buildAuction(target, copyIndex, id), closesAt)
		}
		isRescheduled := target.Terms.OpensAt != previous.Terms.OpensAt
		if target.Phase == PhaseCancelled && (isNew || isRescheduled || target.sync.Deadline == 0) {
			v.listings.CancelDropAuction(id)
		} else if isRescheduled {
			v.listings.RescheduleDropAuction(id, closesAt, max(countedUntil, min(v.getLocalOpening(target, previous), v.Clock.Now)))
		}
	})
}

// applyPhaseToAuctions closes the auctions that were due before the pause or cancellation of target, and cancels the others
// of a cancelled drop. A deferred auction that seems to have been due waits, because a response may still add a missed outage.
func (v *version3Rules) applyPhaseToAuctions(target *Drop) {
	if v.Version < format.Version3 || target.Phase != PhasePaused && target.Phase != PhaseCancelled {
		return
	}
	stoppedAt := target.getStopTime()
	elapsed := v.listCountedPeriods(target).GetUncoveredDuration(market.Period{Start: stoppedAt, End: v.Clock.Now})
	pending := v.getPendingOutageDuration(target, stoppedAt) + v.getPendingPauseDuration(target)
	target.visitAuctions(v.Shard, v.Layout, func(_ int, id uint64) {
		v.listings.UpdateBlock(id)
		switch remaining, isDeferred := v.listings.GetRemainingDuration(id); {
		case isDeferred && remaining+elapsed <= 0:
		case remaining+elapsed+pending <= 0:
			v.listings.CloseDropAuction(id)
		case target.Phase == PhaseCancelled:
			v.listings.CancelDropAuction(id)
		}
	})
}

// IsPaused implements market.Drops.
func (a version3Auctions) IsPaused(listingID uint64) bool {
	return a.rules.findByAuction(listingID).Phase == PhasePaused
}

// ListAuctionBlockedPeriods implements market.Drops.
func (a version3Auctions) ListAuctionBlockedPeriods(listingID uint64) market.Periods {
	return a.rules.listCountedPeriods(a.rules.findByAuction(listingID))
}

// IsCloseDeferred implements market.Drops.
func (a version3Auctions) IsCloseDeferred(listingID uint64, closesAt hlc.Timestamp) bool {
	parent := a.rules.findByAuction(listingID)
	return parent.sync.Deadline != 0 && parent.sync.IsDeferred(closesAt+a.rules.getPendingPauseDuration(parent))
}

// GetPendingOutageDuration implements market.Drops.
func (a version3Auctions) GetPendingOutageDuration(listingID uint64) hlc.Timestamp {
	return a.rules.getPendingOutageDuration(a.rules.findByAuction(listingID), a.rules.Clock.Now)
}
