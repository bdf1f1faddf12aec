// Package routing names the shard or the index nodes that answer a read. Servers
// use it to forward reads, and clients to send them to the right node directly.
package routing

import (
	"strconv"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Key is the request field whose value selects a shard. The zero Key means
// that no one shard owns the request.
type Key struct {
	// Field is the name of the field, for error messages.
	Field string
	// Player is set if Field is FieldPlayer, Book if it is FieldBook, ReceiptID if it is FieldReceipt, and ObjectID otherwise.
	Player    string
	Book      *sunreachv1.GetOrderBookRequest
	ReceiptID string
	ObjectID  uint64
}

// FieldPlayer is the Field of a Key that holds a player ID.
const FieldPlayer = "player"

// FieldBook is the Field of a Key that names an order book.
const FieldBook = "asset"

// FieldReceipt is the Field of a Key that names a receipt.
const FieldReceipt = "receipt_id"

// NewPlayerKey returns the key of a request that the shard of player answers.
func NewPlayerKey(player string) Key { return Key{Field: FieldPlayer, Player: player} }

// GetReadKey returns the routing key of request.
func GetReadKey(request *sunreachv1.ReadRequest) Key {
	switch query := request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_GetPlayer:
		return NewPlayerKey(query.GetPlayer.GetPlayer())
	case *sunreachv1.ReadRequest_GetRequestStatus:
		return NewPlayerKey(query.GetRequestStatus.GetPlayer())
	case *sunreachv1.ReadRequest_ListPlayerListings:
		return NewPlayerKey(query.ListPlayerListings.GetPlayer())
	case *sunreachv1.ReadRequest_ListPlayerBids:
		return NewPlayerKey(query.ListPlayerBids.GetPlayer())
	case *sunreachv1.ReadRequest_ListLedgerEntries:
		return NewPlayerKey(query.ListLedgerEntries.GetPlayer())
	case *sunreachv1.ReadRequest_GetListing:
		return Key{Field: "listing_id", ObjectID: query.GetListing.GetListingId()}
	case *sunreachv1.ReadRequest_GetDrop:
		return Key{Field: "drop_id", ObjectID: query.GetDrop.GetDropId()}
	case *sunreachv1.ReadRequest_ListDropWinners:
		return Key{Field: "drop_id", ObjectID: query.ListDropWinners.GetDropId()}
	case *sunreachv1.ReadRequest_ListDrawEntries:
		// A page token is an ID on the shard that has the page. The creator answers a malformed one.
		if position, err := strconv.ParseUint(query.ListDrawEntries.GetPageToken(), 10, 64); err == nil {
			return Key{Field: "page_token", ObjectID: position}
		}
		return Key{Field: "drop_id", ObjectID: query.ListDrawEntries.GetDropId()}
	case *sunreachv1.ReadRequest_GetTrade:
		return Key{Field: "trade_id", ObjectID: query.GetTrade.GetTradeId()}
	case *sunreachv1.ReadRequest_GetOrder:
		return Key{Field: "order_id", ObjectID: query.GetOrder.GetOrderId()}
	case *sunreachv1.ReadRequest_ListPlayerOrders:
		return NewPlayerKey(query.ListPlayerOrders.GetPlayer())
	case *sunreachv1.ReadRequest_ListPlayerMail:
		return NewPlayerKey(query.ListPlayerMail.GetPlayer())
	case *sunreachv1.ReadRequest_ListTradeInvitations:
		return NewPlayerKey(query.ListTradeInvitations.GetPlayer())
	case *sunreachv1.ReadRequest_GetOrderBook:
		return Key{Field: FieldBook, Book: query.GetOrderBook}
	case *sunreachv1.ReadRequest_GetReceipt:
		return Key{Field: FieldReceipt, ReceiptID: query.GetReceipt.GetReceiptId()}
	default:
		return Key{}
	}
}

// FindShard returns the shard that owns the key, and false if the key is zero
// or its value is invalid.
func (k Key) FindShard(layout topology.Layout) (topology.ShardID, bool) {
	if k.Field == FieldPlayer {
		player, err := layout.ParsePlayer(k.Player)
		if err != nil {
			return 0, false
		}
		return layout.GetShardMap().GetPlayerShard(player), true
	}
	if k.Field == FieldReceipt {
		return layout.GetShardMap().GetReceiptShard(topology.NewReceiptKey(k.ReceiptID)), true
	}
	if k.Field == FieldBook {
		k.ObjectID = layout.GetShardMap().GetBookID(k.Book.GetAsset(), k.Book.GetCurrency())
	}
	shard, exists := layout.GetShardMap().FindObjectShard(k.ObjectID)
	return shard, k.ObjectID != 0 && exists
}
