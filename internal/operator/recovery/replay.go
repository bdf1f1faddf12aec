package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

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

// replayShards replays each lost shard to the end of its archived log. No standby outside a region has guarded the messages
// between its shards, so one that depends on entries that another lacks is replayed again, to that shard's cut.
func (r *restore) replayShards(ctx context.Context) error {
	if err := r.discardReplays(); err != nil {
		return err
	}
	chains := make([]*archive.Chain, len(r.shards))
	err := r.forEachShard(ctx, func(ctx context.Context, index int) error {
		cut, err := r.source.FindCut(ctx, r.previous.Regions, r.shards[index:index+1], archive.Latest)
		if err == nil {
			chains[index] = cut.Chains[0]
		}
		return err
	})
	if err != nil {
		return err
	}
	r.cuts, r.resumed, r.disks = PlanCuts(chains), make([]*archive.ResumedShard, len(r.shards)), make([]*storage.Disk, len(r.shards))
	r.reportProgress(fmt.Sprintf("replaying %d shards", len(r.shards)))
	for slices.Contains(r.resumed, nil) {
		if err := r.forEachShard(ctx, r.replayShard); err != nil {
			return err
		}
		if err := r.lowerCuts(ctx); err != nil {
			return err
		}
	}
	return nil
}

// replayShard sets resumed[index] to the state at the shard's cut, unless it is set.
func (r *restore) replayShard(ctx context.Context, index int) (err error) {
	if r.resumed[index] != nil {
		return nil
	}
	cut := r.cuts[index]
	path := filepath.Join(r.getTemporaryPath(), cut.Shard.String())
	if disk := r.disks[index]; disk != nil {
		r.disks[index] = nil
		if err := errors.Join(disk.Close(), os.RemoveAll(path)); err != nil {
			return err
		}
	}
	if r.disks[index], err = storage.OpenWithSmallLog(path); err != nil {
		return err
	}
	r.resumed[index], err = r.source.Resume(ctx, archive.Cut{Timestamp: cut.Timestamp}, cut.chain, r.disks[index].Store)
	return err
}

// lowerCuts lowers the cut of each shard that depends on entries that another lacks, and clears its element of resumed.
func (r *restore) lowerCuts(ctx context.Context) error {
	cuts, resumed, layout := slices.Clone(r.cuts), slices.Clone(r.resumed), r.previous.Regions
	for index, cut := range cuts {
		limit := FindLimit(cuts, index, func(otherIndex int) bool {
			return resumed[index].State.DependsOnMissingEntries(resumed[otherIndex].State)
		})
		if limit == cut.Timestamp {
			continue
		}
		lowered, err := r.source.FindCut(ctx, layout, r.shards[index:index+1], limit)
		if err != nil {
			return err
		}
		if replicastore.GetLife(lowered.Chains[0].Checkpoint.Index) != replicastore.GetLife(cut.chain.Checkpoint.Index) {
			return fmt.Errorf("shard %s depends on entries that another lost shard's archive lacks since before its last restore; restore the whole world from the archive", layout.FormatShard(cut.Shard))
		}
		r.reportProgress(fmt.Sprintf("shard %s depends on entries that another lost shard lacks; replaying it without its last %v", layout.FormatShard(cut.Shard), cut.ArchivedEnd.Sub(lowered.Timestamp)))
		r.cuts[index].Timestamp, r.cuts[index].chain, r.resumed[index] = lowered.Timestamp, lowered.Chains[0], nil
	}
	return nil
}

func (r *restore) forEachShard(ctx context.Context, run func(ctx context.Context, index int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(min(runtime.GOMAXPROCS(0), maxReplayCount))
	for index := range r.shards {
		tasks.Go(func() error { return run(ctx, index) })
	}
	return tasks.Wait()
}
