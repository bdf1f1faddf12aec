package feed

import (
	"context"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// backupSubscriber receives, from one of a route's alternative sources, shards that have stalled at the preferred one.
type backupSubscriber struct {
	*subscriber
	// detectors follow the progress in each of shards.
	detectors []stallDetector
}

// listAdvancingShards records one health check. A shard also counts as advancing while the source has time to connect.
func (b *backupSubscriber) listAdvancingShards() (advancing []topology.ShardID) {
	for index, shard := range b.shards {
		if b.detectors[index].countIdleChecks(b.getProgress(shard)) < stalledCheckCount {
			advancing = append(advancing, shard)
		}
	}
	return advancing
}

// subtractShards returns those of shards that are not in removed, in a new slice.
func subtractShards(shards, removed []topology.ShardID) []topology.ShardID {
	return slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return slices.Contains(removed, shard) })
}

// checkBackups keeps each backup that advances one of stalled which no earlier backup does, and starts one for the remaining shards.
// So a shard that has stopped at every source makes only its own subscription try them in turn.
func (r *routeSupervisor) checkBackups(ctx context.Context, stalled []topology.ShardID) {
	unserved, previous := stalled, slices.Clone(r.backups)
	r.backups = slices.DeleteFunc(r.backups, func(backup *backupSubscriber) bool {
		remaining := subtractShards(unserved, backup.listAdvancingShards())
		isRedundant := len(remaining) == len(unserved)
		if unserved = remaining; isRedundant {
			r.stoppedBatchCount += backup.batchCount.Load()
			backup.stop()
		}
		return isRedundant
	})
	if len(stalled) == 0 {
		r.backupIndex = 0
	}
	if len(unserved) == 0 || len(r.route.Sources) == 1 {
		return
	}
	if slices.ContainsFunc(previous, r.matchNextSource(unserved)) {
		r.backupIndex++
	}
	for range r.route.Sources[1:] {
		if !slices.ContainsFunc(r.backups, r.matchNextSource(unserved)) {
			r.startBackup(ctx, unserved)
			return
		}
		r.backupIndex++
	}
}

func (r *routeSupervisor) getNextSource() topology.NodeID {
	alternatives := r.route.Sources[1:]
	return alternatives[r.backupIndex%len(alternatives)]
}

// matchNextSource returns a predicate for the backups that subscribe to all of shards at getNextSource.
func (r *routeSupervisor) matchNextSource(shards []topology.ShardID) func(*backupSubscriber) bool {
	return func(backup *backupSubscriber) bool {
		return backup.source == r.getNextSource() && len(subtractShards(shards, backup.shards)) == 0
	}
}

func (r *routeSupervisor) startBackup(ctx context.Context, shards []topology.ShardID) {
	backup := &backupSubscriber{r.service.startSubscriber(ctx, r.getNextSource(), shards), make([]stallDetector, len(shards))}
	for index := range backup.detectors {
		backup.detectors[index].grantGrace()
	}
	r.backups = append(r.backups, backup)
}
