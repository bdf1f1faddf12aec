package protocol

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// MaxInventoryPageSize bounds the page_size of get_player.
	MaxInventoryPageSize = 10_000
	// MaxPageSize bounds every other page_size.
	MaxPageSize = 1000
	// MaxPageSizeBytes is the size of names and attributes at which a page ends early.
	MaxPageSizeBytes = 128 << 10
)

// ValidateRead checks request and returns the shard that owns it. hasShard is
// false for a query that no one shard owns; its handler validates it.
func (t *Translator) ValidateRead(request *sunreachv1.ReadRequest) (shard topology.ShardID, hasShard bool, failure *Error) {
	t.failure, t.scope = nil, ""
	switch key := routing.GetReadKey(request); key.Field {
	case "":
	case routing.FieldPlayer:
		shard, hasShard = t.Layout.GetShardMap().GetPlayerShard(t.parsePlayer(key.Field, key.Player)), true
	case routing.FieldReceipt:
		shard, hasShard = t.Layout.GetShardMap().GetReceiptShard(t.translateReceiptID(key.ReceiptID)), true
	case routing.FieldBook:
		shard, hasShard = t.Layout.GetShardMap().GetObjectShard(t.validateBookQuery(key.Book)), true
	default:
		shard, hasShard = t.Layout.GetShardMap().GetObjectShard(t.checkObjectID(key.Field, key.ObjectID)), true
	}
	switch query := request.GetQuery().(type) {
	case nil:
		t.failField("query", " is required: set one field such as get_player or get_listing")
	case *sunreachv1.ReadRequest_GetPlayer:
		checkRange(t, "page_size", query.GetPlayer.GetPageSize(), 0, MaxInventoryPageSize)
		names := query.GetPlayer.GetAssets()
		if len(names) > command.MaxAmountCount {
			t.failField("assets", " has %d elements; the limit is %d", len(names), command.MaxAmountCount)
		}
		for _, name := range names {
			t.findAsset("assets", name)
		}
	case *sunreachv1.ReadRequest_GetRequestStatus:
		t.checkRequiredText("idempotency_key", query.GetRequestStatus.GetIdempotencyKey(), command.MaxKeySizeBytes)
	case *sunreachv1.ReadRequest_ListPlayerListings:
		checkRange(t, "page_size", query.ListPlayerListings.GetPageSize(), 0, MaxPageSize)
	case *sunreachv1.ReadRequest_ListLedgerEntries:
		t.validateLedgerQuery(query.ListLedgerEntries)
	case *sunreachv1.ReadRequest_GetItemHistory:
		t.checkSerial(query.GetItemHistory.GetSerial())
		checkRange(t, "page_size", query.GetItemHistory.GetPageSize(), 0, MaxPageSize)
	case *sunreachv1.ReadRequest_ListOperatorActions:
		t.validateTrailQuery(query.ListOperatorActions)
	case *sunreachv1.ReadRequest_ReadShardLedger:
		t.failField("read_shard_ledger", " is a query between nodes; use ExportLedger")
	case *sunreachv1.ReadRequest_ReadCatalog:
		t.failField("read_catalog", " is a query between nodes; use GetCatalog")
	case *sunreachv1.ReadRequest_WatchListing:
		t.checkObjectID("id", query.WatchListing.GetId())
	case *sunreachv1.ReadRequest_WatchDrop:
		t.checkObjectID("id", query.WatchDrop.GetId())
	case *sunreachv1.ReadRequest_ListDrawEntries:
		checkRange(t, "page_size", query.ListDrawEntries.GetPageSize(), 0, MaxPageSize)
	case *sunreachv1.ReadRequest_ListDropWinners:
		checkRange(t, "page_size", query.ListDropWinners.GetPageSize(), 0, MaxPageSize)
	case *sunreachv1.ReadRequest_ListDrops:
		checkRange(t, "page_size", query.ListDrops.GetPageSize(), 0, maxDropPageSize)
	case *sunreachv1.ReadRequest_ListPlayerMail:
		checkRange(t, "page_size", query.ListPlayerMail.GetPageSize(), 0, MaxPageSize)
	case *sunreachv1.ReadRequest_ListTradeInvitations:
		checkRange(t, "page_size", query.ListTradeInvitations.GetPageSize(), 0, MaxPageSize)
	case *sunreachv1.ReadRequest_ListPlayerOrders:
		checkRange(t, "page_size", query.ListPlayerOrders.GetPageSize(), 0, MaxPageSize)
	case *sunreachv1.ReadRequest_ListPlayerBids:
		checkRange(t, "page_size", query.ListPlayerBids.GetPageSize(), 0, MaxPageSize)
	}
	return shard, hasShard, t.failure
}

// ValidateIndexQuery returns the failure of a search, price history or leaderboard query, and nil for any other.
func (t *Translator) ValidateIndexQuery(request *sunreachv1.ReadRequest) (failure *Error) {
	switch query := request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_SearchListings:
		_, failure = t.TranslateSearch(query.SearchListings)
	case *sunreachv1.ReadRequest_GetPriceHistory:
		_, failure = t.TranslatePriceQuery(query.GetPriceHistory)
	case *sunreachv1.ReadRequest_GetLeaderboard:
		_, failure = t.TranslateLeaderboardQuery(query.GetLeaderboard)
	}
	return failure
}
