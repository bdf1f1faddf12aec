package queries

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

// These tokens are as old as they can be. With the shard's current timestamp, each read would make the
// session's next search wait for every region, and leave out an unreachable one.

// maxDropTokenCount bounds Reader.dropTokens.
const maxDropTokenCount = 1024

// formatPlayerToken returns a token that covers each change of a listing whose effect a read of owner shows.
func (r *Reader) formatPlayerToken(owner *holdings.Player) string {
	var covered token.Token
	for region := range topology.RegionID(len(r.Layout)) {
		covered[region] = int64(r.Holdings.GetListingActivity(owner.Key, region))
	}
	return r.arena.formatToken(&covered)
}

// auctionState is what a drop's view says about its auctions.
type auctionState struct {
	dropID, version uint64
	phase           drop.Phase
	endedCount      uint32
	isUnannounced   bool
	// saleCount is set only for list_drop_winners.
	saleCount int
}

// formatDropToken returns the time at which the Reader first showed this state of the drop's auctions, for their regions.
func (r *Reader) formatDropToken(source *drop.Drop, view *sunreachv1.Drop) string {
	state := auctionState{source.ID, source.Version + uint64(source.PhaseChangeCount), source.Phase, source.EndedAuctionCount, view.GetUnannounced(), 0}
	return r.formatAuctionToken(source, state)
}

// formatWinnerToken is formatDropToken for the shard's own sales, each of which may be the end of an auction.
func (r *Reader) formatWinnerToken(source *drop.Drop) string {
	return r.formatAuctionToken(source, auctionState{dropID: source.ID, phase: source.Phase, saleCount: source.CountSales()})
}

func (r *Reader) formatAuctionToken(source *drop.Drop, state auctionState) string {
	if source.Terms.AuctionCount == 0 {
		return ""
	}
	text, isKnown := r.dropTokens[state]
	if !isKnown {
		var covered token.Token
		for copyIndex := range int(source.Terms.AuctionCount) {
			covered[topology.GetObjectRegion(source.GetAuctionListingID(r.Layout, copyIndex))] = int64(r.Clock.Timestamp)
		}
		if r.dropTokens == nil || len(r.dropTokens) >= maxDropTokenCount {
			r.dropTokens = map[auctionState]string{}
		}
		text = covered.String()
		r.dropTokens[state] = text
	}
	return text
}
