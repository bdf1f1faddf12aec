// Package bench runs a scenario on a world: it seeds the world, generates the
// load, injects the faults, checks every answer and reports the measurements.
package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/cputime"
	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/load"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/profile"
)

const (
	// eventLead is the time before the warm-up in which drops and hot listings are created.
	eventLead = 1500 * time.Millisecond
	// maxRecordedReadCount bounds the reads in a history; more are sampled.
	maxRecordedReadCount = 4_000_000
	// accountRangeBits gives each run of a world its own 2^28 accounts.
	accountRangeBits    = 28
	defaultLatencyLimit = 50 * time.Millisecond
)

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
	// Catalog is the world's catalog. The default is catalog.GetDefault's file.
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

// run is the state of one call of Run.
type run struct {
	Options
	scenario  *scenario.Scenario
	parts     *parts
	target    *target
	history   *historyFile
	recorder  *history.Recorder
	clock     measure.Clock
	timeline  *measure.Timeline
	generator *load.Generator
	monitor   *monitor
	faults    *faultRunner
	// undecided describes the requests that had no final result at the end.
	undecided string
	// cores is the mean CPU use of this process over the scenario's duration.
	cores float64
}

// Run executes a scenario. A violation or an invalid run is in the report, and
// an error means that there is none. Parts other than part 0 get no report.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	r, err := newRun(options)
	if err != nil {
		return nil, err
	}
	if ctx, r.parts, err = joinParts(ctx, r.Part, r.CoordinatorAddress); err != nil {
		return nil, err
	}
	defer func() { r.parts.close(err) }()
	if r.history, err = openHistoryFile(r.HistoryPath, r.AppendsHistory && r.Part.Index == 0); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.history.close()) }()
	r.recorder, r.clock = history.NewRecorder(r.history), measure.NewClock(r.parts.clockOffset)
	if r.target, err = r.openTarget(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.target.close()) }()
	ctx, stopWatching := r.target.watchExits(ctx)
	defer func() {
		// The cause says more than the error of whichever call it interrupted.
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		stopWatching()
	}()
	if err := r.connectGenerator(ctx); err != nil {
		return nil, err
	}
	defer r.generator.Close()
	for _, phase := range []func(context.Context) error{r.seedWorld, r.createEvents, r.generateLoad} {
		if err := phase(ctx); err != nil {
			return nil, err
		}
	}
	return r.finish(ctx)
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
		options.Catalog = catalog.GetDefaultFile()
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

func (r *run) printf(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, format+"\n", arguments...)
}

// agreement is what the parts exchange before they plan the load.
type agreement struct {
	Digest       [sha256.Size]byte
	FirstAccount uint64
	ClockError   time.Duration
	Region       string
	// Previous is the setup of the history that part 0 appends to.
	Previous history.Setup
}

func (r *run) connectGenerator(ctx context.Context) error {
	encoded, err := r.scenario.Encode()
	if err != nil {
		return err
	}
	modes := []any{r.LatencyLimit, r.HasPartAffinity, r.ReusesPlayers, r.AppendsHistory, r.DefersCheck, r.ExportsOneReplica}
	agreements, err := gather(ctx, r.parts, agreement{
		Digest:       sha256.Sum256(fmt.Appendf(encoded, "%d %d %v %s", r.Seed, r.target.world.Epoch, modes, r.Catalog)),
		Region:       r.Part.Region,
		FirstAccount: uint64(time.Now().Unix()) << accountRangeBits,
		ClockError:   r.parts.clockError,
		Previous:     r.history.previous,
	})
	if err != nil {
		return err
	}
	previous := agreements[0].Previous
	var partRegions []string
	for index, other := range agreements {
		partRegions = append(partRegions, other.Region)
		if other.Digest != agreements[0].Digest {
			return fmt.Errorf("part %d has another scenario, seed, catalog, world or flags than part 0", index)
		}
		r.parts.maxClockError = max(r.parts.maxClockError, other.ClockError)
	}
	// Two parts' errors can have opposite signs.
	clockError := max(time.Duration(previous.ClockErrorMicroseconds)*time.Microsecond, 2*r.parts.maxClockError)
	if r.parts.regionParts, err = assignRegions(r.target.world.Regions, partRegions); err != nil {
		return err
	}
	r.generator, err = load.NewGenerator(ctx, load.Config{
		Scenario: r.scenario, World: r.target.world, Catalog: r.target.catalog, CatalogFile: r.Catalog, RoundTrips: r.target.roundTrips,
		ClientOptions: client.Options{Token: r.target.profile.Token, TLS: r.target.profile.GetTLSConfig()},
		Seed:          r.Seed, FirstAccount: agreements[0].FirstAccount, ReusesPlayers: r.ReusesPlayers,
		RegionParts: r.parts.regionParts, PartIndex: r.Part.Index, HasPartAffinity: r.HasPartAffinity, Clock: r.clock, Recorder: r.recorder, Timeline: r.timeline, LatencyLimit: r.LatencyLimit,
	})
	if err != nil {
		return err
	}
	background := r.scenario.Background
	readCount := background.WritesPerSecond * background.ReadsPerWrite * r.scenario.Duration.Seconds()
	population := r.generator.GetPopulation()
	if r.AppendsHistory {
		population = previous.Population
	}
	r.recorder.RecordSetup(history.Setup{
		Layout: r.target.world.Regions, Catalog: r.Catalog, Population: population,
		ReadSamplingInterval:   1 << bits.Len(uint(readCount/maxRecordedReadCount)),
		ClockErrorMicroseconds: clockError.Microseconds(),
	})
	return nil
}

