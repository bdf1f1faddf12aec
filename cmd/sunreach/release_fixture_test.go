package main

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/process/node"
)

// A release fixture has what a released binary wrote during a partition: the data
// directories of killed nodes, a backup, an archive (from version 4), and its answers once the partition had healed.
var writesReleaseFixture = flag.Bool("write-release-fixture", false, "write the fixture of the last of clustertest.Releases, unless it exists")

// fixtureArchiveLocation is the location in a fixture's archive.toml.
const fixtureArchiveLocation = "/fixture-archive"

// The retention keeps the fixture's history for as long as the tests exist.
const fixtureCatalog = `
assets = [
  { id = 1, name = "gold", kind = "currency" },
  { id = 2, name = "ore", kind = "stackable" },
  { id = 3, name = "sword", kind = "unique" },
]
[market]
sale_fee_basis_points = 500
max_listing_duration = "8760h"
[retention]
ledger = "876000h"
`

// recordedCall is a request in the protobuf text format, and the released binary's response.
type recordedCall struct {
	Kind, Request string
	Response      json.RawMessage
}

// fixtureClient sends requests in the protobuf text format to the world in a shell's directory.
type fixtureClient struct {
	t        *testing.T
	client   *client.Client
	history  sunreachv1.HistoryServiceClient
	calls    []recordedCall
	keyCount int
}

