package catalog

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// The limits of an asset's translations and properties. Those of properties hold for a unique item's too.
const (
	MaxPropertyCount         = 32
	MaxPropertyNameSizeBytes = 32
	maxTranslationCount      = 32
)

// localePattern accepts the usual tags of BCP 47, in lower case.
var localePattern = regexp.MustCompile(`^[a-z]{2,3}(-[a-z0-9]{2,8}){0,3}$`)

// NormalizeLocale returns a tag such as "pt-BR" or "pt_BR" as "pt-br", and whether it is valid.
func NormalizeLocale(tag string) (locale string, isValid bool) {
	locale = strings.ToLower(strings.ReplaceAll(tag, "_", "-"))
	return locale, localePattern.MatchString(locale)
}

// IsValidPropertyName reports whether name has 1 to MaxPropertyNameSizeBytes ASCII letters, digits or underscores.
func IsValidPropertyName[T string | []byte](name T) bool {
	for _, character := range []byte(name) {
		if !isAlphanumeric(character) && character != '_' {
			return false
		}
	}
	return len(name) > 0 && len(name) <= MaxPropertyNameSizeBytes
}

// Translations has a display name for each of some locales. It is the encoding of those
// pairs in ascending order of key, which keeps an Asset comparable. The zero value is empty.
type Translations string

// Properties has a number for each of some names, encoded like Translations.
type Properties string

func encodePairs[Value any](pairs map[string]Value, appendValue func([]byte, Value) []byte) string {
	var encoded []byte
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		encoded = appendValue(wire.AppendBytes(encoded, key), pairs[key])
	}
	return string(encoded)
}

func iteratePairs[Value any](encoded string, readValue func(*wire.Decoder) Value) iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for decoder := wire.NewDecoder([]byte(encoded)); decoder.Len() > 0; {
			if key := string(decoder.ReadBytes()); !yield(key, readValue(&decoder)) {
				return
			}
		}
	}
}

// NewTranslations takes display names by locale. A Catalog validates them.
func NewTranslations(names map[string]string) Translations {
	return Translations(encodePairs(names, wire.AppendBytes[string]))
}

// All iterates over the locales and their display names.
func (t Translations) All() iter.Seq2[string, string] {
	return iteratePairs(string(t), func(decoder *wire.Decoder) string { return string(decoder.ReadBytes()) })
}

// BuildMap returns nil if there is no translation.
func (t Translations) BuildMap() map[string]string {
	if t == "" {
		return nil
	}
	return maps.Collect(t.All())
}

// NewProperties takes values by name. A Catalog validates them.
func NewProperties(values map[string]int64) Properties {
	return Properties(encodePairs(values, binary.AppendVarint))
}

// All iterates over the names and their values.
func (p Properties) All() iter.Seq2[string, int64] {
	return iteratePairs(string(p), (*wire.Decoder).ReadVarint)
}

// BuildMap returns nil if there is no property.
func (p Properties) BuildMap() map[string]int64 {
	if p == "" {
		return nil
	}
	return maps.Collect(p.All())
}

// formatPairs returns an inline table of TOML.
func formatPairs[Value any](pairs iter.Seq2[string, Value], formatValue func(Value) string) string {
	var parts []string
	for key, value := range pairs {
		parts = append(parts, key+" = "+formatValue(value))
	}
	return "{" + strings.Join(parts, ", ") + "}"
}

func (t Translations) String() string { return formatPairs(t.All(), strconv.Quote) }

func (p Properties) String() string {
	return formatPairs(p.All(), func(value int64) string { return strconv.FormatInt(value, 10) })
}

// hasAttributes reports whether the asset has translations or properties, which binaries before cluster version 4 cannot decode.
func (a *Asset) hasAttributes() bool { return a.DisplayNames != "" || a.Properties != "" }

// HasAttributes reports whether an encoded catalog, whole or partial, has an asset with translations or properties.
func HasAttributes(encoded []byte) bool {
	decoded, err := decodeContents(encoded)
	return err == nil && slices.ContainsFunc(decoded.assets, func(asset Asset) bool { return asset.hasAttributes() })
}

func validateAttributes(asset *Asset) error {
	names, values := asset.DisplayNames.BuildMap(), asset.Properties.BuildMap()
	switch {
	case NewTranslations(names) != asset.DisplayNames || NewProperties(values) != asset.Properties:
		return fmt.Errorf("display_names or properties: %w", wire.ErrMalformed)
	case len(names) > maxTranslationCount:
		return fmt.Errorf("display_names has %d locales; the limit is %d", len(names), maxTranslationCount)
	case len(values) > MaxPropertyCount:
		return fmt.Errorf("properties has %d names; the limit is %d", len(values), MaxPropertyCount)
	}
	for locale, name := range asset.DisplayNames.All() {
		if !localePattern.MatchString(locale) {
			return fmt.Errorf(`display_names has locale=%q, which must be a language tag such as "de" or "pt-BR"`, locale)
		}
		if err := checkDisplayName("display_names."+locale, name); err != nil {
			return err
		}
	}
	for name := range asset.Properties.All() {
		if !IsValidPropertyName(name) {
			return fmt.Errorf("properties has name=%q, which must be 1 to %d ASCII letters, digits or underscores", name, MaxPropertyNameSizeBytes)
		}
	}
	return nil
}
