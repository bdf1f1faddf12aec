package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/shirou/gopsutil/v4/mem"

	"github.com/sulvane/sunreach/internal/lab/bench"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// The demo is at its largest on a machine with this many cores and this much free memory.
const (
	demoScale       = 0.05
	demoCoreCount   = 32
	demoMemoryBytes = 16 << 30
)

const minDemoSize = 0.005

// demoLatencyLimit is the limit of guarantee G9.
const demoLatencyLimit = 150 * time.Millisecond

// demo is a scenario with the text around it.
type demo struct {
	scenarioName, introduction string
	// describeResult says how the world handled the event, in a run without violations.
	describeResult func(report *bench.Report) string
}

var demos = map[string]demo{
	"drop": {"drop", "From second 10, players in five regions compete for 200 copies. Everyone else keeps trading.", describeDrop},
	"hot-shard": {"hot-auction",
		"From second 10, one auction gets a flood of bids. The hot shard column is the latency of other players on its shard.",
		func(report *bench.Report) string {
			return fmt.Sprintf("The auction answered %.0f bids a second and left %d unanswered. For other players of its shard, the worst second's p99 was %s.",
				report.HotRequestsPerSecond, report.HotUnansweredCount, bench.FormatOptionalTime(report.HotShardP99))
		}},
	"retries": {"retry-storm",
		"Clients time out early, lose responses and send keys to several nodes; a game server crashes and replays its events.",
		func(report *bench.Report) string {
			return fmt.Sprintf("Clients made %d duplicate attempts of %d writes, and no write took effect twice. %s",
				report.DuplicateAttemptCount, report.Coverage.WriteCount, describeDrop(report))
		}},
	"backlog": {"backlog", "From second 10 to 40, europe cannot reach oceania. Transfers queue up, and then drain.",
		func(report *bench.Report) string {
			return fmt.Sprintf("%d transfers waited behind the cut. Each arrived exactly once, the last %.1f s after the heal.",
				report.BacklogTransferCount, report.DrainSeconds)
		}},
	"node-loss": {"node-loss", "During a drop, the busiest node is killed, and later another is paused.",
		func(report *bench.Report) string {
			return fmt.Sprintf("%d nodes failed, and no acknowledged write was lost. The longest pause of a shard's writes was %s. %s",
				report.FaultCount, bench.FormatOptionalTime(report.FailoverMax), describeDrop(report))
		}},
}

func describeDrop(report *bench.Report) string {
	return fmt.Sprintf("%d requests competed for %d copies, and exactly %d were sold.", report.DropRequestCount, report.DropStockCount, report.DropSoldCount)
}

// newOptions returns the run for a machine of the given getDemoSize.
func (d demo) newOptions(size float64, overrides ...string) (bench.Options, error) {
	sized, err := scenario.Load(d.scenarioName, overrides...)
	if err != nil {
		return bench.Options{}, err
	}
	sized.Scale = demoScale * size
	sized.ScaleEvents(size)
	return bench.Options{Scenario: sized, LatencyLimit: demoLatencyLimit}, nil
}

type demoCommand struct {
	Name string `arg:"" optional:"" default:"drop" enum:"drop,hot-shard,retries,backlog,node-loss" help:"One of: ${enum}."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	selected := demos[c.Name]
	size, err := getDemoSize()
	if err != nil {
		return err
	}
	options, err := selected.newOptions(size)
	if err != nil {
		return err
	}
	options.Seed, options.Progress = rand.Uint64N(1_000_000), standardOutput
	fmt.Fprintf(standardOutput, "%s\n\n", selected.introduction)
	report, err := runBench(ctx, options)
	if err != nil {
		return err
	}
	// A busy machine can make the timings invalid, but not the safety checks.
	if report.ViolationCount > 0 {
		return report.Err()
	}
	fmt.Fprintf(standardOutput, "\n%s\n", selected.describeResult(report))
	if !report.Valid {
		fmt.Fprintf(standardOutput, "\nThe latencies say little: fifteen nodes and their load were too much for %d cores, or the machine was busy.\n", runtime.GOMAXPROCS(0))
	}
	fmt.Fprintln(standardOutput, "\nEvery safety check held. `sunreach dev` starts this world and leaves it running.")
	return nil
}

// getDemoSize returns the share of the largest demo that this machine can run.
// Fifteen idle nodes have a fixed cost, so it falls faster than the core count.
func getDemoSize() (float64, error) {
	memory, err := mem.VirtualMemory()
	if err != nil {
		return 0, err
	}
	coreShare := math.Pow(float64(runtime.GOMAXPROCS(0))/demoCoreCount, 1.5)
	return max(min(1, coreShare, float64(memory.Available)/demoMemoryBytes), minDemoSize), nil
}
