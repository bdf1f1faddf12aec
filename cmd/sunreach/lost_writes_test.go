package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/process/node"
)

// requireWrite sends a write with a new key, and checks its code, which is empty for ok.
func (c *fixtureClient) requireWrite(expectedCode, player, format string, arguments ...any) *sunreachv1.WriteResponse {
	c.t.Helper()
	text := fmt.Sprintf("player: %q idempotency_key: %q %s", player, client.NewKey(), fmt.Sprintf(format, arguments...))
	message, err := c.sendCall("write", text)
	response, _ := message.(*sunreachv1.WriteResponse)
	if actual := fmt.Sprint(err, response.GetError().GetCode()); expectedCode == "" && actual != "<nil>" || !strings.Contains(actual, expectedCode) {
		c.t.Fatalf("%s: response {%v} and error %v, expected code %q", text, response, err, expectedCode)
	}
	return response
}

const mintSwordAndGold = "mint {reason: 'quest' amounts {asset: 'sunblade' quantity: 1} amounts {asset: 'gold' quantity: 100} amounts {asset: 'tin_ore' quantity: 1}}"

func TestCellOnItsInitialDirectoriesAgainHalts(t *testing.T) {
	t.Parallel()
	sunreach, originals := newShell(t), t.TempDir()
	directory := filepath.Join(sunreach.directory, defaultWorldDirectory)
	running := clustertest.Start(t, cluster.Config{
		Directory: directory, Regions: []cluster.Region{{Name: "europe", ShardCount: 1}, {Name: "oceania", ShardCount: 1}},
		BootstrapNode: func(config node.Config) error {
			world, err := config.LoadWorld()
			requireNoError(t, err)
			requireNoError(t, node.Bootstrap(config, world, catalog.GetDefault()))
			return os.CopyFS(filepath.Join(originals, fmt.Sprint(config.NodeID)), os.DirFS(config.DataDirectory))
		},
	})
	game := connectFixtureClient(sunreach, defaultWorldDirectory)
	game.requireWrite("", "oceania:2", "create_player {}")
	serial := game.requireWrite("", "europe:1", mintSwordAndGold).GetSerial()
	game.requireWrite("", "europe:1", "transfer {recipient: 'oceania:2' amounts {asset: 'sunblade' quantity: 1 serial: %d}}", serial)
	sunreach.waitForOutput("player show oceania:2", "sunblade")

	cell := running.GetWorld().Cells[0].Nodes
	for _, member := range cell {
		requireNoError(t, running.Wipe(member.ID))
	}
	for _, member := range cell {
		config, err := node.LoadConfig(running.GetDirectory().GetConfigPath(member.Name))
		requireNoError(t, err)
		requireNoError(t, os.CopyFS(config.DataDirectory, os.DirFS(filepath.Join(originals, fmt.Sprint(member.ID)))), running.Restart(member.ID))
	}
	// The write waits for the shard, so it would be its first.
	grant := sunreach.startCommand("player grant europe:1 sunblade=1")
	sunreach.waitForOutput("status", "shard europe/0 has stopped on node europe-1-a: it has lost entries whose effects shard oceania/0 has applied")
	if err := grant.stopWithSignal(syscall.SIGKILL); err == nil {
		t.Errorf("the shard minted a serial again:\n%s", grant.getOutput())
	}
	sunreach.expectFailure("status", "the world is unavailable")
	sunreach.runCommand("player grant oceania:2 gold=1")
	sunreach.expectFailure("backup nightly", "shards [europe/0] have halted")
	sunreach.expectFailure("restore nightly -d restored", "shards [europe/0] had halted")
}

