package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"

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

// demoScenarios has the scenario and the introduction of each demo.
var demoScenarios = map[string]struct{ name, introduction string }{
	"drop": {"drop", "From second 10, players in five regions compete for 200 copies. Everyone else keeps trading."},
	"hot-shard": {"hot-auction",
		"From second 10, one auction gets a flood of bids. The hot shard column is the latency of other players on its shard."},
	"retries": {"retry-storm",
		"Clients time out early, lose responses and send keys to several nodes; a game server crashes and replays its events."},
	"backlog":   {"backlog", "From second 10 to 40, europe cannot reach oceania. Transfers queue up, and then drain."},
	"node-loss": {"node-loss", "During a drop, the busiest node is killed, and later another is paused."},
}

type demoCommand struct {
	Name string `arg:"" optional:"" default:"drop" enum:"drop,hot-shard,retries,backlog,node-loss" help:"One of: ${enum}."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	demo := demoScenarios[c.Name]
	sized, err := scenario.Load(demo.name)
	if err != nil {
		return err
	}
	size, err := getDemoSize()
	if err != nil {
		return err
	}
	sized.Scale = demoScale * size
	sized.ScaleEvents(size)
	fmt.Printf("%s\n\n", demo.introduction)
	report, err := runBench(ctx, bench.Options{Scenario: sized, Seed: rand.Uint64N(1_000_000), Progress: os.Stdout})
	if err != nil {
		return err
	}
	// A busy machine can make the timings invalid, but not the safety checks.
	if report.ViolationCount > 0 {
		return report.Err()
	}
	if !report.Valid {
		fmt.Printf("\nThe latencies say little: fifteen nodes and their load were too much for %d cores, or the machine was busy.\n", runtime.GOMAXPROCS(0))
	}
	fmt.Println("\nEvery safety check held. `sunreach dev` starts this world and leaves it running.")
	return nil
}

// getDemoSize returns the share of the largest demo that this machine can run.
// Fifteen idle nodes have a fixed cost, so it falls faster than the core count.
func getDemoSize() (float64, error) {
	const minSize = 0.005
	memory, err := mem.VirtualMemory()
	if err != nil {
		return 0, err
	}
	coreShare := math.Pow(float64(runtime.GOMAXPROCS(0))/demoCoreCount, 1.5)
	return max(min(1, coreShare, float64(memory.Available)/demoMemoryBytes), minSize), nil
}
