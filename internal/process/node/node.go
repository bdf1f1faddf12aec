// Package node wires one server process together: storage, transport, the
// event loop that drives a shard.Engine, and the client API.
package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/cputime"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
	"github.com/sulvane/sunreach/internal/engine/shard"
	"github.com/sulvane/sunreach/internal/engine/worker"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/process/monitoring"
	"github.com/sulvane/sunreach/internal/process/parallelism"
	"github.com/sulvane/sunreach/internal/service/archive"
	"github.com/sulvane/sunreach/internal/service/derived"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/tracing"
)

const (
	// These count from the request to stop.
	leadershipTransferTimeout = time.Second
	drainTimeout              = 1500 * time.Millisecond
)

// Node is a running server. Its exported methods are safe for concurrent use.
type Node struct {
	apiServer *server.Server
	config    Config
	region    topology.RegionID
	logger    *slog.Logger
	startedAt time.Time
	loop      *eventLoop
	governor  *parallelism.Governor
	intervals sequencer.IntervalSelector
	workers   *workerPool
	transport *transport.Transport
	log       *wal.Log
	derived   *derived.Supervisor
	tracer    *tracing.Tracer

	revocations     revocationKeeper
	worldSaver      worldSaver
	totalsStepSlots *semaphore.Weighted
	// startScrubbing sets isStoreTrusted once it has verified what a vote depends on, and isStoreScrubbed once it has verified everything.
	isStoreTrusted, isStoreScrubbed atomic.Bool
	diskUsage                       atomic.Pointer[storage.SpaceEstimate]
	// hasSalvageCopy is set by startSalvageCleanup.
	hasSalvageCopy atomic.Bool
	// These are set by startArchiving, or nil.
	uploader             atomic.Pointer[archive.Uploader]
	archiveSettingsError atomic.Pointer[string]
	// replacementArchive is that of checkArchivedTopology.
	replacementArchive atomic.Pointer[archive.Archive]

	// stopRun ends the run with an error.
	stopRun         func(error)
	replacementStop sync.Once

	// Copies of the Engine's state, for other goroutines.
	world   atomic.Pointer[topology.World]
	catalog atomic.Pointer[catalog.Catalog]
	// isCatalogPolled says that catalog is not from a local replica. Only the event loop uses it.
	isCatalogPolled bool
	// leaders is indexed by shard ID.
	leaders [topology.MaxRegionCount * topology.MaxShardsPerRegion]atomic.Uint32
}

// Bootstrap writes the data directory of a node of a new world.
func Bootstrap(config Config, world *topology.World, initialCatalog *catalog.Catalog) error {
	if world.GetClusterVersion() < catalog.AttributesVersion && catalog.HasAttributes(initialCatalog.Append(nil)) {
		return fmt.Errorf("the catalog has display_names or properties, which cluster_version=%d cannot store", world.GetClusterVersion())
	}
	return BootstrapFrom(config, world, shard.NewGenesisSource(world, initialCatalog))
}

// BootstrapFrom is Bootstrap with the shards' initial records taken from source.
func BootstrapFrom(config Config, world *topology.World, source replication.ShardSource) error {
	// The directory is copied to its machine.
	disk, err := storage.OpenWithSmallLog(config.DataDirectory)
	if err != nil {
		return err
	}
	disk.RecordOwner(formatOwner(config, world))
	if err = disk.Log.RaiseVersion(world.GetClusterVersion()); err == nil {
		err = replication.Bootstrap(disk.Log, disk.Store, config.NodeID, world, source)
	}
	return errors.Join(err, disk.Close())
}

func formatOwner(config Config, world *topology.World) string {
	return fmt.Sprintf("epoch-%d-node-%d", world.Epoch, config.NodeID)
}

// Run serves until ctx is done, and then transfers its leaderships and answers the requests that it has
// accepted, within stopTimeout. It returns early only with an error. The process must exit afterwards.
func Run(ctx context.Context, config Config) error {
	level := new(slog.LevelVar)
	level.Set(config.LogLevel)
	logger := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("node", config.NodeID)
	panics.SetLogger(logger)
	governor := parallelism.StartGovernor(ctx, cputime.GetProcessTime)
	return runWithStopTimeout(ctx, logger, func() error {
		var previousRun runSummary
		for {
			err := runOnce(ctx, config, governor, logger, level, &previousRun)
			if rebuilt, isRebuilt := errors.AsType[rebuiltReplicas](err); isRebuilt && ctx.Err() == nil {
				previousRun.rebuiltReplicas = rebuilt
				logger.Warn("restarting to install replicas", "reason", err)
				continue
			}
			if errors.Is(err, replication.ErrSalvageCopyRequired) && ctx.Err() == nil {
				previousRun.requiresSalvageCopy = true
				logger.Warn("restarting to keep a copy of the store and the log", "reason", err)
				continue
			}
			if !errors.Is(err, storage.ErrCorrupt) || ctx.Err() != nil {
				return err
			}
			logger.Error("restarting to rebuild corrupt data from the cell", "error", err)
		}
	})
}

