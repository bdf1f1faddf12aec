package protocol

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// FillItemState sets the fields of target that an encoded command.ItemState has. target must have none of them.
func FillItemState(target *sunreachv1.Amount, encoded []byte) {
	// A shard stores only states that it has validated or encoded.
	state, _ := command.DecodeItemState(encoded, make([]command.Property, 0, command.TypicalPropertyCount))
	target.Attributes, target.Soulbound, target.ItemVersion = string(state.Attributes), state.IsSoulbound, state.Version
	if len(state.Properties) > 0 {
		target.Properties = make(map[string]int64, len(state.Properties))
	}
	for _, property := range state.Properties {
		target.Properties[string(property.Name)] = property.Value
	}
}

// translatePropertyNames validates names, and returns them sorted, with their values.
func (t *Translator) translatePropertyNames(field string, names []string, values map[string]int64) (properties []command.Property) {
	if len(names) > command.MaxPropertyCount {
		t.failField(field, " has %d elements; the limit is %d", len(names), command.MaxPropertyCount)
		return nil
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if !catalog.IsValidPropertyName(name) {
			t.failField(field, " has the name %s; expected 1 to %d ASCII letters, digits or underscores", quote(name), command.MaxPropertyNameSizeBytes)
		}
		properties = append(properties, command.Property{Name: []byte(name), Value: values[name]})
	}
	return properties
}

func (t *Translator) translateProperties(values map[string]int64) []command.Property {
	if len(values) == 0 {
		return nil
	}
	return t.translatePropertyNames("properties", slices.Collect(maps.Keys(values)), values)
}

func (t *Translator) copyAttributes(attributes string) []byte {
	if attributes == "" {
		return nil
	}
	return t.copyText("attributes", attributes, command.MaxAttributesSizeBytes)
}

// translateMintedState returns the encoded state of the unique items that amount mints.
func (t *Translator) translateMintedState(amount *sunreachv1.Amount) []byte {
	if amount.GetItemVersion() != 0 {
		t.failField("item_version", "=%d is set, but a minted item has version 0", amount.GetItemVersion())
	}
	state := command.ItemState{
		Attributes: t.copyAttributes(amount.GetAttributes()), Properties: t.translateProperties(amount.GetProperties()), IsSoulbound: amount.GetSoulbound(),
	}
	start := len(t.text)
	t.text = state.Append(t.text)
	return t.text[start:]
}

// checkStateIsAbsent validates an amount of a currency or stackable item.
func (t *Translator) checkStateIsAbsent(amount *sunreachv1.Amount) {
	const cause = " is set, but %q is not a unique item type"
	switch {
	case amount.GetAttributes() != "":
		t.failField("attributes", "=%s"+cause, quote(amount.GetAttributes()), amount.GetAsset())
	case len(amount.GetProperties()) > 0:
		t.failField("properties", cause, amount.GetAsset())
	case amount.GetSoulbound():
		t.failField("soulbound", "=true"+cause, amount.GetAsset())
	case amount.GetItemVersion() != 0:
		t.failField("item_version", "=%d"+cause, amount.GetItemVersion(), amount.GetAsset())
	}
}

// addUpdates follows the translation of the exchange's debits.
func (t *Translator) addUpdates(updates []*sunreachv1.ItemUpdate) {
	if len(updates) > command.MaxItemUpdateCount {
		t.failField("update", " has %d elements; the limit is %d", len(updates), command.MaxItemUpdateCount)
		return
	}
	outerScope := t.scope
	for index, update := range updates {
		t.scope = fmt.Sprintf("%s.update[%d]", outerScope, index)
		t.command.Updates = append(t.command.Updates, t.translateUpdate(update))
	}
	t.scope = outerScope
	slices.SortFunc(t.command.Updates, func(left, right command.ItemUpdate) int { return cmp.Compare(left.Serial, right.Serial) })
}

func (t *Translator) translateUpdate(update *sunreachv1.ItemUpdate) command.ItemUpdate {
	update = cmp.Or(update, &sunreachv1.ItemUpdate{})
	result := command.ItemUpdate{
		Serial:             t.checkSerial(update.GetSerial()),
		HasExpectedVersion: update.ExpectedItemVersion != nil, ExpectedVersion: update.GetExpectedItemVersion(),
		HasAttributes: update.Attributes != nil, Attributes: t.copyAttributes(update.GetAttributes()),
		HasBinding: update.Soulbound != nil, IsSoulbound: update.GetSoulbound(),
		Properties:        t.translateProperties(update.GetProperties()),
		RemovedProperties: t.translatePropertyNames("removed_properties", update.GetRemovedProperties(), nil),
	}
	for _, name := range update.GetRemovedProperties() {
		if _, isSet := update.GetProperties()[name]; isSet {
			t.failField("removed_properties", " has the name %s, which properties sets", quote(name))
		}
	}
	switch {
	case slices.ContainsFunc(t.command.Updates, func(earlier command.ItemUpdate) bool { return earlier.Serial == result.Serial }):
		t.failField("serial", "=%d is in an earlier update too", result.Serial)
	case command.ContainsSerial(t.command.Debits, result.Serial):
		t.failField("serial", "=%d is in sink too", result.Serial)
	case !result.HasAttributes && !result.HasBinding && len(result.Properties)+len(result.RemovedProperties) == 0:
		t.failField("serial", "=%d has no change: set attributes, properties, removed_properties or soulbound", result.Serial)
	}
	return result
}
