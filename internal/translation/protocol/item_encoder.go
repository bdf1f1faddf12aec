package protocol

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/sulvane/sunreach/internal/economy/command"
)

// The field numbers of an Amount, and of an element of its properties.
const (
	amountFieldAsset protowire.Number = iota + 1
	amountFieldQuantity
	amountFieldSerial
	amountFieldAttributes
	amountFieldProperties
	amountFieldSoulbound
	amountFieldItemVersion

	mapFieldKey, mapFieldValue protowire.Number = 1, 2
)

// ItemSize describes the variable part of an encoded item.
type ItemSize struct {
	// TextBytes is the length of its asset name, attributes and property names.
	TextBytes     int
	PropertyCount int
}

// AppendItem appends a unique item with an encoded command.ItemState as an Amount field of an encoded message. The bytes equal
// those of a marshaled Amount from FillItemState, which takes several times as long, because it builds and sorts a map.
func AppendItem(message []byte, field protowire.Number, assetName string, serial uint64, encodedState []byte) ([]byte, ItemSize) {
	// A shard stores only states that it has validated or encoded.
	state, _ := command.DecodeItemState(encodedState, make([]command.Property, 0, command.TypicalPropertyCount))
	size := ItemSize{TextBytes: len(assetName) + len(state.Attributes), PropertyCount: len(state.Properties)}
	message = beginNestedField(message, field)
	start := len(message)
	message = appendNumberField(appendTextField(message, amountFieldAsset, assetName), amountFieldQuantity, 1)
	message = appendTextField(appendNumberField(message, amountFieldSerial, serial), amountFieldAttributes, state.Attributes)
	for _, property := range state.Properties {
		message = beginNestedField(message, amountFieldProperties)
		elementStart := len(message)
		// An element of a map has its value even if that is zero.
		message = protowire.AppendTag(appendTextField(message, mapFieldKey, property.Name), mapFieldValue, protowire.VarintType)
		message = endNestedField(protowire.AppendVarint(message, uint64(property.Value)), elementStart)
		size.TextBytes += len(property.Name)
	}
	message = appendNumberField(message, amountFieldSoulbound, protowire.EncodeBool(state.IsSoulbound))
	return endNestedField(appendNumberField(message, amountFieldItemVersion, state.Version), start), size
}
