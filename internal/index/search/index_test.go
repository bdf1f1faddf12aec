package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

var testLayout = topology.Layout{{Name: "east", ShardCount: 2}, {Name: "west", ShardCount: 2}}

// createCatalog returns the assets with IDs from 1 to assetCount. Each is in the category of its ID modulo categoryCount.
func createCatalog(t testing.TB, assetCount, categoryCount int) *catalog.Catalog {
	t.Helper()
	assets := make([]catalog.Asset, assetCount)
	for index := range assets {
		name := fmt.Sprint("item_", index+1)
		assets[index] = catalog.Asset{
			ID: catalog.AssetID(index + 1), Name: name, DisplayName: name, Category: fmt.Sprint("category_", (index+1)%categoryCount),
			Kind: catalog.KindCurrency, BalanceLimit: 1,
		}
	}
	created, err := catalog.New(catalog.GetDefault().GetRules(), assets)
	if err != nil {
		t.Fatal(err)
	}
	return created
}

func applyChanges(t testing.TB, index *Index, shard topology.ShardID, payload []byte) {
	t.Helper()
	if err := index.ApplyChanges(maps.All(map[topology.ShardID][]byte{shard: payload}))[shard]; err != nil {
		t.Fatal(err)
	}
}

// generateListing returns a listing whose document has a typical size and is unique.
func generateListing(random *rand.Rand, listingID uint64, asset catalog.AssetID, priceCount int64) Listing {
	return Listing{
		ID: listingID, Asset: asset, Currency: 1 + catalog.AssetID(random.IntN(10)/9), IsAuction: random.IntN(3) == 0,
		UnitPrice: 1 + random.Int64N(priceCount), ClosesAt: hlc.Timestamp(1_800_000_000_000_000 + random.Int64N(priceCount)),
		Document: binary.LittleEndian.AppendUint64(make([]byte, 72, 80), random.Uint64()),
	}
}

// searchPages returns copies of the pages of queries.
func searchPages(index *Index, queries ...*Query) []Page {
	pages := make([]Page, len(queries))
	index.Search(queries, func(queryIndex int, page Page) {
		copied := Page{visitedCount: page.visitedCount, checkedCount: page.checkedCount}
		for _, result := range page.Results {
			copied.Results = append(copied.Results, Result{result.ListingID, bytes.Clone(result.Document)})
		}
		if page.Next != nil {
			copied.Next = new(*page.Next)
		}
		pages[queryIndex] = copied
	})
	return pages
}

func searchPage(index *Index, query *Query) (results []Result, next *Key) {
	page := searchPages(index, query)[0]
	return page.Results, page.Next
}

// searchByFullScan is the reference implementation, without pagination.
func searchByFullScan(listings map[uint64]Listing, query *Query) (results []Result) {
	matches := slices.DeleteFunc(slices.Collect(maps.Values(listings)), func(l Listing) bool {
		return query.Assets != nil && !query.Assets.Contains(l.Asset) ||
			query.Currency != 0 && query.Currency != l.Currency ||
			l.IsAuction && query.ExcludesAuctions || !l.IsAuction && query.ExcludesFixedPrice ||
			l.UnitPrice < query.MinPrice || l.UnitPrice > query.MaxPrice ||
			query.ExcludedRegions.Contains(topology.GetObjectRegion(l.ID)) ||
			slices.Contains(query.ExcludedShards, topology.GetObjectCreator(l.ID))
	})
	slices.SortFunc(matches, func(a, b Listing) int {
		if query.IsSortedByClosing {
			return cmp.Or(cmp.Compare(a.ClosesAt, b.ClosesAt), cmp.Compare(a.ID, b.ID))
		}
		return cmp.Or(cmp.Compare(a.UnitPrice, b.UnitPrice), cmp.Compare(a.ID, b.ID))
	})
	if query.IsDescending {
		slices.Reverse(matches)
	}
	for _, match := range matches {
		results = append(results, Result{match.ID, match.Document})
	}
	return results
}