func connectFixtureClient(sunreach *shell, worldDirectory string) *fixtureClient {
	t := sunreach.t
	loaded, err := profile.Load(filepath.Join(sunreach.directory, worldDirectory, "client.toml"))
	requireNoError(t, err)
	options := loaded.GetClientOptions()
	options.Region, options.Timeout = "europe", testTimeout
	connected, err := client.Connect(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	connection, err := loaded.Dial(loaded.Addresses[0])
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return &fixtureClient{t: t, client: connected, history: sunreachv1.NewHistoryServiceClient(connection)}
}

func parseRequest[Request proto.Message](t *testing.T, text string, request Request) Request {
	t.Helper()
	requireNoError(t, prototext.Unmarshal([]byte(text), request))
	return request
}

// sendCall also returns the response of a rejected write.
func (c *fixtureClient) sendCall(kind, text string) (proto.Message, error) {
	switch kind {
	case "write":
		response, err := c.client.Write(c.t.Context(), parseRequest(c.t, text, &sunreachv1.WriteRequest{}))
		if response.GetOutcome() == sunreachv1.Outcome_OUTCOME_REJECTED {
			err = nil
		}
		return response, err
	case "ledger":
		return c.history.ListLedgerEntries(c.t.Context(), parseRequest(c.t, text, &sunreachv1.ListLedgerEntriesRequest{}))
	}
	return c.client.Read(c.t.Context(), parseRequest(c.t, text, &sunreachv1.ReadRequest{}))
}

func (c *fixtureClient) recordCall(kind, format string, arguments ...any) proto.Message {
	c.t.Helper()
	text := fmt.Sprintf(format, arguments...)
	response, err := c.sendCall(kind, text)
	if err != nil {
		c.t.Fatalf("%s: %v", text, err)
	}
	encoded, err := protojson.Marshal(response)
	requireNoError(c.t, err)
	c.calls = append(c.calls, recordedCall{kind, text, encoded})
	return response
}

// recordWrite uses an opaque key, which never expires.
func (c *fixtureClient) recordWrite(player, format string, arguments ...any) *sunreachv1.WriteResponse {
	c.t.Helper()
	c.keyCount++
	return c.recordCall("write", "player: %q idempotency_key: 'key-%d' %s", player, c.keyCount, fmt.Sprintf(format, arguments...)).(*sunreachv1.WriteResponse)
}

// recordWorkload leaves every kind of record behind. The players from 200 on have
// listings and trades that close some day, so their balances are not recorded.
func (c *fixtureClient) recordWorkload() (reads []string) {
	for _, player := range []string{"europe:101", "europe:102", "oceania:103", "europe:201", "oceania:202"} {
		c.recordWrite(player, "mint {reason: 'quest' amounts {asset: 'gold' quantity: 1000} amounts {asset: 'ore' quantity: 9}}")
	}
	const listFormat = "create_listing {item {asset: 'ore' quantity: 2} currency: 'gold' duration_ms: 31000000000 %s}"
	serial := c.recordWrite("europe:101", "mint {reason: 'quest' amounts {asset: 'sword' quantity: 2 attributes: 'keen'}}").GetSerial()
	c.recordWrite("europe:101", "transfer {recipient: 'oceania:103' amounts {asset: 'sword' quantity: 1 serial: %d}}", serial)
	c.recordWrite("europe:102", "transfer {recipient: 'oceania:103' amounts {asset: 'gold' quantity: 1000000}}")
	c.recordWrite("europe:102", "acquire_lease {}")
	sold, auction := c.recordWrite("europe:101", listFormat, "unit_price: 50").GetId(), c.recordWrite("europe:201", listFormat, "auction {starting_bid: 5}").GetId()
	c.recordWrite("oceania:103", "buy {listing_id: %d quantity: 2 currency: 'gold' max_unit_price: 50}", sold)
	c.recordWrite("europe:102", "bid {listing_id: %d currency: 'gold' amount: 10}", auction)
	c.recordWrite("oceania:202", "bid {listing_id: %d currency: 'gold' amount: 20}", auction)
	c.recordWrite("europe:201", "open_trade {counterparty: 'oceania:202' amounts {asset: 'ore' quantity: 1} duration_ms: 31000000000}")
	drop := c.recordWrite("", "create_drop {item: 'sword' currency: 'gold' price: 7 stock_count: 6}").GetId()
	c.recordWrite("oceania:103", "buy_drop {drop_id: %d}", drop)
	c.recordWrite("europe:102", "abandon_key {}")
	draw := c.recordWrite("", "create_drop {item: 'sword' currency: 'gold' price: 7 stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 31000000000}").GetId()
	c.recordWrite("oceania:202", "enter_draw {drop_id: %d}", draw)
	c.recordWrite("europe:203", "create_player {}")
	c.recordWrite("europe:203", "freeze_player {frozen: true}")
	return []string{fmt.Sprintf("get_listing {listing_id: %d}", sold), fmt.Sprintf("get_drop {drop_id: %d}", drop)}
}

// recordControls leaves a paused drop with a bid, a hidden drop, and a trading outage that has ended.
// It returns a running drop with an auction in each region.
func (c *fixtureClient) recordControls() (runningDrop uint64, reads []string) {
	const dropFormat = "create_drop {item: 'sword' currency: 'gold' price: 7 stock_count: 2 auction_count: 2 auction {starting_bid: 5} auction_duration_ms: 31000000000 %s}"
	pausedDrop, runningDrop := c.recordWrite("", dropFormat, "").GetId(), c.recordWrite("", dropFormat, "").GetId()
	for _, id := range []uint64{pausedDrop, runningDrop} {
		response, err := c.sendCall("read", fmt.Sprintf("get_drop {drop_id: %d}", id))
		requireNoError(c.t, err)
		for _, auction := range response.(*sunreachv1.ReadResponse).GetDrop().GetAuctionListingIds() {
			c.recordWrite("oceania:202", "bid {listing_id: %d currency: 'gold' amount: 6}", auction)
		}
		reads = append(reads, fmt.Sprintf("get_drop {drop_id: %d}", id))
	}
	opensAt := time.Now().Add(300 * 24 * time.Hour).UnixMicro()
	c.recordWrite("", dropFormat, fmt.Sprintf("announces_at: %d opens_at: %d", opensAt-1, opensAt))
	c.recordWrite("", "control_drop {drop_id: %d action: DROP_ACTION_PAUSE}", pausedDrop)
	c.recordWrite("", "set_switch {feature: FEATURE_TRADING enabled: false}")
	c.recordWrite("", "set_switch {feature: FEATURE_TRADING enabled: true}")
	return runningDrop, reads
}

// recordAccounts leaves a resting order, unread mail, a debt, an updated item, and a moved and an erased player.
func (c *fixtureClient) recordAccounts() (reads []string) {
	for _, player := range []string{"europe:111", "oceania:112", "europe:113", "europe:114", "europe:115", "europe:116"} {
		c.recordWrite(player, "mint {reason: 'quest' amounts {asset: 'gold' quantity: 500} amounts {asset: 'ore' quantity: 9}}")
	}
	const orderFormat = "create_order {side: ORDER_SIDE_%s asset: 'ore' currency: 'gold' quantity: %d limit_unit_price: 20 duration_ms: 31000000000}"
	c.recordWrite("europe:201", orderFormat, "SELL", 3)
	c.recordWrite("oceania:112", orderFormat, "BUY", 1)
	c.recordWrite("europe:201", "send_mail {recipient: 'oceania:202' text: 'gift' duration_ms: 2500000000 attachments {asset: 'ore' quantity: 1}}")
	mail := c.recordWrite("europe:111", "send_mail {recipient: 'europe:113' duration_ms: 2500000000 attachments {asset: 'ore' quantity: 1}}").GetId()
	serial := c.recordWrite("europe:111", "mint {reason: 'quest' amounts {asset: 'sword' quantity: 1 properties {key: 'level' value: 1}}}").GetSerial()
	c.recordWrite("europe:111", "exchange {reason: 'enchant' update {serial: %d properties {key: 'level' value: 2}}}", serial)
	c.recordWrite("europe:113", "redeem_receipt {receipt_id: 'store:1' reason: 'store' amounts {asset: 'gold' quantity: 100}}")
	c.recordWrite("europe:113", "sink {reason: 'use' amounts {asset: 'gold' quantity: 570}}")
	c.recordWrite("europe:113", "reverse_receipt {receipt_id: 'store:1' reason: 'chargeback' shortfall_policy: SHORTFALL_POLICY_DEBT}")
	c.recordWrite("europe:113", "accept_mail {mail_id: %d}", mail)
	// A moved or erased ID no longer answers with the results of its keys.
	c.calls = slices.DeleteFunc(c.calls, func(call recordedCall) bool {
		return regexp.MustCompile(`^player: "europe:11[456]"`).MatchString(call.Request)
	})
	for _, text := range []string{"player: 'europe:114' move_player {new_player: 'oceania:114'}", "player: 'europe:115' erase_player {}"} {
		_, err := c.sendCall("write", "idempotency_key: 'account' "+text)
		requireNoError(c.t, err)
	}
	for _, player := range []string{"europe:111", "oceania:112", "europe:113", "oceania:114", "oceania:116"} {
		reads = append(reads, fmt.Sprintf("get_player {player: %q}", player))
	}
	return reads
}

// startPendingMove must run before the cut is detected.
func (c *fixtureClient) startPendingMove() {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	response, _ := c.client.Write(ctx, parseRequest(c.t, "player: 'europe:116' idempotency_key: 'account' wait_ms: 100 move_player {new_player: 'oceania:116'}", &sunreachv1.WriteRequest{}))
	if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_PENDING {
		c.t.Fatalf("the move has the response %v, expected pending", response)
	}
}

// copyArchive adds the archive's objects and settings to staging, and then disables the archive.
func copyArchive(released *shell, location, staging string) {
	released.waitForArchive("latest", time.Now())
	settings, err := os.ReadFile(filepath.Join(released.directory, archiveSettingsPath))
	released.runCommand("archive disable")
	settings = bytes.ReplaceAll(settings, []byte(location), []byte(fixtureArchiveLocation))
	requireNoError(released.t, err, os.CopyFS(filepath.Join(staging, "archive"), os.DirFS(location)), os.WriteFile(filepath.Join(staging, "archive.toml"), settings, 0o600))
}

// createFixtureFile fails if path exists.
func createFixtureFile(t *testing.T, path, staging string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	requireNoError(t, err)
	archive := zip.NewWriter(file)
	requireNoError(t, archive.AddFS(os.DirFS(staging)), archive.Close(), file.Close())
}

func getReplicas(sunreach *shell) (replicas []*sunreachv1.ReplicaStatus) {
	var status admin.WorldStatus
	output, _, _ := sunreach.tryCommand("status --json")
	requireNoError(sunreach.t, json.Unmarshal([]byte(output), &status))
	for _, report := range status.Nodes {
		replicas = append(replicas, report.Status.GetReplicas()...)
	}
	return replicas
}

func waitForCheckpoints(sunreach *shell) {
	written := getReplicas(sunreach)
	requireNoError(sunreach.t, admin.PollUntil(sunreach.t.Context(), func() error {
		for index, replica := range getReplicas(sunreach) {
			if replica.CheckpointIndex < written[index].AppliedIndex {
				return errors.New("a replica has no checkpoint of the first writes")
			}
		}
		return nil
	}))
}

func writeReleaseFixture(t *testing.T, release clustertest.Release) {
	released := &shell{t: t, executable: release.BuildExecutable(t), directory: t.TempDir()}
	worldDirectory, staging := filepath.Join(released.directory, defaultWorldDirectory), t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(released.directory, "catalog.toml"), []byte(fixtureCatalog), 0o644))
	released.startDev("--region europe --region oceania --catalog catalog.toml")
	world, err := topology.LoadWorld(filepath.Join(worldDirectory, "world.toml"))
	requireNoError(t, err)
	recorder := connectFixtureClient(released, defaultWorldDirectory)
	archiveLocation := t.TempDir()
	released.runCommand("archive enable " + archiveLocation)
	reads := recorder.recordWorkload()
	reads = append(reads, recorder.recordAccounts()...)
	runningDrop, dropReads := recorder.recordControls()
	reads = append(reads, dropReads...)
	waitForCheckpoints(released)

	released.runCommand("dev fault cut europe oceania")
	recorder.startPendingMove()
	released.waitForOutput("status", "region europe cannot reach region oceania")
	for quantity := range 3 {
		recorder.recordWrite("europe:101", "transfer {recipient: 'oceania:103' amounts {asset: 'gold' quantity: %d}}", quantity+1)
	}
	// Both controls are queued behind the cut, and trading stays off.
	recorder.recordWrite("", "control_drop {drop_id: %d action: DROP_ACTION_PAUSE}", runningDrop)
	recorder.recordWrite("", "set_switch {feature: FEATURE_TRADING enabled: false}")
	released.runCommand("backup " + filepath.Join(staging, "backup"))
	copyArchive(released, archiveLocation, staging)
	backupCallCount := len(recorder.calls)
	// The backup has made a checkpoint, so this write is only in the logs. Its replay adds it to the backup's world.
	recorder.recordWrite("europe:102", "transfer {recipient: 'oceania:103' amounts {asset: 'gold' quantity: 40}}")
	for _, member := range world.ListNodes() {
		released.runCommand("dev fault kill " + member.Name)
	}
	for _, member := range world.ListNodes() {
		requireNoError(t, os.CopyFS(filepath.Join(staging, member.Name), os.DirFS(filepath.Join(worldDirectory, "nodes", member.Name, "data"))))
		released.runCommand("dev fault restart " + member.Name)
	}
	released.runCommand("dev fault heal")
	released.waitForOutput("player show oceania:103", `"939"`)
	released.waitForOutput("player show oceania:116", `"500"`)
	for _, player := range []string{"europe:101", "europe:102", "oceania:103"} {
		reads = append(reads, fmt.Sprintf("get_player {player: %q}", player))
	}
	for _, text := range append(reads, "get_switches {}") {
		recorder.recordCall("read", "%s", text)
	}
	recorder.recordCall("ledger", "player: 'europe:101'")

	encoded, err := json.MarshalIndent(fixtureAnswers{backupCallCount, recorder.calls}, "", " ")
	requireNoError(t, err, os.WriteFile(filepath.Join(staging, "answers.json"), encoded, 0o644))
	createFixtureFile(t, "testdata/release-"+release.Commit+".zip", staging)
}

