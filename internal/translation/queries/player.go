package queries

import (
	"cmp"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// DefaultInventoryPageSize is the default of GetPlayerRequest.page_size.
	DefaultInventoryPageSize = 1000
	typicalFilterLength      = 8
	defaultPageSize          = 100
	// maxScanCount bounds the records that one page examines. A page that
	// reaches it is short, and has a next_page_token.
	maxScanCount = 10_000
	// maxPageSizeBytes bounds the rows of one list in the same way. A row counts
	// as its texts and rowOverheadBytes.
	maxPageSizeBytes = 128 << 10
	rowOverheadBytes = 16
)

// pageBudget is the room that a page has left.
type pageBudget struct{ rowCount, sizeBytes int }

func newPageBudget(pageSize int) pageBudget { return pageBudget{pageSize, maxPageSizeBytes} }

func (b *pageBudget) isFull() bool { return b.rowCount <= 0 || b.sizeBytes <= 0 }

func (b *pageBudget) addRow(textSizeBytes int) {
	b.rowCount, b.sizeBytes = b.rowCount-1, b.sizeBytes-rowOverheadBytes-textSizeBytes
}

func getTextSize(amount *sunreachv1.Amount) int {
	return len(amount.GetAsset()) + len(amount.GetAttributes())
}

// buildOutdatedCatalogError refuses a read of an asset that the shard lacks. The node that received the read has it.
func buildOutdatedCatalogError(name string) *sunreachv1.ReadResponse {
	return protocol.BuildReadError(command.CodeUnavailable, "the player's shard has not received the catalog update that adds asset %q", name)
}

func (r *Reader) queryPlayer(request *sunreachv1.GetPlayerRequest) *sunreachv1.ReadResponse {
	owner, failure := r.findQueriedPlayer(request.GetPlayer())
	if failure != nil {
		return failure
	}
	position, failure := parsePlayerPosition(request.GetPageToken())
	if failure != nil {
		return failure
	}
	filter := make([]catalog.AssetID, 0, typicalFilterLength)
	for _, name := range request.GetAssets() {
		asset := r.Catalog.FindAsset(name)
		if asset == nil {
			return buildOutdatedCatalogError(name)
		}
		filter = append(filter, asset.ID)
	}
	slices.Sort(filter)
	// One allocation backs the three nested messages.
	storage := new(struct {
		response sunreachv1.ReadResponse
		result   sunreachv1.ReadResponse_Player
		player   sunreachv1.Player
	})
	storage.response.Result, storage.result.Player = &storage.result, &storage.player
	storage.response.ConsistencyToken = r.formatPlayerToken(owner)
	r.fillPlayer(&storage.player, owner, slices.Compact(filter), position, request)
	return &storage.response
}

// encodeInventoryPage puts stacks by asset ID, and then unique items by serial, into encodedRows.
// Both are one key space, because every serial exceeds every asset ID.
func (r *Reader) encodeInventoryPage(owner *holdings.Player, filter []catalog.AssetID, firstKey uint64, pageSize int) (nextKey uint64) {
	r.encodedRows, nextKey = r.encodedRows[:0], endKey
	budget := newPageBudget(pageSize)
	appendAmount := func(amount command.Amount) {
		name := r.Catalog.GetAssetName(amount.Asset)
		r.encodedRows = protocol.AppendAvailable(r.encodedRows, name, &amount)
		budget.addRow(len(name) + len(amount.Attributes))
	}
	r.visitStacks(owner, filter, catalog.AssetID(min(firstKey, math.MaxUint32)), func(asset catalog.AssetID, quantity int64) bool {
		switch {
		case uint64(asset) < firstKey:
		case budget.isFull():
			nextKey = uint64(asset)
		default:
			appendAmount(command.Amount{Asset: asset, Quantity: quantity})
		}
		return nextKey == endKey
	})
	isUnique := func(id catalog.AssetID) bool { return r.Catalog.GetAsset(id).Kind == catalog.KindUnique }
	if nextKey != endKey || r.Holdings.CountIndexedIDs(owner, holdings.IndexSerials) == 0 || len(filter) > 0 && !slices.ContainsFunc(filter, isUnique) {
		return nextKey
	}
	var attributes []byte
	scanCount := 0
	for serial := range r.Holdings.IndexedIDs(owner, holdings.IndexSerials, firstKey) {
		if scanCount++; budget.isFull() || scanCount > maxScanCount {
			return serial
		}
		if _, isSelected := slices.BinarySearch(filter, r.Holdings.GetItemAsset(serial)); isSelected || len(filter) == 0 {
			item := r.Holdings.ReadItem(serial, attributes[:0])
			attributes = item.Attributes
			appendAmount(item)
		} else {
			r.skippedRowCount++
		}
	}
	return endKey
}

