package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// curlRequest is a curl command of the banner.
type curlRequest struct {
	url, body string
	headers   [][]string
}

func parseCurlCommands(banner string) []curlRequest {
	var requests []curlRequest
	for _, match := range regexp.MustCompile(`curl -s (\S+)((?: -H '[^']*')*)(?: -d '([^']*)')?\n`).FindAllStringSubmatch(banner, -1) {
		headers := regexp.MustCompile(`'([^:]*): ([^']*)'`).FindAllStringSubmatch(match[2], -1)
		requests = append(requests, curlRequest{url: match[1], body: match[3], headers: headers})
	}
	return requests
}

func (r curlRequest) send(t *testing.T) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, r.url, strings.NewReader(r.body))
	if err != nil {
		t.Fatal(err)
	}
	if r.body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // What curl -d sends.
	}
	for _, header := range r.headers {
		request.Header.Set(header[1], header[2])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// formatAvailable returns a player's spendable assets as "gold=1 copper_ore=2".
func formatAvailable(t *testing.T, playerJSON string) string {
	t.Helper()
	var player struct {
		Available []struct{ Asset, Quantity string }
	}
	if err := json.Unmarshal([]byte(playerJSON), &player); err != nil {
		t.Fatalf("%v: %s", err, playerJSON)
	}
	var amounts []string
	for _, amount := range player.Available {
		amounts = append(amounts, amount.Asset+"="+amount.Quantity)
	}
	return strings.Join(amounts, " ")
}

// startDev returns the command and its banner. The ports stay reserved after it stops, for a restart or a restored copy.
func (s *shell) startDev(flags string) (*backgroundCommand, string) {
	s.t.Helper()
	dev := s.startCommand(fmt.Sprintf("dev --port %d %s", clustertest.ReservePorts(s.t).GetFirstPort(), flags))
	return dev, waitForText(s.t, "The world is ready", dev.getOutput)
}

// cutEuropeFromOceania cuts the two regions of a world, and waits until every node has
// detected that. Status reports the cut as soon as one node of a region has.
func (s *shell) cutEuropeFromOceania() {
	s.t.Helper()
	s.runCommand("dev fault cut europe oceania")
	s.waitForOutput("status", "region europe cannot reach region oceania")
	s.waitForOutput("status", "region oceania cannot reach region europe")
	adminClient, world := admin.NewClient(s.loadOperatorProfile()), s.loadWorld()
	defer adminClient.Close()
	waitForText(s.t, "unaware_nodes=[]", func() string {
		var unawareNodes []string
		for _, node := range adminClient.GetStatus(s.t.Context(), world).Nodes {
			if node.Status == nil || slices.ContainsFunc(node.Status.GetLinks(), (*sunreachv1.LinkStatus).GetReachable) {
				unawareNodes = append(unawareNodes, node.Name)
			}
		}
		return fmt.Sprint("unaware_nodes=", unawareNodes)
	})
}

func TestDevBannerPurchaseChargesOnce(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	dev, banner := sunreach.startDev("--region americas-east --region europe")
	requests := parseCurlCommands(banner)
	if len(requests) != 2 {
		t.Fatalf("expected two curl commands in:\n%s", banner)
	}
	purchase, inspection := requests[0], requests[1]
	// A client repeats a request until its outcome is final.
	first := waitForText(t, "OUTCOME_OK", func() string { return purchase.send(t) })
	checkRepetition := func() {
		t.Helper()
		if repeated := waitForText(t, "OUTCOME_OK", func() string { return purchase.send(t) }); repeated != first {
			t.Errorf("the repetition returned %s, expected %s", repeated, first)
		}
		player := waitForText(t, "available", func() string { return inspection.send(t) })
		if actual, expected := formatAvailable(t, player), fmt.Sprintf("gold=%d copper_ore=1", sampleFunds-sampleUnitPrice); actual != expected {
			t.Errorf("the buyer has %s, expected %s", actual, expected)
		}
	}
	checkRepetition()
	sunreach.expectFailure("dev", "it may be running already")
	if err := dev.stopWithSignal(syscall.SIGINT); err != nil {
		t.Fatalf("%v: %s", err, dev.getOutput())
	}
	sunreach.expectFailure("status", "none of the 6 addresses answered")

	dev, _ = sunreach.startDev("")
	checkRepetition()
	if runtime.GOOS == "linux" {
		_ = dev.stopWithSignal(syscall.SIGKILL)
		sunreach.waitForOutput("status", "none of the 6 addresses answered")
	}
}

func TestDevFaultsAppearInStatus(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	sunreach.runCommand("player grant europe:7 gold=5")
	sunreach.expectFailure("dev fault kill europe-9-a", `node "europe-9-a" does not exist`)

	sunreach.runCommand("dev fault cut europe oceania --one-way")
	sunreach.waitForOutput("status", "region europe cannot reach region oceania")
	sunreach.waitForOutput("status", "region oceania cannot reach region europe")
	sunreach.runCommand("dev fault heal")

	sunreach.runCommand("dev fault save-disk europe-1-b")
	sunreach.expectFailure("status", "node europe-1-b does not answer")
	for _, fault := range []string{"kill", "tear-tail", "flip-bit", "restore-disk", "wipe"} {
		sunreach.runCommand("dev fault " + fault + " europe-1-b")
		sunreach.runCommand("dev fault restart europe-1-b")
		sunreach.runCommand("status --wait 2m")
	}

	sunreach.runCommand("dev fault kill europe-1-a")
	sunreach.waitForOutput("status", "node europe-1-a is demoted in 6 of the 6 shards of cell europe-1")
	sunreach.waitForOutput("status", "health: degraded")
	if actual := formatAvailable(t, sunreach.runCommand("player show europe:7")); actual != "gold=5" {
		t.Errorf("the player has %s, expected gold=5", actual)
	}
	sunreach.runCommand("dev fault restart europe-1-a")
	var status admin.WorldStatus
	if err := json.Unmarshal([]byte(sunreach.runCommand("status --wait 2m --json")), &status); err != nil || len(status.Shards) != 12 {
		t.Errorf("status has %d shards: %v", len(status.Shards), err)
	}
}

func (s *shell) writeFile(name, content string) {
	s.t.Helper()
	if err := os.WriteFile(filepath.Join(s.directory, name), []byte(content), 0o600); err != nil {
		s.t.Fatal(err)
	}
}

func TestEconomyCommands(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	expectAssets := func(player, expected string) {
		t.Helper()
		if actual := formatAvailable(t, sunreach.runCommand("player show "+player)); actual != expected {
			t.Errorf("%s has %q, expected %q", player, actual, expected)
		}
	}
	for range 2 {
		sunreach.runCommand("player grant europe:7 gold=100 copper_ore=5 --key ticket-1")
	}
	sunreach.expectFailure("player grant europe:7 gold=101 --key ticket-1", "key_conflict")
	sunreach.expectFailure("player grant europe:7 gold", "ASSET=QUANTITY")
	sunreach.waitForOutput("player request europe:7 ticket-1", "OUTCOME_OK")
	expectAssets("europe:7", "gold=100 copper_ore=5")

	sunreach.runCommand("player freeze europe:7")
	sunreach.waitForOutput("player show europe:7", `"frozen": true`)
	sunreach.runCommand("player unfreeze europe:7")
	sunreach.runCommand("player claim europe:7")
	sunreach.waitForOutput("player claim europe:7 copper_ore=1", "not_claimable")
	sunreach.waitForOutput("player discard europe:7 copper_ore=1", "not_claimable")
	sunreach.waitForOutput("player cancel-trade europe:7 1", "trade_not_found")
	sunreach.waitForOutput("player cancel-order europe:7 1", "order_not_found")
	sunreach.runCommand("switch mint-reason off --reason exploit")
	sunreach.waitForOutput("player grant europe:8 gold=1 --reason exploit", "OUTCOME_REJECTED")

	drop := sunreach.readField("drop create sunblade --stock 3 --price 10 --announces-at now --opens-at 2099-01-01T00:00:00Z", "id")
	sunreach.waitForOutput("drop show "+drop, `"scheduled"`)
	sunreach.runCommand("drop reschedule " + drop + " " + time.Now().UTC().Format(time.RFC3339))
	for _, step := range [][2]string{{"pause", "paused"}, {"resume", "open"}, {"cancel", "cancelled"}} {
		sunreach.runCommand("drop " + step[0] + " " + drop)
		sunreach.waitForOutput("drop show "+drop, `"`+step[1]+`"`)
	}

	sunreach.writeFile("players.csv", "player,asset,quantity\neurope:20,gold,7\neurope:20,sunblade,2\neurope:21,glod,1\n")
	sunreach.expectFailure("import players.csv", `line 4: asset "glod"`)
	sunreach.expectFailure("player show europe:20", "not_found")
	sunreach.writeFile("players.csv", "player,asset,quantity\neurope:20,gold,7\neurope:20,sunblade,2\neurope:21,gold,1\n")
	sunreach.runCommand("import players.csv")
	sunreach.runCommand("import players.csv --name initial")
	expectAssets("europe:20", "gold=7 sunblade=1 sunblade=1")

	sunreach.writeFile("catalog.toml", strings.Replace(sunreach.runCommand("catalog example"),
		"assets = [", `assets = [{ id = 77, name = "shells", kind = "currency" },`, 1))
	sunreach.runCommand("catalog check catalog.toml")
	sunreach.runCommand("catalog update catalog.toml")
	sunreach.waitForOutput("player grant europe:22 shells=3", "OUTCOME_OK")
}
