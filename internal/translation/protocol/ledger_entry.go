package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// The field numbers of a LedgerEntry.
const (
	entryFieldID protowire.Number = iota + 1
	entryFieldTimestamp
	entryFieldPlayer
	entryFieldVersion
	entryFieldKind
	entryFieldHolding
	entryFieldAsset
	entryFieldQuantity
	entryFieldSerial
	entryFieldBalance
	entryFieldReason
	entryFieldService
	entryFieldCounterparty
	entryFieldReferenceID
	entryFieldCorrectedEntryID
	entryFieldMayPrecedeStart
	entryFieldHasOperatorReason
	entryFieldItem
	entryFieldMintedItem
	entryFieldFill
	entryFieldExternalReference
)

// TypicalLedgerEntrySizeBytes is about the encoding of a LedgerEntry.
const TypicalLedgerEntrySizeBytes = 112

// LedgerEncoder encodes the entries of a shard as LedgerEntry messages. Each write has about two entries, which a
// stream and a page both send, and building a message to marshal takes three times as long.
type LedgerEncoder struct {
	Shard   topology.ShardID
	Layout  topology.Layout
	Catalog *catalog.Catalog
}

// BuildLedgerEntry returns the API form of an entry of shard.
func BuildLedgerEntry(entry *ledger.Entry, shard topology.ShardID, layout topology.Layout, assets *catalog.Catalog) *sunreachv1.LedgerEntry {
	encoder, result := LedgerEncoder{shard, layout, assets}, new(sunreachv1.LedgerEntry)
	if err := result.UnmarshalVT(encoder.appendFields(make([]byte, 0, 2*TypicalLedgerEntrySizeBytes), entry, false)); err != nil {
		panic(fmt.Sprintf("protocol: the encoding of the ledger entry with sequence=%d is malformed: %v", entry.Sequence, err))
	}
	return result
}

// AppendEntry appends entry as a field of an encoded message.
func (e *LedgerEncoder) AppendEntry(message []byte, field protowire.Number, entry *ledger.Entry, mayPrecedeStart bool) []byte {
	message = beginNestedField(message, field)
	return endNestedField(e.appendFields(message, entry, mayPrecedeStart), len(message))
}

func (e *LedgerEncoder) appendFields(buffer []byte, entry *ledger.Entry, mayPrecedeStart bool) []byte {
	assetName := e.Catalog.GetAssetName(catalog.AssetID(entry.Asset))
	buffer = appendNumberField(buffer, entryFieldID, topology.NewObjectID(e.Shard, entry.Sequence))
	buffer = appendNumberField(buffer, entryFieldTimestamp, uint64(entry.Timestamp))
	buffer = e.appendPlayer(buffer, entryFieldPlayer, topology.PlayerID{Region: e.Shard.Region(), Account: entry.Account})
	buffer = appendNumberField(buffer, entryFieldVersion, entry.Version)
	buffer = appendTextField(buffer, entryFieldKind, entry.Kind.String())
	buffer = appendTextField(buffer, entryFieldHolding, entry.Holding.String())
	buffer = appendTextField(buffer, entryFieldAsset, assetName)
	buffer = appendNumberField(buffer, entryFieldQuantity, uint64(entry.Amount))
	buffer = appendNumberField(buffer, entryFieldSerial, entry.Serial)
	buffer = appendNumberField(buffer, entryFieldBalance, uint64(entry.Balance))
	buffer = appendTextField(buffer, entryFieldReason, entry.Reason)
	buffer = appendTextField(buffer, entryFieldService, entry.Service)
	if entry.HasCounterparty {
		buffer = e.appendPlayer(buffer, entryFieldCounterparty, entry.Counterparty)
	}
	if buffer = appendNumberField(buffer, entryFieldReferenceID, entry.Reference); entry.Corrects != 0 {
		buffer = appendNumberField(buffer, entryFieldCorrectedEntryID, ledger.GetCorrectedID(e.Shard, entry.Corrects))
	}
	buffer = appendNumberField(buffer, entryFieldMayPrecedeStart, protowire.EncodeBool(mayPrecedeStart))
	buffer = appendNumberField(buffer, entryFieldHasOperatorReason, protowire.EncodeBool(entry.HasOperatorReason))
	switch entry.Kind {
	case ledger.KindUpdated:
		// Only an item's first update has its minted state too.
		details := wire.NewDecoder(entry.Details)
		if buffer, _ = AppendItem(buffer, entryFieldItem, assetName, entry.Serial, details.ReadBytes()); details.Len() > 0 {
			buffer, _ = AppendItem(buffer, entryFieldMintedItem, assetName, entry.Serial, details.ReadBytes())
		}
	case ledger.KindFilled:
		if len(entry.Details) > 0 {
			buffer = grpccodec.AppendField(buffer, entryFieldFill, buildFill(entry.Details))
		}
	}
	return appendTextField(buffer, entryFieldExternalReference, entry.ExternalReference)
}

func (e *LedgerEncoder) appendPlayer(buffer []byte, field protowire.Number, player topology.PlayerID) []byte {
	buffer = beginNestedField(buffer, field)
	return endNestedField(e.Layout.AppendPlayer(buffer, player), len(buffer))
}

func appendNumberField(buffer []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(binary.AppendUvarint(buffer, uint64(field)<<3), value)
}

func appendTextField[T string | []byte](buffer []byte, field protowire.Number, text T) []byte {
	if len(text) == 0 {
		return buffer
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, protowire.EncodeTag(field, protowire.BytesType)), uint64(len(text))), text...)
}

// beginNestedField leaves one byte for the length of a field whose contents follow.
func beginNestedField(buffer []byte, field protowire.Number) []byte {
	return append(binary.AppendUvarint(buffer, protowire.EncodeTag(field, protowire.BytesType)), 0)
}

// endNestedField sets the length of the field whose contents begin at start.
func endNestedField(buffer []byte, start int) []byte {
	length := len(buffer) - start
	if length < 0x80 {
		buffer[start-1] = byte(length)
		return buffer
	}
	var encoded [binary.MaxVarintLen64]byte
	return slices.Replace(buffer, start-1, start, encoded[:binary.PutUvarint(encoded[:], uint64(length))]...)
}
