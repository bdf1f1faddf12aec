package protocol

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// The rows of an inventory and of a search are built as bytes, and kept as their message's unknown
// fields, which marshalling copies. That saves an allocation and two passes for each row.

// The field numbers of Player.available and of Amount.
const (
	availableField protowire.Number = 3

	assetField      protowire.Number = 1
	quantityField   protowire.Number = 2
	serialField     protowire.Number = 3
	attributesField protowire.Number = 4
)

// AppendAvailable appends an element of Player.available. amount has a positive quantity, and assetName is its asset's.
func AppendAvailable(buffer []byte, assetName string, amount *command.Amount) []byte {
	const tagSizeBytes = 1
	sizeBytes := 2*tagSizeBytes + protowire.SizeBytes(len(assetName)) + protowire.SizeVarint(uint64(amount.Quantity))
	if amount.Serial != 0 {
		sizeBytes += tagSizeBytes + protowire.SizeVarint(amount.Serial)
	}
	if len(amount.Attributes) > 0 {
		sizeBytes += tagSizeBytes + protowire.SizeBytes(len(amount.Attributes))
	}
	buffer = binary.AppendUvarint(appendTag(buffer, availableField, protowire.BytesType), uint64(sizeBytes))
	buffer = wire.AppendBytes(appendTag(buffer, assetField, protowire.BytesType), assetName)
	buffer = binary.AppendUvarint(appendTag(buffer, quantityField, protowire.VarintType), uint64(amount.Quantity))
	if amount.Serial != 0 {
		buffer = binary.AppendUvarint(appendTag(buffer, serialField, protowire.VarintType), amount.Serial)
	}
	if len(amount.Attributes) > 0 {
		buffer = wire.AppendBytes(appendTag(buffer, attributesField, protowire.BytesType), amount.Attributes)
	}
	return buffer
}

// appendTag takes a field number below 16.
func appendTag(buffer []byte, field protowire.Number, wireType protowire.Type) []byte {
	return append(buffer, byte(protowire.EncodeTag(field, wireType)))
}

type generatedMessage interface {
	proto.Message
	UnmarshalVT([]byte) error
}

// DecodeRows turns the encoded rows of message, which may be nil, into fields, as JSON and callers in this process need them.
func DecodeRows(message generatedMessage) error {
	encoded := message.ProtoReflect().GetUnknown()
	if len(encoded) == 0 {
		return nil
	}
	message.ProtoReflect().SetUnknown(nil)
	return message.UnmarshalVT(encoded)
}
