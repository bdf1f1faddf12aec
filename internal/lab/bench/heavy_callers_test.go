package bench_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/lab/bench"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

func TestHeavyCallersFinishOrAreViolations(t *testing.T) {
	t.Parallel()
	described := loadScenario(t, "testdata/small.toml", "duration=2s")
	rowCounts := map[scenario.HeavyCallerKind]int{}
	for _, caller := range loadScenario(t, "noisy-neighbor").HeavyCallers {
		rowCounts[caller.Kind] = min(caller.RowCount, 100)
	}
	for _, kind := range scenario.ListHeavyCallerKinds() {
		described.HeavyCallers = append(described.HeavyCallers, scenario.HeavyCaller{Kind: kind, RequestCount: 5, InFlightCount: 3, RowCount: rowCounts[kind], Timeout: scenario.Duration{Duration: 5 * time.Minute}})
	}
	// The ledger has fewer entries than this caller expects.
	described.HeavyCallers = append(described.HeavyCallers,
		scenario.HeavyCaller{Kind: scenario.HeavyLedgerExports, At: scenario.Duration{Duration: time.Second}, RequestCount: 1, RowCount: 100_000_000})
	report, err := bench.Run(t.Context(), bench.Options{Cluster: startWorld(t), Scenario: described})
	if err != nil {
		t.Fatal(err)
	}
	if report.ViolationCount != 1 || !strings.Contains(report.Violations[0], "kind=ledger_exports did not finish") {
		t.Errorf("violations=%.300q, expected only the last caller's", report.Violations)
	}
	for index, expected := range described.HeavyCallers {
		caller := report.HeavyCallers[index]
		if isLast := index == len(described.HeavyCallers)-1; caller.Kind != expected.Kind || caller.Duration == 0 || (caller.Duration == bench.Infinite) != isLast {
			t.Errorf("heavy_callers.%d=%+v, expected kind=%s, and an infinite duration only for the last", index, caller, expected.Kind)
		}
	}
}
