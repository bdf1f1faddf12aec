package queries

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// ListingEncoder encodes one listing at a time, without allocating. The zero value is ready to use.
type ListingEncoder struct {
	arena   arena
	encoded []byte
}

// Encode returns the encoding of Formatter.BuildListing, which is valid until the next call.
func (e *ListingEncoder) Encode(image *market.Image, layout topology.Layout, assets *catalog.Catalog) []byte {
	e.arena.reset()
	e.encoded = grpccodec.AppendMessage(e.encoded[:0], Formatter{Layout: layout, Catalog: assets, arena: &e.arena}.BuildListing(image))
	return e.encoded
}
