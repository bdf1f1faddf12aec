// Package derived serves the data that a node can recompute from the shards:
// listing search, price history, leaderboards and watches. It publishes what
// the local replicas apply. An index node also mirrors the other shards through
// package feed and answers queries from memory. Another node may hold a partition
// of the search index, and relays the remaining queries to an index node. No write waits for it.
package derived

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/index/leaderboard"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/feed"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// feedLogSizeBytes is the least that the feeds retain for subscribers that resume.
	feedLogSizeBytes = 32 << 20
	// silenceThreshold is how long a region's feed may stand still before its
	// data is marked like that of an unreachable region.
	silenceThreshold = 2 * time.Second
	// catalogPollInterval is how long the index may take to notice a new catalog.
	catalogPollInterval = 50 * time.Millisecond
)

// Backend is the node that a Service runs in.
type Backend interface {
	GetCatalog() *catalog.Catalog
	GetWorld() *topology.World
	GetUnreachableRegions() topology.RegionSet
	// IsIsolated reports whether the node is cut off from its cell, and so refuses every call.
	IsIsolated() bool
	// GetCellTime is the clock to compare with timestamps, since the machine's may be wrong.
	GetCellTime() time.Time
	// IsCellTimeConfirmed is false while a later GetCellTime may be wrong.
	IsCellTimeConfirmed() bool
	// InspectShard calls inspect on the event loop with the local replica's state.
	InspectShard(ctx context.Context, shard topology.ShardID, inspect func(state *economy.State, appliedIndex uint64)) error
	Submit(calls []*rpc.Call)
}

// Service is a node's derived data. It is a worker.Observer, and is safe for concurrent use.
type Service struct {
	unstartedRegions atomic.Uint32
	backend          Backend
	logger           *slog.Logger
	indexCopy
	// partitionCopies has that of the node's partition, if it has one, and then maybe that of its previous one. It is never nil.
	partitionCopies atomic.Pointer[[]*indexCopy]
	partitionTables partitionTables
	searchSlots     searchSlots
	// publishers has an element for each shard of the initial layout, and is never modified.
	publishers map[topology.ShardID]*publisher
	// floors and role are never nil.
	floors                             atomic.Pointer[leaderboard.Rankings]
	role                               atomic.Pointer[role]
	rankings                           rankingCache
	rejoining                          rejoiningRegions
	watches                            watchHub
	readDropForNode, readDropForRegion func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse
	// peerObservations has an element for each running observePeerIndex.
	peerObservations chan struct{}
	// dropRelay is nil before Start.
	dropRelay  atomic.Pointer[dropRelay]
	queryCount atomic.Uint64
	// shedCount counts the searches and watches that are refused as overloaded.
	shedCount atomic.Uint64
	// lastCatalog is the last result of getCatalog.
	lastCatalog atomic.Pointer[catalog.Catalog]
	// preparedCatalog is the last catalog whose name index is known to be built.
	preparedCatalog atomic.Pointer[catalog.Catalog]
}

// New returns an empty Service. It uses backend only after Start and in queries.
func New(layout topology.Layout, backend Backend, logger *slog.Logger) *Service {
	s := &Service{backend: backend, logger: logger, publishers: map[topology.ShardID]*publisher{}, peerObservations: make(chan struct{}, maxPeerObservationCount)}
	s.role.Store(&role{})
	s.partitionCopies.Store(new([]*indexCopy))
	s.searchSlots.initialize(max(1, runtime.GOMAXPROCS(0)*3/4))
	s.floors.Store(&leaderboard.Rankings{})
	s.index = search.NewIndex(readProperties)
	s.mirror = s.newMirror(layout, s.index, feedLogSizeBytes)
	s.watches = watchHub{readIndex: s.observeIndex, readOwner: s.observeOwner, isIsolated: func() bool { return backend.IsIsolated() }, topics: map[watchTarget]*topic{}}
	for _, shard := range layout.ListShards() {
		s.publishers[shard] = &publisher{}
	}
	return s
}

func (s *Service) newMirror(layout topology.Layout, view feed.View, retainedSizeBytes int) *feed.Mirror {
	mirror := feed.NewMirror(layout, view, retainedSizeBytes)
	mirror.GetCellTime = s.backend.GetCellTime
	return mirror
}

