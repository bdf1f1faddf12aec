package derived

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// loadEmptyReplica loads shard 0 with the default catalog.
func loadEmptyReplica(t *testing.T, service *Service, appliedIndex uint64) (onInstall func()) {
	t.Helper()
	store := kv.NewMemory()
	store.Apply(economy.NewGenesis(0, service.getLayout(), catalog.GetDefault()))
	state, err := economy.Load(0, store)
	if err != nil {
		t.Fatal(err)
	}
	return service.OnLoad(0, appliedIndex, state)
}

// A shard can get the auctions of a drop before the catalog update that defines their assets.
func TestListingOfLateCatalogShowsAssetNames(t *testing.T) {
	const itemID, currencyID = 9002, 4_000_000_000
	updated, err := catalog.New(catalog.GetDefault().GetRules(), append(slices.Clone(catalog.GetDefault().ListAssets()),
		catalog.Asset{ID: itemID, Name: "rapier", DisplayName: "Rapier", Category: "fencing", Kind: catalog.KindUnique, BalanceLimit: 1},
		catalog.Asset{ID: currencyID, Name: "pearls", DisplayName: "Pearls", Category: "currency", Kind: catalog.KindCurrency, BalanceLimit: 1}))
	if err != nil {
		t.Fatal(err)
	}
	service := New(topology.Layout{{Name: "europe", ShardCount: 1}}, catalogBackend{assets: updated}, slog.New(slog.DiscardHandler))
	service.role.Store(&role{isIndexNode: true})
	loadEmptyReplica(t, service, 1)()
	listing := economy.Listing{ID: 2, State: economy.ListingOpen, Asset: itemID, Currency: currencyID, Quantity: 1, UnitPrice: 1}
	service.OnApply(0, 2, &economy.Output{Timestamp: 2, ListingChanges: []economy.ListingImage{{Listing: listing}}})
	if err := service.mirror.ApplyRegion(t.Context(), 0, time.Now()); err != nil {
		t.Fatal(err)
	}
	service.prepareIndex(t.Context())
	page := &sunreachv1.ListingPage{}
	encoded, _ := service.readListings(t.Context(), &sunreachv1.SearchListingsRequest{Category: "fencing"}).GetListingPage().MarshalVT()
	if err := page.UnmarshalVT(encoded); err != nil || len(page.GetListings()) != 1 {
		t.Fatalf("page = %v, expected one listing: err=%v", page, err)
	}
	for _, actual := range []*sunreachv1.Listing{page.GetListings()[0], service.observeIndex(watchTarget{id: 2}).response.GetListing()} {
		if actual.GetItem().GetAsset() != "rapier" || actual.GetCurrency() != "pearls" {
			t.Errorf("listing = %v, expected rapier for pearls", actual)
		}
	}
}

// A replica that is replaced by a snapshot keeps applying while its successor
// loads, and is reset only afterwards. A load may also be discarded.
func TestFeedContinuesAcrossReplacedAndDiscardedReplicas(t *testing.T) {
	layout := topology.Layout{{Name: "europe", ShardCount: 1}}
	service := New(layout, catalogBackend{}, slog.New(slog.DiscardHandler))
	loadReplica := func(appliedIndex uint64) (onInstall func()) { return loadEmptyReplica(t, service, appliedIndex) }
	createListing := func(index uint64) {
		listing := economy.Listing{ID: index, State: economy.ListingOpen, Asset: 100, Currency: 1, Quantity: 1, UnitPrice: 1}
		service.OnApply(0, index, &economy.Output{Timestamp: hlc.Timestamp(index), ListingChanges: []economy.ListingImage{{Listing: listing}}})
	}
	loadReplica(1)()
	createListing(2)
	installSuccessor := loadReplica(10)
	createListing(3)
	service.OnReset(0)
	installSuccessor()
	createListing(11)
	loadReplica(5)
	createListing(12)
	if err := service.mirror.ApplyRegion(t.Context(), 0, time.Now()); err != nil {
		t.Fatal(err)
	}
	for listingID, expected := range map[uint64]bool{2: false, 3: false, 11: true, 12: true} {
		if _, exists := service.index.FindDocument(listingID); exists != expected {
			t.Errorf("listing %d: exists=%v, expected %v", listingID, exists, expected)
		}
	}
}

