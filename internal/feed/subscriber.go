package feed

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/topology"
)

const (
	dialTimeout = 3 * time.Second
	redialDelay = 250 * time.Millisecond

	// healthCheckInterval is the unit of the two counts below.
	healthCheckInterval = 250 * time.Millisecond
	// stalledCheckCount is the number of checks without progress after which a source has failed.
	stalledCheckCount = 2
	// graceCheckCount is the extra number of checks that a source gets to connect.
	graceCheckCount = 10
)

// stallDetector decides from a progress counter whether a source has failed.
type stallDetector struct {
	progress       int64
	idleCheckCount int
}

func (d *stallDetector) grantGrace() { d.idleCheckCount = -graceCheckCount }

// checkStalled records one health check.
func (d *stallDetector) checkStalled(progress int64) bool {
	if d.idleCheckCount++; progress != d.progress {
		d.progress, d.idleCheckCount = progress, 0
	}
	return d.idleCheckCount >= stalledCheckCount
}

// subscriber receives a route's shards from one source, and redials until stopped.
type subscriber struct {
	service *service
	source  topology.NodeID
	shards  []topology.ShardID
	stop    context.CancelFunc
	// progress increases when every shard has advanced, or a long message has.
	progress atomic.Int64
}

func (s *service) startSubscriber(ctx context.Context, source topology.NodeID, shards []topology.ShardID) *subscriber {
	ctx, stop := context.WithCancel(ctx)
	started := &subscriber{service: s, source: source, shards: shards, stop: stop}
	s.group.Go(func() {
		for ctx.Err() == nil {
			err := started.receiveUpdates(ctx)
			s.Logger.Debug("feed subscription ended", "source", source, "region", shards[0].Region(), "error", err)
			sleep(ctx, redialDelay)
		}
	})
	return started
}

func (s *subscriber) receiveUpdates(ctx context.Context) error {
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	stream, err := s.service.Dial(dialContext, s.source)
	cancelDial()
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()

	mirror := s.service.mirror
	cursors := make([]Cursor, len(s.shards))
	for index, shard := range s.shards {
		cursors[index] = mirror.GetCursor(shard)
	}
	link := newConnection(stream)
	link.writeMessage(nil, appendSubscription(nil, cursors))
	if err := link.writer.Flush(); err != nil {
		return err
	}
	advancedShards := map[topology.ShardID]bool{}
	hasUnflushedUpdates := false
	for {
		message, err := link.readMessage(func() { s.progress.Add(1) })
		if err != nil {
			return err
		}
		if len(message) == 0 {
			if hasUnflushedUpdates {
				mirror.regions[s.shards[0].Region()].flush()
			}
			hasUnflushedUpdates = false
			continue
		}
		update, err := decodeUpdate(message)
		if err != nil {
			return err
		}
		if update.Kind == KindSnapshot {
			link.detachMessage()
		}
		if err := mirror.Receive(update); err != nil {
			return err
		}
		hasUnflushedUpdates = true
		if advancedShards[update.Shard] = true; len(advancedShards) == len(s.shards) {
			clear(advancedShards)
			s.progress.Add(1)
		}
	}
}

// routeSupervisor keeps a route's preferred source connected and, while that
// source is stalled, a second one. The Mirror merges them, so a failover
// interrupts nothing that still works.
type routeSupervisor struct {
	service *service
	route   Route
	// primary is nil if the preferred source is the local replicas.
	primary, backup                 *subscriber
	primaryDetector, backupDetector stallDetector
	backupAttemptCount              int
}

func (s *service) startSupervisor(ctx context.Context, route Route) *routeSupervisor {
	supervisor := &routeSupervisor{service: s, route: route}
	supervisor.primaryDetector.grantGrace()
	if route.Sources[0] != s.Node {
		supervisor.primary = s.startSubscriber(ctx, route.Sources[0], route.Shards)
	}
	return supervisor
}

func (r *routeSupervisor) hasRoute(route Route) bool {
	return slices.Equal(r.route.Shards, route.Shards) && slices.Equal(r.route.Sources, route.Sources)
}

func (r *routeSupervisor) getPrimaryProgress() int64 {
	if r.primary != nil {
		return r.primary.progress.Load()
	}
	oldest := hlc.Timestamp(math.MaxInt64)
	for _, shard := range r.route.Shards {
		oldest = min(oldest, hlc.Timestamp(r.service.mirror.getShard(shard).publishedAt.Load()))
	}
	return int64(oldest)
}

func (r *routeSupervisor) checkHealth(ctx context.Context, unreachable topology.RegionSet) {
	// No other source would do better, and after the heal each extra
	// subscriber would pull its own snapshots across the WAN.
	if unreachable.Contains(r.route.Shards[0].Region()) {
		r.primaryDetector.grantGrace()
	}
	alternatives := r.route.Sources[1:]
	if !r.primaryDetector.checkStalled(r.getPrimaryProgress()) || len(alternatives) == 0 {
		r.stopBackup()
		r.backupAttemptCount = 0
		return
	}
	if r.backup == nil || r.backupDetector.checkStalled(r.backup.progress.Load()) {
		r.stopBackup()
		r.backup = r.service.startSubscriber(ctx, alternatives[r.backupAttemptCount%len(alternatives)], r.route.Shards)
		r.backupAttemptCount++
		r.backupDetector = stallDetector{}
		r.backupDetector.grantGrace()
	}
}

func (r *routeSupervisor) stopBackup() {
	if r.backup != nil {
		r.backup.stop()
		r.backup = nil
	}
}

func (r *routeSupervisor) stop() {
	r.stopBackup()
	if r.primary != nil {
		r.primary.stop()
	}
}
