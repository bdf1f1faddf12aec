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
	return covered.String()
}

// auctionState is what a drop's view says about its auctions.
type auctionState struct {
	dropID, version uint64
	phase           drop.Phase
	endedCount      uint32
	isUnannounced   bool
}

// formatDropToken returns the time at which the Reader first showed this state of the drop's auctions, for their regions.
func (r *Reader) formatDropToken(source *drop.Drop, view *sunreachv1.Drop) string {
	state := auctionState{source.ID, source.Version + uint64(source.PhaseChangeCount), source.Phase, source.EndedAuctionCount, view.GetUnannounced()}
	text, isKnown := r.dropTokens[state]
	if !isKnown {
		var covered token.Token
		for _, id := range view.GetAuctionListingIds() {
			covered[topology.GetObjectRegion(id)] = int64(r.Clock.Timestamp)
		}
		if r.dropTokens == nil || len(r.dropTokens) >= maxDropTokenCount {
			r.dropTokens = map[auctionState]string{}
		}
		text = covered.String()
		r.dropTokens[state] = text
	}
	return text
}