func generateSelection(random *rand.Rand, assets *catalog.Catalog) (selected *catalog.Selection) {
	if random.IntN(2) == 0 {
		ids := make([]catalog.AssetID, 1+random.IntN(1<<random.IntN(11)))
		for index := range ids {
			ids[index] = drawAsset(random, assets.CountAssets())
		}
		selected = assets.SelectAssets(ids...)
	}
	if random.IntN(2) == 0 {
		selected = selected.Intersect(assets.SelectCategory(fmt.Sprint("category_", random.IntN(2))))
	}
	return selected
}

// drawAsset returns an ID from 1 to assetCount, with a Zipf exponent of 1.
func drawAsset(random *rand.Rand, assetCount int) catalog.AssetID {
	return catalog.AssetID(0.5*math.Pow(2*float64(assetCount), random.Float64()) + 0.5)
}

func generateQuery(random *rand.Rand, layout topology.Layout, assets *catalog.Catalog) *Query {
	query := &Query{
		Assets:   generateSelection(random, assets),
		Currency: catalog.AssetID(random.IntN(3)), ExcludesAuctions: random.IntN(4) == 0, ExcludesFixedPrice: random.IntN(4) == 0,
		MaxPrice: math.MaxInt64, IsSortedByClosing: random.IntN(2) == 0, IsDescending: random.IntN(2) == 0, Limit: 1 + random.IntN(150),
	}
	if random.IntN(2) == 0 {
		query.MinPrice = random.Int64N(300)
		query.MaxPrice = query.MinPrice + random.Int64N(1<<random.IntN(9))
	}
	if random.IntN(4) == 0 {
		query.ExcludedRegions = query.ExcludedRegions.With(topology.RegionID(random.IntN(len(layout))))
	}
	if random.IntN(3) == 0 {
		includedShare := math.Pow(random.Float64(), 3)
		query.ExcludedShards = slices.DeleteFunc(layout.ListShards(), func(topology.ShardID) bool { return random.Float64() < includedShare })
	}
	return query
}

func checkRandomQueries(t *testing.T, random *rand.Rand, index *Index, layout topology.Layout, listings map[uint64]Listing, assets *catalog.Catalog) {
	t.Helper()
	batch := make([]*Query, 40)
	for queryIndex := range batch {
		batch[queryIndex] = generateQuery(random, layout, assets)
	}
	for queryIndex, page := range searchPages(index, batch...) {
		if expected := searchPages(index, batch[queryIndex])[0]; !reflect.DeepEqual(page, expected) {
			t.Fatalf("query %+v returned %d listings in a batch that differ from its %d alone", batch[queryIndex], len(page.Results), len(expected.Results))
		}
	}
	for _, query := range batch[:15] {
		var actual []Result
		for {
			page, next := searchPage(index, query)
			if next != nil && len(page) != query.Limit {
				t.Fatalf("query %+v returned %d listings and a next page", query, len(page))
			}
			if actual, query.Start = append(actual, page...), next; next == nil {
				break
			}
		}
		if expected := searchByFullScan(listings, query); len(actual)+len(expected) > 0 && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("query %+v returned %d listings that differ from the %d expected", query, len(actual), len(expected))
		}
	}
}

