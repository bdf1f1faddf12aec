package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/service/archive"
)

const (
	// temporaryDirectoryName has the replayed shards, in the world directory.
	temporaryDirectoryName = "restore.partial"
	maxReplayCount         = 8
)

func (r *restore) getTemporaryPath() string {
	return filepath.Join(string(r.editor.GetDirectory()), temporaryDirectoryName)
}

func (r *restore) discardReplays() (err error) {
	for _, disk := range r.disks {
		if disk != nil {
			err = errors.Join(err, disk.Close())
		}
	}
	r.resumed, r.disks = nil, nil
	return errors.Join(err, os.RemoveAll(r.getTemporaryPath()))
}

// replayShards replays each lost shard as far as the archive has its log, and all that this depends on in the other lost shards.
// Only a replay finds a damaged segment. The next one avoids it, so that the log ends there as it does at a missing one.
func (r *restore) replayShards(ctx context.Context) error {
	for lostObjects := map[string]bool{}; ; {
		err := r.replayIntactLogs(ctx)
		if !archive.IsObjectLost(err) || lostObjects[err.Error()] {
			return err
		}
		lostObjects[err.Error()] = true
		r.reportProgress(fmt.Sprintf("%v; replaying without that object", err))
	}
}

// replayIntactLogs is replayShards, but fails at a lost object that the archive did not know of.
func (r *restore) replayIntactLogs(ctx context.Context) error {
	if err := r.discardReplays(); err != nil {
		return err
	}
	count, err := r.partitionShards(ctx)
	if err != nil {
		return err
	}
	r.cuts, r.chains, r.resumed, r.disks = make([]ShardCut, count), make([]*archive.Chain, count), make([]*archive.ResumedShard, len(r.shards)), make([]*storage.Disk, len(r.shards))
	err = forEachShard(ctx, count, func(ctx context.Context, index int) error {
		cut, err := r.source.FindCut(ctx, r.previous.Regions, r.shards[index:index+1], archive.Latest)
		if err == nil {
			r.cuts[index], r.chains[index] = ShardCut{Shard: r.shards[index], Timestamp: cut.Timestamp, ArchivedEnd: cut.Timestamp}, cut.Chains[0]
			err = r.checkLatest(ctx, cut.Timestamp)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, chain := range r.chains {
		if chain.StoredThrough > chain.End.Timestamp {
			r.reportProgress(fmt.Sprintf("the archive of shard %s has a gap after %s, so its last %v cannot be restored",
				r.previous.Regions.FormatShard(chain.Shard), archive.FormatTime(chain.End.Timestamp), chain.StoredThrough.Sub(chain.End.Timestamp)))
		}
	}
	r.reportProgress(fmt.Sprintf("replaying %d shards", count))
	err = SelectCuts(r.cuts, func(cuts []ShardCut, traces []*ChannelTrace) error {
		for index, cut := range cuts {
			if traces[index] != nil && cut.Timestamp < cut.ArchivedEnd {
				r.reportProgress(fmt.Sprintf("shard %s depends on entries that another lost shard lacks; replaying it without its last %v",
					r.previous.Regions.FormatShard(cut.Shard), cut.ArchivedEnd.Sub(cut.Timestamp)))
			}
		}
		return forEachShard(ctx, count, func(ctx context.Context, index int) error {
			if traces[index] == nil {
				return nil
			}
			return r.replayShard(ctx, index, traces[index])
		})
	})
	for index, chain := range r.chains {
		r.cuts[index].ArchivedEnd = max(r.cuts[index].ArchivedEnd, chain.StoredThrough)
	}
	if err != nil {
		return err
	}
	return r.resumeUnstartedShards(ctx)
}

// replayShard sets resumed[index] to the state at the shard's cut.
func (r *restore) replayShard(ctx context.Context, index int, trace *ChannelTrace) (err error) {
	if err := r.selectChain(ctx, index); err != nil {
		return err
	}
	if err := r.openDisk(index); err != nil {
		return err
	}
	r.resumed[index], err = r.source.Resume(ctx, r.chains[index], r.cuts[index].Timestamp, r.disks[index].Store, func(state *economy.State, next hlc.Timestamp) {
		trace.RecordState(state, next)
	})
	return err
}

// openDisk sets disks[index] to an empty one.
func (r *restore) openDisk(index int) (err error) {
	path := filepath.Join(r.getTemporaryPath(), r.shards[index].String())
	if disk := r.disks[index]; disk != nil {
		r.disks[index], r.resumed[index] = nil, nil
		if err := errors.Join(disk.Close(), os.RemoveAll(path)); err != nil {
			return err
		}
	}
	r.disks[index], err = storage.OpenWithSmallLog(path)
	return err
}

// selectChain takes an earlier chain if the shard's cut precedes its checkpoint.
func (r *restore) selectChain(ctx context.Context, index int) error {
	cut, checkpoint := &r.cuts[index], r.chains[index].Checkpoint
	if checkpoint.Timestamp <= cut.Timestamp {
		return nil
	}
	lowered, err := r.source.FindCut(ctx, r.previous.Regions, r.shards[index:index+1], cut.Timestamp)
	if err != nil {
		return err
	}
	if replicastore.GetLife(lowered.Chains[0].Checkpoint.Index) != replicastore.GetLife(checkpoint.Index) {
		return fmt.Errorf("shard %s depends on entries that another lost shard's archive lacks since before its last restore; restore the whole world from the archive", r.previous.Regions.FormatShard(cut.Shard))
	}
	cut.Timestamp, r.chains[index] = lowered.Timestamp, lowered.Chains[0]
	return nil
}

func forEachShard(ctx context.Context, shardCount int, run func(ctx context.Context, index int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(min(runtime.GOMAXPROCS(0), maxReplayCount))
	for index := range shardCount {
		tasks.Go(func() error { return run(ctx, index) })
	}
	return tasks.Wait()
}
