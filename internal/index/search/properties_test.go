package search

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// A test's document is a count, that many names and values, and padding.
func encodeProperties(values map[string]int64) []byte {
	document := []byte{byte(len(values))}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		document = binary.AppendVarint(wire.AppendBytes(document, name), values[name])
	}
	return append(document, marketDocument...)
}

func readTestProperties(properties []Property, document []byte) []Property {
	decoder := wire.NewDecoder(document)
	for range decoder.ReadUint8() {
		properties = append(properties, Property{decoder.ReadBytes(), decoder.ReadVarint()})
	}
	return properties
}

// armory is an index of 30 categories. Every other item type has a level from 1 to 100. A third of the listings have
// a level, a fire value up to 10,000 or both of their own, and their prices rise with the level.
type armory struct {
	index    *Index
	assets   *catalog.Catalog
	listings map[uint64]Listing
	random   *rand.Rand
}

func createArmory(t testing.TB, listingCount, assetCount int) *armory {
	t.Helper()
	definitions := slices.Clone(createCatalog(t, assetCount, 30).ListAssets())
	for index := 0; index < assetCount; index += 2 {
		definitions[index].Properties = catalog.NewProperties(map[string]int64{"level": int64(1 + index/2%100)})
	}
	assets, err := catalog.New(catalog.GetDefault().GetRules(), definitions)
	if err != nil {
		t.Fatal(err)
	}
	a := &armory{NewIndex(readTestProperties), assets, map[uint64]Listing{}, rand.New(rand.NewPCG(3, 4))}
	a.index.InstallCatalog(t.Context(), assets)
	a.putListings(t, listingCount)
	return a
}

// putListings adds or replaces the first listings. A replaced one may keep all but its properties.
func (a *armory) putListings(t testing.TB, count int) {
	payloads, shards := map[topology.ShardID][]byte{}, testLayout.ListShards()
	for sequence := range count {
		shard, values := shards[sequence%len(shards)], map[string]int64{}
		listing := generateListing(a.random, topology.NewObjectID(shard, uint64(1+sequence)), drawAsset(a.random, a.assets.CountAssets()), 400)
		kind := a.random.IntN(9)
		if kind == 0 || kind == 1 {
			values["level"] = 1 + a.random.Int64N(100)
			listing.UnitPrice += values["level"]
		}
		if kind == 1 || kind == 2 {
			values["fire"] = a.random.Int64N(12_000) - 2000
		}
		if previous, exists := a.listings[listing.ID]; exists && a.random.IntN(2) == 0 {
			listing = previous
		}
		listing.Document = encodeProperties(values)
		a.listings[listing.ID], payloads[shard] = listing, AppendListing(payloads[shard], &listing)
	}
	if failures := a.index.ApplyChanges(maps.All(payloads)); len(failures) > 0 {
		t.Fatal(failures)
	}
}

func (a *armory) newFilter(name string, minValue, maxValue int64) PropertyFilter {
	return PropertyFilter{name, minValue, maxValue, a.assets.SelectPropertyRange(name, minValue, maxValue)}
}

func (a *armory) searchByFullScan(query *Query) []Result {
	matches := maps.Clone(a.listings)
	maps.DeleteFunc(matches, func(_ uint64, listing Listing) bool {
		values := maps.Collect(a.assets.GetAsset(listing.Asset).Properties.All())
		for _, own := range readTestProperties(nil, listing.Document) {
			values[string(own.Name)] = own.Value
		}
		return slices.ContainsFunc(query.Filters, func(filter PropertyFilter) bool {
			value, exists := values[filter.Name]
			return !exists || value < filter.Min || value > filter.Max
		})
	})
	return searchByFullScan(matches, query)
}

