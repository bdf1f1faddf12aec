package command

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/topology"
	"github.com/sulvane/sunreach/internal/wire"
)

// Result is the answer to one command. For codes other than CodeOK, the list of
// codes says what Reference, Value, Asset and Region mean.
type Result struct {
	// Version is the player's version after the write.
	Version uint64
	// Timestamp is that of the deciding shard's entry.
	Timestamp hlc.Timestamp
	// Reference is, with CodeOK, the ID that create_listing, create_drop or
	// open_trade created; the epoch of acquire_lease; the offer version after
	// offer_trade; or the serial that was bought or first minted.
	Reference uint64
	// Value is, with CodeOK, the price charged by buy, buy_drop or a buyout, or
	// the deposit charged by create_listing.
	Value     int64
	Asset     catalog.AssetID
	Code      Code
	Operation Operation
	// Region is the deciding shard's region, or the unreachable one.
	Region topology.RegionID
}

// Append appends the result's encoding to buffer.
func (r *Result) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(r.Code), byte(r.Operation), byte(r.Region))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.Timestamp))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, r.Version), r.Reference)
	return binary.AppendUvarint(binary.AppendVarint(buffer, r.Value), uint64(r.Asset))
}

// Decode reads a value written by Append.
func (r *Result) Decode(decoder *wire.Decoder) {
	r.Code, r.Operation, r.Region = Code(decoder.ReadUint8()), Operation(decoder.ReadUint8()), topology.RegionID(decoder.ReadUint8())
	r.Timestamp = hlc.Timestamp(decoder.ReadUint64())
	r.Version, r.Reference = decoder.ReadUvarint(), decoder.ReadUvarint()
	r.Value, r.Asset = decoder.ReadVarint(), catalog.AssetID(decoder.ReadUvarint())
}
