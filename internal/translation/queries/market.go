package queries

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/orderbook"
	"github.com/sulvane/sunreach/internal/economy/records"
	"github.com/sulvane/sunreach/internal/economy/trade"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var tradeStateNames = map[trade.State]string{
	trade.StateOpen: "open", trade.StateCommitted: "committed", trade.StateCancelled: "cancelled", trade.StateExpired: "expired",
}

var unsoldEventKinds = map[market.State]string{market.StateCancelled: "cancelled", market.StateExpired: "expired"}

// listingStorage backs a listing's messages with one allocation.
type listingStorage struct {
	listing      sunreachv1.Listing
	item         sunreachv1.Amount
	auction      sunreachv1.AuctionTerms
	isReserveMet bool
}

type listingResponseStorage struct {
	listingStorage
	response sunreachv1.ReadResponse
	result   sunreachv1.ReadResponse_Listing
}

// BuildListing returns the API form of a listing, without its history.
func (f Formatter) BuildListing(image *market.Image) *sunreachv1.Listing {
	return f.fillListing(f.arena.newListing(), image)
}

func (f Formatter) fillListing(storage *listingStorage, image *market.Image) *sunreachv1.Listing {
	response := &storage.listing
	f.fillAmount(&storage.item, command.Amount{Asset: image.Asset, Quantity: image.Quantity, Serial: image.Serial, Attributes: image.Attributes})
	response.ListingId, response.Version, response.State, response.DropId = image.ID, image.Version, sunreachv1.ListingState(image.State), image.DropID
	response.Item, response.Currency, response.UnitPrice = &storage.item, f.Catalog.GetAssetName(image.Currency), image.UnitPrice
	response.HighestBid, response.ClosesAt = image.HighestBid, int64(image.ClosesAt)
	if image.Auction.StartingBid != 0 {
		response.Auction = fillAuctionTerms(&storage.auction, &image.Auction)
	}
	if image.DropID == 0 {
		response.Seller = f.formatPlayer(image.Seller)
	}
	if image.Auction.ReservePrice > 0 {
		storage.isReserveMet, response.ReserveMet = image.HighestBid >= image.Auction.ReservePrice, &storage.isReserveMet
	}
	if image.HighestBid > 0 {
		response.HighestBidder = f.formatPlayer(image.HighestBidder)
	}
	return response
}

func buildAuctionTerms(terms *command.AuctionTerms) *sunreachv1.AuctionTerms {
	if terms.StartingBid == 0 {
		return nil
	}
	return fillAuctionTerms(new(sunreachv1.AuctionTerms), terms)
}

func fillAuctionTerms(target *sunreachv1.AuctionTerms, terms *command.AuctionTerms) *sunreachv1.AuctionTerms {
	target.StartingBid, target.MinIncrement, target.BuyoutPrice, target.ReservePrice = terms.StartingBid, terms.MinIncrement, terms.BuyoutPrice, terms.ReservePrice
	target.ExtensionMs, target.MaxExtensionMs = terms.ExtensionMilliseconds, terms.MaxExtensionMilliseconds
	return target
}

func (r *Reader) queryListing(id uint64) (*sunreachv1.ReadResponse, DiskQuery) {
	if objectid.IsDropAuction(id) && r.Drops.Auctions.IsHidden(id) {
		return r.queryHiddenAuction(id)
	}
	if objectid.IsDropAuction(id) && !r.Drops.Auctions.HasAuction(id) {
		if refusal := r.checkVisibility(id); refusal != nil {
			return refusal, nil
		}
	}
	if report := r.Listings.EncodeReport(id); report != nil {
		return r.getTemporaryFormatter().buildListingResponse(id, report, r.formatToken()), nil
	}
	if !r.Listings.HasCreated(id) {
		return r.delayLikeArchive(id, r.getFormatter().buildListingResponse(id, nil, ""))
	}
	if owner := r.Shards.GetObjectShard(id); owner != r.Shard { // See PrepareDropLookup.
		return protocol.BuildReadError(command.CodeUnavailable, "listing_id=%d exists, and belongs to shard %s", id, owner), nil
	}
	if report := r.findArchived(id); report != nil {
		return r.getTemporaryFormatter().buildListingResponse(id, omitUnusedRecord(report), r.formatToken()), nil
	}
	formatter, consistencyToken := r.getFormatter(), strings.Clone(r.formatToken())
	return r.queryArchive(id, func(report []byte) *sunreachv1.ReadResponse {
		return formatter.buildListingResponse(id, report, consistencyToken)
	})
}

