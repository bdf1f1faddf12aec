package checker

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// checkFilters requires the listings of a search to match its filters, in its order.
func (c *checker) checkFilters(query *sunreachv1.SearchListingsRequest, listings []*sunreachv1.Listing) {
	for index, shown := range listings {
		if filter := c.findBrokenFilter(query, shown); filter != "" {
			c.addViolation(Rules, "search {%v} shows {%v}, which does not match its %s", query, shown, filter)
		}
		if index > 0 && compareResults(query.GetOrder(), listings[index-1], shown) > 0 {
			c.addViolation(Rules, "search {%v} shows {%v} out of order at index=%d", query, shown, index)
		}
	}
}

// findBrokenFilter returns the name of a filter that shown does not match, or "".
func (c *checker) findBrokenFilter(query *sunreachv1.SearchListingsRequest, shown *sunreachv1.Listing) string {
	asset, price := c.catalog.FindAsset(shown.GetItem().GetAsset()), getSearchPrice(shown)
	switch {
	case asset == nil || len(query.GetAssets()) > 0 && !slices.Contains(query.GetAssets(), asset.Name):
		return "assets"
	case query.GetCategory() != "" && !strings.EqualFold(query.GetCategory(), asset.Category):
		return "category"
	case query.GetName() != "" && !containsWords(joinNames(asset, query.GetLocale()), query.GetName()):
		return "name"
	case slices.ContainsFunc(query.GetFilters(), func(filter string) bool { return !passesPropertyFilter(filter, asset, shown.GetItem()) }):
		return "filters"
	case query.GetCurrency() != "" && query.GetCurrency() != shown.GetCurrency():
		return "currency"
	case price < query.GetMinUnitPrice() || price > cmp.Or(query.GetMaxUnitPrice(), unbounded):
		return "price range"
	case query.GetType() != "" && (query.GetType() == "auction") != (shown.GetAuction() != nil):
		return "type"
	case query.GetRegion() != "" && query.GetRegion() != c.layout[topology.GetObjectRegion(shown.GetListingId())].Name:
		return "region"
	default:
		return ""
	}
}

// joinNames returns the texts of asset that a search in locale matches.
func joinNames(asset *catalog.Asset, locale string) string {
	names := asset.Name + " " + asset.DisplayName
	locale, _ = catalog.NormalizeLocale(locale)
	for translated, name := range asset.DisplayNames.All() {
		if strings.HasPrefix(locale+"-", translated+"-") {
			names += " " + name
		}
	}
	return names
}

func passesPropertyFilter(filter string, asset *catalog.Asset, item *sunreachv1.Amount) bool {
	name, minValue, maxValue, _ := protocol.ParsePropertyRange(filter)
	value, exists := item.GetProperties()[name]
	if !exists {
		value, exists = asset.Properties.BuildMap()[name]
	}
	return exists && minValue <= value && value <= maxValue
}

// containsWords reports whether text has each word of words. The model has no rules for other than ASCII text, and accepts it.
func containsWords(text, words string) bool {
	if strings.ContainsFunc(text+words, func(character rune) bool { return character > unicode.MaxASCII }) {
		return true
	}
	text = strings.ToLower(text)
	return !slices.ContainsFunc(strings.Fields(strings.ToLower(words)), func(word string) bool { return !strings.Contains(text, word) })
}

func getSearchPrice(shown *sunreachv1.Listing) int64 {
	if shown.GetAuction() == nil {
		return shown.GetUnitPrice()
	}
	return (cmp.Or(shown.GetHighestBid(), shown.GetAuction().GetStartingBid())-1)/max(shown.GetItem().GetQuantity(), 1) + 1
}

func compareResults(order string, first, second *sunreachv1.Listing) int {
	key, isDescending := strings.CutSuffix(order, "_descending")
	if isDescending {
		first, second = second, first
	}
	if key == "closing" {
		return cmp.Compare(first.GetClosesAt(), second.GetClosesAt())
	}
	return cmp.Compare(getSearchPrice(first), getSearchPrice(second))
}
