// Package simulator runs a whole world in one goroutine, on a seeded clock,
// network and disk.
//
// The nodes are the production shard.Engine, with its replication, write-ahead
// log and economy. Only the sockets, the file system, the checkpoint store and
// the goroutines are replaced. A seed chooses the topology, the tuning, the
// workload and the faults, and always gives the same run.
//
// A run injects faults under load, stops them, and requires the world to
// recover. Replicas are compared while they apply; the clients' history and
// the final state go to the same audit and checker as those of real processes.
package simulator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
	"github.com/sulvane/sunreach/internal/lab/deadlinechecker"
	"github.com/sulvane/sunreach/internal/lab/history"
)

const (
	// startTime is the wall time at which every run starts: 2030-01-01 UTC.
	startTime hlc.Timestamp = 1_893_456_000_000_000
	// recoveryTimeout is the promise of G7, which also bounds all other recovery.
	recoveryTimeout = 30 * time.Second
	pollInterval    = 100 * time.Millisecond
)

// Options selects a run.
type Options struct {
	Seed uint64
	// Log, if set, receives the faults, the clients' calls and the nodes' logs.
	// It does not change the run.
	Log io.Writer
	// initialVersion is the cluster version at which the world starts. Zero means format.Latest.
	initialVersion format.Version
	// checksDeadlines is false for the scripts of tests, some of which leave the fault model.
	checksDeadlines bool
	// demotionDelay is that of replication.Tuning.
	demotionDelay time.Duration
	// affordableIntervals is that of simulation.
	affordableIntervals []time.Duration
	// archive, if set, gives the world an archive and standbys.
	archive *archiveModel
}

// Result is the outcome of one run.
type Result struct {
	Seed uint64
	// Failures is empty if every safety and liveness check held.
	Failures    []string
	FaultCounts map[string]int
	// EventCounts counts what the faults led to, such as elections and result codes.
	EventCounts map[string]int
	// RecoveryTime runs from the last fault until all requests are decided, all
	// messages are delivered and all replicas are ready.
	RecoveryTime time.Duration
	// TraceHash covers the time and contents of every frame and answer.
	TraceHash uint32
}

// simulation is the state of one run.
type simulation struct {
	scheduler
	random source
	logger *slog.Logger
	result *Result

	// world is the latest topology that the operator has published.
	world              *topology.World
	initialVersion     format.Version
	catalogFile        []byte
	catalog            *catalog.Catalog
	tuning             replication.Tuning
	segmentSizeBytes   int
	maxDirectNodeCount int
	// affordableIntervals has the values of sequencer.Round.AffordableInterval that each node takes in turn. Without any, CPU time is scarce.
	affordableIntervals []time.Duration
	// cellClockLead is how far a script has set the time of a whole cell ahead.
	cellClockLead time.Duration
	// machines is indexed by node ID minus one, and includes replaced machines.
	machines []*machine
	network  *network
	// digests has what the first replica to apply each entry computed.
	digests map[entryID]uint64

	// archive is that of Options.
	archive *archiveModel
	// unansweredShards are about to be lost, or not yet restored. Their clients time out.
	unansweredShards []topology.ShardID

	// checksOnlyState replaces the check of the clients' history by checkState.
	checksOnlyState bool
	// observer is nil unless Options.checksDeadlines is set.
	observer *deadlinechecker.Observer

	historyBuffer bytes.Buffer
	recorder      *history.Recorder
	writer        *history.Writer
	// maxTurnDuration bounds the time that a worker's turn takes off the event loop.
	maxTurnDuration time.Duration
	// hasFastLookups leaves out the rare slow store reads, for a script that depends on when a write reaches the log.
	hasFastLookups bool
	// unfinishedCount is the number of writes that clients are still retrying.
	unfinishedCount int
}