type fixtureAnswers struct {
	// BackupCallCount is the number of Calls that preceded the backup.
	BackupCallCount int
	Calls           []recordedCall
}

// findDifference returns the first value of expected that actual lacks. A later
// binary may add fields. Fields whose names match ignored are not compared.
func findDifference(path string, expected, actual any, ignored *regexp.Regexp) error {
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for name, value := range expected {
			if err := findDifference(path+"."+name, value, fields[name], ignored); err != nil && !ignored.MatchString(name) {
				return err
			}
		}
	case []any:
		elements, _ := actual.([]any)
		if len(elements) != len(expected) {
			return fmt.Errorf("%s is %v, expected %v", path, actual, expected)
		}
		for index := range expected {
			if err := findDifference(fmt.Sprintf("%s[%d]", path, index), expected[index], elements[index], ignored); err != nil {
				return err
			}
		}
	default:
		if actual != expected {
			return fmt.Errorf("%s is %v, expected %v", path, actual, expected)
		}
	}
	return nil
}

// requireAnswers repeats calls. A read may have to wait for the delivery of the backlog.
func (c *fixtureClient) requireAnswers(calls []recordedCall, ignoredFields string) {
	c.t.Helper()
	for _, call := range calls {
		compare := func() error {
			response, err := c.sendCall(call.Kind, call.Request)
			if err != nil {
				return err
			}
			var expected, actual any
			requireNoError(c.t, json.Unmarshal(call.Response, &expected), json.Unmarshal([]byte(protojson.Format(response)), &actual))
			return findDifference(call.Request, expected, actual, regexp.MustCompile(ignoredFields))
		}
		if call.Kind == "write" {
			requireNoError(c.t, compare())
		} else {
			waitForText(c.t, "<nil>", func() string { return strings.ReplaceAll(fmt.Sprint(compare()), "is <nil>", "is missing") })
		}
	}
}

