package search

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// AppendSelectedItems appends the listings and removals of payload whose item types pass isSelected. It leaves out the price rows, and keeps the catalog revisions.
// It keeps a removal that names no item type, and whatever is malformed, for the receiver to judge.
func AppendSelectedItems(selected, payload []byte, isSelected func(catalog.AssetID) bool) []byte {
	for decoder := wire.NewDecoder(payload); decoder.Len() > 0; {
		item := payload[len(payload)-decoder.Len():]
		kind, body := readItem(&decoder)
		if asset := findItemAsset(kind, body); kind != itemPriceRow && (asset == 0 || isSelected(asset)) || decoder.Err() != nil {
			selected = append(selected, item[:len(item)-decoder.Len()]...)
		}
	}
	return selected
}

// findItemAsset returns the item type of a listing or a removal, or zero.
func findItemAsset(kind byte, body []byte) catalog.AssetID {
	offset := listingIDSizeBytes
	if kind == itemListing {
		offset = listingAssetOffset
	}
	asset, _ := binary.Uvarint(body[min(offset, len(body)):])
	return catalog.AssetID(asset)
}

// EncodeSelectedSnapshot is AppendSelectedItems of EncodeSnapshot, without a copy of the whole shard.
func (x *Index) EncodeSelectedSnapshot(shard topology.ShardID, isSelected func(catalog.AssetID) bool) []byte {
	contents := x.findShard(shard)
	return x.appendListings(contents.appendCatalogRevision(nil), contents, func(body []byte) bool { return isSelected(findItemAsset(itemListing, body)) })
}