// Run simulates one seed. A panic of a node is a failure of the run.
func Run(options Options) *Result {
	options.initialVersion, options.checksDeadlines = getInitialVersion(options.Seed), true
	// Few faults last as long as the default.
	options.demotionDelay = [...]time.Duration{0, 100 * time.Millisecond, 0, 500 * time.Millisecond, 0, 100 * time.Millisecond, time.Second}[options.Seed%7]
	if options.Seed%11 < 5 {
		options.affordableIntervals = []time.Duration{sequencer.MinRoundInterval, sequencer.ShortRoundInterval, sequencer.LongRoundInterval}
	}
	if isLostCellSeed(options.Seed) {
		return runScript(getLostCellOptions(options), drawLostCellRegions, (*simulation).runLostCells)
	}
	if isControlSeed(options.Seed) {
		return runScript(options, drawControlRegions, (*simulation).runControls)
	}
	if isUnsureClockSeed(options.Seed) {
		options.initialVersion = format.Latest
		return runScript(options, drawUnsureClockRegions, (*simulation).runUnsureClock)
	}
	hasOverload := options.Seed%overloadSeedInterval == 0
	return runScript(options, options.drawRegions, func(s *simulation) {
		duration := s.random.drawDuration(6*time.Second, 14*time.Second)
		// A long turn spans several commit rounds, or a change of leader.
		s.maxTurnDuration = drawElement(s.random, []time.Duration{4 * time.Millisecond, 40 * time.Millisecond, 240 * time.Millisecond})
		workload, faults := newWorkload(s), newFaultInjector(s)
		workload.start(duration)
		faults.start(duration)
		faults.scheduleRegionAddition(workload, duration)
		if options.initialVersion < format.Latest {
			s.scheduleFinalization(duration)
		}
		if hasOverload {
			s.scheduleAfter(s.random.drawDuration(0, duration-time.Second), func() { overloadShard(workload, faults) })
		}
		if s.random.drawBool(0.02) {
			// Requests stay pending until their keys and the facts about them have left memory.
			const longPartitionDuration = 70 * time.Second
			s.runFor(duration - time.Second)
			faults.injectFault(faultKind{"long_partition", (*faultInjector).cutRegion}, faults.drawMachine(), longPartitionDuration)
			duration = longPartitionDuration
		}
		s.runFor(duration)
		faults.healAll()
		s.awaitRecovery()
		s.awaitFinalization()
		if options.Seed%agedSeedInterval == 1 {
			newFaultInjector(s).rebuildAgedRegion(workload)
		}
		workload.replayKeys()
	})
}

const (
	overloadSeedInterval = 19
)

// overloadShard sends one player more writes than an entry holds, while its
// leader's disk stalls, so that admission sheds some.
func overloadShard(w *workload, faults *faultInjector) {
	actor := w.players[0]
	id, err := w.world.Regions.ParsePlayer(actor.id)
	w.requireNoError(err)
	if leader := w.findLeader(w.world.GetShardMap().GetPlayerShard(id)); leader != nil {
		faults.injectFault(faultKind{"overload", (*faultInjector).stallDisk}, leader, 300*time.Millisecond)
		for range 3000 {
			w.scheduleAfter(w.random.drawDuration(0, 100*time.Millisecond), func() { w.issueExchange(actor) })
		}
	}
}

// runScript starts a world, runs script and checks the result.
func runScript(options Options, getRegions func(source) []topology.RegionSpecification, script func(*simulation)) (result *Result) {
	result = &Result{Seed: options.Seed, FaultCounts: map[string]int{}, EventCounts: map[string]int{}}
	s := &simulation{maxTurnDuration: 4 * time.Millisecond, random: source{rand.New(rand.NewPCG(options.Seed, 0))}, result: result, digests: map[entryID]uint64{}}
	defer func() {
		if cause := recover(); cause != nil && cause != errRunFailed { //nolint:errorlint // The value is never wrapped.
			result.Failures = append(result.Failures, fmt.Sprintf("at %v: panic: %v\n%s", s.now, cause, debug.Stack()))
		}
	}()
	s.logger = s.newLogger(options.Log)
	// By seed, gateways serve no region, the regions of over three nodes, or every region.
	s.maxDirectNodeCount = [...]int{0, 3, 1}[options.Seed%3]
	s.buildWorld(getRegions(s.random), cmp.Or(options.initialVersion, format.Latest))
	s.tuning.DemotionDelay, s.affordableIntervals = options.demotionDelay, options.affordableIntervals
	if s.archive = options.archive; s.archive != nil {
		s.tuning.ArchivedLogBytes = 0 // The modelled archive has no gaps.
		s.createArchive()
	}
	if options.checksDeadlines {
		s.observer = deadlinechecker.NewObserver(s.world.Regions)
	}
	s.requireWithin(recoveryTimeout, "the first start", s.findUnreadyShard)
	script(s)
	if s.awaitRecovery(); s.observer != nil {
		s.checkDeadlines()
	}
	if s.checksOnlyState {
		s.checkState()
	} else {
		s.checkHistory()
	}
	return result
}

var errRunFailed = errors.New("the run has failed")

// failRun records a failure and ends the run.
func (s *simulation) failRun(format string, arguments ...any) {
	s.result.Failures = append(s.result.Failures, fmt.Sprintf("at %v: ", s.now)+fmt.Sprintf(format, arguments...))
	panic(errRunFailed)
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.failRun("%v", err)
	}
}

func (s *simulation) newLogger(output io.Writer) *slog.Logger {
	if output == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.6f", s.now.Seconds()))
		}
		return attribute
	}}))
}

