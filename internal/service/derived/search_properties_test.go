package derived_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

const weaponAssets = `assets = [
  { id = 9001, name = "tempest_staff", category = "staff", kind = "unique", properties = { level = 55 }, display_names = { de = "Sturmstab" } },
  { id = 9002, name = "elm_staff", category = "staff", kind = "unique", properties = { level = 5 }, display_names = { de = "Eichenstab" } },
  { id = 9003, name = "tempest_scroll", kind = "stackable", properties = { level = 52 }, display_names = { de = "Sturmrolle" } },
`

// listStaff mints a staff with properties, and lists it.
func (w *testWorld) listStaff(seller, asset string, unitPrice int64, properties map[string]int64) uint64 {
	w.Helper()
	minted := w.write(&sunreachv1.WriteRequest{Player: seller, Operation: &sunreachv1.WriteRequest_Mint{
		Mint: &sunreachv1.Mint{Amounts: []*sunreachv1.Amount{{Asset: asset, Quantity: 1, Properties: properties}}, Reason: "test"},
	}})
	return w.write(&sunreachv1.WriteRequest{Player: seller, Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: &sunreachv1.CreateListing{
		Item: &sunreachv1.Amount{Asset: asset, Quantity: 1, Serial: minted.GetSerial()}, Currency: "gold", UnitPrice: unitPrice, DurationMs: 3_600_000,
	}}}).GetId()
}

// requireSearch is requireListings for any request, through the public client.
func (w *testWorld) requireSearch(request *sunreachv1.SearchListingsRequest, expectedIDs ...uint64) {
	w.Helper()
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		page, err := w.session.SearchListings(w.ctx, request)
		if err != nil || len(page.GetMissingRegions()) > 0 {
			return fmt.Errorf("missing_regions=%v err=%w", page.GetMissingRegions(), err)
		}
		if actualIDs := listIDs(page); !slices.Equal(actualIDs, expectedIDs) {
			w.Fatalf("search {%v} has listings %v, expected %v", request, actualIDs, expectedIDs)
		}
		return nil
	}))
}

func TestSearchProperties(t *testing.T) {
	file := bytes.Replace(catalog.GetDefaultFile(), []byte("assets = [\n"), []byte(weaponAssets), 1)
	assets, err := catalog.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	running := clustertest.Start(t, cluster.Config{Catalog: assets, Regions: []cluster.Region{{Name: homeRegion, CellCount: 2, ShardCount: 2}, {Name: remoteRegion, ShardCount: 1}}})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	economy := connectClient(t, ctx, running, homeRegion)
	w := &testWorld{T: t, ctx: ctx, cluster: running, session: economy.NewSession()}

	const homeSeller, remoteSeller, buyer = homeRegion + ":1", remoteRegion + ":1", homeRegion + ":2"
	plainStorm, plainOak := w.listStaff(homeSeller, "tempest_staff", 1, nil), w.listStaff(remoteSeller, "elm_staff", 2, nil)
	trainedOak := w.listStaff(remoteSeller, "elm_staff", 3, map[string]int64{"level": 60, "fire": -7})
	burningStorm := w.listStaff(homeSeller, "tempest_staff", 4, map[string]int64{"fire": 900})
	weakenedStorm := w.listStaff(homeSeller, "tempest_staff", 5, map[string]int64{"level": 0})
	scrolls := w.createListing(remoteSeller, "tempest_scroll", 6)
	fifties := &sunreachv1.SearchListingsRequest{Filters: []string{"level:50..60"}}
	w.requireSearch(fifties, plainStorm, trainedOak, burningStorm, scrolls)
	w.requireSearch(&sunreachv1.SearchListingsRequest{Filters: []string{"level:..5"}, Order: "price_descending"}, weakenedStorm, plainOak)
	w.requireSearch(&sunreachv1.SearchListingsRequest{Filters: []string{"level:55", "fire:1.."}, Assets: []string{"tempest_staff"}}, burningStorm)
	w.requireSearch(&sunreachv1.SearchListingsRequest{Filters: []string{"fire:-10..0"}, Category: "staff"}, trainedOak)
	w.requireSearch(&sunreachv1.SearchListingsRequest{Filters: []string{"level:50.."}, Name: "sturm", Locale: "de-CH"}, plainStorm, burningStorm, scrolls)
	w.requireSearch(&sunreachv1.SearchListingsRequest{Name: "sturm"})
	for path, expected := range map[string]string{
		"/v1/listings?filters=level:50..60&filters=fire:..0&name=eichen&locale=de": fmt.Sprintf(`"listing_id":"%d"`, trainedOak),
		"/v1/listings?filters=level:60..50":                                        `filters[0]=\"level:60..50\" has a minimum above its maximum`,
		"/v1/listings?filters=level:1.5":                                           `filters[0]=\"level:1.5\" must be`,
		"/v1/listings?locale=german":                                               `locale=\"german\" must be`,
		"/v1/catalog?page_size=1000":                                               `"display_names":{"de":"Sturmstab"}`,
	} {
		if body, err := getOverHTTP(ctx, running, path); !strings.Contains(fmt.Sprint(body, err), expected) {
			t.Errorf("GET %s returned %.300s and err=%v, expected %s", path, body, err, expected)
		}
	}

	// The first node holds the whole index, and a replica of the first shard. The second holds a partition.
	w.requireNoError(running.InjectFault(ctx, cluster.Fault{Kind: cluster.FaultCut, Target: remoteRegion}))
	failed := running.GetWorld().ListRegionNodes(0)[0].ID
	w.requireNoError(running.Kill(failed))
	w.mint(buyer, "gold", 10)
	w.buy(buyer, plainStorm, 1)
	listedDuringCut := w.listStaff(homeSeller, "elm_staff", 7, map[string]int64{"level": 50})
	w.requireSearch(fifties, trainedOak, burningStorm, scrolls, listedDuringCut)
	w.requireSearch(&sunreachv1.SearchListingsRequest{Assets: []string{"elm_staff"}}, plainOak, trainedOak, listedDuringCut)

	w.requireNoError(running.Restart(failed))
	w.requireNoError(running.InjectFault(ctx, cluster.Fault{Kind: cluster.FaultHeal}))
	w.requireNoError(running.WaitUntilHealthy(ctx))
	w.requireSearch(fifties, trainedOak, burningStorm, scrolls, listedDuringCut, w.listStaff(remoteSeller, "tempest_staff", 8, nil))

	// An update changes the level of the items that have none of their own. It takes effect on each node by itself.
	w.write(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_UpdateCatalog{UpdateCatalog: &sunreachv1.UpdateCatalog{
		CatalogToml: strings.Replace(string(file), "level = 5 }", "level = 99 }", 1),
	}}})
	w.waitOnNodes(running.GetWorld().ListNodes(), func(market sunreachv1.MarketServiceClient) error {
		page, err := market.SearchListings(ctx, &sunreachv1.SearchListingsRequest{Filters: []string{"level:99"}})
		if !slices.Equal(listIDs(page), []uint64{plainOak}) {
			return fmt.Errorf("page = %v, expected listing %d: err=%w", page, plainOak, err)
		}
		return nil
	})
}
