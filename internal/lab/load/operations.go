package load

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// currency is what every price and balance of a scenario is in.
const currency = "gold"

func newAmounts(asset string, quantity int64) []*sunreachv1.Amount {
	return []*sunreachv1.Amount{{Asset: asset, Quantity: quantity}}
}

func newCreatePlayer() *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreatePlayer{CreatePlayer: &sunreachv1.CreatePlayer{}}}
}

func newMint(reason string, amounts []*sunreachv1.Amount) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Amounts: amounts, Reason: reason}}}
}

func newExchange(reason string, sink, mint []*sunreachv1.Amount) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Exchange{
		Exchange: &sunreachv1.Exchange{Sink: sink, Mint: mint, Reason: reason},
	}}
}

func newTransfer(recipient, asset string, quantity int64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Transfer{
		Transfer: &sunreachv1.Transfer{Recipient: recipient, Amounts: newAmounts(asset, quantity)},
	}}
}

// listingTerms describes a new listing. price is the unit price or the starting bid.
type listingTerms struct {
	item            string
	quantity, price int64
	isAuction       bool
	duration        time.Duration
	// serial selects a unique item.
	serial uint64
}

// getUnitPrice returns the price by which search orders the new listing.
func (t listingTerms) getUnitPrice() int64 {
	if t.isAuction {
		return (t.price + t.quantity - 1) / t.quantity
	}
	return t.price
}

func newCreateListing(terms listingTerms) *sunreachv1.WriteRequest {
	listing := &sunreachv1.CreateListing{
		Item:       &sunreachv1.Amount{Asset: terms.item, Quantity: terms.quantity, Serial: terms.serial},
		Currency:   currency,
		DurationMs: uint64(terms.duration.Milliseconds()),
	}
	if terms.isAuction {
		listing.Auction = &sunreachv1.AuctionTerms{StartingBid: terms.price}
	} else {
		listing.UnitPrice = terms.price
	}
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: listing}}
}

func newCancelListing(listingID uint64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CancelListing{
		CancelListing: &sunreachv1.CancelListing{ListingId: listingID},
	}}
}

func newBuy(listingID uint64, quantity, maxUnitPrice int64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Buy{
		Buy: &sunreachv1.Buy{ListingId: listingID, Quantity: quantity, Currency: currency, MaxUnitPrice: maxUnitPrice},
	}}
}

func newBid(listingID uint64, amount int64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Bid{
		Bid: &sunreachv1.Bid{ListingId: listingID, Currency: currency, Amount: amount},
	}}
}

func newBuyDrop(dropID uint64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: dropID}}}
}

var walletAssets = []string{currency}

func newGetWallet(player string) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{
		GetPlayer: &sunreachv1.GetPlayerRequest{Player: player, Assets: walletAssets},
	}}
}

func newGetInventory(player string, pageSize int, pageToken string) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{
		GetPlayer: &sunreachv1.GetPlayerRequest{Player: player, PageSize: uint32(pageSize), PageToken: pageToken},
	}}
}

func newGetListing(listingID uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: listingID}}}
}

func newGetDrop(dropID uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: dropID}}}
}

func newSearch(query *sunreachv1.SearchListingsRequest) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: query}}
}

func newGetLeaderboard(query *sunreachv1.GetLeaderboardRequest) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetLeaderboard{GetLeaderboard: query}}
}

func newGetPriceHistory(item string) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPriceHistory{
		GetPriceHistory: &sunreachv1.GetPriceHistoryRequest{Asset: item, Currency: currency},
	}}
}

func newListLedger(query *sunreachv1.ListLedgerEntriesRequest) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: query}}
}

func newFreeze(isFrozen bool) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{Frozen: isFrozen}}}
}