// Start exchanges feeds and queries with the other nodes, publishes leaderboards
// and answers watches, until stop is called. stop closes config.Listener, and passes on any panic.
func (s *Service) Start(config feed.Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	group := panics.WaitGroup{OnPanic: config.OnPanic}
	streams := newStreamDemultiplexer(config.Listener)
	feedConfig := config
	feedConfig.Listener, feedConfig.Dial = streams.listeners[streamFeed], newStreamDialer(config.Dial, streamFeed)
	feedConfig.NewFilter = s.newPartitionFilter
	feedConfig.KeepsIndex = func() bool { return s.role.Load().isIndexNode }
	relayServer := s.newRelayServer()
	s.dropRelay.Store(&dropRelay{config: config, peers: map[topology.NodeID]*dropPeer{}})
	s.updateRole(config)
	group.Go(streams.acceptStreams)
	group.Go(func() { _ = relayServer.Serve(streams.listeners[streamRelay]) }) // It fails only once the listener is closed.
	group.Go(func() { feed.Run(ctx, s.mirror, feedConfig) })
	group.Go(func() {
		runPeriodically(ctx, watchInterval, func(now time.Time) {
			s.updateRole(config)
			s.rejoining.observeRegions(config.GetUnreachableRegions(), now)
			s.watches.runRound(now)
		})
	})
	group.Go(func() {
		runPeriodically(ctx, summaryInterval, func(time.Time) {
			s.role.Load().connectPeers()
			s.startRescans(ctx, &group)
			s.floors.Store(new(s.getFloors(ctx)))
		})
	})
	group.Go(func() { runPeriodically(ctx, successorCheckInterval, func(time.Time) { s.checkSuccessors(ctx) }) })
	group.Go(func() { s.followRegions(ctx, config) })
	group.Go(func() {
		runPeriodically(ctx, catalogPollInterval, func(time.Time) {
			s.updatePartitionCopies(ctx, &group, feedConfig)
			s.prepareIndex(ctx)
		})
	})
	return func() {
		cancel()
		_ = config.Listener.Close()
		relayServer.Stop()
		defer func() {
			s.role.Load().closePeers(nil)
			s.dropRelay.Load().closePeers(nil)
		}()
		group.Wait()
	}
}

// getCatalog returns the node's catalog or nil. A new one takes over the name index of the last.
func (s *Service) getCatalog() *catalog.Catalog {
	assets := s.backend.GetCatalog()
	if previous := s.lastCatalog.Load(); assets != nil && assets != previous {
		assets.InheritNameIndex(previous)
		s.lastCatalog.Store(assets)
	}
	return assets
}

// prepareIndex makes the index follow the node's role, and prepares it for searches by the names and categories of the current catalog.
func (s *Service) prepareIndex(ctx context.Context) {
	if !s.role.Load().isIndexNode {
		if s.index.IsSearchable() {
			s.index.StopSorting(ctx)
		}
		return
	}
	if !s.index.IsSearchable() {
		s.index.StartSorting(ctx)
	}
	s.index.CompactSearchedLeaves(ctx)
	if assets := s.getCatalog(); assets != nil {
		s.index.InstallCatalog(ctx, assets)
		assets.PrepareNameSearch()
		s.preparedCatalog.Store(assets)
	}
}

func runPeriodically(ctx context.Context, interval time.Duration, task func(now time.Time)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			task(time.Now())
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) newTranslator() *protocol.Translator {
	return &protocol.Translator{Layout: s.getLayout(), UnstartedRegions: s.getUnstartedRegions(), Catalog: s.getCatalog()}
}

// getStaleRegions returns the regions that are unreachable or whose feed to mirror is silent.
func (s *Service) getStaleRegions(mirror *feed.Mirror, now time.Time) topology.RegionSet {
	stale := s.backend.GetUnreachableRegions()
	for region := range topology.RegionID(min(len(s.getLayout()), len(mirror.GetLayout()))) {
		if now.Sub(mirror.GetStatus(region).AdvancedAt) > silenceThreshold {
			stale = stale.With(region)
		}
	}
	return stale
}

// addRegionNames returns the union of previous and regions, in the order of the layout.
func (s *Service) addRegionNames(previous []string, regions topology.RegionSet) (names []string) {
	if regions == 0 {
		return previous
	}
	for id, region := range s.getLayout() {
		if regions.Contains(topology.RegionID(id)) || slices.Contains(previous, region.Name) {
			names = append(names, region.Name)
		}
	}
	return names
}

func buildFailure(failure *protocol.Error) *sunreachv1.ReadResponse {
	return &sunreachv1.ReadResponse{Error: failure.BuildDetail()}
}
