// Command promise-check runs a random workload against real nodes while nodes,
// disks and links fail, records what the clients send and receive, and checks
// the record against the promises of docs/guarantees.md.
//
// It shares no code with the product's own load generator, checker or audit,
// and takes its rules from the documentation.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

// The small inventory makes some deliveries claimable.
const catalogFile = `format_version = 1
assets = [
  { id = 1, name = "gold", kind = "currency" },
  { id = 2, name = "copper", kind = "stackable" }, { id = 3, name = "tin", kind = "stackable" },
  { id = 4, name = "iron", kind = "stackable" }, { id = 5, name = "silver", kind = "stackable" },
  { id = 6, name = "sword", kind = "unique" }, { id = 7, name = "crown", kind = "unique" },
]
market = { listing_deposit_basis_points = 100, sale_fee_basis_points = 500 }
inventory = { capacity_slots = 10 }
`

const depositPercent, saleFeePercent = 1, 5

var (
	regionNames = []string{"americas-east", "europe", "oceania"}
	stackNames  = []string{"copper", "tin", "iron", "silver"}
)

type options struct {
	Seed         uint64        `default:"1" help:"Seed of the workload and of the fault schedule."`
	Duration     time.Duration `default:"3m" help:"Duration of the load."`
	Rate         int           `default:"1500" help:"Operations started per second."`
	ReplicaCount int           `default:"3" enum:"3,5" help:"Nodes per cell."`
	CellCounts   []int         `default:"2,1,1" help:"Cells of each region. More than 24 nodes in one need gateways and index nodes."`
	FloodRate    int           `help:"Additional writes per second for the busiest player."`
	Faults       []string      `help:"Kinds of fault to inject. The default is all."`
	Executable   string        `type:"existingfile" help:"The sunreach binary. The default is built from this checkout."`
	Directory    string        `help:"A new directory that keeps the nodes' data and logs. The default is temporary."`
}

func main() {
	var parsed options
	parser := kong.Parse(&parsed, kong.Description("Check Sunreach's promises under load and faults."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	recorded, err := recordRun(ctx, parsed)
	parser.FatalIfErrorf(errors.Join(err, checkClockStep(time.Now(), getTime())))
	recorded.printSummary()
	parser.FatalIfErrorf(checkRecord(recorded).printVerdicts())
}

// recordRun starts a world, runs the workload and the faults, and reads the final state.
func recordRun(ctx context.Context, parsed options) (_ *record, err error) {
	faultKinds, err := selectFaultKinds(parsed.Faults)
	if err != nil {
		return nil, err
	}
	config := cluster.Config{Directory: parsed.Directory, Executable: parsed.Executable, EmulateOwnRegion: true, Seed: parsed.Seed}
	if config.Executable == "" {
		directory, err := os.MkdirTemp("", "promise-check-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(directory)
		config.Executable = filepath.Join(directory, "sunreach")
		build := exec.CommandContext(ctx, "go", "build", "-o", config.Executable, "github.com/sulvane/sunreach/cmd/sunreach")
		if output, err := build.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("go build: %w\n%s", err, output)
		}
	}
	if config.Catalog, err = catalog.Parse([]byte(catalogFile)); err != nil {
		return nil, err
	}
	if len(parsed.CellCounts) != len(regionNames) || parsed.CellCounts[0] < 2 {
		return nil, fmt.Errorf("--cell-counts: %v must have %d elements, and the first must be at least 2 for shard moves", parsed.CellCounts, len(regionNames))
	}
	for index, cellCount := range parsed.CellCounts {
		config.Regions = append(config.Regions, cluster.Region{
			Name: regionNames[index], CellCount: cellCount, ReplicaCount: parsed.ReplicaCount, ShardCount: max(4, cellCount),
		})
	}
	world, err := cluster.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, world.GetUnexpectedExits(), world.Close()) }()
	nodes, err := connectNodes(ctx, world)
	if err != nil {
		return nil, err
	}
	defer nodes.close()

	load := newWorkload(nodes)
	streamContext, stopStreams := context.WithCancel(ctx)
	var streams, workers sync.WaitGroup
	defer streams.Wait()
	defer stopStreams()
	if err := load.startEventStreams(streamContext, &streams); err != nil {
		return nil, err
	}
	if err := load.createPlayers(ctx); err != nil {
		return nil, err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	workers.Go(func() { load.runWorkers(loadContext, parsed.Seed, parsed.Rate) })
	workers.Go(func() { load.openLateStreams(loadContext, streamContext, &streams) })
	if parsed.FloodRate > 0 {
		workers.Go(func() { load.runFlood(loadContext, parsed.FloodRate) })
	}
	load.record.episodes, err = injectFaults(ctx, world, faultKinds, parsed.Seed, parsed.Duration)
	stopLoad()
	workers.Wait()
	if err == nil {
		err = world.WaitUntilHealthy(ctx)
	}
	if err != nil {
		return nil, err
	}
	log.Print("reading the final state")
	return load.record, load.readFinalState(ctx)
}