// The index applies an entry in several steps. A state between two requests of one
// entry has no timestamp of its own, so a search must not be able to show it.
func TestOnlyLastStateOfEntryIsPublished(t *testing.T) {
	publishChanges := func(quantitiesByID ...[2]int64) []byte {
		service := New(topology.Layout{{Name: "europe", ShardCount: 1}}, catalogBackend{}, slog.New(slog.DiscardHandler))
		loadEmptyReplica(t, service, 1)()
		output := &economy.Output{Timestamp: 2}
		for _, change := range quantitiesByID {
			listing := economy.Listing{ID: uint64(change[0]), State: economy.ListingOpen, Asset: 100, Currency: 1, Quantity: change[1], UnitPrice: 1}
			output.ListingChanges = append(output.ListingChanges, economy.ListingImage{Listing: listing})
		}
		service.OnApply(0, 2, output)
		return service.mirror.AppendUpdates(nil, &feed.Cursor{Position: feed.Position{Index: 1}}, false)[0].Data
	}
	actual := publishChanges([2]int64{7, 30}, [2]int64{8, 5}, [2]int64{7, 28}, [2]int64{9, 1}, [2]int64{7, 2})
	if expected := publishChanges([2]int64{8, 5}, [2]int64{9, 1}, [2]int64{7, 2}); !bytes.Equal(actual, expected) {
		t.Errorf("the entry's changes have %d bytes, expected the %d of each listing's last state", len(actual), len(expected))
	}
}

// A restarted node has got entries from a peer's feed that an override then loses.
func TestReplicaReplacesLostEntriesInItsOwnIndex(t *testing.T) {
	service := New(topology.Layout{{Name: "europe", ShardCount: 1}}, catalogBackend{}, slog.New(slog.DiscardHandler))
	loadEmptyReplica(t, service, 1)()
	lostAt := hlc.FromTime(time.Unix(1000, 0))
	lost := feed.Update{Kind: feed.KindSnapshot, Position: feed.Position{Index: 9, Timestamp: lostAt}}
	lost.Data = service.publishers[0].encoder.appendListing(nil, &economy.ListingImage{
		Listing: economy.Listing{ID: 7, State: economy.ListingOpen, Asset: 100, Currency: 1, Quantity: 1, UnitPrice: 1},
	})
	isIndexed := func() bool {
		if err := service.mirror.ApplyRegion(t.Context(), 0, time.Now()); err != nil {
			t.Fatal(err)
		}
		_, exists := service.index.FindDocument(7)
		return exists
	}
	if err := service.mirror.Receive(lost); err != nil || !isIndexed() {
		t.Fatalf("the peer's listing is not indexed: error = %v", err)
	}
	if service.OnApply(0, 2, &economy.Output{Timestamp: lostAt.Add(time.Minute)}); isIndexed() {
		t.Error("the index still has a listing of a lost entry")
	}
}

// The node's own region has not got the catalog update that defines the listing's item type.
func TestTextSearchNamesTheRegionOfAnUnknownItemType(t *testing.T) {
	layout := topology.Layout{{Name: "europe", ShardCount: 1}}
	service := New(layout, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler))
	service.role.Store(&role{isIndexNode: true})
	loadEmptyReplica(t, service, 1)()
	service.prepareIndex(t.Context())
	listing := economy.Listing{ID: 2, State: economy.ListingOpen, Asset: 9002, Currency: 1, Quantity: 1, UnitPrice: 1}
	service.OnApply(0, 2, &economy.Output{Timestamp: 2, ListingChanges: []economy.ListingImage{{Listing: listing}}})
	if err := service.mirror.ApplyRegion(t.Context(), 0, time.Now()); err != nil {
		t.Fatal(err)
	}
	for request, expected := range map[*sunreachv1.SearchListingsRequest][]string{
		{Category: "ore"}: {"europe"}, {Name: "event"}: {"europe"}, {}: nil, {Category: "ore", Assets: []string{"iron_ore"}}: nil,
	} {
		if response := service.readListings(t.Context(), request); response.GetError() != nil || !slices.Equal(response.GetListingPage().GetMissingRegions(), expected) {
			t.Errorf("search {%v}: response = %v, expected missing_regions=%q", request, response, expected)
		}
	}
}