// getWallTime returns the true time, which clients see.
func (s *simulation) getWallTime() hlc.Timestamp { return startTime.Add(s.now) }

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(s.now+duration, func() bool { return false })
}

func (s *simulation) traceEvent(subject uint64, data []byte) {
	var header [16]byte
	binary.LittleEndian.PutUint64(header[:], uint64(s.now))
	binary.LittleEndian.PutUint64(header[8:], subject)
	s.result.TraceHash = crc32.Update(crc32.Update(s.result.TraceHash, crc32.IEEETable, header[:]), crc32.IEEETable, data)
}

const catalogFormat = `assets = [
  { id = 1, name = "gold", kind = "currency" },
  { id = 2, name = "gems", kind = "currency", balance_limit = 300 },
  { id = 10, name = "ore", kind = "stackable" },
  { id = 11, name = "wood", soulbound = false, kind = "stackable", balance_limit = 60 },
  { id = 20, name = "sword", soulbound = false, kind = "unique" },
  { id = 21, name = "mount", kind = "unique" },
  { id = 77, name = "pass", kind = "currency", soulbound = true },
]
[market]
listing_deposit_basis_points = 300
sale_fee_basis_points = 700
[inventory]
capacity_slots = %d
[retention]
ledger = %q
`

func (s *simulation) drawCatalogFile() string {
	return fmt.Sprintf(catalogFormat, drawElement(s.random, []int{3, 5, 100}), drawElement(s.random, []string{"2s", "168h"}))
}

func newRegion(index, machineCount, shardCount int) topology.RegionSpecification {
	region := topology.RegionSpecification{Name: topology.DefaultRegionNames()[index], ShardCount: shardCount}
	if machineCount == 5 {
		region.ReplicaCount = 5
	}
	for number := range machineCount {
		region.Machines = append(region.Machines, topology.Machine{Host: fmt.Sprintf("%s-%d.invalid", region.Name, number)})
	}
	return region
}

// drawRegions returns one to three regions, or rarely five. The first may have a
// cell of five, or two cells to move shards between.
func (o Options) drawRegions(random source) []topology.RegionSpecification {
	machineCount := drawElement(random, []int{3, 3, 5, 6})
	regions := []topology.RegionSpecification{newRegion(0, machineCount, machineCount/3+random.IntN(2))}
	otherCount := drawElement(random, []int{0, 0, 1, 1, 1, 2})
	if random.drawBool(0.06) {
		otherCount = 4
	}
	for range otherCount {
		regions = append(regions, newRegion(len(regions), 3, 1+random.IntN(2)))
	}
	return regions
}

func (s *simulation) recordSetup() {
	s.recorder.RecordSetup(history.Setup{Layout: s.world.Regions, Catalog: s.catalogFile, ClusterVersion: s.initialVersion})
}

func (s *simulation) buildWorld(regions []topology.RegionSpecification, initialVersion format.Version) {
	var err error
	s.world, err = topology.BuildWorld(regions)
	s.requireNoError(err)
	s.world.Epoch = 1
	s.world.ClusterVersion = initialVersion
	s.catalogFile = []byte(s.drawCatalogFile())
	s.catalog, err = catalog.Parse(s.catalogFile)
	s.requireNoError(err)
	s.segmentSizeBytes = drawElement(s.random, []int{4 << 10, 32 << 10})
	s.tuning = replication.Tuning{
		CheckpointInterval: drawElement(s.random, []time.Duration{200 * time.Millisecond, time.Second, 10 * time.Second}),
		CheckpointLogBytes: drawElement(s.random, []int{8 << 10, 1 << 20}),
		RetainedLogBytes:   drawElement(s.random, []int{1, 2 << 10, 1 << 20}),
		ArchivedLogBytes:   drawElement(s.random, []int{1, 16 << 10, 16 << 20}),
		ArchivePageBytes:   drawElement(s.random, []int{4 << 10, 128 << 10}),
		SnapshotChunkBytes: drawElement(s.random, []int{1 << 10, 256 << 10}),
		MinOffloadCost:     []time.Duration{1, 25 * time.Microsecond, 0}[s.result.Seed%3],
	}
	s.logger.Info("world", "regions", s.world.Regions, "cell_count", len(s.world.Cells), "tuning", s.tuning)

	s.recorder = history.NewRecorder(&s.historyBuffer)
	s.initialVersion = initialVersion
	s.recordSetup()
	s.writer, s.network = s.recorder.NewWriter(), newNetwork(s)
	for _, node := range s.world.ListNodes() {
		added := s.addMachine(node.ID)
		added.bootstrapDisk(s.world, s.catalog)
		s.scheduleAfter(s.random.drawDuration(0, 50*time.Millisecond), added.startProcess)
	}
}
