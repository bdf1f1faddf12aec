package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// tagUpdates precedes fieldUpdates.
const tagUpdates = 102

// ItemUpdate changes the state of one unique item. Each field applies only if its Has field is set.
type ItemUpdate struct {
	Serial, ExpectedVersion uint64
	Attributes              []byte
	// Both lists are in ascending order of name. The values of RemovedProperties are zero.
	Properties, RemovedProperties []Property
	IsSoulbound                   bool

	HasExpectedVersion, HasAttributes, HasBinding bool
}

// ApplyTo changes all of state but its version. The result may exceed MaxPropertyCount.
func (u *ItemUpdate) ApplyTo(state *ItemState) {
	if u.HasAttributes {
		state.Attributes = u.Attributes
	}
	if u.HasBinding {
		state.IsSoulbound = u.IsSoulbound
	}
	state.Properties = append(slices.DeleteFunc(state.Properties, func(current Property) bool {
		return containsProperty(u.Properties, current.Name) || containsProperty(u.RemovedProperties, current.Name)
	}), u.Properties...)
	SortProperties(state.Properties)
}

func containsProperty(sorted []Property, name []byte) bool {
	_, isFound := slices.BinarySearchFunc(sorted, name, func(property Property, name []byte) int { return bytes.Compare(property.Name, name) })
	return isFound
}

// appendUpdates appends nothing if there are no updates.
func appendUpdates(buffer []byte, updates []ItemUpdate) []byte {
	buffer = wire.AppendOptional(buffer, tagUpdates, uint64(len(updates)))
	for index := range updates {
		update := &updates[index]
		buffer = binary.AppendUvarint(wire.AppendBool(binary.AppendUvarint(buffer, update.Serial), update.HasExpectedVersion), update.ExpectedVersion)
		buffer = wire.AppendBytes(wire.AppendBool(buffer, update.HasAttributes), update.Attributes)
		buffer = wire.AppendBool(wire.AppendBool(buffer, update.HasBinding), update.IsSoulbound)
		buffer = appendProperties(appendProperties(buffer, update.Properties), update.RemovedProperties)
	}
	return buffer
}

func readUpdates(decoder *wire.Decoder, updates []ItemUpdate) []ItemUpdate {
	for count := decoder.ReadOptional(tagUpdates); count > 0 && decoder.Err() == nil; count-- {
		updates = append(updates, ItemUpdate{
			Serial: decoder.ReadUvarint(), HasExpectedVersion: decoder.ReadBool(), ExpectedVersion: decoder.ReadUvarint(),
			HasAttributes: decoder.ReadBool(), Attributes: decoder.ReadBytes(), HasBinding: decoder.ReadBool(), IsSoulbound: decoder.ReadBool(),
			Properties: readProperties(decoder, nil), RemovedProperties: readProperties(decoder, nil),
		})
	}
	return updates
}

// areUpdatesValid requires the updates in ascending order of serial, so that equal requests have one fingerprint.
func areUpdatesValid(c *Command) bool {
	var previousSerial uint64
	for index := range c.Updates {
		update := &c.Updates[index]
		if update.Serial <= previousSerial || !areAttributesValid(update.Attributes) ||
			!arePropertiesValid(update.Properties) || !arePropertiesValid(update.RemovedProperties) || ContainsSerial(c.Debits, update.Serial) {
			return false
		}
		previousSerial = update.Serial
	}
	return len(c.Updates) <= MaxItemUpdateCount
}

// ContainsSerial reports whether one of amounts is the unique item with serial.
func ContainsSerial(amounts []Amount, serial uint64) bool {
	for index := range amounts {
		if amounts[index].Serial == serial {
			return true
		}
	}
	return false
}

// hasItemState reports whether the command updates an item, or mints one with more than attributes.
func (c *Command) hasItemState() bool {
	for index := range c.Credits {
		if !IsPlainItemState(c.Credits[index].Attributes) {
			return true
		}
	}
	return len(c.Updates) > 0
}
