package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

func TestPlayerCannotReadAnUnannouncedDrop(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	game := connectFixtureClient(sunreach, defaultWorldDirectory)
	create := "drop create sunblade --stock 5 --price 4321 --auctions 2 --starting-bid 9 --opens-at " + time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	sunreach.expectFailure(create, "needs --announces-at")
	sunreach.expectFailure(create+" --announces-at now --weight europe=2", `no weight for region="oceania"`)
	sunreach.expectFailure("drop create sunblade --stock 5 --price 1 --announces-at now --opens-at 2020-01-01T00:00:00Z", "opens_at=1577836800000000")
	sunreach.expectFailure("drop create sunblade --stock 5 --price 1 --draw 0s", "entry_duration_ms")
	for _, unset := range []string{"1970-01-01T00:00:00Z", "0001-01-01T00:00:00Z"} {
		for _, prefix := range []string{
			"drop create sunblade --stock 5 --price 1 --announces-at opening --opens-at ", create + " --announces-at ", "drop reschedule 1 ", "ledger player europe:1 --before ",
		} {
			sunreach.expectFailure(prefix+unset, unset+" must be after")
		}
	}
	hidden, announced := sunreach.readDrop(game, create+" --announces-at opening"), sunreach.readDrop(game, create+" --announces-at now")
	lines := strings.Split(strings.Join(strings.FieldsFunc(sunreach.runCommand("drop list"), func(r rune) bool { return r == ' ' }), " "), "\n")
	if expected := fmt.Sprint(hidden.GetDropId(), " scheduled,unannounced sunblade 4321 gold 0/5 2/2"); !strings.HasPrefix(lines[2], expected) {
		t.Errorf("drop list printed %q, expected a second drop like %q", lines, expected)
	}

	loaded, err := profile.Load(filepath.Join(sunreach.directory, defaultWorldDirectory, "client.toml"))
	requireNoError(t, err)
	loaded.Token = strings.TrimSpace(sunreach.runCommand("token issue player europe:7"))
	connection, err := loaded.Dial(loaded.Addresses[0])
	requireNoError(t, err)
	defer connection.Close()
	ctx := t.Context()
	economy, market := sunreachv1.NewEconomyServiceClient(connection), sunreachv1.NewMarketServiceClient(connection)
	// describeReads returns the error of each read of a drop and an auction, without their IDs.
	describeReads := func(dropID, listingID uint64) string {
		getError := func(_ any, err error) error { return err }
		return strings.NewReplacer(fmt.Sprint(dropID), "ID", fmt.Sprint(listingID), "ID").Replace(fmt.Sprint(
			getError(economy.GetDrop(ctx, &sunreachv1.GetDropRequest{DropId: dropID})),
			getError(market.WatchDrop(ctx, &sunreachv1.WatchRequest{Id: dropID, AfterVersion: 1000, WaitMs: 1})),
			getError(economy.GetListing(ctx, &sunreachv1.GetListingRequest{ListingId: listingID})),
			getError(market.WatchListing(ctx, &sunreachv1.WatchRequest{Id: listingID}))))
	}
	auction := hidden.GetAuctionListingIds()[0]
	if actual, expected := describeReads(hidden.GetDropId(), auction), describeReads(hidden.GetDropId()+9, auction+9); actual != expected {
		t.Errorf("reads of the unannounced drop: %s; expected those of a drop that does not exist: %s", actual, expected)
	}
	if actual := describeReads(announced.GetDropId(), announced.GetAuctionListingIds()[0]); actual != "<nil> <nil> <nil> <nil>" {
		t.Errorf("reads of the announced drop: %s", actual)
	}
	// Both drops have auctions on the same shards' feeds, and the unannounced ones came first.
	waitForText(t, fmt.Sprint([]uint64{announced.GetDropId(), announced.GetDropId()}), func() string {
		page, _ := market.SearchListings(ctx, &sunreachv1.SearchListingsRequest{Assets: []string{"sunblade"}})
		var dropIDs []uint64
		for _, listing := range page.GetListings() {
			if listing.GetDropId() != 0 {
				dropIDs = append(dropIDs, listing.GetDropId())
			}
		}
		return fmt.Sprint(dropIDs)
	})
}

// readDrop runs a command that creates a drop, and returns the drop.
func (s *shell) readDrop(game *fixtureClient, commandLine string) *sunreachv1.Drop {
	response, err := game.sendCall("read", fmt.Sprintf("get_drop {drop_id: %s}", s.readField(commandLine, "id")))
	requireNoError(s.t, err)
	return response.(*sunreachv1.ReadResponse).GetDrop()
}

