package importer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// parseItemState returns the encoded command.ItemState of a row's optional fields.
func parseItemState(fields *[columnCount]string, asset *catalog.Asset) (_ string, err error) {
	for column := columnAttributes; column < columnCount; column++ {
		if fields[column] == `\N` || fields[column] == "NULL" { // Databases export a missing value in these forms.
			fields[column] = ""
		}
	}
	var state command.ItemState
	if text := fields[columnSoulbound]; text != "" {
		if state.IsSoulbound, err = strconv.ParseBool(text); err != nil {
			return "", fmt.Errorf("soulbound %.80q must be true, false, 1 or 0", text)
		}
		if !state.IsSoulbound {
			fields[columnSoulbound] = ""
		}
	}
	for column := columnAttributes; column < columnCount; column++ {
		if fields[column] != "" && asset.Kind != catalog.KindUnique {
			return "", fmt.Errorf("asset %q is not a unique item, so it cannot have %s %.80q", asset.Name, columnNames[column], fields[column])
		}
	}
	attributes := fields[columnAttributes]
	if len(attributes) > command.MaxAttributesSizeBytes || !utf8.ValidString(attributes) {
		return "", fmt.Errorf("attributes %.80q must be UTF-8 text of at most %d bytes", attributes, command.MaxAttributesSizeBytes)
	}
	if fields[columnProperties] == "" && !state.IsSoulbound {
		return attributes, nil
	}
	state.Attributes = []byte(attributes)
	state.Properties, err = parseProperties(fields[columnProperties])
	return string(state.Append(nil)), err
}

// parseProperties takes pairs such as "level=55 durability=90", between spaces, commas or semicolons.
func parseProperties(text string) (properties []command.Property, err error) {
	for pair := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(" ,;", character) }) {
		name, number, _ := strings.Cut(pair, "=")
		value, err := strconv.ParseInt(number, 10, 64)
		switch {
		case err != nil || !catalog.IsValidPropertyName(name):
			return nil, fmt.Errorf("property %.80q must be NAME=INTEGER, with a name of 1 to %d ASCII letters, digits or underscores", pair, command.MaxPropertyNameSizeBytes)
		case slices.ContainsFunc(properties, func(earlier command.Property) bool { return string(earlier.Name) == name }):
			return nil, fmt.Errorf("property %q is repeated", name)
		case len(properties) == command.MaxPropertyCount:
			return nil, fmt.Errorf("properties %.80q exceed the limit of %d", text, command.MaxPropertyCount)
		}
		properties = append(properties, command.Property{Name: []byte(name), Value: value})
	}
	command.SortProperties(properties)
	return properties, nil
}