// checkSubtree returns the number of live entries below source. Their keys must be within bounds, and each of summaries must cover them.
func checkSubtree(t *testing.T, index *Index, source *node, by order, bounds keyRange, summaries []summary) (liveCount int) {
	t.Helper()
	if inner := source.inner; inner != nil {
		for childIndex, current := range inner.children {
			childBounds := bounds
			if childIndex > 0 {
				childBounds.lower = inner.lowerBounds[childIndex]
			}
			if childIndex+1 < len(inner.children) {
				childBounds.upper = inner.lowerBounds[childIndex+1]
			}
			liveCount += checkSubtree(t, index, &current.node, by, childBounds, append(summaries, summary{current.box, current.regions, current.categories, inner.shards[childIndex]}))
		}
	}
	if sorted := source.getEntries()[:source.sortedCount]; source.count > leafCapacity || !slices.IsSortedFunc(sorted, func(a, b entry) int { return -a.getKey(by).countIfLess(b.getKey(by)) }) {
		t.Fatalf("a leaf has count=%d and sorted entries %v", source.count, sorted)
	}
	for entryIndex, current := range source.getEntries() {
		if tag := source.getSpareTags()[entryIndex]; tag != assetTag(current.asset) {
			t.Fatalf("entry %v has tag=%d", current, tag)
		}
	}
	for _, live := range index.appendLiveEntries(nil, &node{block: source.block, count: source.count}) {
		own := index.computeSummary(&node{block: source.block + leafBlock(slices.Index(source.getEntries(), live)*entrySizeBytes), count: 1})
		for _, outer := range summaries {
			for by := range orderCount {
				own.regions &= outer.regions
				if live.values[by] < outer.box[by].lower || live.values[by] > outer.box[by].upper || own.regions == 0 || own.categories&^outer.categories != 0 || !own.shards.intersects(&outer.shards) {
					t.Fatalf("entry %v is outside the summary %v", live, outer)
				}
			}
		}
		// A slot that was reused too early would revive the entry with another listing.
		stored, _ := decodeListing(index.arena.get(live.stored))
		if liveCount++; !bounds.contains(live.getKey(by)) || stored.ID != live.listingID || stored.UnitPrice != live.values[orderPrice] || int64(stored.ClosesAt) != live.values[orderClosing] {
			t.Fatalf("entry %v of a leaf with bounds=%v has listing %v", live, bounds, stored)
		}
	}
	return liveCount
}

// checkTrees requires each listing in the world's books and in those of one item type.
func checkTrees(t *testing.T, index *Index, expectedCount int) {
	t.Helper()
	var allShards shardSet
	for _, shard := range index.shardIDs {
		allShards.add(shard)
	}
	worldCount, assetCount := 0, 0
	for _, extent := range slices.Concat(index.scopes[:]...) {
		for _, current := range index.listBooks(extent) {
			var counts [orderCount]int
			for by, root := range current.roots {
				counts[by] = checkSubtree(t, index, &root, order(by), keyRange{minKey, maxKey}, []summary{{root.box, root.regions, math.MaxUint64, allShards}})
			}
			if current.hasClosingTree && counts[orderClosing] != counts[orderPrice] {
				t.Fatalf("the trees of a book of scope=%d have %v live entries", extent, counts)
			}
			if extent == worldScope {
				worldCount += counts[orderPrice]
			} else if extent < worldScope {
				assetCount += counts[orderPrice]
			}
		}
	}
	checkLeafBlocks(t, index)
	if worldCount != expectedCount || assetCount != expectedCount {
		t.Fatalf("the world has %d live entries and the item types %d, expected %d", worldCount, assetCount, expectedCount)
	}
}

func TestSearchMatchesFullScan(t *testing.T) {
	for _, layout := range []topology.Layout{testLayout, {{Name: "east", ShardCount: 70}, {Name: "west", ShardCount: 130}}, {{Name: "east", ShardCount: 255}, {Name: "west", ShardCount: 255}}} {
		t.Run(fmt.Sprint(len(layout.ListShards()), "_shards"), func(t *testing.T) { checkSearchesDuringChurn(t, layout) })
	}
}