func TestReleasedDataOpensWhole(t *testing.T) {
	t.Parallel()
	if *writesReleaseFixture {
		writeReleaseFixture(t, clustertest.Releases[len(clustertest.Releases)-1])
	}
	paths, _ := filepath.Glob("testdata/release-*.zip")
	if len(paths) != len(clustertest.Releases) {
		t.Fatalf("the fixtures are %v, expected one for each of %v", paths, clustertest.Releases)
	}
	for _, path := range paths {
		archive, err := zip.OpenReader(path)
		requireNoError(t, err)
		t.Cleanup(func() { _ = archive.Close() })
		var answers fixtureAnswers
		encoded, err := fs.ReadFile(archive, "answers.json")
		requireNoError(t, err, json.Unmarshal(encoded, &answers))
		t.Run(filepath.Base(path)+"/data_directories", func(t *testing.T) { checkReleasedDirectories(t, archive, answers) })
		t.Run(filepath.Base(path)+"/backup", func(t *testing.T) { checkReleasedBackup(t, archive, answers, "backup") })
		if _, err := fs.Stat(archive, "archive.toml"); err == nil {
			t.Run(filepath.Base(path)+"/archive", func(t *testing.T) { checkReleasedBackup(t, archive, answers, "archive.toml") })
		}
	}
}