func TestPropertySearchMatchesFullScan(t *testing.T) {
	t.Parallel()
	a, matchCount := createArmory(t, 6000, 1200), 0
	for round := range 200 {
		if round%50 == 49 {
			a.putListings(t, 3000)
		}
		query, level, fire := generateQuery(a.random, testLayout, a.assets), a.random.Int64N(100), a.random.Int64N(12_000)-2000
		filters := []PropertyFilter{
			a.newFilter("level", level, level+a.random.Int64N(1<<a.random.IntN(8))), a.newFilter("fire", fire, fire+a.random.Int64N(1<<a.random.IntN(15))),
			a.newFilter("fire", math.MinInt64, fire), a.newFilter("level", level, math.MaxInt64), a.newFilter("unknown", math.MinInt64, math.MaxInt64),
		}
		query.Filters = filters[round%len(filters):][:1+round%2*min(1, len(filters)-1-round%len(filters))]
		expected, actual := a.searchByFullScan(query), []Result(nil)
		for isFirst := true; isFirst || query.Start != nil; isFirst = false {
			page, next := searchPage(a.index, query)
			actual, query.Start = append(actual, page...), next
		}
		if matchCount += len(expected); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("query %+v returned %d listings that differ from the %d expected", query, len(actual), len(expected))
		}
	}
	if checkTrees(t, a.index, len(a.listings)); matchCount < 1000 {
		t.Errorf("the queries matched only %d listings", matchCount)
	}
}

func TestBucketsFollowTheOrderOfValues(t *testing.T) {
	t.Parallel()
	values := []int64{math.MinInt64, math.MaxInt64}
	for shift := range 63 {
		for offset := int64(-2); offset <= 2; offset++ {
			values = append(values, 1<<shift+offset, -1<<shift+offset)
		}
	}
	slices.Sort(values)
	for index, value := range values[1:] {
		if getBucket(values[index]) > getBucket(value) || getBucket(value) >= 1<<bucketBitCount || getBucket(values[0]) >= 1<<bucketBitCount {
			t.Errorf("value=%d has bucket=%d, and value=%d bucket=%d", values[index], getBucket(values[index]), value, getBucket(value))
		}
	}
}

func (a *armory) listQueries() []namedQuery {
	level55, weapons := []PropertyFilter{a.newFilter("level", 55, 55)}, a.assets.SelectCategory("category_7")
	queries := []namedQuery{
		{"level_55", Query{Filters: level55}},
		{"level_55_of_hot_item", Query{Filters: level55, Assets: a.assets.SelectAssets(2)}},
		{"level_55_of_rare_item", Query{Filters: level55, Assets: a.assets.SelectAssets(400)}},
		{"level_50_to_60_of_category", Query{Filters: []PropertyFilter{a.newFilter("level", 50, 60)}, Assets: weapons}},
		{"level_from_90_by_closing", Query{Filters: []PropertyFilter{a.newFilter("level", 90, math.MaxInt64)}, IsSortedByClosing: true}},
		{"fire_from_9990", Query{Filters: []PropertyFilter{a.newFilter("fire", 9990, math.MaxInt64)}}},
		{"level_and_fire", Query{Filters: []PropertyFilter{a.newFilter("level", 50, 60), a.newFilter("fire", 5000, math.MaxInt64)}}},
		{"no_such_level", Query{Filters: []PropertyFilter{a.newFilter("level", 101, 200)}}},
	}
	for index := range queries {
		queries[index].Limit, queries[index].MaxPrice = 20, math.MaxInt64
	}
	return queries
}

func TestPropertySearchReadsAboutOnePage(t *testing.T) {
	t.Parallel()
	// 20,000 listings have properties. Each filter adds a plan, and makes the others check listings in vain.
	const maxCheckedCount = 30 * 21
	a := createArmory(t, costListingCount, costAssetCount)
	for _, query := range a.listQueries() {
		page, expected := searchPages(a.index, &query.Query)[0], a.searchByFullScan(&query.Query)
		if page.visitedCount > 2*maxPageVisitedCount || page.checkedCount > maxCheckedCount*len(query.Filters)*len(query.Filters) || len(page.Results) != min(len(expected), query.Limit) {
			t.Errorf("search %s visited %d rows and checked %d listings for %d of %d results", query.name, page.visitedCount, page.checkedCount, len(page.Results), len(expected))
		}
	}
}

