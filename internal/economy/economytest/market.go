package economytest

import (
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// ListOre mints and lists ore for a minute. terms is a unit_price or an auction.
func (w *World) ListOre(seller string, quantity int64, terms string) uint64 {
	w.T.Helper()
	w.MintAsset(seller, "ore", quantity)
	return w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: %d} currency: 'gold' duration_ms: 60000 %s}", quantity, terms).Reference
}

// GetExtension returns how long after initialDeadline a listing closes, rounded to milliseconds.
func (w *World) GetExtension(listingID uint64, initialDeadline hlc.Timestamp) time.Duration {
	return hlc.Timestamp(w.GetListing(listingID).GetClosesAt()).Sub(initialDeadline).Round(time.Millisecond)
}

// CheckExtension returns an error unless auction closes expected after closesAt.
func (w *World) CheckExtension(auction uint64, closesAt hlc.Timestamp, expected time.Duration) error {
	if actual := hlc.Timestamp(w.GetListing(auction).GetClosesAt()).Sub(closesAt).Round(time.Millisecond); actual != expected {
		return fmt.Errorf("extension=%v, expected %v", actual, expected)
	}
	return nil
}

const (
	// FiveOre is the amount of ListOreFormat.
	FiveOre = "{asset: 'ore' quantity: 5}"
	// ListOreFormat takes a unit_price or an auction.
	ListOreFormat = "create_listing {item " + FiveOre + " currency: 'gold' duration_ms: 60000 %s}"
	// OpenTradeFormat takes a counterparty and the amounts that are offered.
	OpenTradeFormat = "open_trade {counterparty: %q duration_ms: 60000 %s}"
	// BuyOreFormat takes the ID of a listing of ListOreFormat.
	BuyOreFormat = "buy {listing_id: %d quantity: 5 currency: 'gold' max_unit_price: 8}"
	// BidFortyFormat takes a listing's ID.
	BidFortyFormat = "bid {listing_id: %d currency: 'gold' amount: 40}"
)
