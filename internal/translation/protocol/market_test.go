package protocol

import (
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/index/search"
)

func newMarketTranslator() *Translator {
	return &Translator{Layout: topology.Layout{{Name: "europe", ShardCount: 1}}, Catalog: catalog.GetDefault()}
}

func TestTranslateSearchIntersectsAssetFilters(t *testing.T) {
	query, failure := newMarketTranslator().TranslateSearch(&sunreachv1.SearchListingsRequest{
		Assets: []string{"tin_ore", "copper_ingot", "copper_ore", "copper_ore"}, Category: "Ore", Name: " COPPER ",
	})
	actual, _ := query.Assets.AppendIDs(make([]catalog.AssetID, 0, 4), 0)
	if expected := []catalog.AssetID{100}; failure != nil || !slices.Equal(actual, expected) {
		t.Errorf("assets = %v, failure = %v; expected %v", actual, failure, expected)
	}
}

func TestTranslateSearchNamesInvalidField(t *testing.T) {
	closingToken := string((&Search{order: 2}).AppendPageToken(nil, &search.Key{}))
	for expected, request := range map[string]*sunreachv1.SearchListingsRequest{
		`assets="tin"`:       {Assets: []string{"tin"}},
		`category="ores"`:    {Category: "ores"},
		`currency="tin_ore"`: {Currency: "tin_ore"},
		`order="newest"`:     {Order: "newest"},
		`type="bid"`:         {Type: "bid"},
		`region="mars"`:      {Region: "mars"},
		"min_unit_price=-1":  {MinUnitPrice: -1},
		"max_unit_price=4":   {MinUnitPrice: 5, MaxUnitPrice: 4},
		"page_size=201":      {PageSize: 201},
		"page_token=":        {PageToken: closingToken},
		"consistency_token":  {ConsistencyToken: "?"},
		"name=":              {Name: strings.Repeat("a", 129)},
	} {
		if _, failure := newMarketTranslator().TranslateSearch(request); failure == nil || !strings.HasPrefix(failure.Message, expected) {
			t.Errorf("failure = %v, expected a message that begins with %s", failure, expected)
		}
	}
}

func FuzzSearchPageToken(f *testing.F) {
	f.Add(string((&Search{}).AppendPageToken(nil, &search.Key{Value: 5, ListingID: 7})))
	f.Fuzz(func(t *testing.T, pageToken string) {
		query, failure := newMarketTranslator().TranslateSearch(&sunreachv1.SearchListingsRequest{PageToken: pageToken})
		if failure != nil || query.Start == nil {
			return
		}
		if again := newMarketTranslator().parseSearchPageToken(string(query.AppendPageToken(nil, query.Start)), 0); again == nil || *again != *query.Start {
			t.Errorf("start = %v after a round trip, expected %v", again, query.Start)
		}
	})
}
