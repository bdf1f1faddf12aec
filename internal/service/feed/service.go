package feed

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// A flush interval batches local changes. It sets the rate of a node's feed
	// packets, and adds to the wait of a search with a fresh token.
	smallWorldFlushInterval = 25 * time.Millisecond
	largeWorldFlushInterval = 50 * time.Millisecond
	// smallWorldCellCount is the size up to which packets are a small part of a node's work.
	smallWorldCellCount = 10
	// remoteFlushCount is the number of flushes per batch across the WAN of a large world. Such batches are four fifths of an index node's feed packets.
	remoteFlushCount = 2
)

// Config connects a Mirror to the rest of the world.
type Config struct {
	Node                  topology.NodeID
	GetWorld              func() *topology.World
	GetUnreachableRegions func() topology.RegionSet
	// IsImpaired, if set, reports whether subscribers should prefer other sources.
	IsImpaired func() bool
	// IsNodeStalled, if set, reports whether a node of the region is known to have stopped answering.
	IsNodeStalled func(topology.NodeID) bool
	// HasSpareCapacity, if set, reports whether snapshots may exceed their base rates.
	HasSpareCapacity func() bool
	// GetCellTime, if set, replaces the wall clock for times that other nodes compare or have dated.
	GetCellTime func() time.Time
	// GetLeader, if set, returns the presumed leader of a shard, or zero.
	GetLeader func(topology.ShardID) topology.NodeID
	// KeepsIndex, if set, reports whether the node needs every shard even if it is no index node of the topology.
	KeepsIndex func() bool
	// NewFilter, if set, returns the Filter for a subscriber to a partition. Without it, that gets whole shards.
	NewFilter func(routing.IndexPartition) Filter
	// OnPanic, if set, must end the context of Run, which then passes the panic on. The Mirror must not be used again.
	OnPanic func()
	// Dial opens an authenticated stream that the Listener of node accepts.
	Dial     func(ctx context.Context, node topology.NodeID) (net.Conn, error)
	Listener net.Listener
	Logger   *slog.Logger
}

type service struct {
	Config
	mirror *Mirror
	// partition is what the node subscribes to.
	partition routing.IndexPartition
	group     panics.WaitGroup
	// snapshotLimiter is shared by all of the node's subscribers.
	snapshotLimiter *rate.Limiter
}

func (s *service) getTime() hlc.Timestamp {
	if s.GetCellTime == nil {
		return hlc.FromTime(time.Now())
	}
	return hlc.FromTime(s.GetCellTime())
}

// isLoadingCurrent is false for a loadingAt of the future too, as after the cell's time was set back.
func (s *service) isLoadingCurrent(loadingAt hlc.Timestamp) bool {
	return s.getTime().Sub(loadingAt).Abs() < loadingLifetime
}

// Run keeps mirror and its View up to date and serves subscribers until ctx
// ends. It closes config.Listener.
func Run(ctx context.Context, mirror *Mirror, config Config) {
	running := &service{Config: config, mirror: mirror, snapshotLimiter: newSnapshotLimiter()}
	running.group.OnPanic = config.OnPanic
	defer running.group.Wait()
	running.group.Go(func() { running.acceptSubscribers(ctx) })
	if _, cell := config.GetWorld().FindNode(config.Node); cell != nil {
		running.group.Go(func() { running.flushLocalChanges(ctx, cell.Region) })
	}
	running.group.Go(func() {
		defer config.Listener.Close()
		running.superviseRoutes(ctx, func(world *topology.World, node topology.NodeID) []Route {
			return ComputeRoutes(world, node, running.keepsIndex())
		})
	})
}

func (s *service) keepsIndex() bool { return s.KeepsIndex != nil && s.KeepsIndex() }

// sleep returns false if ctx ends before duration has passed.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// waitForSignal returns false if ctx ends before signal is ready.
func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// applyRegion runs once per region, so that a remote snapshot delays no other region.
func (s *service) applyRegion(ctx context.Context, region topology.RegionID) {
	for waitForSignal(ctx, s.mirror.regions[region].applyRequests) {
		if err := s.mirror.ApplyRegion(ctx, region, time.Now()); err != nil {
			s.Logger.Error("discarded a malformed feed", "error", err)
		}
	}
}

func (s *service) getFlushInterval() time.Duration {
	if len(s.GetWorld().Cells) <= smallWorldCellCount {
		return smallWorldFlushInterval
	}
	return largeWorldFlushInterval
}