// queryHiddenAuction answers as for an unused ID, unless the auction accepted a bid
// before its shard learned of a postponement, close or cancellation.
func (r *Reader) queryHiddenAuction(id uint64) (*sunreachv1.ReadResponse, DiskQuery) {
	formatter, consistencyToken := r.getFormatter(), r.formatToken()
	buildResponse := func(report []byte) *sunreachv1.ReadResponse {
		if response := formatter.buildListingResponse(id, report, consistencyToken); response.GetError() != nil || hasBidHistory(response.GetListing()) {
			return response
		}
		return formatter.buildListingResponse(id, nil, consistencyToken)
	}
	if refusal := r.checkVisibility(id); refusal != nil {
		return refusal, nil
	}
	if r.Shards.GetObjectShard(id) != r.Shard {
		return r.delayLikeArchive(id, buildResponse(nil))
	}
	if report := r.Listings.EncodeReport(id); report != nil {
		return r.delayLikeArchive(id, buildResponse(report))
	}
	return r.queryHiddenArchive(id, buildResponse)
}

// delayLikeArchive returns response after a failed lookup in the archive if id may name a drop's auction.
// A hidden auction that has ended needs that lookup, and must not take longer than an open one or an unused ID.
func (r *Reader) delayLikeArchive(id uint64, response *sunreachv1.ReadResponse) (*sunreachv1.ReadResponse, DiskQuery) {
	if !objectid.IsDropAuction(id) {
		return response, nil
	}
	return r.queryHiddenArchive(unusedObjectID, func([]byte) *sunreachv1.ReadResponse { return response })
}

// hasBidHistory also counts a refunded bid and a buyout.
func hasBidHistory(listing *sunreachv1.Listing) bool {
	return slices.ContainsFunc(listing.GetHistory(), func(event *sunreachv1.ListingEvent) bool {
		return event.GetKind() == "bid" || event.GetKind() == "sold"
	})
}

// buildListingResponse takes a nil report if there is no listing.
func (f Formatter) buildListingResponse(id uint64, report []byte, consistencyToken string) *sunreachv1.ReadResponse {
	if report == nil {
		return protocol.BuildReadError(command.CodeListingNotFound, "listing_id=%d does not exist, or closed before the retention", id)
	}
	storage := f.arena.newListingResponse()
	built, err := f.decodeListingReport(&storage.listingStorage, report)
	if err != nil {
		return protocol.BuildReadError(command.CodeInternal, "listing_id=%d: %v", id, err)
	}
	storage.response.ConsistencyToken, storage.response.Result, storage.result.Listing = consistencyToken, &storage.result, built
	return &storage.response
}

// decodeListingReport reads an encoded market.Report.
func (f Formatter) decodeListingReport(storage *listingStorage, encoded []byte) (*sunreachv1.Listing, error) {
	var report market.Report
	err := report.Decode(encoded)
	built := f.fillListing(storage, &report.Image)
	built.History, built.Suspended = f.buildListingHistory(&report, built.GetSeller()), report.IsSuspended
	return built, err
}

