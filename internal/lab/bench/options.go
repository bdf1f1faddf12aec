package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/load"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const defaultLatencyLimit = 50 * time.Millisecond

// Options describes a run. Only Scenario is required.
type Options struct {
	Scenario *scenario.Scenario
	Seed     uint64
	// HistoryPath keeps the history. The default is a temporary file.
	HistoryPath string
	// DefersCheck leaves the final export and the check to a later run on the same
	// world, which sets AppendsHistory and so needs no initial export either.
	DefersCheck, AppendsHistory bool
	// SkipsCheck ends the history with the final export, and leaves its check to checker.CheckFile.
	SkipsCheck bool
	// ExportsOneReplica saves most of the final export, and the comparison of replicas.
	ExportsOneReplica bool
	// LatencyLimit is the p99 that a sustained step stays under, and the latency
	// above which a request is attributed. The default is defaultLatencyLimit.
	LatencyLimit time.Duration
	// Progress receives a line for each phase and each second.
	Progress io.Writer
	// Catalog is the world's catalog. The default is that of load.GenerateCatalog.
	Catalog []byte

	// Local configures the world that the run starts. The scenario sets its
	// regions, links and CPUs.
	Local cluster.Config
	// Cluster or Profile selects a running world instead. With Profile, Injector
	// is needed for faults that are not external.
	Cluster  *cluster.Cluster
	Profile  *profile.Profile
	Injector cluster.FaultInjector
	// ReusesPlayers skips the players' grants, which an earlier run has made.
	ReusesPlayers bool

	// Part and CoordinatorAddress divide the load among processes. Part 0 listens
	// on the address, injects the faults and produces the report.
	Part               Part
	CoordinatorAddress string
	// HasPartAffinity makes the parts of a region divide its cells, so that each
	// fills batches to a few nodes. It is off because a hot player then loads one
	// part, and it needs a cell for each; see journal/load-generator.md.
	HasPartAffinity bool
	// StartAt, if set, is the end of the warm-up on part 0's clock.
	StartAt time.Time

	// PrefaultHeap, if set, is called before the load starts; see heap.ReserveHugePages. The run then also sets the process's GC percentage.
	PrefaultHeap func()

	// Action, if set, runs from the start of the warm-up. The final check waits
	// for it, and its error ends the run. If it returns while the world has a
	// fault, the check fails.
	Action func(ctx context.Context, environment *Environment) error
}

// Environment is what an Options.Action acts on.
type Environment struct {
	// Cluster is nil if Options.Profile selected the world.
	Cluster *cluster.Cluster
	// Clock has its origin at the end of the warm-up.
	Clock measure.Clock
	// Recorder is for the action's own writes and faults.
	Recorder *history.Recorder
}

func newRun(options Options) (*run, error) {
	if err := options.Scenario.Validate(); err != nil {
		return nil, err
	}
	scaled := *options.Scenario
	scaled.ApplyScale()
	options.Part.Count = cmp.Or(options.Part.Count, 1)
	options.LatencyLimit = cmp.Or(options.LatencyLimit, defaultLatencyLimit)
	if options.LatencyLimit < 0 {
		return nil, fmt.Errorf("latency_limit=%v must be positive", options.LatencyLimit)
	}
	options.Progress = cmp.Or(options.Progress, io.Discard)
	if options.Catalog == nil {
		options.Catalog = load.GenerateCatalog(scaled.Population.ItemTypeCount)
	}
	if options.Part.Count > 1 && options.Profile == nil {
		return nil, fmt.Errorf("part_count=%d needs a running world's profile", options.Part.Count)
	}
	options.ReusesPlayers = options.ReusesPlayers || options.AppendsHistory
	if (options.ReusesPlayers || options.DefersCheck) && options.Cluster == nil && options.Profile == nil {
		return nil, errors.New("reusing players, deferring the check and appending to a history need a running world")
	}
	if options.Part.Index != 0 {
		// Part 0 has the merged history.
		options.HistoryPath = ""
	} else if (options.DefersCheck || options.SkipsCheck || options.AppendsHistory) && options.HistoryPath == "" {
		return nil, errors.New("deferring or skipping the check and appending to a history need a history file")
	}
	return &run{Options: options, scenario: &scaled, timeline: &measure.Timeline{}}, nil
}
