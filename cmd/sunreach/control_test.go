package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

// getTradingStates returns each region's trading switch, as "europe=on oceania=unreachable".
func (s *shell) getTradingStates(flags string) string {
	s.t.Helper()
	var switches struct {
		Regions []struct {
			Region   string
			Switches []struct{ State string }
		}
	}
	if err := json.Unmarshal([]byte(s.runCommand("switches "+flags)), &switches); err != nil {
		s.t.Fatal(err)
	}
	var states []string
	for _, region := range switches.Regions {
		state := "unreachable"
		if len(region.Switches) > 0 {
			state = region.Switches[0].State
		}
		states = append(states, region.Region+"="+state)
	}
	return strings.Join(states, " ")
}

func (s *shell) loadWorld() *topology.World {
	s.t.Helper()
	world, err := topology.LoadWorld(provision.Directory(s.directory + "/" + defaultWorldDirectory).GetWorldPath())
	if err != nil {
		s.t.Fatal(err)
	}
	return world
}

func requireText(t *testing.T, text, expected string, isExpected bool) {
	t.Helper()
	if strings.Contains(strings.Join(strings.Fields(text), ""), strings.ReplaceAll(expected, " ", "")) != isExpected {
		t.Fatalf("expected %q to be present=%t in:\n%s", expected, isExpected, text)
	}
}

func TestAnyRegionStopsAnExploit(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	world := sunreach.loadWorld()
	viaEurope, viaOceania := "--address "+world.ListRegionNodes(0)[0].GRPCAddress, "--address "+world.ListRegionNodes(1)[0].GRPCAddress
	drop := sunreach.readField("drop create sunblade --stock 3 --price 10", "id")
	sunreach.runCommand("player grant oceania:7 gold=5")
	sunreach.expectFailure("player freeze oceania:8", "player_not_found")
	sunreach.cutEuropeFromOceania()

	keyFlag := " --key " + sunreach.runCommand("switch trading off --print-key")
	requireText(t, sunreach.runCommand("switch trading off "+viaOceania+keyFlag), `"unconfirmed_regions": ["europe"]`, true)
	requireText(t, sunreach.getTradingStates(viaOceania), "europe=unreachable oceania=off", true)
	requireText(t, sunreach.getTradingStates(viaEurope), "europe=on oceania=unreachable", true)
	requireText(t, sunreach.runCommand("trail "+viaOceania), `"missing_regions": ["europe"]`, true)
	// This machine reaches both sides of the cut.
	requireText(t, sunreach.getTradingStates(""), "europe=on oceania=off", true)
	requireText(t, sunreach.runCommand("switch trading off"), "unconfirmed_regions", false)
	requireText(t, sunreach.getTradingStates(viaEurope), "europe=off", true)
	sunreach.runCommand("dev fault heal")
	sunreach.waitForOutput("status", "health: ok")
	waitForText(t, "europe=off oceania=off", func() string { return sunreach.getTradingStates("") })
	sunreach.runCommand("switch trading on")
	requireText(t, sunreach.runCommand("switch trading off"+keyFlag), "superseded_by", true)
	waitForText(t, "europe=on oceania=on", func() string { return sunreach.getTradingStates("") })

	var operations []string
	for pageToken, isFirst := "", true; isFirst || pageToken != ""; isFirst = false {
		var page struct {
			Actions       []struct{ Operation, Player string }
			NextPageToken string `json:"next_page_token"`
		}
		if err := json.Unmarshal([]byte(sunreach.runCommand("trail --page-size 2 --page-token="+pageToken)), &page); err != nil {
			t.Fatal(err)
		}
		for _, action := range page.Actions {
			operations = append(operations, action.Operation+"@"+action.Player)
		}
		pageToken = page.NextPageToken
	}
	const expected = "set_switch@oceania:0 set_switch@europe:0 set_switch@europe:0 set_switch@oceania:0 set_switch@europe:0 set_switch@oceania:0 freeze_player@oceania:8 mint@oceania:7 " +
		"create_drop@europe:0 mint@oceania:2 mint@europe:1" // dev grants the last two.
	if actual := strings.Join(operations, " "); actual != expected {
		t.Errorf("the trail is %q, expected %q", actual, expected)
	}
	requireText(t, sunreach.runCommand("trail --operation freeze_player"), `"code": "player_not_found"`, true)
	requireText(t, sunreach.runCommand("trail --player oceania:7"), "create_drop", false)
	sunreach.expectFailure("trail --token "+strings.TrimSpace(sunreach.runCommand("token issue game-server zone")), "permission_denied")

	for _, node := range world.ListRegionNodes(0) {
		sunreach.runCommand("dev fault kill " + node.Name)
	}
	for _, commandLine := range []string{"switch trading off", "drop pause " + drop, "drop cancel " + drop} {
		requireText(t, sunreach.runCommand(commandLine), `"unconfirmed_regions": ["europe"]`, true)
	}
}

func TestOnlySellerAndServicesReadReserve(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	seller, bidder, operator := sunreach.newHTTPCaller("player europe:1"), sunreach.newHTTPCaller("player europe:2"), sunreach.newHTTPCaller("operator support")
	sunreach.runCommand("player grant europe:1 gold=10 copper_ore=1")
	sunreach.runCommand("player grant europe:2 gold=9000")
	const terms = `"currency": "gold", "auction": {"starting_bid": 10, "reserve_price": 7531}`
	listing := findID(t, seller("/v1/write", `{"player": "europe:1", "idempotency_key": "list", "create_listing": {
		"item": {"asset": "copper_ore", "quantity": 1}, "duration_ms": 600000, `+terms+`}}`))
	drop := findID(t, operator("/v1/write", `{"idempotency_key": "drop", "create_drop": {
		"item": "sunblade", "auction_count": 1, "auction_duration_ms": 600000, `+terms+`}}`))
	listingPaths := []string{"/v1/listings/" + listing, "/v1/listings/" + listing + "/watch", "/v1/listings?assets=copper_ore"}
	// Repetition makes the reads shared or cached.
	for range 5 {
		for _, path := range append(listingPaths, "/v1/listings?assets=sunblade", "/v1/drops/"+drop, "/v1/drops/"+drop+"/watch") {
			requireText(t, waitForText(t, "starting_bid", func() string { return bidder(path, "") }), `"7531"`, false)
			requireText(t, operator(path, ""), `"7531"`, true)
		}
	}
	for _, path := range append(listingPaths, "/v1/players/europe:1/listings") {
		requireText(t, seller(path, ""), `"7531"`, true)
	}
	for _, amount := range []int{7530, 7531} {
		bid := fmt.Sprintf(`{"player": "europe:2", "idempotency_key": "%[1]d", "bid": {"listing_id": %[2]q, "currency": "gold", "amount": %[1]d}}`, amount, listing)
		sunreach.runCommand("player grant europe:2 gold=9000")
		requireText(t, bidder("/v1/write", bid), "OUTCOME_OK", true)
		requireText(t, bidder(listingPaths[0], ""), fmt.Sprintf(`"reserve_met": %t`, amount == 7531), true)
	}
}
