package economy

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var tradeStateNames = map[tradeState]string{tradeOpen: "open", tradeCommitted: "committed", tradeCancelled: "cancelled", tradeExpired: "expired"}

var unsoldEventKinds = map[ListingState]string{ListingCancelled: "cancelled", ListingExpired: "expired"}

// listingStorage backs a listing's messages with one allocation.
type listingStorage struct {
	listing sunreachv1.Listing
	item    sunreachv1.Amount
}

// BuildListing returns the API form of a listing, without its history.
func (f Formatter) BuildListing(image *ListingImage) *sunreachv1.Listing {
	return f.fillListing(new(listingStorage), image)
}

func (f Formatter) fillListing(storage *listingStorage, image *ListingImage) *sunreachv1.Listing {
	response := &storage.listing
	f.fillAmount(&storage.item, command.Amount{Asset: image.Asset, Quantity: image.Quantity, Serial: image.Serial, Attributes: image.Attributes})
	response.ListingId, response.Version, response.State, response.DropId = image.ID, image.Version, sunreachv1.ListingState(image.State), image.DropID
	response.Item, response.Currency, response.UnitPrice = &storage.item, f.Catalog.GetAssetName(image.Currency), image.UnitPrice
	response.Auction, response.HighestBid, response.ClosesAt = buildAuctionTerms(&image.Auction), image.HighestBid, int64(image.ClosesAt)
	if image.DropID == 0 {
		response.Seller = f.Layout.FormatPlayer(image.Seller)
	}
	if image.HighestBid > 0 {
		response.HighestBidder = f.Layout.FormatPlayer(image.HighestBidder)
	}
	return response
}

func buildAuctionTerms(terms *command.AuctionTerms) *sunreachv1.AuctionTerms {
	if terms.StartingBid == 0 {
		return nil
	}
	return &sunreachv1.AuctionTerms{
		StartingBid: terms.StartingBid, MinIncrement: terms.MinIncrement, BuyoutPrice: terms.BuyoutPrice, ReservePrice: terms.ReservePrice,
		ExtensionMs: terms.ExtensionMilliseconds, MaxExtensionMs: terms.MaxExtensionMilliseconds,
	}
}

// readListing returns a copy that later entries do not change.
func (s *State) readListing(source *listingRow) ListingImage {
	image := ListingImage{Listing: source.value.Listing}
	if image.Serial != 0 && image.DropID == 0 {
		image.Attributes = s.readItem(image.Serial).Attributes
	}
	return image
}

func (s *State) queryListing(id uint64) (*sunreachv1.ReadResponse, DiskQuery) {
	formatter, consistencyToken := s.getFormatter(), s.formatToken()
	if source := s.listings.find(id); source != nil {
		s.checkpoint.valueBuffer = s.appendListingReport(s.checkpoint.valueBuffer[:0], source, s.readListing(source).Attributes)
		return formatter.buildListingResponse(id, s.checkpoint.valueBuffer, consistencyToken), nil
	}
	if !s.hasCreatedListing(id) {
		return formatter.buildListingResponse(id, nil, consistencyToken), nil
	}
	if owner := topology.GetObjectShard(id); owner != s.shard { // See PrepareDropLookup.
		return protocol.BuildReadError(command.CodeUnavailable, "listing_id=%d exists, and belongs to shard %s", id, owner), nil
	}
	return s.queryArchive(id, func(report []byte) *sunreachv1.ReadResponse {
		return formatter.buildListingResponse(id, report, consistencyToken)
	})
}

// buildListingResponse takes a nil report if there is no listing.
func (f Formatter) buildListingResponse(id uint64, report []byte, consistencyToken string) *sunreachv1.ReadResponse {
	if report == nil {
		return protocol.BuildReadError(command.CodeListingNotFound, "listing_id=%d does not exist, or closed before the retention", id)
	}
	storage := new(struct {
		listingStorage
		response sunreachv1.ReadResponse
		result   sunreachv1.ReadResponse_Listing
	})
	built, err := f.decodeListingReport(&storage.listingStorage, report)
	if err != nil {
		return protocol.BuildReadError(command.CodeInternal, "listing_id=%d: %v", id, err)
	}
	storage.response.ConsistencyToken, storage.response.Result, storage.result.Listing = consistencyToken, &storage.result, built
	return &storage.response
}

// decodeListingReport reads what appendListingReport wrote.
func (f Formatter) decodeListingReport(storage *listingStorage, report []byte) (*sunreachv1.Listing, error) {
	decoder := wire.NewDecoder(report)
	reportedAt, attributes := int64(decoder.ReadUvarint()), decoder.ReadBytes()
	var value listing
	var eventStorage [maxListingEventCount]listingEvent
	events := eventStorage[:0]
	value.decode(&decoder, func(_ uint64, event listingEvent) { events = append(events, event) })
	built := f.fillListing(storage, &ListingImage{value.Listing, attributes})
	built.History = f.buildListingHistory(&value, built.GetSeller(), events, reportedAt)
	return built, decoder.Err()
}

