package feed

import (
	"context"
	"reflect"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// healthCheckInterval is the unit of the counts below.
	healthCheckInterval = 250 * time.Millisecond
	// stallCheckInterval is how often a node consults Config.IsNodeStalled.
	stallCheckInterval = 25 * time.Millisecond
	// stalledCheckCount is the number of checks without progress after which a source has failed.
	stalledCheckCount = 2
	// relayCheckCount replaces it for a source that is responsive and has routes
	// of its own. Otherwise every index node would react to one shard's election.
	relayCheckCount = 6
	// graceCheckCount is the extra number of checks that a source gets to connect.
	graceCheckCount = 10
)

// stallDetector counts the health checks since a progress counter last changed.
type stallDetector struct {
	progress       int64
	idleCheckCount int
}

func (d *stallDetector) grantGrace() { d.idleCheckCount = -graceCheckCount }

// countIdleChecks records one health check.
func (d *stallDetector) countIdleChecks(progress int64) int {
	if d.idleCheckCount++; progress != d.progress {
		d.progress, d.idleCheckCount = progress, 0
	}
	return d.idleCheckCount
}

// routeSupervisor keeps a route's preferred source connected and, for the shards
// that have stalled there, others. The Mirror merges them, so a failover
// interrupts nothing that still works.
type routeSupervisor struct {
	service *service
	route   Route
	// primary is nil if the preferred source is the local replicas.
	primary *subscriber
	// backups are in the order of their start.
	backups []*backupSubscriber
	// shardDetectors follow the primary's progress in each of route.Shards.
	shardDetectors                    []stallDetector
	batchDetector, impairmentDetector stallDetector
	// backupIndex selects the alternative source of the next backup.
	backupIndex int
	// fallbacks follow route.Fallbacks, from when no source has answered until the primary has recovered.
	fallbacks []*routeSupervisor
	// silenceDetector follows the batches of all subscribers, of which earlier backups have had stoppedBatchCount.
	silenceDetector   stallDetector
	stoppedBatchCount int64
}

func (s *service) startSupervisor(ctx context.Context, route Route) *routeSupervisor {
	supervisor := &routeSupervisor{service: s, route: route, shardDetectors: make([]stallDetector, len(route.Shards))}
	supervisor.grantGrace()
	if route.Sources[0] != s.Node {
		supervisor.primary = s.startSubscriber(ctx, route.Sources[0], route.Shards)
	}
	return supervisor
}

func (r *routeSupervisor) hasRoute(route Route) bool {
	return reflect.DeepEqual(r.route, route)
}

func (r *routeSupervisor) grantGrace() {
	for index := range r.shardDetectors {
		r.shardDetectors[index].grantGrace()
	}
}

func (r *routeSupervisor) getPrimaryProgress(shard topology.ShardID) int64 {
	if r.primary == nil {
		return r.service.mirror.getShard(shard).publishedAt.Load()
	}
	return r.primary.getProgress(shard)
}

// listStalledShards records one health check of the primary.
func (r *routeSupervisor) listStalledShards() (stalled []topology.ShardID) {
	limit := stalledCheckCount
	if !r.route.IsDirect && r.batchDetector.countIdleChecks(r.primary.batchCount.Load()) < stalledCheckCount {
		limit = relayCheckCount
	}
	// The failure detector's verdict on the source counts as a stall of all its shards.
	isImpaired := false
	if r.primary != nil {
		impairedCount := r.primary.impairedCount.Load()
		isImpaired = r.impairmentDetector.countIdleChecks(impairedCount) < relayCheckCount && impairedCount > 0 || r.isPrimaryStalled()
	}
	for index, shard := range r.route.Shards {
		if r.shardDetectors[index].countIdleChecks(r.getPrimaryProgress(shard)) >= limit || isImpaired {
			stalled = append(stalled, shard)
		}
	}
	return stalled
}

func (r *routeSupervisor) checkHealth(ctx context.Context, unreachable topology.RegionSet) {
	// No other source would do better, and after the heal each extra
	// subscriber would pull its own snapshots across the WAN.
	if unreachable.Contains(r.route.Shards[0].Region()) {
		r.grantGrace()
	}
	stalled := r.listStalledShards()
	r.checkFallbacks(ctx, unreachable, len(stalled) > 0)
	r.checkBackups(ctx, stalled)
}

func (r *routeSupervisor) isPrimaryStalled() bool {
	return r.primary != nil && r.service.IsNodeStalled != nil && r.service.IsNodeStalled(r.primary.source)
}

// bypassStalledSource starts a backup before the next health check, because searches with fresh tokens wait for the route.
func (r *routeSupervisor) bypassStalledSource(ctx context.Context) {
	if len(r.backups) == 0 && len(r.route.Sources) > 1 && r.isPrimaryStalled() && !r.service.GetUnreachableRegions().Contains(r.route.Shards[0].Region()) {
		r.startBackup(ctx, r.route.Shards)
	}
}

// checkFallbacks subscribes to the shards' cells once every source has had its turn without sending
// a batch. A source that sends any has fallbacks of its own, which serve all nodes below it.
func (r *routeSupervisor) checkFallbacks(ctx context.Context, unreachable topology.RegionSet, hasStalled bool) {
	if len(r.route.Fallbacks) == 0 {
		return
	}
	batchCount := r.primary.batchCount.Load() + r.stoppedBatchCount
	for _, backup := range r.backups {
		batchCount += backup.batchCount.Load()
	}
	silentCheckCount := r.silenceDetector.countIdleChecks(batchCount)
	switch {
	case !hasStalled:
		r.stopFallbacks()
	case r.fallbacks == nil && silentCheckCount >= len(r.route.Sources)*(graceCheckCount+stalledCheckCount):
		for _, route := range r.route.Fallbacks {
			r.fallbacks = append(r.fallbacks, r.service.startSupervisor(ctx, route))
		}
	}
	for _, fallback := range r.fallbacks {
		fallback.checkHealth(ctx, unreachable)
	}
}

func (r *routeSupervisor) stopFallbacks() {
	for _, fallback := range r.fallbacks {
		fallback.stop()
	}
	r.fallbacks = nil
}

func (r *routeSupervisor) stop() {
	r.stopFallbacks()
	for _, backup := range r.backups {
		backup.stop()
	}
	if r.primary != nil {
		r.primary.stop()
	}
}
