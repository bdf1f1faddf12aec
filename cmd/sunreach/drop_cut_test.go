package main

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

func TestReversalNeedsFinalSales(t *testing.T) {
	sold, listed := &sunreachv1.Drop{SoldCount: 1}, &sunreachv1.DropWinnerPage{Winners: []*sunreachv1.DropWinner{{}}}
	requireNoError(t, checkSalesFinal(sold, listed))
	for expected, err := range map[string]error{
		`["oceania"], which may still sell`: checkSalesFinal(sold, &sunreachv1.DropWinnerPage{Winners: listed.GetWinners(), UncancelledRegions: []string{"oceania"}}),
		"has not reported":                  checkSalesFinal(&sunreachv1.Drop{Buckets: []*sunreachv1.DropBucket{{Stale: true}}}, listed),
		"on their way":                      checkSalesFinal(sold, &sunreachv1.DropWinnerPage{}),
	} {
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
}

func (s *shell) loadOperatorProfile() *profile.Profile {
	loaded, err := profile.Load(filepath.Join(s.directory, defaultWorldDirectory, "client.toml"))
	requireNoError(s.t, err)
	return loaded
}

func TestReversalStopsDropBehindCutAndWatchIsStale(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	game := connectFixtureClient(sunreach, defaultWorldDirectory)
	sunreach.runCommand("player grant oceania:904 gold=7")
	sunreach.expectFailure("drop create sunblade --stock 4 --price 7 --player-limit 0", "--player-limit=0")
	id := sunreach.readDrop(game, "drop create sunblade --stock 4 --price 7").GetDropId()
	waitForText(t, "[europe oceania] []", func() string {
		response, _ := game.sendCall("read", fmt.Sprintf("list_drop_winners {drop_id: %d}", id))
		page, _ := response.(*sunreachv1.ReadResponse)
		return fmt.Sprint(page.GetDropWinnerPage().GetUncancelledRegions(), page.GetDropWinnerPage().GetMissingRegions())
	})
	sunreach.cutEuropeFromOceania()

	flags := writeFlags{connectionFlags: connectionFlags{Profile: filepath.Join(sunreach.directory, defaultWorldDirectory, "client.toml")}}
	europe, err := flags.connectClient(t.Context(), "europe")
	requireNoError(t, err)
	defer europe.Close()
	watched, err := europe.Read(t.Context(), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchDrop{WatchDrop: &sunreachv1.WatchRequest{Id: id}}})
	if err != nil || !watched.GetDrop().GetStale() {
		t.Errorf("watch_drop during the cut = {%v} with error=%v, expected a stale drop", watched, err)
	}

	sunreach.expectFailure(fmt.Sprint("drop reverse ", id), "did not answer")
	_, err = flags.executeWrite(t.Context(), &sunreachv1.WriteRequest{
		Player: "oceania:904", Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: id}},
	})
	if !strings.Contains(fmt.Sprint(err), "drop_closed") {
		t.Errorf("buy_drop behind the cut returned error=%v, expected drop_closed", err)
	}
}

func TestExportLacksSeedOfOpenDraw(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	game := connectFixtureClient(sunreach, defaultWorldDirectory)
	created := sunreach.readDrop(game, "drop create sunblade --stock 1 --price 7 --draw 1h")
	id := fmt.Sprint(created.GetDropId())
	sunreach.runCommand("player grant europe:901 gold=7")
	game.requireWrite("", "europe:901", "enter_draw {drop_id: %s}", id)
	sunreach.runCommand("audit")

	var exported []byte
	adminClient := admin.NewClient(sunreach.loadOperatorProfile())
	defer adminClient.Close()
	world, err := adminClient.GetWorld(t.Context())
	requireNoError(t, err)
	_, err = adminClient.ExportWorld(t.Context(), world, admin.ExportOptions{IncludeHistory: true, AllReplicas: true, Concurrency: 1}, func(export *admin.ShardExport) error {
		return export.ReadRecords(func(_, value []byte) error {
			exported = append(exported, value...)
			return nil
		})
	})
	requireNoError(t, err)

	sunreach.runCommand("drop close " + id)
	sunreach.waitForOutput("drop verify "+id, "lowest tickets of 1 entries")
	response, err := game.sendCall("read", "get_drop {drop_id: "+id+"}")
	requireNoError(t, err)
	seed := response.(*sunreachv1.ReadResponse).GetDrop().GetDraw().GetSeed()
	if bytes.Contains(exported, seed) || !bytes.Contains(exported, created.GetDraw().GetSeedHash()) {
		t.Errorf("the export before the close has seed=%x, or lacks its hash", seed)
	}
}