// BenchmarkPropertySearch uses 3M listings of 55,000 item types.
func BenchmarkPropertySearch(b *testing.B) {
	a := createArmory(b, 3_000_000, 55_000)
	for _, query := range a.listQueries() {
		b.Run(query.name, func(b *testing.B) {
			var last Page
			for queries := []*Query{&query.Query}; b.Loop(); {
				a.index.Search(queries, func(_ int, page Page) { last = page })
			}
			b.ReportMetric(float64(last.visitedCount), "rows/op")
			b.ReportMetric(float64(last.checkedCount), "listings/op")
		})
	}
}

// BenchmarkAffixSearch searches one of 12 categories of 480,000 unique items, each with a level and up to four of 16 affixes.
func BenchmarkAffixSearch(b *testing.B) {
	const listingCount, assetCount, categoryCount, affixCount = 480_000, 2400, 12, 16
	a := &armory{index: NewIndex(readTestProperties), assets: createCatalog(b, assetCount, categoryCount), random: rand.New(rand.NewPCG(5, 6))}
	a.index.InstallCatalog(b.Context(), a.assets)
	var payload []byte
	for sequence := range uint64(listingCount) {
		values := map[string]int64{"level": 1 + a.random.Int64N(80), "durability": 100}
		for range 4 {
			values[fmt.Sprint("affix_", drawAsset(a.random, affixCount))] = 1 + a.random.Int64N(100)
		}
		listing := generateListing(a.random, 1+sequence, catalog.AssetID(1+a.random.IntN(assetCount)), 1000)
		listing.Document = encodeProperties(values)
		payload = AppendListing(payload, &listing)
	}
	applyChanges(b, a.index, 0, payload)
	for filterCount := 1; filterCount <= 3; filterCount++ {
		b.Run(fmt.Sprint(filterCount, "_ranges"), func(b *testing.B) {
			for b.Loop() {
				level := 1 + a.random.Int64N(70)
				drawAffix := func() PropertyFilter {
					return a.newFilter(fmt.Sprint("affix_", drawAsset(a.random, affixCount)), 30+10*a.random.Int64N(6), math.MaxInt64)
				}
				a.index.Search([]*Query{{
					Assets: a.assets.SelectCategory(fmt.Sprint("category_", a.random.IntN(categoryCount))), Currency: 1, MaxPrice: math.MaxInt64, Limit: 20,
					Filters: []PropertyFilter{drawAffix(), a.newFilter("level", level, level+10), drawAffix()}[:filterCount],
				}}, func(int, Page) {})
			}
		})
	}
}

func TestIndexForgetsThePropertyNamesOfClosedListings(t *testing.T) {
	t.Parallel()
	const roundCount, listingCount, nameCount = 20, 100, 32
	a, shard := createArmory(t, 600, 60), testLayout.ListShards()[0]
	for round := range roundCount {
		var additions, removals []byte
		for number := range listingCount {
			values := map[string]int64{"level": int64(round)}
			for index := range nameCount {
				values[fmt.Sprint("gem", round, "_", number, "_", index)] = 1
			}
			listing := generateListing(a.random, topology.NewObjectID(shard, uint64(1000+round*listingCount+number)), drawAsset(a.random, a.assets.CountAssets()), 400)
			listing.Document = encodeProperties(values)
			if additions = AppendListing(additions, &listing); number == 0 {
				a.listings[listing.ID] = listing
			} else {
				removals = AppendRemoval(removals, listing.ID, 0)
			}
		}
		if err := a.index.applyPayload(shard, append(additions, removals...)); err != nil {
			t.Fatal(err)
		}
	}
	if count := len(a.index.properties); count > 3*listingCount*nameCount {
		t.Errorf("the index has %d property names, expected at most those of three rounds of %d", count, listingCount*nameCount)
	}
	checkTrees(t, a.index, len(a.listings))
	for _, filter := range []PropertyFilter{a.newFilter("gem0_0_0", 1, 1), a.newFilter("gem0_1_0", 1, 1), a.newFilter("gem19_0_31", 1, 1), a.newFilter("level", 0, 10)} {
		query := &Query{MaxPrice: math.MaxInt64, Limit: 1000, Filters: []PropertyFilter{filter}}
		if actual, _ := searchPage(a.index, query); !reflect.DeepEqual(actual, a.searchByFullScan(query)) {
			t.Errorf("a search for %s returned %d listings that differ from the expected", filter.Name, len(actual))
		}
	}
}
