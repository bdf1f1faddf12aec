package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
	"github.com/sulvane/sunreach/internal/process/parallelism"
	"github.com/sulvane/sunreach/internal/service/archive"
)

const (
	// archiveRepairInterval is also the least time without a leader after which a shard's state is rebuilt.
	archiveRepairInterval = 3 * time.Second
	// maxArchiveRepairDelay bounds the delay after a failure, which doubles with each.
	maxArchiveRepairDelay = time.Minute
	historyResponseBytes  = 1 << 20
)

// rebuiltReplicas ends a run as its error. The next run installs them.
type rebuiltReplicas []replication.RebuiltReplica

func (r rebuiltReplicas) Error() string {
	return fmt.Sprintf("%d replicas were rebuilt from the archive or the salvage copies", len(r))
}

// archiveRepair gets from the archive what no replica of the cell can supply.
type archiveRepair struct {
	*archiver
	disk    *storage.Disk
	stopRun func(error)
	// statelessShards are those of the previous attempt.
	statelessShards []topology.ShardID
}

func (n *Node) startArchiveRepair(disk *storage.Disk, stopRun func(error)) (stop func()) {
	r := &archiveRepair{archiver: &archiver{Node: n, store: disk.Store}, disk: disk, stopRun: stopRun}
	return startTask(func(ctx context.Context) {
		for delay := archiveRepairInterval; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
			if err := r.attemptRepair(ctx); err == nil {
				delay = archiveRepairInterval
			} else if ctx.Err() == nil && !errors.Is(err, ErrStopped) {
				delay = min(2*delay, maxArchiveRepairDelay)
				n.logger.Error("could not repair from the archive", "error", err, "retry_delay", delay.String())
			}
		}
	})
}

func (r *archiveRepair) attemptRepair(ctx context.Context) error {
	var needs []repair.Need
	previous := r.statelessShards
	if err := r.loop.execute(ctx, func() {
		host := r.loop.engine.Host()
		r.statelessShards, needs = host.ListStatelessShards(), host.Repair().ListNeeds()
	}); err != nil {
		return err
	}
	stateless := slices.DeleteFunc(previous, func(shard topology.ShardID) bool { return !slices.Contains(r.statelessShards, shard) })
	if len(stateless)+len(needs) == 0 {
		return nil
	}
	// A disabled archive gets no uploads, but has the only history of a cell that was restored from it.
	source, err := r.config.openArchive(r.GetWorld(), true)
	if source == nil {
		return err
	}
	parallelism.RunInBackground(func() {
		err = r.rebuildReplicas(ctx, source, stateless)
		for _, need := range needs {
			if historyErr := r.repairHistory(ctx, source, need); historyErr != nil {
				err = errors.Join(err, fmt.Errorf("history of shard=%s: %w", need.Shard, historyErr))
			}
		}
	})
	return err
}

// rebuildReplicas ends the run if it has rebuilt one of shards that still has no leader.
func (r *archiveRepair) rebuildReplicas(ctx context.Context, source *archive.Archive, shards []topology.ShardID) error {
	if len(shards) == 0 {
		return nil
	}
	logs, err := r.readSalvagedLogs(r.disk)
	if err != nil {
		return err
	}
	results, errs := make([]replication.RebuiltReplica, len(shards)), make([]error, len(shards))
	var replays errgroup.Group
	replays.SetLimit(runtime.NumCPU())
	for index, shard := range shards {
		if logs[shard] != nil {
			replays.Go(func() error {
				if results[index], errs[index] = source.RebuildLiveState(ctx, shard, logs[shard], memory.NewStore()); errs[index] != nil {
					errs[index] = fmt.Errorf("live state of shard=%s: %w", shard, errs[index])
				}
				return nil
			})
		}
	}
	_ = replays.Wait() // One shard's error must not end the others.
	var rebuilt rebuiltReplicas
	err = r.loop.execute(ctx, func() {
		for index, shard := range shards {
			if logs[shard] != nil && errs[index] == nil && r.loop.engine.Host().AdmitRebuiltState(shard, results[index].Metadata) {
				rebuilt = append(rebuilt, results[index])
			}
		}
	})
	if len(rebuilt) > 0 {
		r.stopRun(rebuilt)
	}
	return errors.Join(append(errs, err)...)
}

// repairHistory rebuilds need in a temporary store, and copies it to the replica.
func (r *archiveRepair) repairHistory(ctx context.Context, source *archive.Archive, need repair.Need) (err error) {
	if err := os.RemoveAll(r.disk.GetRebuildPath()); err != nil {
		return err
	}
	temporary, err := storage.OpenWithSmallLog(r.disk.GetRebuildPath())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, temporary.Close(), os.RemoveAll(r.disk.GetRebuildPath())) }()
	checkpoint, index, err := source.RebuildHistory(ctx, r.archiver, need, temporary.Store)
	if err != nil {
		return err
	}
	r.logger.Info("copying history from the archive", "shard", need.Shard.String(), "range_count", len(need.Ranges))
	identity := rand.Uint64()
	// The temporary store has only the ranges of need, and a new generation of the replica may lack others.
	for next := need.Ranges; len(next) > 0 && len(next.Subtract(need.Ranges...)) == 0; {
		response := &repair.Response{Index: index, Source: identity}
		if response.Records, response.Keys, err = (replicastore.Records{}).AppendRange(checkpoint, next[0], historyResponseBytes); err != nil {
			return err
		}
		var remaining kv.Ranges
		err = r.loop.executeScheduled(ctx, func(run func()) {
			r.loop.engine.Host().Repair().StoreExternalResponse(need.Shard, response, func(missing kv.Ranges) {
				remaining = missing
				run()
			})
		}, func() { next = remaining })
		if err != nil {
			return err
		}
	}
	return nil
}