// buildListingHistory returns the newest event first.
func (f Formatter) buildListingHistory(report *market.Report, seller string) []*sunreachv1.ListingEvent {
	count := 1 + len(report.ListEvents())
	unsoldKind := unsoldEventKinds[report.State]
	if unsoldKind != "" {
		count++
	}
	history := f.arena.newEvents(count)
	addEvent := func(kind string, timestamp int64, player string, quantity, price int64) {
		count--
		added := history[count]
		added.Kind, added.Timestamp, added.Player, added.Quantity, added.Price = kind, timestamp, player, quantity, price
	}
	addEvent("created", int64(report.CreatedAt), seller, report.InitialQuantity, max(report.UnitPrice, report.Auction.StartingBid))
	for _, event := range report.ListEvents() {
		kind := "bid"
		if event.IsSale {
			kind = "sold"
		}
		addEvent(kind, int64(event.Timestamp), f.formatPlayer(event.Player), event.Quantity, event.Price)
	}
	if unsoldKind != "" {
		addEvent(unsoldKind, int64(report.ReportedAt), "", report.Quantity, 0)
	}
	return history
}

func (r *Reader) queryTrade(id uint64) (*sunreachv1.ReadResponse, DiskQuery) {
	formatter := r.getFormatter()
	buildResponse := func(report []byte) *sunreachv1.ReadResponse {
		if report == nil || orderbook.IsArchivedOrder(report) {
			return protocol.BuildReadError(command.CodeTradeNotFound, "trade_id=%d does not exist, or closed before the retention", id)
		}
		response, err := formatter.decodeTradeReport(id, report)
		if err != nil {
			return protocol.BuildReadError(command.CodeInternal, "trade_id=%d: %v", id, err)
		}
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Trade{Trade: response}}
	}
	if report := r.Trades.EncodeReport(id); report != nil {
		return buildResponse(report), nil
	}
	if !r.Trades.HasCreated(id) {
		return buildResponse(nil), nil
	}
	return r.queryArchive(id, buildResponse)
}

// decodeTradeReport reads an encoded trade.Report.
func (f Formatter) decodeTradeReport(id uint64, encoded []byte) (*sunreachv1.Trade, error) {
	var report trade.Report
	err := report.Decode(encoded)
	response := &sunreachv1.Trade{TradeId: id, OfferVersion: report.OfferVersion, State: tradeStateNames[report.State], ExpiresAt: int64(report.ExpiresAt)}
	for _, side := range report.Sides {
		built := &sunreachv1.TradeSide{Player: f.formatPlayer(side.Player), Confirmed: side.IsConfirmed}
		for _, amount := range side.Offer {
			built.Amounts = append(built.Amounts, f.buildAmount(amount))
		}
		response.Sides = append(response.Sides, built)
	}
	return response, err
}

// VisitListingsAndTrades visits the open listings and trades, and the closed ones
// that store has in kv.SpaceHistory. The state must have been loaded from store,
// and have applied no entry since.
func (r *Reader) VisitListingsAndTrades(store kv.Reader, visitListing func(*sunreachv1.Listing), visitTrade func(*sunreachv1.Trade)) error {
	formatter := r.getFormatter()
	visitReport := func(id uint64, report []byte) error {
		if objectid.GetKind(id) == objectid.Trade {
			if orderbook.IsArchivedOrder(report) {
				return nil
			}
			decoded, err := formatter.decodeTradeReport(id, report)
			visitTrade(decoded)
			return err
		}
		decoded, err := formatter.decodeListingReport(new(listingStorage), report)
		visitListing(decoded)
		return err
	}
	var err error
	for id := range r.Listings.OpenIDs {
		err = errors.Join(err, visitReport(id, r.Listings.EncodeReport(id)))
	}
	for id := range r.Trades.OpenIDs {
		err = errors.Join(err, visitReport(id, r.Trades.EncodeReport(id)))
	}
	return errors.Join(err, kv.ScanPrefix(store, records.ArchivePrefix, func(id, report []byte) error {
		if apply.IsUnusedRecord(report) {
			return nil
		}
		return visitReport(binary.BigEndian.Uint64(id), report)
	}))
}