// issueIdentifiers returns every kind of identifier that a short game issues, by name.
func issueIdentifiers(game *fixtureClient, asset string) map[string]uint64 {
	minted := game.requireWrite("", "europe:1", mintSwordAndGold)
	item := fmt.Sprintf("asset: %q quantity: 1", asset)
	if asset == "sunblade" {
		item += fmt.Sprintf(" serial: %d", minted.GetSerial())
	}
	identifiers := map[string]uint64{
		"serial": minted.GetSerial(), "version": minted.GetVersion(),
		"listing": game.requireWrite("", "europe:1", "create_listing {item {%s} currency: 'gold' unit_price: 10 duration_ms: 600000}", item).GetId(),
		"trade":   game.requireWrite("", "europe:1", "open_trade {counterparty: 'europe:2' duration_ms: 600000}").GetId(),
		"lease":   game.requireWrite("", "europe:1", "acquire_lease {}").GetLeaseEpoch(),
		"drop":    game.requireWrite("", "", "create_drop {item: 'sunblade' currency: 'gold' auction_count: 1 auction {starting_bid: 1} auction_duration_ms: 600000}").GetId(),
	}
	drop, dropErr := game.sendCall("read", fmt.Sprintf("get_drop {drop_id: %d}", identifiers["drop"]))
	page, ledgerErr := game.sendCall("ledger", "player: 'europe:1' page_size: 1")
	requireNoError(game.t, dropErr, ledgerErr)
	identifiers["auction"] = drop.(*sunreachv1.ReadResponse).GetDrop().GetAuctionListingIds()[0]
	identifiers["ledger entry"] = page.(*sunreachv1.LedgerEntryPage).GetEntries()[0].GetId()
	return identifiers
}

func TestRestoreIssuesNoIdentifierTwice(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Regions: []cluster.Region{{Name: "europe", ShardCount: 1}},
	})
	game := connectFixtureClient(sunreach, defaultWorldDirectory)
	for _, player := range []string{"europe:1", "europe:2"} {
		game.requireWrite("", player, mintSwordAndGold)
	}
	sunreach.runCommand("backup nightly")
	issued := []map[string]uint64{issueIdentifiers(game, "sunblade")}
	for _, directory := range []string{"first", "second"} {
		lost := issued[len(issued)-1]
		page, err := game.sendCall("ledger", "player: 'europe:1' page_size: 1")
		requireNoError(t, err)
		token := game.requireWrite("", "europe:2", "claim_deliveries {}").GetConsistencyToken()
		for _, member := range running.GetWorld().ListNodes() {
			requireNoError(t, running.Kill(member.ID))
		}
		running = sunreach.restoreOnFreePorts("nightly", directory, "europe")
		game = connectFixtureClient(sunreach, directory)
		current := issueIdentifiers(game, "tin_ore")
		for _, earlier := range issued {
			for name, identifier := range current {
				if identifier == earlier[name] {
					t.Errorf("the %s restore issued %s=%d again", directory, name, identifier)
				}
			}
		}
		issued = append(issued, current)

		// What clients have kept from the lost writes names nothing in the restored world.
		game.requireWrite("listing_closed", "europe:2", "buy {listing_id: %d quantity: 1 currency: 'gold' max_unit_price: 10}", lost["listing"])
		game.requireWrite("stale_lease", "europe:1", "lease_epoch: %d claim_deliveries {}", lost["lease"])
		game.requireWrite("version_mismatch", "europe:1", "expected_version: %d claim_deliveries {}", lost["version"])
		game.requireWrite("entry_not_found", "europe:1", "compensate {corrected_entry_id: %d reason: 'error' mint {asset: 'gold' quantity: 1}}", lost["ledger entry"])
		pageRequest := fmt.Sprintf("player: 'europe:1' page_token: %q", page.(*sunreachv1.LedgerEntryPage).GetNextPageToken())
		if _, err := game.sendCall("ledger", pageRequest); err == nil || !strings.Contains(err.Error(), "page_token") {
			t.Errorf("a page token of lost entries returned %v", err)
		}
		_, err = game.sendCall("read", fmt.Sprintf("search_listings {consistency_token: %q}", token))
		requireNoError(t, err)
		// The export reads across the skipped ledger positions.
		if output := sunreach.runCommand("ledger export -d " + directory); strings.Count(output, "sunblade") != 3 {
			t.Errorf("the export has not the 3 mints of a sunblade:\n%s", output)
		}
		sunreach.runCommand("audit -d " + directory)
	}
}
