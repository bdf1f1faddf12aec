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
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

// formatCatalog gives sword and copper the fields in properties. The small inventory makes some deliveries claimable.
func formatCatalog(properties string) string {
	return `format_version = 1
assets = [
  { id = 1, name = "gold", kind = "currency" }, { id = 8, name = "gems", kind = "currency" },
  { id = 2, name = "copper", kind = "stackable"` + properties + ` }, { id = 3, name = "tin", kind = "stackable" },
  { id = 4, name = "iron", kind = "stackable" }, { id = 5, name = "silver", kind = "stackable" },
  { id = 6, name = "sword", kind = "unique"` + properties + ` }, { id = 7, name = "crown", kind = "unique" },
` + formatFillerAssets() + `]
market = { listing_deposit_basis_points = 100, sale_fee_basis_points = 500 }
inventory = { capacity_slots = 10 }
`
}

const depositPercent, saleFeePercent = 1, 5

var (
	regionNames = []string{"americas-east", "europe", "oceania"}
	stackNames  = []string{"copper", "tin", "iron", "silver"}
)

type options struct {
	Seed          uint64        `default:"1" help:"Seed of the workload and of the fault schedule."`
	Duration      time.Duration `default:"3m" help:"Duration of the load."`
	Rate          int           `default:"1500" help:"Operations started per second."`
	ReplicaCount  int           `default:"3" enum:"3,5" help:"Nodes per cell."`
	CellCounts    []int         `default:"2,1,1" help:"Cells of each region. More than 24 nodes in one need gateways and index nodes."`
	FloodRate     int           `help:"Additional writes per second for the busiest player."`
	Faults        []string      `help:"Kinds of fault to inject. The default is all."`
	FaultInterval time.Duration `help:"Additional time without faults before each episode. Over 10s lets grace periods end, so that deadlines are checked exactly."`
	Executable    string        `type:"existingfile" xor:"clock-executable" help:"The sunreach binary. The default is built from this checkout."`
	Directory     string        `help:"A new directory that keeps the nodes' data and logs. The default is temporary."`
	FirstPort     int           `help:"The lowest port to use. The default is random."`

	WrongClocks        bool   `xor:"clock-executable,clock-upgrade" help:"Build nodes whose wall clock can be shifted, and add the clock faults."`
	PowerLoss          bool   `help:"Put each node on a loop device, and add the faults that lose unsynced writes. It needs Linux and root."`
	ClientDirectory    string `type:"existingdir" help:"The output of build-clients.sh. A fifth of the calls then use the TypeScript and C# clients."`
	PreviousExecutable string `type:"existingfile" xor:"clock-upgrade" help:"The binary of cluster version 3. The world starts on it, and is upgraded, rolled back, upgraded and finalized before --duration begins."`
	SaveRecord         string `help:"A file to write the record to."`
	LoadRecord         string `type:"existingfile" help:"Check this file of --save-record instead of running a world."`
}

