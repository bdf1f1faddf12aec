// Package search is a node's index of every open listing in the world, and of
// recent sale prices. It is a feed.View, and does no I/O.
package search

import (
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/wire"
)

// A payload, be it an entry's changes or a snapshot, is a sequence of items.
// Each is a kind and a length-prefixed body.
const (
	itemListing byte = iota + 1
	itemRemoval
	itemPriceRow
)

// maxListingSizeBytes bounds the body of an itemListing.
const maxListingSizeBytes = command.MaxAttributesSizeBytes + 256

// Listing is the form in which the index stores and returns listings.
type Listing = economy.ListingImage

// getSortPrice returns the unit price by which listing is filtered and sorted.
// For an auction it is the highest or else the starting bid per unit, rounded up.
func getSortPrice(listing *Listing) int64 {
	if !listing.IsAuction() {
		return listing.UnitPrice
	}
	return (max(listing.HighestBid, listing.Auction.StartingBid)-1)/listing.Quantity + 1
}

// beginItem appends an item's header and returns the offset of its body.
func beginItem(buffer []byte, kind byte) ([]byte, int) {
	return append(buffer, kind, 0, 0), len(buffer) + 3
}

func finishItem(buffer []byte, bodyOffset int) []byte {
	binary.LittleEndian.PutUint16(buffer[bodyOffset-2:], uint16(len(buffer)-bodyOffset))
	return buffer
}

func readItem(decoder *wire.Decoder) (kind byte, body []byte) {
	header := decoder.ReadFixed(3)
	if header == nil {
		return 0, nil
	}
	return header[0], decoder.ReadFixed(int(binary.LittleEndian.Uint16(header[1:])))
}

// AppendListing appends to a payload an item that adds or replaces listing, or
// removes it if it is closed.
func AppendListing(payload []byte, listing *Listing) []byte {
	if listing.State != economy.ListingOpen {
		return appendRemoval(payload, listing.ID)
	}
	payload, bodyOffset := beginItem(payload, itemListing)
	return finishItem(append(listing.Append(payload), listing.Attributes...), bodyOffset)
}

func appendRemoval(payload []byte, listingID uint64) []byte {
	payload, bodyOffset := beginItem(payload, itemRemoval)
	return finishItem(binary.LittleEndian.AppendUint64(payload, listingID), bodyOffset)
}

// decodeListing overwrites listing with an item's body. Attributes aliases body.
func decodeListing(body []byte, listing *Listing) error {
	decoder := wire.NewDecoder(body)
	listing.Decode(&decoder)
	listing.Attributes = decoder.ReadFixed(decoder.Len())
	if decoder.Err() != nil || listing.Quantity <= 0 || len(body) > maxListingSizeBytes {
		return fmt.Errorf("listing id=%d: %w", listing.ID, wire.ErrMalformed)
	}
	return nil
}
