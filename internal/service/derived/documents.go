package derived

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// listingEncoder converts a replica's listings to items of the feed. It reads state, so it runs only where the state may be read.
// A listing's document is its encoded sunreachv1.Listing, so it is encoded once per replica and change, instead of once per search result.
type listingEncoder struct {
	state     *economy.State
	documents queries.ListingEncoder
	// changeIndexes is the buffer of appendChanges.
	changeIndexes []int
}

// appendChanges appends the last image of each listing in an entry's changes.
// The index applies an entry in steps, between which a search would see the others.
func (e *listingEncoder) appendChanges(payload []byte, changes []economy.ListingImage) []byte {
	e.changeIndexes = e.changeIndexes[:0]
	for index := range changes {
		e.changeIndexes = append(e.changeIndexes, index)
	}
	slices.SortFunc(e.changeIndexes, func(a, b int) int { return cmp.Or(cmp.Compare(changes[a].ID, changes[b].ID), b-a) })
	for _, index := range slices.CompactFunc(e.changeIndexes, func(a, b int) bool { return changes[a].ID == changes[b].ID }) {
		payload = e.appendListing(payload, &changes[index])
	}
	return payload
}

func (e *listingEncoder) appendListing(payload []byte, listing *economy.ListingImage) []byte {
	if listing.State != economy.ListingOpen {
		return search.AppendRemoval(payload, listing.ID, listing.Asset)
	}
	indexed := search.Listing{
		ID: listing.ID, Asset: listing.Asset, Currency: listing.Currency, IsAuction: listing.IsAuction(),
		UnitPrice: listing.UnitPrice, ClosesAt: listing.ClosesAt, Document: e.documents.Encode(listing, e.state.GetLayout(), e.state.GetCatalog()),
	}
	if indexed.IsAuction {
		indexed.UnitPrice = (max(listing.HighestBid, listing.Auction.StartingBid)-1)/listing.Quantity + 1
	}
	return search.AppendListing(payload, &indexed)
}

// mayHavePlaceholder reports whether document may have a name that
// catalog.Catalog.GetAssetName gave an unknown asset: a length, '#' and a digit.
func mayHavePlaceholder(document []byte) bool {
	const maxPlaceholderSizeBytes = len("#4294967295")
	for offset := 1; offset < len(document)-1; offset++ {
		distance := bytes.IndexByte(document[offset:len(document)-1], '#')
		if distance < 0 {
			break
		}
		if offset += distance; int(document[offset-1]) <= maxPlaceholderSizeBytes && '1' <= document[offset+1] && document[offset+1] <= '9' {
			return true
		}
	}
	return false
}

// resolveAssetNames returns document with the names from assets in place of
// placeholders. A shard publishes those until a late catalog update reaches it,
// and does not publish the listing again unless it changes.
func resolveAssetNames(document []byte, assets *catalog.Catalog) []byte {
	if assets == nil || !mayHavePlaceholder(document) {
		return document
	}
	listing := &sunreachv1.Listing{}
	if listing.UnmarshalVT(document) != nil || listing.Item == nil {
		return document
	}
	for _, name := range []*string{&listing.Currency, &listing.Item.Asset} {
		if digits, isPlaceholder := strings.CutPrefix(*name, "#"); isPlaceholder {
			id, _ := strconv.ParseUint(digits, 10, 32) // GetAssetName has formatted it.
			*name = assets.GetAssetName(catalog.AssetID(id))
		}
	}
	resolved, _ := listing.MarshalVT() // It has no failure case.
	return resolved
}

// The key and the value of a map's element are its fields 1 and 2.
const mapKeyField, mapValueField = 1, 2

var (
	itemField       = grpccodec.GetFieldNumber[*sunreachv1.Listing]("item")
	propertiesField = grpccodec.GetFieldNumber[*sunreachv1.Amount]("properties")
	// itemTag and propertiesTag are the first bytes of those fields.
	itemTag       = protowire.AppendTag(nil, itemField, protowire.BytesType)[0]
	propertiesTag = protowire.AppendTag(nil, propertiesField, protowire.BytesType)[0]
)

// readProperties is the search.PropertyReader of a document.
func readProperties(properties []search.Property, document []byte) []search.Property {
	// Few items have properties, and a search for two bytes is ten times as fast as parsing.
	if start := bytes.IndexByte(document, itemTag); bytes.IndexByte(document[start+1:], propertiesTag) < 0 {
		return properties
	}
	_, remainder, _ := grpccodec.CutField(document, itemField)
	for {
		var element []byte
		if _, element, remainder = grpccodec.CutField(remainder, propertiesField); element == nil {
			return properties
		}
		_, name, valueField := grpccodec.CutField(element, mapKeyField)
		value, _ := protowire.ConsumeVarint(valueField[min(len(valueField), protowire.SizeTag(mapValueField)):])
		properties = append(properties, search.Property{Name: name, Value: int64(value)})
	}
}