// buildListingHistory returns the newest event first.
func (f Formatter) buildListingHistory(value *listing, seller string, events []listingEvent, reportedAt int64) []*sunreachv1.ListingEvent {
	count := 1 + len(events)
	unsoldKind := unsoldEventKinds[value.State]
	if unsoldKind != "" {
		count++
	}
	storage, history := make([]sunreachv1.ListingEvent, count), make([]*sunreachv1.ListingEvent, count)
	addEvent := func(kind string, timestamp int64, player string, quantity, price int64) {
		count--
		added := &storage[count]
		added.Kind, added.Timestamp, added.Player, added.Quantity, added.Price, history[count] = kind, timestamp, player, quantity, price, added
	}
	addEvent("created", int64(value.CreatedAt), seller, value.initialQuantity, max(value.UnitPrice, value.Auction.StartingBid))
	for _, event := range events {
		kind := "bid"
		if event.isSale {
			kind = "sold"
		}
		addEvent(kind, int64(event.timestamp), f.Layout.FormatPlayer(event.player), event.quantity, event.price)
	}
	if unsoldKind != "" {
		addEvent(unsoldKind, reportedAt, "", value.Quantity, 0)
	}
	return history
}

func (s *State) queryTrade(id uint64) (*sunreachv1.ReadResponse, DiskQuery) {
	formatter := s.getFormatter()
	buildResponse := func(report []byte) *sunreachv1.ReadResponse {
		if report == nil {
			return protocol.BuildReadError(command.CodeTradeNotFound, "trade_id=%d does not exist, or closed before the retention", id)
		}
		response, err := formatter.decodeTradeReport(id, report)
		if err != nil {
			return protocol.BuildReadError(command.CodeInternal, "trade_id=%d: %v", id, err)
		}
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Trade{Trade: response}}
	}
	if source := s.trades.find(id); source != nil {
		return buildResponse(s.encodeTradeReport(source, tradeOpen)), nil
	}
	if !s.hasAllocated(objectTrade, id) {
		return buildResponse(nil), nil
	}
	return s.queryArchive(id, buildResponse)
}

// decodeTradeReport reads what encodeTradeReport wrote.
func (f Formatter) decodeTradeReport(id uint64, report []byte) (*sunreachv1.Trade, error) {
	decoder := wire.NewDecoder(report)
	state := tradeState(decoder.ReadUint8())
	var value trade
	offers := value.decode(&decoder)
	response := &sunreachv1.Trade{TradeId: id, OfferVersion: value.offerVersion, State: tradeStateNames[state], ExpiresAt: int64(value.expiresAt)}
	for index, side := range value.sides {
		built := &sunreachv1.TradeSide{Player: f.Layout.FormatPlayer(side.player), Confirmed: side.isConfirmed}
		for _, amount := range decodeOffer(offers[index]) {
			built.Amounts = append(built.Amounts, f.buildAmount(amount))
		}
		response.Sides = append(response.Sides, built)
	}
	return response, decoder.Err()
}

// queryDrop returns this shard's view. The server asks the creator and the buckets.
func (s *State) queryDrop(id uint64) *sunreachv1.ReadResponse {
	source := s.drops.byID[id]
	if source == nil {
		return protocol.BuildReadError(command.CodeDropNotFound, "drop_id=%d does not exist", id)
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: s.buildDrop(source)}}
}

func (s *State) buildDrop(source *drop) *sunreachv1.Drop {
	terms := &source.terms
	response := &sunreachv1.Drop{DropId: source.id, Version: source.version, FirstSerial: source.firstSerial, Terms: &sunreachv1.CreateDrop{
		Item: s.catalog.GetAssetName(terms.Item), Currency: s.catalog.GetAssetName(source.currency), Price: source.price,
		StockCount: terms.StockCount, PlayerLimit: terms.PlayerLimit, OpensAt: int64(terms.OpensAt), BucketsPerRegion: terms.BucketsPerRegion,
		AuctionCount: terms.AuctionCount, Auction: buildAuctionTerms(&source.auction), AuctionDurationMs: source.auctionDurationMilliseconds,
	}}
	for index, region := range s.layout {
		response.Terms.RegionWeights = append(response.Terms.RegionWeights, &sunreachv1.RegionWeight{Region: region.Name, Weight: terms.RegionWeights[index]})
	}
	admittedCount, soldCount := source.stock.SumReports()
	// Every term only grows, so a watch sees opening, waiting, rejections and sales as new versions.
	response.SoldCount, response.Version = soldCount, source.version+uint64(admittedCount)+uint64(soldCount)
	if s.clock.Now >= terms.OpensAt {
		response.Version++
	}
	isSoldOut := terms.StockCount > 0 && response.SoldCount == terms.StockCount
	for index, bucket := range source.buckets {
		report := source.stock.GetReport(index)
		response.Version += uint64(report.RejectedCount)
		built := &sunreachv1.DropBucket{
			Region: s.layout[bucket.shard.Region()].Name, Shard: uint32(bucket.shard), AllocatedCount: bucket.allocatedCount, SoldCount: report.SoldCount,
		}
		if !isSoldOut && source.phase != dropCancelled {
			built.AvailableCount, built.WaitingCount = report.AvailableCount, report.CountWaiters()
		}
		response.Buckets = append(response.Buckets, built)
	}
	for copyIndex := range int(terms.AuctionCount) {
		response.AuctionListingIds = append(response.AuctionListingIds, source.getAuctionListingID(s.layout, copyIndex))
	}
	switch {
	case source.phase == dropCancelled:
		response.State = "cancelled"
	case isSoldOut:
		response.State = "sold_out"
	case source.phase == dropClosed:
		response.State = "closed"
	case source.phase == dropPaused:
		response.State = "paused"
	case s.clock.Now < terms.OpensAt:
		response.State = "scheduled"
	default:
		response.State = "open"
	}
	return response
}
