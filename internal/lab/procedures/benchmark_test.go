package procedures

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/lab/bench"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const baselineWindowCount = 10

// measureProcedure reports the worst bystander p99 of the 1 s windows before
// procedure starts, and of those after. Use -benchtime=1x.
func measureProcedure(b *testing.B, procedure func(context.Context, *cluster.Cluster) error) {
	described, err := scenario.Load("testdata/loaded-region.toml")
	if err != nil {
		b.Fatal(err)
	}
	var end time.Duration
	report, err := bench.Run(b.Context(), bench.Options{
		Scenario: described, Seed: 1, Local: cluster.Config{Executable: clustertest.BuildExecutable(b)},
		Action: func(ctx context.Context, environment *bench.Environment) error {
			environment.Clock.SleepUntil(ctx, baselineWindowCount*time.Second)
			defer func() { end = environment.Clock.Now() }()
			return procedure(ctx, environment.Cluster)
		},
	})
	if err != nil {
		b.Fatal(err)
	}
	var p99s []float64
	for _, window := range report.Windows {
		p99s = append(p99s, max(window.WriteP99, window.ReadP99, window.HotShardP99))
	}
	b.Logf("p99 in ms of each window: %.0f", p99s)
	if err := report.Err(); err != nil || end > described.Duration.Duration {
		b.Errorf("the procedure ended at %v, the load at %v; report error: %v", end, described.Duration, err)
	}
	b.ReportMetric(slices.Max(p99s[:baselineWindowCount]), "baseline-p99-ms")
	b.ReportMetric(slices.Max(p99s[baselineWindowCount:]), "procedure-p99-ms")
	b.ReportMetric(end.Seconds()-baselineWindowCount, "procedure-s")
}

func BenchmarkResizeRegion(b *testing.B) {
	measureProcedure(b, func(ctx context.Context, running *cluster.Cluster) error {
		return resizeRegion(ctx, running, 3, "europe-2", "[3 3 3 3 3 3]", "[6 6 6]")
	})
}

func BenchmarkRollingRestart(b *testing.B) {
	measureProcedure(b, func(ctx context.Context, running *cluster.Cluster) error { return running.RestartAll(ctx) })
}