func TestListingWithTheLargestItemStateIsSearchable(t *testing.T) {
	t.Parallel()
	state := command.ItemState{Attributes: bytes.Repeat([]byte{'x'}, command.MaxAttributesSizeBytes), Version: math.MaxUint64, IsSoulbound: true}
	for index := range command.MaxPropertyCount {
		state.Properties = append(state.Properties, command.Property{Name: fmt.Appendf(nil, "%0*d", command.MaxPropertyNameSizeBytes, index), Value: math.MinInt64})
	}
	service := New(topology.Layout{{Name: "europe", ShardCount: 1}}, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler))
	loadEmptyReplica(t, service, 1)()
	image := economy.ListingImage{Listing: economy.Listing{ID: 2, State: economy.ListingOpen, Asset: catalog.GetDefault().FindAsset("sunblade").ID, Currency: 1, Quantity: 1, UnitPrice: 1}}
	image.Attributes = state.Append(nil)
	service.OnApply(0, 2, &economy.Output{Timestamp: 2, ListingChanges: []economy.ListingImage{image}})
	if err := service.mirror.ApplyRegion(t.Context(), 0, time.Now()); err != nil {
		t.Fatal(err)
	}
	page := &sunreachv1.ListingPage{}
	encoded, _ := service.readListings(t.Context(), &sunreachv1.SearchListingsRequest{}).GetListingPage().MarshalVT()
	if err := page.UnmarshalVT(encoded); err != nil || len(page.GetListings()) != 1 || len(page.GetListings()[0].GetItem().GetProperties()) != command.MaxPropertyCount {
		t.Fatalf("page = %v, expected one listing with %d properties: err=%v", page, command.MaxPropertyCount, err)
	}
	// The margin is for the names and numbers that this listing lacks.
	if sizeBytes := page.GetListings()[0].SizeVT(); sizeBytes > search.MaxDocumentSizeBytes/2 {
		t.Errorf("the listing has %d bytes, expected at most half of the %d that a feed can carry", sizeBytes, search.MaxDocumentSizeBytes)
	}
}

func TestDiscardedShardIsReportedAndPublishedAgain(t *testing.T) {
	t.Parallel()
	service := New(topology.Layout{{Name: "europe", ShardCount: 2}}, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler))
	service.role.Store(&role{isIndexNode: true})
	loadEmptyReplica(t, service, 1)()
	// The index rejects a listing of another shard.
	foreign := []economy.ListingImage{{Listing: economy.Listing{ID: topology.NewObjectID(1, 7), State: economy.ListingOpen, Asset: 100, Currency: 1, Quantity: 1, UnitPrice: 1}}}
	for index, step := range []struct {
		elapsed     time.Duration
		changes     []economy.ListingImage
		isDiscarded bool
	}{{0, foreign, true}, {time.Second, nil, false}, {2 * time.Second, foreign, true}, {3 * time.Second, nil, true}, {time.Second + republicationInterval, nil, false}} {
		service.OnApply(0, uint64(2+index), &economy.Output{Timestamp: hlc.FromTime(time.Unix(1000, 0).Add(step.elapsed)), ListingChanges: step.changes})
		err, status := service.mirror.ApplyRegion(t.Context(), 0, time.Now()), &sunreachv1.NodeStatus{}
		service.AddStatus(status)
		isLoaded := service.mirror.GetStatus(0).Watermarks[0] != 0
		if (err != nil) != (step.changes != nil) || status.GetFeeds()[0].GetHasDiscardedShard() != step.isDiscarded || isLoaded == step.isDiscarded {
			t.Fatalf("step %d has err=%v, loaded=%t and feeds=%v, expected discarded=%t", index, err, isLoaded, status.GetFeeds(), step.isDiscarded)
		}
	}
}
