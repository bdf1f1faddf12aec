// Package search is a node's index of every open listing in the world, and of
// recent sale prices. It is a feed.View, and does no I/O.
package search

import (
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/topology"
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

// Listing is an open listing.
type Listing struct {
	ID, Version     uint64
	Asset, Currency catalog.AssetID
	Quantity        int64
	// UnitPrice is zero in an auction.
	UnitPrice int64
	ClosesAt  hlc.Timestamp
	// Seller is meaningless if DropID is set.
	Seller  topology.PlayerID
	DropID  uint64
	Serial  uint64
	Auction command.AuctionTerms
	// HighestBidder is meaningless if HighestBid is zero.
	HighestBid    int64
	HighestBidder topology.PlayerID
	Attributes    []byte
}

// IsAuction reports whether the listing is an auction.
func (l *Listing) IsAuction() bool { return l.Auction.StartingBid > 0 }

// GetSortPrice returns the unit price by which the listing is filtered and
// sorted. For an auction it is the highest or else the starting bid per unit,
// rounded up.
func (l *Listing) GetSortPrice() int64 {
	if !l.IsAuction() {
		return l.UnitPrice
	}
	return (max(l.HighestBid, l.Auction.StartingBid)-1)/l.Quantity + 1
}

func appendUvarints[T ~int64 | ~uint64](buffer []byte, values ...T) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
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

// AppendListing appends to a payload an item that adds or replaces listing.
func AppendListing(payload []byte, listing *Listing) []byte {
	payload, bodyOffset := beginItem(payload, itemListing)
	payload = binary.LittleEndian.AppendUint64(payload, listing.ID)
	payload = appendUvarints(payload, listing.Version, uint64(listing.Asset), uint64(listing.Currency), listing.DropID, listing.Serial)
	payload = appendUvarints(payload, listing.Quantity, listing.UnitPrice, int64(listing.ClosesAt))
	payload = wire.AppendBytes(command.AppendPlayer(payload, listing.Seller), listing.Attributes)
	if listing.IsAuction() {
		payload = appendUvarints(listing.Auction.Append(payload), listing.HighestBid)
		payload = command.AppendPlayer(payload, listing.HighestBidder)
	}
	return finishItem(payload, bodyOffset)
}

// AppendRemoval appends to a payload an item that removes a listing.
func AppendRemoval(payload []byte, listingID uint64) []byte {
	payload, bodyOffset := beginItem(payload, itemRemoval)
	return finishItem(binary.LittleEndian.AppendUint64(payload, listingID), bodyOffset)
}

// decode overwrites the listing with an item's body. Attributes aliases body.
func (l *Listing) decode(body []byte) error {
	decoder := wire.NewDecoder(body)
	*l = Listing{
		ID:         decoder.ReadUint64(),
		Version:    decoder.ReadUvarint(),
		Asset:      catalog.AssetID(decoder.ReadUvarint()),
		Currency:   catalog.AssetID(decoder.ReadUvarint()),
		DropID:     decoder.ReadUvarint(),
		Serial:     decoder.ReadUvarint(),
		Quantity:   int64(decoder.ReadUvarint()),
		UnitPrice:  int64(decoder.ReadUvarint()),
		ClosesAt:   hlc.Timestamp(decoder.ReadUvarint()),
		Seller:     command.ReadPlayer(&decoder),
		Attributes: decoder.ReadBytes(),
	}
	if decoder.Len() > 0 {
		l.Auction.Decode(&decoder)
		l.HighestBid, l.HighestBidder = int64(decoder.ReadUvarint()), command.ReadPlayer(&decoder)
	}
	if decoder.Err() != nil || l.Quantity <= 0 || len(body) > maxListingSizeBytes {
		return fmt.Errorf("listing id=%d: %w", l.ID, wire.ErrMalformed)
	}
	return nil
}
