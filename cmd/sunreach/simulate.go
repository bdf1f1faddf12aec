package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/sulvane/sunreach/internal/lab/simulator"
)

type simulateCommand struct {
	Seed      uint64 `default:"1" help:"The first seed."`
	SeedCount uint64 `default:"1" help:"Number of consecutive seeds."`
	Workers   uint   `help:"Number of seeds to run at once (default: the core count)."`
	Verbose   bool   `help:"Print the faults, the clients' calls and the nodes' logs of one seed."`
	JSON      bool   `name:"json" help:"Print the summary as JSON."`
}

func (c *simulateCommand) Run(ctx context.Context) error {
	if c.Verbose && c.SeedCount != 1 {
		return fmt.Errorf("--verbose needs --seed-count=1, not %d", c.SeedCount)
	}
	if c.Verbose {
		simulator.Run(simulator.Options{Seed: c.Seed, Log: standardOutput})
	}
	// A run allocates quickly and keeps little, but a finished run survives one more collection.
	// Without the limit, each cycle would keep more runs than the last, and the heap would grow without bound.
	const gcPercent, workerHeapSizeBytes = 800, 256 << 20
	workerCount := cmp.Or(int(c.Workers), runtime.GOMAXPROCS(0))
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(int64(workerCount+2) * workerHeapSizeBytes)
	summary := simulator.RunSeeds(ctx, c.Seed, c.SeedCount, workerCount, func(result *simulator.Result) {
		fmt.Fprint(os.Stderr, result.FormatFailures())
	})
	err := ctx.Err()
	if c.JSON {
		err = errors.Join(err, printJSON(summary))
	} else {
		summary.WriteText(standardOutput)
	}
	if len(summary.FailedSeeds) > 0 {
		return fmt.Errorf("%d of %d seeds failed", len(summary.FailedSeeds), summary.SeedCount)
	}
	return err
}