// runSummary is what one run of a process leaves to the next.
type runSummary struct {
	host                replication.RunSummary
	rebuiltReplicas     []replication.RebuiltReplica
	requiresSalvageCopy bool
}

// runOnce reads previousRun, and replaces it with this run's summary.
func runOnce(ctx context.Context, config Config, governor *parallelism.Governor, logger *slog.Logger, level *slog.LevelVar, previousRun *runSummary) error {
	world, err := config.LoadWorld()
	if err != nil {
		return err
	}
	if err := config.checkNotReplaced(); err != nil {
		return err
	}
	credentials, err := config.LoadCredentials()
	if err != nil {
		return err
	}
	loopContext, stopLoop := context.WithCancelCause(context.Background())
	defer stopLoop(nil)
	disk, err := storage.Open(config.DataDirectory, storage.Options{
		Logger: logger, OnFailure: stopLoop, CreatesSalvageCopy: previousRun.requiresSalvageCopy,
		CheckOwner: func(store kv.Reader) error { return replicastore.CheckOwner(store, config.NodeID, world) },
	})
	if err != nil {
		return err
	}
	defer disk.Close()
	disk.RecordOwner(formatOwner(config, world))
	if world, err = openClusterVersion(world, disk.Log, config.WorldFile, logger); err != nil {
		return err
	}

	addresses := config.ResolveListenAddresses(world)
	var listeners [3]net.Listener
	for index, address := range [...]string{addresses.PeerAddress, addresses.GRPCAddress, addresses.HTTPAddress} {
		if listeners[index], err = net.Listen("tcp", address); err != nil {
			return err
		}
		defer listeners[index].Close()
	}

	n := newNode(config, world, logger)
	n.governor, n.stopRun = governor, stopLoop
	n.log = disk.Log
	stopTracing, err := n.startTracing(level)
	if err != nil {
		n.workers.close()
		return err
	}
	defer stopTracing()
	n.transport = transport.New(transport.Config{
		Node: config.NodeID, World: world, Listener: listeners[0], Proxy: config.PeerProxy, TLS: credentials.peerTLS,
		UsesHostCongestionControl: config.UsesHostCongestionControl, Handler: n.loop, OnRemoval: n.handleRemoval, Poller: n.loop.poller, Logger: logger, PromisedVersion: disk.Log.GetVersion(),
	})
	defer n.transport.Close()
	defer n.loop.stop()
	credentials.verifier.GetTime, credentials.verifier.IsTimeConfirmed = n.GetCellTime, n.canVerifyTokens
	credentials.verifier.GetLatestTime = n.loop.time.getLatestTime
	apiServer := server.New(server.Config{
		Node: config.NodeID, Backend: n, Logger: logger, Verifier: credentials.verifier, TLS: credentials.apiTLS,
		PlayerRequestsPerSecond: config.Auth.PlayerRequestsPerSecond, IsImpaired: n.loop.isImpaired.Load, HasStallBacklog: n.loop.hasStallBacklog.Load,
		MayCellTimeLag: n.loop.time.isUncertain, Tracer: n.tracer, Poller: n.loop.poller, Rounds: &n.loop.rounds, StreamWorkerCount: 512,
	})
	n.apiServer, n.loop.onStalledNodes = apiServer, apiServer.AnnounceStalledNodes
	n.registerHistory(apiServer)
	apiServer.RegisterMarket(n.derived)
	if n.loop.engine, err = n.newEngine(disk, *previousRun, stopLoop, []worker.Observer{n.derived}); err != nil {
		n.workers.close()
		return err
	}
	defer n.loop.engine.Host().Close()
	previousRun.rebuiltReplicas, previousRun.requiresSalvageCopy = nil, false
	defer func() { previousRun.host = n.loop.engine.Host().SummarizeRun() }()
	defer n.workers.close()
	if err := n.loadRevocations(credentials.verifier); err != nil {
		return err
	}
	defer startTask(n.revocations.mergeQueuedSets)()
	defer n.startFeeds()()
	defer n.startCatalogPolling()()
	defer n.startScrubbing(disk)()
	defer n.startDiskUsagePolling(disk)()
	defer n.startLoadPolling()()
	defer n.startWorldSaveRetries()()
	defer n.startReplacementPolling()()
	defer n.startArchiving(disk)()
	defer n.startArchiveRepair(disk, stopLoop)()
	defer n.startSalvagedLogScan(disk)()
	defer n.startStateSalvage(disk, stopLoop)()
	if addresses.MonitoringAddress != "" {
		monitoringServer, err := monitoring.StartServer(addresses.MonitoringAddress, n, n.tracer.GetCollector())
		if err != nil {
			return err
		}
		defer monitoringServer.Close()
	}

	go func() {
		if n.checkArchivedTopology(loopContext, replacementCheckTimeout); loopContext.Err() != nil {
			return
		}
		// Before the first cycle, tokens would expire by the wall clock alone. Serve returns at once after a stop.
		_ = n.loop.execute(loopContext, func() {})
		if err := apiServer.Serve(listeners[1], listeners[2]); err != nil {
			stopLoop(fmt.Errorf("serving clients: %w", err))
		}
	}()
	shutDown := make(chan struct{})
	go func() {
		defer close(shutDown)
		select {
		case <-ctx.Done():
		case <-loopContext.Done():
		}
		shutdownContext, cancel := context.WithTimeout(loopContext, drainTimeout)
		defer cancel()
		if loopContext.Err() == nil {
			n.transferLeaderships(loopContext)
		}
		apiServer.Shutdown(shutdownContext)
		stopLoop(nil)
	}()
	logger.Info("started", "peer_address", addresses.PeerAddress, "grpc_address", addresses.GRPCAddress, "http_address", addresses.HTTPAddress)
	n.loop.run(loopContext, governor, logger)
	n.loop.stop()
	<-shutDown
	if err := context.Cause(loopContext); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newNode(config Config, world *topology.World, logger *slog.Logger) *Node {
	n := &Node{config: config, logger: logger, startedAt: time.Now(), loop: newEventLoop()}
	n.totalsStepSlots = semaphore.NewWeighted(maxTotalsStepCount)
	n.workers = startWorkerPool(n.loop.post)
	n.derived = derived.NewSupervisor(world.Regions, n, logger)
	n.world.Store(world)
	if _, cell := world.FindNode(config.NodeID); cell != nil {
		n.region = cell.Region
	}
	return n
}

func (n *Node) newEngine(disk *storage.Disk, previousRun runSummary, fail func(error), observers []worker.Observer) (*shard.Engine, error) {
	if err := n.readDiskUsage(disk); err != nil {
		return nil, err
	}
	openedArchive, _ := n.config.OpenArchive(n.GetWorld()) // startArchiving reports an error.
	readSalvagedLogs := disk.ReadSalvagedLogs
	if previousRun.requiresSalvageCopy {
		readSalvagedLogs = nil // The new copy has the log, even if an earlier one is unreadable.
	}
	// A restored shard takes the seeds of its draws from this generator, so it must be cryptographic.
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	return shard.NewEngine(shard.Config{
		FillEntropy: func(buffer []byte) { _, _ = cryptorand.Read(buffer) }, // It never fails.
		Replication: replication.Config{
			Node: n.config.NodeID, World: n.GetWorld(), Log: disk.Log, Store: disk.Store, Executor: n.workers,
			Random: rand.New(rand.NewChaCha8(seed)), Logger: n.logger, Fatal: fail, IsolatesPanics: true,
			PreviousRun: previousRun.host, RebuiltReplicas: previousRun.rebuiltReplicas, IsUploading: openedArchive != nil,
			Tuning: replication.Tuning{
				ArchivedLogBytes: replication.GetArchivedLogBytes(n.diskUsage.Load().AvailBytes),
				DemotionDelay:    time.Duration(n.config.DemotionDelaySeconds) * time.Second,
			},
			ReadSalvagedLogs:     readSalvagedLogs,
			SalvageCopies:        disk.ListSalvageReaders(),
			IsCPUBusy:            n.governor.IsBusy,
			HasSpareCPU:          func() bool { return n.intervals.GetInterval() < sequencer.LongRoundInterval },
			WithheldTime:         &n.loop.withheldTime,
			IsDiskNearlyFull:     func() bool { return isNearlyFull(&n.diskUsage.Load().DiskUsage) },
			IsDiskCriticallyFull: n.isDiskCriticallyFull,
		},
		CommitInterval:        time.Duration(n.config.CommitIntervalMilliseconds * float64(time.Millisecond)),
		GetAffordableInterval: n.intervals.GetInterval,
		Send:                  n.transport.Send,
		OnWorld:               n.installWorld,
		OnCatalog:             n.installCatalog,
		UploadEntries:         n.uploadEntries,
		OnRevocations:         n.revocations.queueSet,
		OnLeader: func(id topology.ShardID, leader topology.NodeID) {
			n.leaders[id].Store(uint32(leader))
		},
		OnCommit:        n.tracer.ObserveCommit,
		OnForwardedCall: n.tracer.ObserveForwardedCall,
		Observers:       observers,
		Scratch:         disk.Scratch,
	})
}

// transferLeaderships returns when the node leads no shard, or after leadershipTransferTimeout.
func (n *Node) transferLeaderships(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leadershipTransferTimeout)
	defer cancel()
	host := n.loop.engine.Host()
	err := n.loop.execute(ctx, host.BeginDrain)
	for isDrained := false; err == nil && !isDrained; time.Sleep(10 * time.Millisecond) {
		err = n.loop.execute(ctx, func() { isDrained = host.IsDrained() })
	}
	if err != nil {
		n.logger.Warn("stopping without transferring every leadership", "error", err)
	}
}
