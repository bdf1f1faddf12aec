package bench_test

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/lab/bench"
	"github.com/sulvane/sunreach/internal/lab/checker"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

func loadScenario(t *testing.T, reference string, overrides ...string) *scenario.Scenario {
	t.Helper()
	loaded, err := scenario.Load(reference, overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func startWorld(t *testing.T) *cluster.Cluster {
	return clustertest.Start(t, cluster.Config{Regions: []cluster.Region{{Name: "oceania", ShardCount: 2}, {Name: "europe", ShardCount: 2}}})
}

// requireSafe accepts an invalid run, because a loaded machine delays the generator.
func requireSafe(t *testing.T, report *bench.Report, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if report.ViolationCount > 0 {
		t.Fatal(report.Err())
	}
}

func sumResults(report *bench.Report, operation string) (count uint64) {
	for _, codeCount := range report.Results[operation] {
		count += codeCount
	}
	return count
}

func TestReportCountsAuctionedCopiesAsTheCheckerDoes(t *testing.T) {
	const drops = "drops=[{at='0s', participant_count=400, stock_count=5, auction_count=7, curve=[{duration='2s', relative_rate=1}]}]"
	report, err := bench.Run(t.Context(), bench.Options{
		Scenario: loadScenario(t, "testdata/small.toml", "duration=2s", drops), Local: cluster.Config{Executable: clustertest.BuildExecutable(t)},
	})
	requireSafe(t, report, err)
	if report.DropSoldCount <= 5 || int64(report.DropSoldCount) != report.Coverage.DropSoldCount {
		t.Errorf("drop_sold_count=%d, expected the checker's %d and more than the 5 fixed-price copies", report.DropSoldCount, report.Coverage.DropSoldCount)
	}
}

func TestEveryKindOfTrafficIsSafeUnderFaults(t *testing.T) {
	report, err := bench.Run(t.Context(), bench.Options{
		Scenario: loadScenario(t, "testdata/everything.toml"), Local: cluster.Config{Executable: clustertest.BuildExecutable(t)},
	})
	requireSafe(t, report, err)
	if report.DropSoldCount != 20 || report.DropRequestCount <= 400 {
		t.Errorf("sold %d copies to %d requests, expected 20 to more than 400", report.DropSoldCount, report.DropRequestCount)
	}
	for operation, expected := range map[string]uint64{"backlog_transfer": 1000, "event": 500, "hot_bid": 200, "hot_buy": 200, "hot_transfer_out": 100} {
		if count := sumResults(report, operation); count != expected {
			t.Errorf("%d requests of operation %s, expected %d", count, operation, expected)
		}
	}
	for _, operation := range []string{"claim_deliveries", "compensate", "set_switch", "update_catalog", "control_drop"} {
		if report.Results[operation]["ok"] == 0 {
			t.Errorf("operation %s has results %v, expected some that are ok", operation, report.Results[operation])
		}
	}
	if report.FaultCount != 2 || report.DrainSeconds == bench.Infinite || report.DuplicateAttemptCount < 250 {
		t.Errorf("fault_count=%d, drain_seconds=%g and duplicate_attempt_count=%d, expected 2, a finite time and every replayed event",
			report.FaultCount, report.DrainSeconds, report.DuplicateAttemptCount)
	}
	encoded, err := json.Marshal(report)
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{
		"valid", "violation_count", "writes_per_second", "reads_per_second", "writes_per_cpu_second", "write_p99_ms", "bystander_p99_ms",
		"remote_excess_p99_ms", "delivery_excess_p99_ms", "drop_request_count", "drop_stock_count", "drop_sold_count", "drop_result_p99_ms",
		"hot_requests_per_second", "hot_owner_requests_per_second", "duplicate_attempt_count", "backlog_transfer_count", "drain_seconds",
		"fault_count", "failover_max_ms", "search_lag_p99_ms", "leaderboard_lag_max_ms", "peak_rss_bytes", "cut_detection_max_ms",
		"cpu_us_per_write", "generator_cpu_us_per_write", "election_count",
	} {
		if !strings.Contains(string(encoded), `"`+key+`":`) {
			t.Errorf("the report lacks key %s", key)
		}
	}
}

func TestStepsAndSlowRequestsFollowTheLatencyLimit(t *testing.T) {
	world := startWorld(t)
	options := bench.Options{Cluster: world, LatencyLimit: time.Nanosecond, Scenario: loadScenario(t, "testdata/small.toml", "duration=4s",
		"background.curve=[{duration='1500ms', relative_rate=1}, {duration='2500ms', relative_rate=2}]")}
	report, err := bench.Run(t.Context(), options)
	requireSafe(t, report, err)
	if len(report.Steps) != 2 || report.Steps[0].EndSecond != 1 || report.Steps[1].StartSecond != 2 ||
		report.Steps[1].OfferedWritesPerSecond != 2*report.Steps[0].OfferedWritesPerSecond {
		t.Fatalf("steps = %+v, expected second 0, and seconds 2 and 3 at twice its rate", report.Steps)
	}
	if *report.SustainedWritesPerSecond != 0 {
		t.Errorf("sustained_writes_per_second=%g, expected no step within a limit of 1 ns", *report.SustainedWritesPerSecond)
	}
	for _, window := range report.Windows {
		if len(window.SlowOperations) == 0 || len(window.SlowShards) == 0 || len(window.SlowNodes) == 0 || window.Regions["europe"].WriteP99 == 0 {
			t.Errorf("second %d has detail %+v, expected slow operations, shards and nodes, and europe's p99", window.Second, window.WindowDetail)
		}
	}
}

func TestCutWithoutRefusalsExceedsTheDetectionLimit(t *testing.T) {
	// The cut is declared and never injected, so the nodes accept purchases until its end.
	report, err := bench.Run(t.Context(), bench.Options{Cluster: startWorld(t), Scenario: loadScenario(t, "testdata/small.toml",
		"duration=5s", "faults=[{kind='cut', link=['europe', 'oceania'], at='500ms', duration='4s', external=true}]")})
	requireSafe(t, report, err)
	if report.CutDetectionMax == nil || *report.CutDetectionMax <= 2000 {
		t.Errorf("cut_detection_max_ms is %s, expected over 2000 ms", bench.FormatOptionalTime(report.CutDetectionMax))
	}
}

func TestStallsPauseOneNodeAfterAnother(t *testing.T) {
	t.Parallel()
	report, err := bench.Run(t.Context(), bench.Options{Cluster: startWorld(t), Scenario: loadScenario(t, "testdata/small.toml", "duration=2s",
		"stalls={period='1s', at='0s', min_pause='200ms', max_pause='300ms', region='europe'}", "client.largest_region_count=3")})
	requireSafe(t, report, err)
	if report.FaultCount != 2 || report.Faults[0].Target == report.Faults[1].Target || !strings.HasPrefix(report.Faults[0].Target, "europe") {
		t.Errorf("faults = %+v, expected pauses of two nodes of europe", report.Faults)
	}
}

func TestUnrecordedWriteIsAViolation(t *testing.T) {
	report, err := bench.Run(t.Context(), bench.Options{
		Scenario: loadScenario(t, "testdata/small.toml"), Cluster: startWorld(t),
		Action: func(ctx context.Context, environment *bench.Environment) error {
			worldProfile := environment.Cluster.GetProfile()
			connection, err := client.Connect(ctx, client.Options{
				Addresses: worldProfile.Addresses, Token: worldProfile.Token, TLS: worldProfile.GetTLSConfig(), Timeout: time.Minute,
			})
			if err != nil {
				return err
			}
			defer connection.Close()
			_, err = connection.Write(ctx, &sunreachv1.WriteRequest{Player: "europe:7", Operation: &sunreachv1.WriteRequest_Mint{
				Mint: &sunreachv1.Mint{Reason: "loot", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1}}},
			}})
			return err
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	if report.ViolationCount == 0 || !strings.Contains(report.Err().Error(), "europe:7") {
		t.Errorf("result = %v, expected a violation that names europe:7", report.Err())
	}
}

func TestSkippedCheckNeedsNoWorld(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	report, err := bench.Run(t.Context(), bench.Options{
		Scenario: loadScenario(t, "testdata/small.toml"), Local: cluster.Config{Executable: clustertest.BuildExecutable(t)},
		HistoryPath: path, SkipsCheck: true,
	})
	requireSafe(t, report, err)
	verdict, err := checker.CheckFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if !report.IsCheckDeferred || verdict.ViolationCount > 0 || verdict.WriteCount == 0 || verdict.PlayerCount == 0 {
		t.Errorf("check_deferred=%t and verdict=%+v, expected a deferred check that covers writes and players", report.IsCheckDeferred, verdict)
	}
}

// runParts runs one part for each of options, and returns the report of part 0.
func runParts(t *testing.T, options ...bench.Options) (*bench.Report, error) {
	address := clustertest.ReserveMachines(t, 1)[0].GetPeerAddress()
	reports, errs := make([]*bench.Report, len(options)), make([]error, len(options))
	var parts sync.WaitGroup
	for index, own := range options {
		own.Part, own.CoordinatorAddress = bench.Part{Index: index, Count: len(options), Region: own.Part.Region}, address
		parts.Go(func() { reports[index], errs[index] = bench.Run(t.Context(), own) })
	}
	parts.Wait()
	return reports[0], errors.Join(errs...)
}

func TestPartsWithAffinitySendEveryRequestOnce(t *testing.T) {
	world := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{{Name: "europe", CellCount: 2, ShardCount: 4}}})
	options := bench.Options{Profile: world.GetProfile(), HasPartAffinity: true, Scenario: loadScenario(t, "testdata/small.toml",
		"world.regions=[{name='europe', weight=1}]", "world.links=[]", "client.timeout=2m", "drops=[{participant_count=300, stock_count=10, curve=[{duration='1s', relative_rate=1}]}]")}
	report, err := runParts(t, options, options)
	requireSafe(t, report, err)
	if report.DropRequestCount != 300 || report.DropSoldCount != 10 {
		t.Errorf("sold %d copies to %d requests, expected 10 to 300", report.DropSoldCount, report.DropRequestCount)
	}
	if _, err = runParts(t, options, options, options); err == nil || !strings.Contains(err.Error(), "has 2 cells for 3 parts") {
		t.Errorf("three parts ended with %v, expected an error that names the cell count", err)
	}
	late := options
	late.StartAt = time.Now().Add(time.Hour)
	if _, err = runParts(t, options, late); err == nil || !strings.Contains(err.Error(), "part 1 has start_at") {
		t.Errorf("parts with different start times ended with %v, expected an error that names start_at", err)
	}
}

func TestPartsShareRunsOnOneWorld(t *testing.T) {
	world := startWorld(t)
	drop := "drops=[{participant_count=300, stock_count=10, curve=[{duration='1s', relative_rate=1}]}]"
	options := bench.Options{
		Scenario: loadScenario(t, "testdata/small.toml", drop, "client.timeout=2m"), Profile: world.GetProfile(),
		HistoryPath: filepath.Join(t.TempDir(), "history"), DefersCheck: true,
	}
	inEurope, inOceania := options, options
	inEurope.Part.Region, inOceania.Part.Region = "europe", "oceania"
	report, err := runParts(t, inEurope, inEurope, inOceania)
	requireSafe(t, report, err)
	if report.DropRequestCount != 300 || report.DropSoldCount != 10 {
		t.Errorf("sold %d copies to %d requests, expected 10 to 300", report.DropSoldCount, report.DropRequestCount)
	}

	options.Seed, options.DefersCheck, options.AppendsHistory = 1, false, true
	options.Scenario = loadScenario(t, "testdata/small.toml", "duration=4s",
		"faults=[{kind='kill', node='europe-1-a', at='2s', duration='1s', external=true}]")
	injecting := options
	injecting.Action = func(ctx context.Context, environment *bench.Environment) error {
		environment.Clock.SleepUntil(ctx, 2*time.Second)
		err := world.InjectFault(ctx, cluster.Fault{Kind: cluster.FaultKill, Target: "europe-1-a"})
		environment.Clock.SleepUntil(ctx, environment.Clock.Now()+time.Second)
		return errors.Join(err, world.InjectFault(ctx, cluster.Fault{Kind: cluster.FaultRestart, Target: "europe-1-a"}))
	}
	report, err = runParts(t, injecting, options)
	requireSafe(t, report, err)
	if report.FaultCount != 1 || report.Results["vendor"]["ok"] == 0 {
		t.Errorf("fault_count=%d and results=%v, expected one fault and vendor sales by the reused players", report.FaultCount, report.Results)
	}

	if report.Coverage.DropSoldCount != 10 {
		t.Errorf("the check covered %d sold copies, expected the 10 of the first run", report.Coverage.DropSoldCount)
	}
	if report.Coverage.ReplicaCount != 12 {
		t.Errorf("the parts exported %d replicas, expected 12", report.Coverage.ReplicaCount)
	}
	if _, err = runParts(t, inEurope, inEurope); err == nil || !strings.Contains(err.Error(), "no part serves region oceania") {
		t.Errorf("two parts in europe ended with %v, expected an error that names oceania", err)
	}

	options.AppendsHistory = false
	other := options
	other.Seed++
	if _, err = runParts(t, options, other); err == nil || !strings.Contains(err.Error(), "part 1 has another scenario, seed") {
		t.Errorf("parts with different seeds ended with %v, expected an error that names part 1", err)
	}
}

func TestLaunchDayTrafficIsAnsweredAndChecked(t *testing.T) {
	report, err := bench.Run(t.Context(), bench.Options{
		Scenario: loadScenario(t, "testdata/launch.toml"), Local: cluster.Config{Executable: clustertest.BuildExecutable(t)},
	})
	requireSafe(t, report, err)
	for _, operation := range []string{"purchase_search", "buy", "bid", "login_inventory", "login_ledger", "get_drop", "watch_drop", "metrics", "healthz", "readyz"} {
		if report.Results[operation]["ok"] == 0 {
			t.Errorf("operation %s has results %v, expected some that are ok", operation, report.Results[operation])
		}
	}
	if sumResults(report, "login_inventory") <= sumResults(report, "login_ledger") || report.EventsPerSecond == 0 || report.Coverage.DropSoldCount != 5 {
		t.Errorf("results %v, events_per_second=%g and %d copies sold, expected logins of several pages, events and 5 copies",
			report.Results, report.EventsPerSecond, report.Coverage.DropSoldCount)
	}
}
