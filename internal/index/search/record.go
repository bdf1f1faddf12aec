// Package search is a node's index of every open listing in the world, and of
// recent sale prices. It is a feed.View, and does no I/O.
package search

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// A payload, be it an entry's changes or a snapshot, is a sequence of items.
// Each is a kind and a length-prefixed body.
const (
	itemListing byte = iota + 1
	itemRemoval
	itemPriceRow
	itemCatalogRevision
)

// MaxDocumentSizeBytes is what an item's length prefix leaves for a listing's document. The index has no lower limit.
const MaxDocumentSizeBytes = math.MaxUint16 - math.MaxUint8

const (
	listingIDSizeBytes = 8
	// listingAssetOffset is behind the ID, the document's offset and the listing's type.
	listingAssetOffset = listingIDSizeBytes + 2
)

// Listing is an open listing: what it is filtered and sorted by, and what a search returns.
type Listing struct {
	ID              uint64
	Asset, Currency catalog.AssetID
	IsAuction       bool
	UnitPrice       int64
	ClosesAt        hlc.Timestamp
	// Document is opaque. It is the listing in the form that clients receive, so
	// that a search copies its results instead of decoding and encoding them.
	Document []byte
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
// Its body begins with the ID, like a removal's, and the offset of the document.
func AppendListing(payload []byte, listing *Listing) []byte {
	payload, bodyOffset := beginItem(payload, itemListing)
	payload = wire.AppendBool(append(binary.LittleEndian.AppendUint64(payload, listing.ID), 0), listing.IsAuction)
	for _, value := range [...]int64{int64(listing.Asset), int64(listing.Currency), listing.UnitPrice, int64(listing.ClosesAt)} {
		payload = binary.AppendUvarint(payload, uint64(value))
	}
	payload[bodyOffset+listingIDSizeBytes] = byte(len(payload) - bodyOffset)
	return finishItem(append(payload, listing.Document...), bodyOffset)
}

// AppendRemoval appends to a payload an item that removes a listing. Its item type, which may be zero, only selects the partition.
func AppendRemoval(payload []byte, listingID uint64, asset catalog.AssetID) []byte {
	payload, bodyOffset := beginItem(payload, itemRemoval)
	return finishItem(binary.AppendUvarint(binary.LittleEndian.AppendUint64(payload, listingID), uint64(asset)), bodyOffset)
}

// decodeListing parses an item's body. Document aliases body.
func decodeListing(body []byte) (Listing, error) {
	decoder := wire.NewDecoder(body)
	listingID, documentOffset := decoder.ReadUint64(), int(decoder.ReadUint8())
	listing := Listing{
		ID:        listingID,
		IsAuction: decoder.ReadBool(),
		Asset:     catalog.AssetID(decoder.ReadUvarint()),
		Currency:  catalog.AssetID(decoder.ReadUvarint()),
		UnitPrice: int64(decoder.ReadUvarint()),
		ClosesAt:  hlc.Timestamp(decoder.ReadUvarint()),
	}
	if decoder.Err() != nil || documentOffset != len(body)-decoder.Len() {
		return Listing{}, fmt.Errorf("listing id=%d: %w", listing.ID, wire.ErrMalformed)
	}
	listing.Document = getDocument(body)
	return listing, nil
}

// getDocument returns the document of a body that decodeListing has accepted.
func getDocument(body []byte) []byte { return body[body[listingIDSizeBytes]:] }

// hasSameHeader reports whether body has the filtered and sorted values of accepted, which decodeListing has accepted.
func hasSameHeader(accepted, body []byte) bool {
	return bytes.HasPrefix(body, accepted[:accepted[listingIDSizeBytes]])
}

// getListingID reads the body of an itemListing or itemRemoval.
func getListingID(body []byte) uint64 { return binary.LittleEndian.Uint64(body) }