func (r *run) seedWorld(ctx context.Context) (err error) {
	if r.faults, err = newFaultRunner(r); err != nil {
		return err
	}
	if !r.target.isNew && !r.AppendsHistory {
		r.printf("Exporting the state before the run")
		if err := r.recordState(ctx, history.PhaseInitial); err != nil {
			return fmt.Errorf("export the initial state: %w", err)
		}
	}
	if _, err := gather(ctx, r.parts, true); err != nil {
		return err
	}
	var playerCount uint64
	for _, count := range r.generator.GetPopulation().PlayerCounts {
		playerCount += count
	}
	r.printf("Seeding %s players and %s listings", formatCount(playerCount), formatCount(r.scenario.Population.ListingCount))
	const progressInterval = 5 * time.Second
	stopProgress := repeatUntilStopped(ctx, progressInterval, func() { r.printf("  %.0f%%", 100*r.generator.GetSeededShare()) })
	fixtures, err := r.generator.Seed(ctx)
	stopProgress()
	if err != nil {
		return err
	}
	return r.shareFixtures(ctx, fixtures)
}

func (r *run) shareFixtures(ctx context.Context, own *load.Fixtures) error {
	all, err := gather(ctx, r.parts, own)
	for _, fixtures := range all {
		r.generator.AddFixtures(fixtures)
	}
	return err
}

// createEvents fixes the time of the run, which the drops and hot listings depend on.
func (r *run) createEvents(ctx context.Context) error {
	if r.Part.Index == 0 {
		if err := r.target.waitForStatus(ctx, checkReadiness); err != nil {
			return fmt.Errorf("wait for a healthy world: %w", err)
		}
	}
	// Each exchange between parts, and each read of a remote drop, takes round trips.
	const roundTripCount = 10
	lead := eventLead + roundTripCount*2*r.parts.maxClockError + r.scenario.Warmup.Duration
	proposals, err := gather(ctx, r.parts, r.clock.GetTimestamp(r.clock.Now()+lead))
	if err != nil {
		return err
	}
	origin := slices.Max(proposals)
	if !r.StartAt.IsZero() {
		if hlc.FromTime(r.StartAt) < origin {
			return fmt.Errorf("start_at=%d is too early: the set-up allows %d at the earliest", r.StartAt.Unix(), origin.Time().Unix()+1)
		}
		origin = hlc.FromTime(r.StartAt)
	}
	r.clock = r.clock.WithOrigin(origin)
	r.printf("Running %s: %v of warm-up, then %v from %s", r.scenario.Name,
		r.scenario.Warmup, r.scenario.Duration, origin.Time().Format("15:04:05.000"))
	fixtures, err := r.generator.CreateEvents(ctx, r.clock)
	if err != nil {
		return err
	}
	return r.shareFixtures(ctx, fixtures)
}

// generateLoad returns once every fault is undone and every request is decided.
func (r *run) generateLoad(ctx context.Context) error {
	r.monitor = newMonitor(r.target, r.clock)
	if r.Part.Index == 0 {
		defer r.monitor.start(ctx)()
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		err := r.generator.Run(ctx)
		if errors.Is(err, load.ErrUndecided) {
			r.undecided, err = err.Error(), nil
		}
		return err
	})
	tasks.Go(func() error { return r.faults.runFaults(ctx) })
	tasks.Go(func() error { r.printWindows(ctx); return nil })
	tasks.Go(func() error { r.cores = r.measureOwnCores(ctx); return nil })
	if r.Action != nil {
		tasks.Go(func() error {
			r.clock.SleepUntil(ctx, -r.scenario.Warmup.Duration)
			return r.Action(ctx, &Environment{Cluster: r.target.cluster, Clock: r.clock, Recorder: r.recorder})
		})
	}
	return tasks.Wait()
}

func (r *run) measureOwnCores(ctx context.Context) float64 {
	r.clock.SleepUntil(ctx, 0)
	startCPUTime := cputime.GetProcessTime()
	r.clock.SleepUntil(ctx, r.scenario.Duration.Duration)
	return roundTo((cputime.GetProcessTime()-startCPUTime).Seconds()/r.scenario.Duration.Seconds(), 2)
}

// printWindows prints each window once most of its requests have completed.
func (r *run) printWindows(ctx context.Context) {
	const completionDelay = 600 * time.Millisecond
	table := newWindowTable(r.scenario)
	for window := range measure.GetWindows(0, r.scenario.Duration.Duration).End {
		if !r.clock.SleepUntil(ctx, time.Duration(window+1)*time.Second+completionDelay) {
			return
		}
		if window == 0 {
			r.printf("%s", table.formatHeader())
		}
		row := newWindow(r.generator.GetWindow(window), 0)
		row.addStatus(window, r.monitor)
		r.printf("%s", table.formatRow(row))
	}
}

// repeatUntilStopped calls action at every interval. The returned function stops it and waits.
func repeatUntilStopped(ctx context.Context, interval time.Duration, action func()) (stop func()) {
	return startTask(ctx, func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(interval):
				action()
			}
		}
	})
}

// startTask runs task in the background. The returned function cancels it and waits.
func startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}