func TestOperatorVerifiesAndReversesADraw(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	game := connectFixtureClient(sunreach, defaultWorldDirectory)
	drop := sunreach.readDrop(game, "drop create sunblade --stock 4 --price 7 --draw 1h --eligibility-asset raid_token --only-region europe,oceania --limit-group winter")
	id := fmt.Sprint(drop.GetDropId())
	for _, player := range []string{"europe:901", "europe:902", "europe:903", "oceania:904", "oceania:905"} {
		sunreach.runCommand("player grant " + player + " gold=7")
		game.requireWrite("not_eligible", player, "enter_draw {drop_id: %s}", id)
		sunreach.runCommand("player grant " + player + " raid_token=1")
		game.requireWrite("", player, "enter_draw {drop_id: %s}", id)
	}
	sunreach.expectFailure("drop verify "+id, "draw_not_decided")
	sunreach.runCommand("drop close " + id)
	sunreach.waitForOutput("drop show "+id, "sold_out")
	sunreach.waitForOutput("drop verify "+id, "The 4 winners have the lowest tickets of 5 entries")

	var winners []*sunreachv1.DropWinner
	for token := ""; len(winners) == 0 || token != ""; {
		response, err := game.sendCall("read", fmt.Sprintf("list_drop_winners {drop_id: %s page_size: 3 page_token: %q}", id, token))
		requireNoError(t, err)
		page := response.(*sunreachv1.ReadResponse).GetDropWinnerPage()
		winners, token = append(winners, page.GetWinners()...), page.GetNextPageToken()
	}
	listed := strings.Join(strings.Fields(sunreach.runCommand("drop winners "+id)), " ")
	if len(winners) != 4 || !strings.Contains(listed, "europe 3 ") || !strings.Contains(listed, fmt.Sprint(drop.GetFirstSerial()+3, " ", winners[3].GetPlayer(), " 7 false")) {
		t.Fatalf("the pages have the winners %v, and drop winners printed %q", winners, listed)
	}

	seller := winners[0].GetPlayer()
	sunreach.runCommand("player grant " + seller + " gold=100")
	listing := game.requireWrite("", seller, "create_listing {item {asset: 'sunblade' serial: %d} currency: 'gold' unit_price: 99 duration_ms: 600000}", winners[0].GetSerial())
	output := sunreach.runCommand("drop reverse " + id)
	if !strings.Contains(output, "Not reversed: "+seller) || !strings.Contains(output, "3 were reversed now and 0 earlier; 1 buyers") {
		t.Errorf("drop reverse printed %q", output)
	}
	sunreach.runCommand(fmt.Sprint("listing remove ", listing.GetId()))
	if output = sunreach.runCommand("drop reverse " + id); !strings.Contains(output, "1 were reversed now and 3 earlier; 0 buyers") {
		t.Errorf("the second drop reverse printed %q", output)
	}
	if output = sunreach.runCommand("player show " + winners[1].GetPlayer()); strings.Contains(output, "sunblade") || !strings.Contains(output, `"7"`) {
		t.Errorf("a winner has %s after the reversal, expected 7 gold and no sunblade", output)
	}
	sunreach.runCommand("audit")
}

func TestReversalFollowsAMovedBuyerAndNamesAnErasedOne(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	game := connectFixtureClient(sunreach, defaultWorldDirectory)
	id := fmt.Sprint(sunreach.readDrop(game, "drop create sunblade --stock 3 --price 7").GetDropId())
	for _, player := range []string{"europe:901", "europe:902", "europe:903"} {
		sunreach.runCommand("player grant " + player + " gold=7")
		game.requireWrite("", player, "buy_drop {drop_id: %s}", id)
	}
	sunreach.runCommand("player move europe:901 europe:904")
	sunreach.runCommand("player erase europe:902 --confirm europe:902")
	output := sunreach.runCommand("drop reverse " + id)
	for _, expected := range []string{"Not reversed: europe:902", "2 were reversed now and 0 earlier; 1 buyers"} {
		if !strings.Contains(output, expected) {
			t.Errorf("drop reverse printed %q, expected %q in it", output, expected)
		}
	}
	if output = sunreach.runCommand("player show europe:904"); strings.Contains(output, "sunblade") || !strings.Contains(output, `"7"`) {
		t.Errorf("the moved buyer has %s after the reversal, expected 7 gold and no sunblade", output)
	}
}

func TestReversalBeforeFinalizationReportsAMovedBuyer(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Executable: sunreach.executable,
		ClusterVersion: format.Version4, Regions: []cluster.Region{{Name: "europe"}},
	})
	game := connectFixtureClient(sunreach, defaultWorldDirectory)
	id := fmt.Sprint(sunreach.readDrop(game, "drop create sunblade --stock 1 --price 7").GetDropId())
	sunreach.runCommand("player grant europe:901 gold=7")
	game.requireWrite("", "europe:901", "buy_drop {drop_id: %s}", id)
	sunreach.runCommand("player move europe:901 europe:902")
	sunreach.expectFailure("drop reverse "+id, "Not reversed: europe:901")
	sunreach.runCommand("upgrade finalize")
	if output := sunreach.runCommand("drop reverse " + id); !strings.Contains(output, "1 were reversed now and 0 earlier") {
		t.Errorf("drop reverse printed %q after the finalization", output)
	}
}