// getBatchInterval returns the least time between two batches that the node asks of source.
func (s *service) getBatchInterval(source topology.NodeID) time.Duration {
	world := s.GetWorld()
	_, ownCell := world.FindNode(s.Node)
	if _, cell := world.FindNode(source); cell != nil && ownCell != nil && cell.Region != ownCell.Region && len(world.Cells) > smallWorldCellCount {
		return remoteFlushCount * s.getFlushInterval()
	}
	return minBatchInterval
}

// flushLocalChanges flushes at multiples of an interval on the wall clock. All
// cells then flush together, and a node that merges them sends one batch.
func (s *service) flushLocalChanges(ctx context.Context, home topology.RegionID) {
	for waitForSignal(ctx, s.mirror.published) {
		now, interval := time.Now(), s.getFlushInterval()
		sleep(ctx, now.Truncate(interval).Add(interval).Sub(now))
		select {
		case <-s.mirror.published:
		default:
		}
		s.mirror.regions[home].flush()
	}
}

func (s *service) superviseRoutes(ctx context.Context, listRoutes func(*topology.World, topology.NodeID) []Route) {
	var world *topology.World
	var moves []pendingMove
	var keepsIndex bool
	var supervisors []*routeSupervisor
	var holdsHistoryUntil time.Time
	appliedRegionCount := 0
	for {
		for layout := s.mirror.GetLayout(); appliedRegionCount < len(layout); appliedRegionCount++ {
			region := topology.RegionID(appliedRegionCount)
			s.group.Go(func() { s.applyRegion(ctx, region) })
		}
		if current := s.GetWorld(); len(current.Regions) <= appliedRegionCount {
			if currentMoves := s.listPendingMoves(current); current != world || !slices.Equal(currentMoves, moves) || s.keepsIndex() != keepsIndex {
				world, moves, keepsIndex = current, currentMoves, s.keepsIndex()
				supervisors = s.replaceRoutes(ctx, supervisors, listRoutes(revertMoves(world, moves), s.Node))
			}
		}
		if !s.watchForStalls(ctx, supervisors) {
			return
		}
		unreachable := s.GetUnreachableRegions()
		if unreachable != 0 {
			holdsHistoryUntil = time.Now().Add(holdDuration)
		}
		s.mirror.isHoldingHistory.Store(time.Now().Before(holdsHistoryUntil))
		for _, supervisor := range supervisors {
			supervisor.checkHealth(ctx, unreachable)
		}
	}
}

// watchForStalls waits for healthCheckInterval, and meanwhile gives a route whose source has stalled a second one. It returns false if ctx ends.
func (s *service) watchForStalls(ctx context.Context, supervisors []*routeSupervisor) bool {
	if s.IsNodeStalled == nil || !slices.ContainsFunc(supervisors, func(r *routeSupervisor) bool { return r.primary != nil }) {
		return sleep(ctx, healthCheckInterval)
	}
	for range healthCheckInterval / stallCheckInterval {
		// The wall clock's grid lets the wake-up coincide with a flush.
		if now := time.Now(); !sleep(ctx, now.Truncate(stallCheckInterval).Add(stallCheckInterval).Sub(now)) {
			return false
		}
		for _, supervisor := range supervisors {
			supervisor.bypassStalledSource(ctx)
		}
	}
	return true
}

// replaceRoutes returns a supervisor for each route. It keeps those whose route is unchanged.
func (s *service) replaceRoutes(ctx context.Context, previous []*routeSupervisor, routes []Route) []*routeSupervisor {
	supervisors := make([]*routeSupervisor, len(routes))
	for index, route := range routes {
		if match := slices.IndexFunc(previous, func(r *routeSupervisor) bool { return r.hasRoute(route) }); match >= 0 {
			supervisors[index] = previous[match]
			previous = slices.Delete(previous, match, match+1)
		} else {
			supervisors[index] = s.startSupervisor(ctx, route)
		}
	}
	for _, supervisor := range previous {
		supervisor.stop()
	}
	return supervisors
}

func (s *service) acceptSubscribers(ctx context.Context) {
	for {
		stream, err := s.Listener.Accept()
		if err != nil {
			return
		}
		s.group.Go(func() {
			defer stream.Close()
			defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
			s.Logger.Debug("feed subscriber disconnected", "error", s.serveSubscriber(ctx, newConnection(stream, false)))
		})
	}
}