func checkSearchesDuringChurn(t *testing.T, layout topology.Layout) {
	const assetCount, listingIDCount = 600, 8000
	random, shards := rand.New(rand.NewPCG(1, 2)), layout.ListShards()
	index, lagging, listings := NewIndex(nil), NewIndex(nil), map[uint64]Listing{}
	unsorted := NewIndex(nil)
	// The index grows, churns, shrinks until nodes merge, and grows again.
	for round, removalPercent := range []int{0, 30, 80, 99, 100, 100, 10} {
		payloads := map[topology.ShardID][]byte{}
		for range 2 * listingIDCount {
			sequence := random.IntN(listingIDCount)
			shard := shards[sequence%len(shards)]
			listingID := topology.NewObjectID(shard, uint64(1+sequence))
			if random.IntN(100) < removalPercent {
				delete(listings, listingID)
				payloads[shard] = AppendRemoval(payloads[shard], listingID, 0)
				continue
			}
			// Some listings are of item types that only a later catalog defines.
			listing := generateListing(random, listingID, drawAsset(random, 2*assetCount), 400)
			if random.IntN(10) == 0 {
				listing.Document = append(listing.Document, make([]byte, random.IntN(1500))...)
			}
			// A partial sale changes only the document, and a bid also the price.
			if previous, exists := listings[listingID]; exists && random.IntN(3) > 0 {
				previous.Document = listing.Document
				if random.IntN(2) == 0 {
					previous.UnitPrice = listing.UnitPrice
				}
				listing = previous
			}
			listings[listingID] = listing
			payloads[shard] = AppendListing(payloads[shard], &listing)
		}
		// The item types change their categories while the changes are applied. lagging never gets a catalog.
		assets := createCatalog(t, assetCount+10*round, 2+round%3)
		var group sync.WaitGroup
		group.Go(func() { index.InstallCatalog(t.Context(), assets) })
		failures := index.ApplyChanges(maps.All(payloads))
		if group.Wait(); len(failures) > 0 {
			t.Fatal(failures)
		}
		checkTrees(t, index, len(listings))
		checkRandomQueries(t, random, index, layout, listings, assets)
		index.CompactSearchedLeaves(t.Context())
		checkTrees(t, index, len(listings))
		checkRandomQueries(t, random, index, layout, listings, assets)
		for _, shard := range shards {
			if err := lagging.ApplySnapshot(shard, index.EncodeSnapshot(shard)); err != nil {
				t.Fatal(err)
			}
		}
		checkRandomQueries(t, random, lagging, layout, listings, assets)

		// unsorted only stores the changes of even rounds, and sorts its listings during those of odd ones.
		if round%2 == 0 {
			unsorted.StopSorting(t.Context())
		} else {
			group.Go(func() { unsorted.StartSorting(t.Context()) })
		}
		failures = unsorted.ApplyChanges(maps.All(payloads))
		if group.Wait(); len(failures) > 0 || unsorted.IsSearchable() != (round%2 == 1) || unsorted.CountListings() != len(listings) {
			t.Fatalf("round %d has failures=%v, searchable=%t and %d listings, expected %d", round, failures, unsorted.IsSearchable(), unsorted.CountListings(), len(listings))
		}
		if unsorted.IsSearchable() {
			checkTrees(t, unsorted, len(listings))
			checkRandomQueries(t, random, unsorted, layout, listings, assets)
		} else if scopeCount := unsorted.books.Len(); scopeCount != 0 || unsorted.Search([]*Query{{Limit: 1}}, nil) != 0 {
			t.Fatalf("an index that does not sort has %d scopes, or answers a search", scopeCount)
		}
	}
}

func TestPriceHistorySumsShardsOnce(t *testing.T) {
	index, market := NewIndex(nil), prices.Market{Asset: 100, Currency: 1}
	put := func(shard topology.ShardID, hour prices.Hour, statistics prices.Statistics) {
		applyChanges(t, index, shard, AppendPriceRow(nil, &prices.Row{Hour: hour, Market: market, Statistics: statistics}))
	}
	twoSales := prices.NewSale(2, 20)
	put(0, 240, twoSales)
	twoSales.Add(prices.NewSale(1, 4))
	put(0, 240, twoSales)
	put(1, 240, prices.NewSale(1, 30))
	put(1, 241, prices.NewSale(5, 5))
	if err := index.ApplySnapshot(0, index.EncodeSnapshot(0)); err != nil {
		t.Fatal(err)
	}
	expected := prices.Statistics{SaleCount: 4, Quantity: 9, Turnover: 59, MinUnitPrice: 1, MaxUnitPrice: 30}
	if rows := index.GetPriceHistory(market, 0, 24); len(rows) != 1 || rows[0].Hour != 240 || rows[0].Statistics != expected {
		t.Errorf("daily rows = %+v, expected %+v in hour 240", rows, expected)
	}
	put(1, 240+prices.RetentionHourCount, prices.NewSale(1, 1))
	if rows := index.GetPriceHistory(market, 0, 1); len(rows) != 2 || rows[0].Hour != 241 {
		t.Errorf("hourly rows = %+v, expected hour 240 to have expired", rows)
	}
}

