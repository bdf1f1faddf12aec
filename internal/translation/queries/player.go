package queries

import (
	"cmp"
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
	maxPageSizeBytes = protocol.MaxPageSizeBytes
	rowOverheadBytes = 16
)

// pageBudget is the room that a page has left.
type pageBudget struct{ rowCount, sizeBytes int }

func newPageBudget(pageSize int) pageBudget { return pageBudget{pageSize, maxPageSizeBytes} }

func (b *pageBudget) isFull() bool { return b.rowCount <= 0 || b.sizeBytes <= 0 }

func (b *pageBudget) addRow(textSizeBytes int) {
	b.rowCount, b.sizeBytes = b.rowCount-1, b.sizeBytes-rowOverheadBytes-textSizeBytes
}

// countUnnamedRows returns how many rows without a text fit in a budget that is not full.
func (b *pageBudget) countUnnamedRows() int {
	return min(b.rowCount, (b.sizeBytes-1)/rowOverheadBytes+1)
}

func (b *pageBudget) addUnnamedRows(count int) {
	b.rowCount, b.sizeBytes = b.rowCount-count, b.sizeBytes-count*rowOverheadBytes
}

func getTextSize(amount *sunreachv1.Amount) int {
	sizeBytes := len(amount.GetAsset()) + len(amount.GetAttributes())
	for name := range amount.GetProperties() {
		sizeBytes += rowOverheadBytes + len(name)
	}
	return sizeBytes
}

// buildOutdatedCatalogError refuses a read of an asset that the shard lacks. The node that received the read has it.
func buildOutdatedCatalogError(name string) *sunreachv1.ReadResponse {
	return protocol.BuildReadError(command.CodeUnavailable, "the player's shard has not received the catalog update that adds asset %q", name)
}

// playerStorage backs the nested messages of a response with one allocation.
type playerStorage struct {
	response sunreachv1.ReadResponse
	result   sunreachv1.ReadResponse_Player
	player   sunreachv1.Player
}

type listingPageStorage struct {
	response sunreachv1.ReadResponse
	result   sunreachv1.ReadResponse_ListingPage
	page     sunreachv1.ListingPage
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
	storage := r.arena.newPlayer()
	storage.response.Result, storage.result.Player = &storage.result, &storage.player
	storage.response.ConsistencyToken = r.formatPlayerToken(owner)
	r.fillPlayer(&storage.player, owner, slices.Compact(filter), position, request)
	return &storage.response
}

func (r *Reader) buildHeldAmount(held *holds.Record) *sunreachv1.Amount {
	if held.Quantity == 0 {
		return nil
	}
	return r.getTemporaryFormatter().buildAmount(command.Amount{Asset: held.Currency, Quantity: held.Quantity})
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
	storage := r.arena.newListingPage()
	page := &storage.page
	nextPageToken, failure := r.scanPage(request, holdings.IndexListings, func(id uint64) int {
		image := r.Listings.ReadListing(id)
		built := r.getTemporaryFormatter().BuildListing(&image)
		page.Listings = r.arena.appendListing(page.Listings, built)
		return getTextSize(built.GetItem()) + len(built.GetCurrency()) + len(built.GetSeller()) + len(built.GetHighestBidder())
	})
	page.NextPageToken, page.ConsistencyToken = nextPageToken, r.formatToken()
	storage.response.ConsistencyToken, storage.response.Result, storage.result.ListingPage = page.ConsistencyToken, &storage.result, page
	return cmp.Or(failure, &storage.response)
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