func copySubdirectory(archive fs.FS, name, destination string) error {
	source, err := fs.Sub(archive, name)
	if err != nil {
		return err
	}
	return os.CopyFS(destination, source)
}

func checkReleasedDirectories(t *testing.T, archive fs.FS, answers fixtureAnswers) {
	t.Parallel()
	sunreach := newShell(t)
	encoded, err := fs.ReadFile(archive, "backup/world.toml")
	requireNoError(t, err)
	original, err := topology.ParseWorld(encoded)
	requireNoError(t, err)
	startFixtureWorld(sunreach, original, func(member *topology.Node, config node.Config) error {
		return copySubdirectory(archive, member.Name, config.DataDirectory)
	})
	for _, replica := range getReplicas(sunreach) {
		if actual, expected := format.Version(replica.ClusterVersion), max(original.GetClusterVersion(), format.OldestServing); actual > expected {
			t.Errorf("shard=%d has cluster version=%d before the finalization, expected %d", replica.Shard, actual, expected)
		}
	}
	sunreach.waitForOutput("status", fmt.Sprint("cluster version: ", max(original.GetClusterVersion(), format.OldestServing)))
	replayer := connectFixtureClient(sunreach, defaultWorldDirectory)
	for _, commandLine := range []string{"status", "upgrade finalize"} {
		sunreach.runCommand(commandLine)
		replayer.requireAnswers(answers.Calls, "Token$")
		sunreach.runCommand("audit")
	}
}

// checkReleasedBackup restores source, which is a backup's directory or an archive's settings in the fixture.
func checkReleasedBackup(t *testing.T, archive fs.FS, answers fixtureAnswers, source string) {
	t.Parallel()
	sunreach := newShell(t)
	subdirectory := strings.TrimSuffix(source, ".toml")
	location := filepath.Join(sunreach.directory, subdirectory)
	requireNoError(t, copySubdirectory(archive, subdirectory, location))
	if source != subdirectory {
		settings, err := fs.ReadFile(archive, source)
		requireNoError(t, err, os.WriteFile(filepath.Join(sunreach.directory, source), bytes.ReplaceAll(settings, []byte(fixtureArchiveLocation), []byte(location)), 0o600))
	}
	sunreach.runCommand("restore " + source + " --verify-only")
	sunreach.restoreOnFreePorts(source, defaultWorldDirectory, "europe", "oceania")
	replayer := connectFixtureClient(sunreach, defaultWorldDirectory)
	replayer.requireAnswers(answers.Calls[:answers.BackupCallCount], "Token$")
	// The write after the backup executes again, at another time, and a restore makes versions skip ahead.
	replayer.requireAnswers(answers.Calls[answers.BackupCallCount:], "Token$|^timestamp$|^version$")
	sunreach.runCommand("audit")
}
