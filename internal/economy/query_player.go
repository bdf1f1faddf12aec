package economy

import (
	"cmp"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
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
	// amountSlabLength is the most amounts that one allocation backs.
	amountSlabLength = 256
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

func (s *State) queryPlayer(request *sunreachv1.GetPlayerRequest) *sunreachv1.ReadResponse {
	owner, failure := s.findQueriedPlayer(request.GetPlayer())
	if failure != nil {
		return failure
	}
	firstKey, failure := parsePageToken(request.GetPageToken())
	if failure != nil {
		return failure
	}
	filter := make([]catalog.AssetID, 0, typicalFilterLength)
	for _, name := range request.GetAssets() {
		asset := s.catalog.FindAsset(name)
		if asset == nil {
			return protocol.BuildReadError(command.CodeUnknownAsset, "assets has %q, which is not in the catalog", name)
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
	s.fillPlayer(&storage.player, owner, slices.Compact(filter), firstKey, int(cmp.Or(request.GetPageSize(), DefaultInventoryPageSize)))
	return &storage.response
}

func (s *State) fillPlayer(response *sunreachv1.Player, owner *playerRow, filter []catalog.AssetID, firstKey uint64, pageSize int) {
	value, extension := &owner.value, s.getExtension(&owner.value)
	response.Player = s.layout.FormatPlayer(s.getPlayerID(owner.key))
	response.Version, response.Frozen, response.LeaseEpoch = value.version, value.isFrozen, value.leaseEpoch
	response.Held = s.buildSums(extension.held, &pageBudget{math.MaxInt, math.MaxInt})
	response.Available, response.NextPageToken = s.buildInventoryPage(value, filter, firstKey, pageSize)
	response.Claimable = s.buildClaimable(extension, newPageBudget(pageSize))
	if len(filter) == 0 {
		response.PendingRequests = s.buildPendingRequests(extension, min(pageSize, defaultPageSize))
	}
}

func (s *State) buildClaimable(owner *playerExtension, budget pageBudget) []*sunreachv1.Amount {
	amounts := s.buildSums(owner.claimableStacks, &budget)
	for serial := range s.idSets.All(owner.claimableSerials) {
		if budget.isFull() {
			break
		}
		amount := s.getFormatter().buildAmount(s.readItem(serial))
		amounts = append(amounts, amount)
		budget.addRow(getTextSize(amount))
	}
	return amounts
}

func (s *State) buildPendingRequests(owner *playerExtension, maxCount int) []*sunreachv1.PendingRequest {
	// One allocation backs all requests.
	storage := make([]sunreachv1.PendingRequest, min(owner.pendingHoldIDs.Len(), maxCount))
	requests := make([]*sunreachv1.PendingRequest, 0, len(storage))
	for holdID := range s.idSets.All(owner.pendingHoldIDs) {
		if len(requests) == len(storage) {
			break
		}
		held, request := &s.holds.find(holdID).value, &storage[len(requests)]
		request.Operation, request.TargetId, request.Held = held.operation.String(), held.target, s.buildHeldAmount(held)
		request.Timestamp, request.OwnerShard = int64(held.createdAt), uint32(held.decider)
		request.OwnerRegion, requests = s.layout[held.decider.Region()].Name, append(requests, request)
	}
	return requests
}

// buildInventoryPage lists stacks by asset ID, and then unique items by serial.
// Both are one key space, because every serial exceeds every asset ID.
func (s *State) buildInventoryPage(owner *player, filter []catalog.AssetID, firstKey uint64, pageSize int) ([]*sunreachv1.Amount, string) {
	capacity := owner.stacks.Len() + owner.serials.Len()
	hasUniqueTypes := len(filter) == 0 ||
		slices.ContainsFunc(filter, func(id catalog.AssetID) bool { return s.catalog.GetAsset(id).Kind == catalog.KindUnique })
	if !hasUniqueTypes {
		capacity = len(filter)
	}
	capacity, budget := min(capacity, pageSize), newPageBudget(pageSize)
	var slab []sunreachv1.Amount
	page := make([]*sunreachv1.Amount, 0, min(capacity, amountSlabLength))
	appendAmount := func(source command.Amount) {
		if len(slab) == 0 {
			slab = make([]sunreachv1.Amount, min(capacity-len(page), amountSlabLength))
		}
		s.getFormatter().fillAmount(&slab[0], source)
		budget.addRow(getTextSize(&slab[0]))
		page, slab = append(page, &slab[0]), slab[1:]
	}
	var nextPageToken string
	s.visitStacks(owner, filter, catalog.AssetID(min(firstKey, math.MaxUint32)), func(asset catalog.AssetID, quantity *packedQuantity) bool {
		switch {
		case uint64(asset) < firstKey:
		case budget.isFull():
			nextPageToken = formatPageToken(uint64(asset))
		default:
			appendAmount(command.Amount{Asset: asset, Quantity: s.quantities.unpack(quantity)})
		}
		return nextPageToken == ""
	})
	if nextPageToken != "" || !hasUniqueTypes || owner.serials.Len() == 0 {
		return page, nextPageToken
	}
	var attributes []byte
	scanCount := 0
	for serial := range s.idSets.AllFrom(owner.serials, firstKey) {
		if scanCount++; budget.isFull() || scanCount > maxScanCount {
			return page, formatPageToken(serial)
		}
		stored := &s.items.find(serial).value
		if _, isSelected := slices.BinarySearch(filter, stored.asset); isSelected || len(filter) == 0 {
			attributes = s.blobs.appendContents(attributes[:0], stored.attributes)
			appendAmount(command.Amount{Asset: stored.asset, Quantity: 1, Serial: serial, Attributes: attributes})
		} else {
			s.skippedRowCount++
		}
	}
	return page, ""
}

// visitStacks visits the stacks in filter or, if it is empty, those from firstAsset on, until visit returns false.
func (s *State) visitStacks(owner *player, filter []catalog.AssetID, firstAsset catalog.AssetID, visit func(catalog.AssetID, *packedQuantity) bool) {
	if len(filter) == 0 {
		s.stacks.AllFrom(owner.stacks, firstAsset)(visit)
	}
	for _, asset := range filter {
		if quantity := s.stacks.Get(owner.stacks, asset); quantity != nil && !visit(asset, quantity) {
			return
		}
	}
}

func (s *State) buildSums(sums flat.Vector, budget *pageBudget) (amounts []*sunreachv1.Amount) {
	if sums.Len() == 0 {
		return nil
	}
	for asset, sum := range s.sums.All(sums) {
		for quantity := range sum.portions {
			if budget.isFull() {
				return amounts
			}
			amount := s.getFormatter().buildAmount(command.Amount{Asset: asset, Quantity: quantity})
			amounts = append(amounts, amount)
			budget.addRow(getTextSize(amount))
		}
	}
	return amounts
}

func (s *State) buildHeldAmount(held *hold) *sunreachv1.Amount {
	if held.quantity == 0 {
		return nil
	}
	return s.getFormatter().buildAmount(command.Amount{Asset: held.currency, Quantity: held.quantity})
}

// pageRequest is a request for a page of one of a player's ID sets.
type pageRequest interface {
	GetPlayer() string
	GetPageSize() uint32
	GetPageToken() string
}

// scanPage calls visit for the IDs of one page.
func (s *State) scanPage(request pageRequest, getIDs func(*playerExtension) flat.Vector, visit func(id uint64) (sizeBytes int),
) (nextPageToken string, failure *sunreachv1.ReadResponse) {
	owner, failure := s.findQueriedPlayer(request.GetPlayer())
	if failure != nil {
		return "", failure
	}
	firstKey, failure := parsePageToken(request.GetPageToken())
	if failure != nil {
		return "", failure
	}
	budget := newPageBudget(int(cmp.Or(request.GetPageSize(), defaultPageSize)))
	for id := range s.idSets.AllFrom(getIDs(s.getExtension(&owner.value)), firstKey) {
		if budget.isFull() {
			return formatPageToken(id), nil
		}
		budget.addRow(visit(id))
	}
	return "", nil
}

func (s *State) queryPlayerListings(request *sunreachv1.ListPlayerListingsRequest) *sunreachv1.ReadResponse {
	page := &sunreachv1.ListingPage{ConsistencyToken: s.formatToken()}
	nextPageToken, failure := s.scanPage(request, func(owner *playerExtension) flat.Vector { return owner.listingIDs }, func(id uint64) int {
		image := s.readListing(s.listings.find(id))
		built := s.getFormatter().BuildListing(&image)
		page.Listings = append(page.Listings, built)
		return getTextSize(built.GetItem()) + len(built.GetCurrency()) + len(built.GetSeller()) + len(built.GetHighestBidder())
	})
	page.NextPageToken = nextPageToken
	return cmp.Or(failure, &sunreachv1.ReadResponse{
		ConsistencyToken: page.ConsistencyToken, Result: &sunreachv1.ReadResponse_ListingPage{ListingPage: page},
	})
}

func (s *State) queryPlayerBids(request *sunreachv1.ListPlayerBidsRequest) *sunreachv1.ReadResponse {
	page := &sunreachv1.BidPage{}
	nextPageToken, failure := s.scanPage(request, func(owner *playerExtension) flat.Vector { return owner.leadingHoldIDs }, func(id uint64) int {
		held := &s.holds.find(id).value
		bid := &sunreachv1.LeadingBid{ListingId: held.target, Held: s.buildHeldAmount(held)}
		page.Bids = append(page.Bids, bid)
		return getTextSize(bid.GetHeld())
	})
	page.NextPageToken = nextPageToken
	return cmp.Or(failure, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_BidPage{BidPage: page}})
}
