package history_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

const testTimeout = 3 * time.Minute

// testCluster is two regions of real processes, and a client in europe.
type testCluster struct {
	*cluster.Cluster
	t          testing.TB
	ctx        context.Context
	executable string
	client     *client.Client
}

func startCluster(t testing.TB) *testCluster {
	c := &testCluster{t: t, executable: clustertest.BuildExecutable(t)}
	c.Cluster = clustertest.Start(t, cluster.Config{
		Executable: c.executable, Regions: []cluster.Region{{Name: "europe"}, {Name: "americas-east", ShardCount: 2}},
	})
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	options := c.GetProfile().GetClientOptions()
	options.Region, options.Timeout = "europe", testTimeout
	var err error
	c.client, err = client.Connect(c.ctx, options)
	c.checkError(err)
	t.Cleanup(c.client.Close)
	return c
}

func (c *testCluster) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func newMint(player string, amounts ...*sunreachv1.Amount) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Amounts: amounts, Reason: "loot"}}}
}

func (c *testCluster) mintAsset(player, asset string) *sunreachv1.WriteResponse {
	c.t.Helper()
	response, err := c.client.Write(c.ctx, newMint(player, &sunreachv1.Amount{Asset: asset, Quantity: 1}))
	c.checkError(err)
	return response
}

// executeWrites sends count writes, many at a time.
func (c *testCluster) executeWrites(count int, newRequest func(index int) *sunreachv1.WriteRequest) error {
	var group errgroup.Group
	group.SetLimit(200)
	for index := range count {
		group.Go(func() error {
			_, err := c.client.Write(c.ctx, newRequest(index))
			return err
		})
	}
	return group.Wait()
}

// openHTTP sends a GET, or a POST if there is a body, to a node in europe.
func (c *testCluster) openHTTP(path, body string) io.ReadCloser {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+c.GetWorld().Cells[0].Nodes[0].HTTPAddress+path, strings.NewReader(body))
	c.checkError(err)
	if body != "" {
		request.Method = http.MethodPost
	}
	request.Header.Set("Authorization", "Bearer "+c.GetProfile().Token)
	response, err := http.DefaultClient.Do(request)
	c.checkError(err)
	return response.Body
}

func (c *testCluster) readHTTP(path string) string {
	c.t.Helper()
	body := c.openHTTP(path, "")
	defer body.Close()
	text, err := io.ReadAll(body)
	c.checkError(err)
	return string(text)
}