func TestMalformedChangesFailOnlyTheirShard(t *testing.T) {
	index := NewIndex(nil)
	listing := generateListing(rand.New(rand.NewPCG(1, 1)), topology.NewObjectID(1, 1), 1, 100)
	failures := index.ApplyChanges(maps.All(map[topology.ShardID][]byte{0: {itemRemoval, 1, 0, 7}, 1: AppendListing(nil, &listing)}))
	if len(failures) != 1 || failures[0] == nil || index.CountListings() != 1 {
		t.Errorf("failures = %v with %d listings, expected a failure of shard 0 and the listing of shard 1", failures, index.CountListings())
	}
}

func FuzzApplySnapshot(f *testing.F) {
	listing := generateListing(rand.New(rand.NewPCG(1, 1)), 1, 1, 100)
	f.Add(AppendPriceRow(AppendRemoval(AppendListing(nil, &listing), 2, 1), &prices.Row{Statistics: prices.NewSale(1, 1)}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		index := NewIndex(nil)
		if index.ApplySnapshot(0, payload) != nil {
			return
		}
		searchPage(index, &Query{MaxPrice: math.MaxInt64, Limit: 10})
		restored := NewIndex(nil)
		if err := restored.ApplySnapshot(0, index.EncodeSnapshot(0)); err != nil || restored.CountListings() != index.CountListings() {
			t.Fatalf("snapshot of %d listings restored %d: err=%v", index.CountListings(), restored.CountListings(), err)
		}
	})
}

func TestSearchesRunDuringSnapshots(t *testing.T) {
	random, index := rand.New(rand.NewPCG(7, 8)), NewIndex(nil)
	// The two snapshots share half of their listings, which every search must find.
	const listingCount = 16 * groupItemCount
	var snapshots [2][]byte
	for sequence := range uint64(listingCount) {
		listing := generateListing(random, 1+sequence, catalog.AssetID(1+sequence%2), 400)
		for parity := range snapshots {
			if listing.Asset == 1 || int(sequence/2%2) == parity {
				snapshots[parity] = AppendListing(snapshots[parity], &listing)
			}
		}
	}
	applySnapshots := func(count int) {
		for round := range count {
			if err := index.ApplySnapshot(0, snapshots[round%2]); err != nil {
				t.Error(err)
			}
		}
	}
	applySnapshots(1)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { applySnapshots(10) })
	selections := [...]*catalog.Selection{nil, createCatalog(t, 2, 1).SelectAssets(1)}
	for round := range 20 {
		listings, _ := searchPage(index, &Query{Assets: selections[round%2], MaxPrice: math.MaxInt64, Limit: listingCount})
		if count := len(slices.DeleteFunc(listings, func(r Result) bool { return r.ListingID%2 == 0 })); count != listingCount/2 {
			t.Errorf("search found %d of the %d listings that are in both snapshots", count, listingCount/2)
		}
	}
}

func TestNextPageHasListingsAddedBetweenThePages(t *testing.T) {
	for _, prices := range [][]int64{{10, 20, 1000, 50}, {1000, 900, 10, 50}} {
		index, query := NewIndex(nil), &Query{MaxPrice: math.MaxInt64, Limit: 2, IsDescending: prices[0] > prices[1]}
		for sequence, price := range prices {
			_, query.Start = searchPage(index, query)
			applyChanges(t, index, 0, AppendListing(nil, &Listing{ID: uint64(1 + sequence), Asset: 1, Currency: 1, UnitPrice: price}))
		}
		if page, _ := searchPage(index, query); len(page) != 2 || page[0].ListingID != 4 || page[1].ListingID != 3 {
			t.Errorf("the second page of prices=%v is %v, expected listings 4 and 3", prices, page)
		}
	}
}
