package main

import (
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/bench"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// Each demo runs in two regions, with its event moved to the start.
func TestEachDemoHandlesItsEvent(t *testing.T) {
	const shortCurve = "[{duration='2s', relative_rate=1}]"
	common := []string{
		"world.regions=[{name='europe', weight=1}, {name='oceania', weight=1}]", "world.shards_per_cell=2",
		"warmup=1s", "duration=4s", "client.timeout=2m",
	}
	drop := []string{"drops.0.at=1s", "drops.0.curve=" + shortCurve, "drops.0.auction_count=0"}
	isSoldOut := func(report *bench.Report) bool { return report.DropSoldCount == 150 }
	testCases := map[string]struct {
		overrides    []string
		isHandled    func(*bench.Report) bool
		expectedText string
	}{
		"drop": {drop, isSoldOut, "2000 requests competed for 150 copies, and exactly 150 were sold"},
		"hot-shard": {
			[]string{"hot_keys.0.at=1s", "hot_keys.0.curve=" + shortCurve},
			func(report *bench.Report) bool {
				return report.Results["hot_bid"]["ok"] > 0 && report.HotShardP99 != nil
			},
			"left 0 unanswered",
		},
		"retries": {
			append([]string{"replays.0.at=1s", "replays.0.duration=2s"}, drop...),
			func(report *bench.Report) bool { return report.Coverage.RepeatCount > 1000 && isSoldOut(report) },
			"no write took effect twice",
		},
		"backlog": {
			[]string{"backlogs.0.at=1s", "backlogs.0.duration=1s", "backlogs.0.transfer_count=200_000", "faults.0.at=500ms", "faults.0.duration=3s"},
			func(report *bench.Report) bool {
				return report.Results["backlog_transfer"]["ok"] == 1000 && report.DrainSeconds != bench.Infinite
			},
			"Each arrived exactly once",
		},
		"node-loss": {
			append([]string{"faults.0.at=1500ms", "faults.0.duration=1s", "faults.1.at=2s", "faults.1.duration=1s"}, drop...),
			func(report *bench.Report) bool { return report.FailoverMax != nil && isSoldOut(report) },
			"2 nodes failed",
		},
	}
	for name, selected := range demos {
		t.Run(name, func(t *testing.T) {
			testCase := testCases[name]
			options, err := selected.newOptions(minDemoSize, append(testCase.overrides, common...)...)
			if err != nil {
				t.Fatal(err)
			}
			options.Local.Executable = clustertest.BuildExecutable(t)
			report, err := bench.Run(t.Context(), options)
			if err != nil {
				t.Fatal(err)
			}
			if text := selected.describeResult(report); report.ViolationCount > 0 || !testCase.isHandled(report) || !strings.Contains(text, testCase.expectedText) {
				t.Errorf("violations=%q, results=%v and text %q, expected the event to be handled and %q", report.Violations, report.Results, text, testCase.expectedText)
			}
		})
	}
}
