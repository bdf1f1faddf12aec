package protocol

import (
	"math"
	"strconv"
	"strings"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/index/search"
)

const maxSearchFilterCount = 8

// ParsePropertyRange parses "NAME:MIN..MAX", in which one bound may be empty, or "NAME:VALUE".
func ParsePropertyRange(text string) (name string, minValue, maxValue int64, isValid bool) {
	name, bounds, _ := strings.Cut(text, ":")
	minText, maxText, isRange := strings.Cut(bounds, "..")
	if !isRange {
		maxText = minText
	}
	name, minText, maxText = strings.TrimSpace(name), strings.TrimSpace(minText), strings.TrimSpace(maxText)
	isValid = catalog.IsValidPropertyName(name) && minText+maxText != ""
	parseBound := func(bound string, unbounded int64) int64 {
		if bound == "" {
			return unbounded
		}
		value, err := strconv.ParseInt(bound, 10, 64)
		isValid = isValid && err == nil
		return value
	}
	minValue, maxValue = parseBound(minText, math.MinInt64), parseBound(maxText, math.MaxInt64)
	return name, minValue, maxValue, isValid
}

func (t *Translator) parseFilters(texts []string) (filters []search.PropertyFilter) {
	if len(texts) > maxSearchFilterCount {
		t.failField("filters", " has %d elements; the limit is %d", len(texts), maxSearchFilterCount)
		return nil
	}
	for index, text := range texts {
		switch name, minValue, maxValue, isValid := ParsePropertyRange(text); {
		case !isValid:
			t.failField("filters", `[%d]=%s must be a property's name and whole numbers, such as "level:50..60", "level:50..", "level:..60" or "level:55"`, index, quote(text))
		case minValue > maxValue:
			t.failField("filters", "[%d]=%s has a minimum above its maximum", index, quote(text))
		default:
			filters = append(filters, search.PropertyFilter{Name: name, Min: minValue, Max: maxValue, Assets: t.Catalog.SelectPropertyRange(name, minValue, maxValue)})
		}
	}
	return filters
}

// parseLocale returns "" for an empty tag.
func (t *Translator) parseLocale(tag string) string {
	if tag == "" {
		return ""
	}
	locale, isValid := catalog.NormalizeLocale(tag)
	if !isValid {
		t.failField("locale", `=%s must be a language tag such as "de" or "pt-BR"`, quote(tag))
	}
	return locale
}
