package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// typeLevel is the property "level" of sword and copper in the catalog. A world that starts in cluster version 3 has none.
const typeLevel = 55

// listSwordWithProperties lists a new sword whose properties are close to those of others, and searches with filters.
func (s *session) listSwordWithProperties() {
	if !s.isFinalized() {
		return
	}
	sword := &sunreachv1.Amount{Asset: "sword", Quantity: 1, Properties: map[string]int64{}}
	for range 3 {
		sword.Properties[propertyNames[s.IntN(len(propertyNames))]] = typeLevel - 3 + s.Int64N(7)
	}
	serial := s.sendWrite(&sunreachv1.WriteRequest{Operation: newMint(sword)}).GetSerial()
	if serial == 0 {
		return
	}
	terms := &sunreachv1.CreateListing{Item: &sunreachv1.Amount{Asset: "sword", Quantity: 1, Serial: serial}, Currency: "gold", UnitPrice: 1 + s.Int64N(60), DurationMs: s.selectDuration()}
	if created := s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: terms}}); created != nil {
		listing := &sunreachv1.Listing{ListingId: created.Id, Item: sword, UnitPrice: terms.UnitPrice}
		appendShared(s, &s.offers, listing)
		s.searchListings(listing)
	}
}

// selectFilters returns one or two filters, whose bounds are at or next to a value of item or of its type.
func (s *session) selectFilters(item *sunreachv1.Amount) (filters []string) {
	for range 1 + s.IntN(2) {
		name := []string{"level", propertyNames[s.IntN(len(propertyNames))]}[s.IntN(2)]
		value, exists := item.GetProperties()[name]
		if !exists {
			value = typeLevel
		}
		format := []string{"%s:%d", "%s:%d..", "%s:..%d", "%s:%[2]d..%[2]d"}[s.IntN(4)]
		filters = append(filters, fmt.Sprintf(format, name, value+s.Int64N(3)-1))
	}
	return filters
}

// matchesFilters is the rule of "Properties" in docs/search.md.
func (c *checker) matchesFilters(item *sunreachv1.Amount, filters []string) bool {
	parseBound := func(text string, absent int64) int64 {
		if bound, err := strconv.ParseInt(text, 10, 64); err == nil {
			return bound
		}
		return absent
	}
	for _, filter := range filters {
		name, bounds, _ := strings.Cut(filter, ":")
		lower, upper, isRange := strings.Cut(bounds, "..")
		if !isRange {
			upper = lower
		}
		value, exists := item.GetProperties()[name]
		if !exists && name == "level" && c.finalization.end == 0 {
			value, exists = typeLevel, item.GetAsset() == "sword" || item.GetAsset() == "copper"
		}
		if !exists || value < parseBound(lower, math.MinInt64) || value > parseBound(upper, math.MaxInt64) {
			return false
		}
	}
	return true
}