func main() {
	var parsed options
	parser := kong.Parse(&parsed, kong.Description("Check Sunreach's promises under load and faults."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	recorded, err := obtainRecord(ctx, parsed)
	parser.FatalIfErrorf(err)
	recorded.printSummary()
	parser.FatalIfErrorf(checkRecord(recorded).printVerdicts())
}

func obtainRecord(ctx context.Context, parsed options) (*record, error) {
	if parsed.LoadRecord != "" {
		return loadRecord(parsed.LoadRecord)
	}
	recorded, err := recordRun(ctx, parsed)
	if err = errors.Join(err, checkClockStep(time.Now(), getTime())); err == nil && parsed.SaveRecord != "" {
		err = saveRecord(recorded, parsed.SaveRecord)
	}
	return recorded, err
}

func newClusterConfig(parsed options) (config cluster.Config, err error) {
	if len(parsed.CellCounts) != len(regionNames) || parsed.CellCounts[0] < 2 {
		return config, fmt.Errorf("--cell-counts: %v must have %d elements, and the first must be at least 2 for shard moves", parsed.CellCounts, len(regionNames))
	}
	config = cluster.Config{Directory: parsed.Directory, Executable: parsed.Executable, FirstPort: parsed.FirstPort, EmulateOwnRegion: true, Seed: parsed.Seed}
	properties := fmt.Sprintf(", properties = { level = %d }", typeLevel)
	if parsed.PreviousExecutable != "" {
		config.Executable, config.ClusterVersion, properties = parsed.PreviousExecutable, format.Version3, ""
	}
	for index, cellCount := range parsed.CellCounts {
		config.Regions = append(config.Regions, cluster.Region{
			Name: regionNames[index], CellCount: cellCount, ReplicaCount: parsed.ReplicaCount, ShardCount: max(4, cellCount),
		})
	}
	config.Catalog, err = catalog.Parse([]byte(formatCatalog(properties)))
	return config, err
}

// recordRun starts a world, and records its workload and faults.
func recordRun(ctx context.Context, parsed options) (_ *record, err error) {
	if parsed.Faults, err = selectFaultKinds(parsed); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "promise-check-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if parsed.Executable == "" {
		if parsed.Executable, err = buildExecutable(ctx, directory, parsed.WrongClocks); err != nil {
			return nil, err
		}
	}
	config, err := newClusterConfig(parsed)
	if err != nil {
		return nil, err
	}
	faults := &schedule{random: rand.New(rand.NewPCG(parsed.Seed, 0)), interval: parsed.FaultInterval}
	if parsed.PowerLoss {
		faults.disks = &diskSet{mounted: map[topology.NodeID]bool{}}
		if faults.disks.directory, err = filepath.EvalSymlinks(directory); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, faults.disks.err, faults.disks.close()) }()
		config.ConfigureNode = faults.disks.configureNode
	}
	if faults.world, err = cluster.Start(ctx, config); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, faults.world.GetUnexpectedExits(), faults.world.Close()) }()
	if faults.disks != nil && faults.disks.err != nil {
		return nil, errors.New("--power-loss: a disk could not be mounted")
	}
	nodes, err := connectNodes(ctx, faults.world, parsed.ClientDirectory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, nodes.close()) }()
	load := newWorkload(nodes)
	return load.record, load.run(ctx, parsed, faults)
}

// run runs the workload and the faults, and reads the final state.
func (w *workload) run(ctx context.Context, parsed options, faults *schedule) error {
	var steps []upgradeStep
	if parsed.PreviousExecutable != "" {
		steps, w.record.finalization = listUpgradeSteps(parsed.PreviousExecutable, parsed.Executable), interval{never, never}
	}
	streamContext, stopStreams := context.WithCancel(ctx)
	var streams, workers sync.WaitGroup
	defer streams.Wait()
	defer stopStreams()
	if err := w.startEventStreams(streamContext, &streams); err != nil {
		return err
	}
	if err := w.createPlayers(ctx); err != nil {
		return err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	workers.Go(func() { w.runWorkers(loadContext, parsed.Seed, parsed.Rate) })
	workers.Go(func() { w.openLateStreams(loadContext, streamContext, &streams, parsed.Duration) })
	workers.Go(func() { w.probeFinalization(loadContext) })
	workers.Go(func() { w.enablePackedReads(loadContext) })
	workers.Go(func() { w.createCustomers(loadContext) })
	for _, feature := range switchFeatures {
		workers.Go(func() { w.toggleSwitch(loadContext, parsed.Seed, feature) })
	}
	if parsed.FloodRate > 0 {
		workers.Go(func() { w.runFlood(loadContext, parsed.FloodRate) })
	}
	faults.addEpisode, faults.probePlayers = w.addEpisode, w.probePlayers
	err := faults.run(ctx, parsed.Faults, steps, parsed.Duration)
	stopLoad()
	workers.Wait()
	if err == nil {
		err = faults.world.WaitUntilHealthy(ctx)
	}
	if err != nil {
		return err
	}
	log.Print("reading the final state")
	return w.readFinalState(ctx)
}