// visitStacks visits the stacks in filter or, if it is empty, those from firstAsset on, until visit returns false.
func (r *Reader) visitStacks(owner *holdings.Player, filter []catalog.AssetID, firstAsset catalog.AssetID, visit func(catalog.AssetID, int64) bool) {
	if len(filter) == 0 {
		r.Holdings.VisitStacks(owner, firstAsset, visit)
	}
	for _, asset := range filter {
		if quantity := r.Holdings.GetBalance(owner, asset); quantity > 0 && !visit(asset, quantity) {
			return
		}
	}
}

func (r *Reader) buildHeldAmount(held *holds.Record) *sunreachv1.Amount {
	if held.Quantity == 0 {
		return nil
	}
	return r.getFormatter().buildAmount(command.Amount{Asset: held.Currency, Quantity: held.Quantity})
}

// pageRequest is a request for a page of one of a player's ID sets.
type pageRequest interface {
	GetPlayer() string
	GetPageSize() uint32
	GetPageToken() string
}

// scanPage calls visit for the IDs of one page.
func (r *Reader) scanPage(request pageRequest, index holdings.Index, visit func(id uint64) (sizeBytes int),
) (nextPageToken string, failure *sunreachv1.ReadResponse) {
	owner, failure := r.findQueriedPlayer(request.GetPlayer())
	if failure != nil {
		return "", failure
	}
	firstKey, failure := parsePageToken(request.GetPageToken())
	if failure != nil {
		return "", failure
	}
	budget := newPageBudget(int(cmp.Or(request.GetPageSize(), defaultPageSize)))
	if nextKey := r.scanIndex(owner, index, firstKey, &budget, func(id uint64) { budget.addRow(visit(id)) }); nextKey != endKey {
		return formatPageToken(nextKey), nil
	}
	return "", nil
}

func (r *Reader) queryPlayerListings(request *sunreachv1.ListPlayerListingsRequest) *sunreachv1.ReadResponse {
	page := &sunreachv1.ListingPage{ConsistencyToken: r.formatToken()}
	nextPageToken, failure := r.scanPage(request, holdings.IndexListings, func(id uint64) int {
		image := r.Listings.ReadListing(id)
		built := r.getFormatter().BuildListing(&image)
		page.Listings = append(page.Listings, built)
		return getTextSize(built.GetItem()) + len(built.GetCurrency()) + len(built.GetSeller()) + len(built.GetHighestBidder())
	})
	page.NextPageToken = nextPageToken
	return cmp.Or(failure, &sunreachv1.ReadResponse{
		ConsistencyToken: page.ConsistencyToken, Result: &sunreachv1.ReadResponse_ListingPage{ListingPage: page},
	})
}

func (r *Reader) queryPlayerBids(request *sunreachv1.ListPlayerBidsRequest) *sunreachv1.ReadResponse {
	page := &sunreachv1.BidPage{}
	nextPageToken, failure := r.scanPage(request, holdings.IndexLeadingHolds, func(id uint64) int {
		held := &r.Holds.Find(id).Value
		bid := &sunreachv1.LeadingBid{ListingId: held.Target, Held: r.buildHeldAmount(held)}
		page.Bids = append(page.Bids, bid)
		return getTextSize(bid.GetHeld())
	})
	if failure != nil {
		return failure
	}
	owner, _ := r.findQueriedPlayer(request.GetPlayer()) // scanPage has found the player.
	page.NextPageToken = nextPageToken
	return &sunreachv1.ReadResponse{ConsistencyToken: r.formatPlayerToken(owner), Result: &sunreachv1.ReadResponse_BidPage{BidPage: page}}
}
