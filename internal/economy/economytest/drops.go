package economytest

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// CreateTimedDrops creates an auction in the south and a draw, which both close in a minute.
// control applies an action to both, and requireClosingTime checks both in the south.
func (w *World) CreateTimedDrops(creator string) (drawID uint64, control func(action string), requireClosingTime func(extension time.Duration)) {
	auctionDropID, auction, _ := w.CreateSouthAuction(creator)
	drawID = w.RequireWrite("ok", creator, CreateDropFormat, "stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000").Reference
	closesAt := w.Now.Add(time.Minute)
	control = func(action string) {
		for _, id := range []uint64{auctionDropID, drawID} {
			w.RequireWrite("ok", Operator, ControlDropFormat, id, action)
		}
	}
	return drawID, control, func(extension time.Duration) {
		w.T.Helper()
		// An outage that starts and ends within one entry counts as a microsecond.
		getExtension := func(actual int64) time.Duration {
			return hlc.Timestamp(actual).Sub(closesAt).Truncate(10 * time.Microsecond)
		}
		RequireEqual(w.T, "extension of the auction", getExtension(w.GetListing(auction).GetClosesAt()), extension)
		RequireEqual(w.T, "extension of the draw", getExtension(w.GetShardView(SouthShard, drawID).GetDraw().GetClosesAt()), extension)
	}
}

// ReversalFormat takes a drop's ID and a serial.
const ReversalFormat = "reverse_drop_sale {drop_id: %d serial: %d}"

const (
	// CreateDropFormat takes the further terms of a drop of swords for 100 gold.
	CreateDropFormat = "create_drop {item: 'sword' currency: 'gold' price: 100 %s}"
	// RescheduleFormat takes a drop's ID and its new opens_at.
	RescheduleFormat = "control_drop {drop_id: %d action: DROP_ACTION_RESCHEDULE opens_at: %d}"
)

const (
	// BuyDropFormat takes a drop's ID.
	BuyDropFormat = "buy_drop {drop_id: %d}"
	// ControlDropFormat takes a drop's ID and an action, such as PAUSE.
	ControlDropFormat = "control_drop {drop_id: %d action: DROP_ACTION_%s}"
	// DropAuctionTerms gives a drop four auctions of a minute.
	DropAuctionTerms = "auction_count: 4 auction {starting_bid: 10} auction_duration_ms: 60000"
)

// CreateDrop creates a drop of swords with terms as the operator, and returns its ID.
func (w *World) CreateDrop(terms string) uint64 {
	w.T.Helper()
	return w.RequireWrite("ok", Operator, CreateDropFormat, terms).Reference
}

// GetDrop returns the creating shard's view of a drop, or nil after an error.
func (w *World) GetDrop(id uint64) *sunreachv1.Drop {
	return w.SendQuery("get_drop {drop_id: %d}", id).GetDrop()
}

// GetShardView returns one shard's own view of a drop.
func (w *World) GetShardView(shard topology.ShardID, id uint64) *sunreachv1.Drop {
	response, _ := w.ByID[shard].Leader.Reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}})
	return response.GetDrop()
}

// CreateSouthAuction creates a drop in region creator, with one auction of a minute in the south that has a bid of 10.
func (w *World) CreateSouthAuction(creator string) (id, auction uint64, bidder string) {
	id = w.RequireWrite("ok", creator, CreateDropFormat, "regions: 'south' auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000").Reference
	auction, bidder = w.GetDrop(id).GetAuctionListingIds()[0], w.AddPlayer(SouthShard, 10)
	w.RequireWrite("ok", bidder, BidFormat, auction, 10)
	return id, auction, bidder
}
