package archive

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

const (
	// uploadInterval separates the segments of a shard, each of which is one billed request.
	uploadInterval = time.Second
	// leadershipPollInterval is the longest that a new leader waits before it resumes the upload.
	leadershipPollInterval = 250 * time.Millisecond
	// checkpointBytesPerSecond keeps a checkpoint's upload to about a quarter of a core.
	checkpointBytesPerSecond = 32 << 20
	errorLogInterval         = 10 * time.Second
)

// Node is the node whose shards are uploaded. *replication.Host documents the methods that it shares.
type Node interface {
	GetWorld() *topology.World
	GetCellTime() hlc.Timestamp
	// ListLeaderTerms returns the term of each shard that the node leads.
	ListLeaderTerms(ctx context.Context) (map[topology.ShardID]uint64, error)
	// ReadAppliedLog also returns the entries that only the store has.
	ReadAppliedLog(ctx context.Context, shard topology.ShardID, previousIndex uint64, limitBytes int) (replication.AppliedLog, error)
	// OpenCheckpoint returns the replica's stored records. The caller closes them.
	OpenCheckpoint(ctx context.Context, shard topology.ShardID) (kv.Snapshot, error)
	SetUploadedIndex(shard topology.ShardID, index uint64)
	// RunInBackground runs work, which computes for long, without delaying requests.
	RunInBackground(work func())
}

// Uploader archives the shards that one node leads. No request waits for it.
type Uploader struct {
	archive    *Archive
	node       Node
	logger     *slog.Logger
	errorCount atomic.Uint64
	lastError  atomic.Pointer[string]
	errorLog   rate.Sometimes

	mutex  sync.Mutex
	shards map[topology.ShardID]ledShard
}

type ledShard struct {
	*logUploader
	term uint64
	stop context.CancelFunc
}

// NewUploader returns an Uploader that does nothing before Run.
func NewUploader(target *Archive, node Node, logger *slog.Logger) *Uploader {
	return &Uploader{archive: target, node: node, logger: logger, errorLog: rate.Sometimes{Interval: errorLogInterval}, shards: map[topology.ShardID]ledShard{}}
}

// Run uploads until ctx ends.
func (u *Uploader) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var storedWorld *topology.World
	tasks.Go(func() { u.repeatStep(ctx, uploadInterval, u.uploadCheckpoints) })
	tasks.Go(func() {
		u.repeatStep(ctx, uploadInterval, func(ctx context.Context) (err error) {
			if world := u.node.GetWorld(); world != storedWorld && u.leadsShard(func(shard topology.ShardID) bool { return shard.Index() == 0 }) {
				if err = u.archive.putWorld(ctx, world); err == nil {
					storedWorld = world
				}
			}
			return err
		})
	})
	tasks.Go(func() {
		var prunedAt time.Time
		u.repeatStep(ctx, uploadInterval, func(ctx context.Context) error {
			shards := u.node.GetWorld().Regions.ListShards()
			if time.Since(prunedAt) < u.archive.settings.getCheckpointInterval() || !u.leadsShard(func(shard topology.ShardID) bool { return shard == shards[0] }) {
				return nil
			}
			prunedAt = time.Now()
			return u.archive.prune(ctx, shards, u.node.GetCellTime())
		})
	})
	u.repeatStep(ctx, leadershipPollInterval, func(ctx context.Context) error { return u.followLeaderships(ctx, &tasks) })
}

func (u *Uploader) repeatStep(ctx context.Context, interval time.Duration, step func(context.Context) error) {
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		if err := step(ctx); err != nil && ctx.Err() == nil {
			u.recordError(err)
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

func (u *Uploader) recordError(err error) {
	u.errorCount.Add(1)
	u.lastError.Store(new(err.Error()))
	u.errorLog.Do(func() { u.logger.Warn("could not update the archive", "error", err) })
}

func (u *Uploader) followLeaderships(ctx context.Context, tasks *sync.WaitGroup) error {
	terms, err := u.node.ListLeaderTerms(ctx)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for shard, led := range u.shards {
		if terms[shard] != led.term {
			led.stop()
			delete(u.shards, shard)
		}
	}
	for shard, term := range terms {
		if _, isRunning := u.shards[shard]; !isRunning {
			termContext, stop := context.WithCancel(ctx)
			led := ledShard{&logUploader{archive: u.archive, node: u.node, shard: shard, restorableAt: u.node.GetCellTime()}, term, stop}
			u.shards[shard] = led
			tasks.Go(func() { u.repeatStep(termContext, uploadInterval, led.uploadAll) })
		}
	}
	return nil
}

func (u *Uploader) listLedShards() []ledShard {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Collect(maps.Values(u.shards))
}

func (u *Uploader) leadsShard(matches func(topology.ShardID) bool) bool {
	return slices.ContainsFunc(u.listLedShards(), func(led ledShard) bool { return matches(led.shard) })
}

// uploadCheckpoints uploads the due checkpoints, one at a time. One that has begun outlasts
// the leadership, because a first checkpoint with years of history takes many terms.
func (u *Uploader) uploadCheckpoints(ctx context.Context) (err error) {
	for _, led := range u.listLedShards() {
		if led.needsCheckpoint(u.node.GetCellTime()) {
			u.node.RunInBackground(func() { err = errors.Join(err, u.uploadCheckpoint(ctx, led.logUploader)) })
		}
	}
	return err
}

func (u *Uploader) uploadCheckpoint(ctx context.Context, log *logUploader) error {
	snapshot, err := u.node.OpenCheckpoint(ctx, log.shard)
	if err != nil {
		return err
	}
	allowedAt := time.Now()
	writer := checkpointWriter{archive: u.archive, shard: log.shard, source: snapshot, pace: func(ctx context.Context, sizeBytes int) error {
		allowedAt = allowedAt.Add(time.Duration(sizeBytes) * time.Second / checkpointBytesPerSecond)
		select {
		case <-time.After(time.Until(allowedAt)):
		case <-ctx.Done():
		}
		return ctx.Err()
	}}
	if err = writer.write(ctx); err == nil {
		log.recordCheckpoint(writer.position, u.node.GetCellTime())
	}
	return errors.Join(err, snapshot.Close())
}

// GetStatus describes the uploads.
func (u *Uploader) GetStatus() *sunreachv1.ArchiveStatus {
	status := &sunreachv1.ArchiveStatus{ErrorCount: u.errorCount.Load()}
	if lastError := u.lastError.Load(); lastError != nil {
		status.LastError = *lastError
	}
	now := u.node.GetCellTime()
	for _, led := range u.listLedShards() {
		status.LacksCheckpoint = status.LacksCheckpoint || led.lacksCheckpoint()
		status.LagMs = max(status.LagMs, now.Sub(led.getRestorableTime()).Seconds()*1e3)
	}
	return status
}