func (c *testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := exec.CommandContext(c.ctx, c.executable, append(arguments, "--profile", c.GetDirectory().GetProfilePath())...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("sunreach %v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

// waitForText repeats getText until its result has every one of parts.
func (c *testCluster) waitForText(getText func() string, parts ...string) {
	c.t.Helper()
	c.checkError(admin.PollUntil(c.ctx, func() error {
		text := strings.Join(strings.Fields(getText()), "")
		for _, part := range parts {
			if !strings.Contains(text, part) {
				return fmt.Errorf("%s is not in %.2000s", part, text)
			}
		}
		return nil
	}))
}

func TestHistoryOnACluster(t *testing.T) {
	c := startCluster(t)
	checkItemHistoryAcrossPartition(c)
	checkHTTPStreams(c)
	checkExportCommand(c)
	checkEventsSurviveNodeFailures(c)
	checkAuditAfterPruning(c)
}

func checkItemHistoryAcrossPartition(c *testCluster) {
	serial := c.mintAsset("europe:1", "sunblade").GetSerial()
	c.mintAsset("americas-east:2", "gold")
	readItem := func() string { return c.readHTTP(fmt.Sprint("/v1/items/", serial)) }
	c.waitForText(readItem, `"state":"available","player":"europe:1"`)

	c.checkError(c.InjectFault(c.ctx, cluster.Fault{Kind: cluster.FaultCut, Target: "europe"}))
	_, err := c.client.Write(c.ctx, &sunreachv1.WriteRequest{Player: "europe:1", Operation: &sunreachv1.WriteRequest_Transfer{
		Transfer: &sunreachv1.Transfer{Recipient: "americas-east:2", Amounts: []*sunreachv1.Amount{{Asset: "sunblade", Serial: serial}}},
	}})
	c.checkError(err)
	c.waitForText(readItem, `"state":"unknown"`, `"kind":"sent"`, `"missing_regions":["americas-east"]`)

	c.checkError(c.InjectFault(c.ctx, cluster.Fault{Kind: cluster.FaultHeal}))
	c.waitForText(func() string { return c.runCommand("ledger", "item", fmt.Sprint(serial)) },
		`"state":"available","player":"americas-east:2"`, `"kind":"mint"`, `"kind":"received"`)
	c.waitForText(func() string { return c.readHTTP("/v1/players/americas-east:2/ledger?asset=sunblade") }, `"counterparty":"europe:1"`)
	c.waitForText(func() string { return c.runCommand("ledger", "player", "europe:1", "--since", "2020-01-01T00:00:00Z") }, `"reason":"loot"`)
}

func checkHTTPStreams(c *testCluster) {
	body := c.openHTTP("/v1/events", `{"players": ["europe:3"]}`)
	defer body.Close()
	lines := bufio.NewScanner(body)
	readLine := func() string {
		if !lines.Scan() {
			c.t.Fatalf("the event stream ended with err=%v", lines.Err())
		}
		return lines.Text()
	}
	c.waitForText(readLine, `"cursor"`)
	c.mintAsset("europe:3", "gems")
	c.waitForText(readLine, `"asset":"gems"`)
	c.waitForText(func() string { return c.readHTTP("/v1/ledger?regions=americas-east") }, `"kind":"received"`)
	c.waitForText(func() string { return c.readHTTP("/v1/ledger?cursor=x") }, "invalid_argument")
}

func checkExportCommand(c *testCluster) {
	cursorPath := filepath.Join(c.t.TempDir(), "cursor")
	for _, expectedCount := range []int{5, 1} {
		if output := c.runCommand("ledger", "export", "--cursor-file", cursorPath); strings.Count(output, `"kind"`) != expectedCount {
			c.t.Errorf("the export printed:\n%s\nexpected %d entries", output, expectedCount)
		}
		c.mintAsset("europe:4", "gold")
	}
}

// checkEventsSurviveNodeFailures stops every node of the region in turn, so one
// of them serves the stream when it stops.
func checkEventsSurviveNodeFailures(c *testCluster) {
	const playerCount, roundCount = 500, 7
	players, balances := make([]string, playerCount), map[string]int64{}
	for index := range players {
		players[index] = fmt.Sprint("europe:", 1000+index)
	}
	errComplete, opened, finished := errors.New("complete"), make(chan struct{}, 1), make(chan error, 1)
	go func() {
		eventCount := 0
		finished <- c.client.StreamEvents(c.ctx, &sunreachv1.StreamEventsRequest{Players: players}, func(batch *sunreachv1.LedgerBatch) error {
			select {
			case opened <- struct{}{}:
			default:
			}
			for _, entry := range batch.GetEntries() {
				if balances[entry.GetPlayer()]++; entry.GetBalance() != balances[entry.GetPlayer()] {
					return fmt.Errorf("received %v, expected balance=%d", entry, balances[entry.GetPlayer()])
				}
			}
			if eventCount += len(batch.GetEntries()); eventCount == playerCount*roundCount {
				return errComplete
			}
			return nil
		})
	}()
	select {
	case <-opened:
	case err := <-finished:
		c.t.Fatal(err)
	}
	mintGold := func() {
		c.checkError(c.executeWrites(playerCount, func(index int) *sunreachv1.WriteRequest {
			return newMint(players[index], &sunreachv1.Amount{Asset: "gold", Quantity: 1})
		}))
	}
	for _, node := range c.GetWorld().Cells[0].Nodes {
		mintGold()
		c.checkError(c.Kill(node.ID))
		mintGold()
		c.checkError(c.Restart(node.ID))
		c.checkError(c.WaitUntilHealthy(c.ctx))
	}
	mintGold()
	if err := <-finished; !errors.Is(err, errComplete) {
		c.t.Errorf("the stream ended with err=%v before its last event", err)
	}
}

func checkAuditAfterPruning(c *testCluster) {
	catalogPath := filepath.Join(c.t.TempDir(), "catalog.toml")
	shortRetention := strings.Replace(string(catalog.GetDefaultFile()), `ledger = "168h"`, `ledger = "1s"`, 1)
	c.checkError(os.WriteFile(catalogPath, []byte(shortRetention), 0o600))
	c.runCommand("catalog", "update", "--confirm-pruning", catalogPath)
	c.waitForText(func() string {
		c.mintAsset("europe:1", "gold")
		return c.readHTTP("/v1/players/europe:1/ledger")
	}, `"pruned":true`)
	// The command fails if the audit finds a violation.
	c.runCommand("audit")
}
