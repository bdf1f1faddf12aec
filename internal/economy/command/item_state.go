package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// Limits of a unique item's state, and of its updates.
const (
	MaxPropertyCount         = catalog.MaxPropertyCount
	MaxPropertyNameSizeBytes = catalog.MaxPropertyNameSizeBytes
	// TypicalPropertyCount is the capacity of a buffer for DecodeItemState that most items fit in.
	TypicalPropertyCount = 12
	// MaxItemUpdateCount bounds Command.Updates.
	MaxItemUpdateCount = 64
)

// itemStateMarker starts an ItemState that has more than attributes. No UTF-8 text contains it.
const itemStateMarker = 0xff

// Property is a named number of a unique item.
type Property struct {
	Name  []byte
	Value int64
}

// ItemState is the mutable part of a unique item. Its encoding is Amount.Attributes, which
// records, messages and feeds copy without decoding it. An item that has only attributes is
// encoded as those, so it costs nothing more. Any other needs format.Version4.
type ItemState struct {
	Attributes []byte
	// Properties is in ascending order of name.
	Properties  []Property
	Version     uint64
	IsSoulbound bool
}

// IsPlainItemState reports whether encoded is only attributes.
func IsPlainItemState(encoded []byte) bool { return len(encoded) == 0 || encoded[0] != itemStateMarker }

// IsItemSoulbound returns the IsSoulbound of an encoded state, of which two bytes suffice.
func IsItemSoulbound(encoded []byte) bool { return !IsPlainItemState(encoded) && encoded[1] != 0 }

// Append appends the state's encoding to buffer.
func (s *ItemState) Append(buffer []byte) []byte {
	if len(s.Properties) > 0 || s.Version != 0 || s.IsSoulbound {
		buffer = wire.AppendBool(append(buffer, itemStateMarker), s.IsSoulbound)
		buffer = appendProperties(binary.AppendUvarint(buffer, s.Version), s.Properties)
	}
	return append(buffer, s.Attributes...)
}

// Decode overwrites the state, whose byte slices then alias encoded. It reuses the capacity of Properties.
func (s *ItemState) Decode(encoded []byte) (err error) {
	*s, err = DecodeItemState(encoded, s.Properties[:0])
	return err
}

// DecodeItemState returns a state whose byte slices alias encoded. It appends its Properties to buffer, which may be on the stack.
func DecodeItemState(encoded []byte, buffer []Property) (ItemState, error) {
	if IsPlainItemState(encoded) {
		return ItemState{Attributes: encoded, Properties: buffer}, nil
	}
	decoder := wire.NewDecoder(encoded[1:])
	state := ItemState{IsSoulbound: decoder.ReadBool(), Version: decoder.ReadUvarint()}
	state.Properties = readProperties(&decoder, buffer)
	state.Attributes = decoder.ReadFixed(decoder.Len())
	return state, decoder.Err()
}

func appendProperties(buffer []byte, properties []Property) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(properties)))
	for _, property := range properties {
		buffer = binary.AppendVarint(wire.AppendBytes(buffer, property.Name), property.Value)
	}
	return buffer
}

func readProperties(decoder *wire.Decoder, properties []Property) []Property {
	for range decoder.ReadCount() {
		properties = append(properties, Property{decoder.ReadBytes(), decoder.ReadVarint()})
	}
	return properties
}

// SortProperties sorts properties by name.
func SortProperties(properties []Property) {
	slices.SortFunc(properties, func(left, right Property) int { return bytes.Compare(left.Name, right.Name) })
}

func arePropertiesValid(properties []Property) bool {
	for index, property := range properties {
		if !catalog.IsValidPropertyName(property.Name) || index > 0 && bytes.Compare(properties[index-1].Name, property.Name) >= 0 {
			return false
		}
	}
	return len(properties) <= MaxPropertyCount
}

func areAttributesValid(attributes []byte) bool {
	return IsPlainItemState(attributes) && len(attributes) <= MaxAttributesSizeBytes
}

// isValidMintedState checks the Attributes of an Amount in a command.
func isValidMintedState(encoded []byte) bool {
	if IsPlainItemState(encoded) {
		return len(encoded) <= MaxAttributesSizeBytes
	}
	state, err := DecodeItemState(encoded, make([]Property, 0, TypicalPropertyCount))
	return err == nil && state.Version == 0 && areAttributesValid(state.Attributes) && arePropertiesValid(state.Properties)
}
