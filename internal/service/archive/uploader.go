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

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

const (
	// uploadInterval separates the segments of a shard, each of which is one billed request.
	uploadInterval = time.Second
	// leadershipPollInterval is the longest that a new leader waits before it resumes the upload.
	leadershipPollInterval = 250 * time.Millisecond
	// uploadRetryTimeout is the longest outage that the upload of a checkpoint, or a scrub, outlasts.
	uploadRetryTimeout = 10 * time.Minute
	errorLogInterval   = 10 * time.Second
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
	// ReadBacklog returns the first of the entries that the replica has, and that the archive may lack.
	ReadBacklog(ctx context.Context, shard topology.ShardID) ([]*raftpb.Entry, error)
	SetUploadedIndex(shard topology.ShardID, index uint64)
	// RunInBackground runs work, which computes for long, without delaying requests.
	RunInBackground(work func())
}

// Uploader archives the shards that one node leads. No request waits for it.
type Uploader struct {
	// archive repeats no request, because each step is repeated. retryingArchive is for the steps that would lose their progress.
	archive, retryingArchive *Archive
	node                     Node
	logger                   *slog.Logger
	errorCount               atomic.Uint64
	lastError                atomic.Pointer[string]
	errorLog                 rate.Sometimes
	losses                   *lossLog
	// pruningError is the result of the last pruning, which began at prunedAt.
	pruningError atomic.Pointer[error]
	prunedAt     time.Time
	// previousLocations are those of the direct predecessors that are not obsolete. predecessorChecks, by record name, belongs to updatePreviousLocations.
	previousLocations atomic.Pointer[[]string]
	predecessorChecks map[string]predecessorCheck
	// storedWorld and worldVerifiedAt belong to uploadWorld.
	storedWorld     *topology.World
	worldVerifiedAt hlc.Timestamp

	mutex  sync.Mutex
	shards map[topology.ShardID]ledShard
}

type ledShard struct {
	*logUploader
	term uint64
	// ended is closed by stop.
	ended <-chan struct{}
	stop  context.CancelFunc
}

// NewUploader returns an Uploader that does nothing before Run.
func NewUploader(target *Archive, node Node, logger *slog.Logger) *Uploader {
	u := &Uploader{node: node, logger: logger, errorLog: rate.Sometimes{Interval: errorLogInterval}, shards: map[topology.ShardID]ledShard{}}
	u.losses = &lossLog{logger: logger, retention: time.Duration(target.settings.RetentionSeconds) * time.Second, foundAt: map[string]time.Time{}}
	u.archive = target.withRetries(0, isOutage)
	u.retryingArchive = target.withRetries(uploadRetryTimeout, func(err error) bool {
		if isOutage(err) {
			u.recordError(err)
		}
		return isOutage(err)
	})
	u.archive.ignoresDuplicates, u.retryingArchive.ignoresDuplicates = true, true
	return u
}

// Run uploads until ctx ends. A panic ends all uploads, and then continues in Run.
func (u *Uploader) Run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks := panics.WaitGroup{OnPanic: cancel}
	defer tasks.Wait()
	tasks.Go(func() { u.repeatStep(ctx, uploadInterval, u.uploadCheckpoints) })
	tasks.Go(func() { u.repeatStep(ctx, uploadInterval, u.uploadWorld) })
	tasks.Go(func() { u.repeatStep(ctx, uploadInterval, u.pruneIfDue) })
	tasks.Go(func() {
		u.repeatStep(ctx, min(verificationInterval, u.archive.settings.getCheckpointInterval()), u.updatePreviousLocations)
	})
	tasks.Go(func() {
		u.repeatStep(ctx, leadershipPollInterval, func(ctx context.Context) error { return u.followLeaderships(ctx, &tasks) })
	})
}

// pruneIfDue prunes once per checkpoint interval, while the node leads the first shard.
func (u *Uploader) pruneIfDue(ctx context.Context) error {
	shards := u.node.GetWorld().Regions.ListShards()
	if !u.leadsShard(func(shard topology.ShardID) bool { return shard == shards[0] }) {
		u.pruningError.Store(nil)
		return nil
	} else if time.Since(u.prunedAt) < u.archive.settings.getCheckpointInterval() {
		return nil
	}
	u.prunedAt = time.Now()
	err := u.archive.prune(ctx, shards, u.node.GetCellTime())
	u.pruningError.Store(&err)
	return err
}

// uploadWorld stores each topology, and stores it again if it cannot be read back.
func (u *Uploader) uploadWorld(ctx context.Context) error {
	world, now := u.node.GetWorld(), u.node.GetCellTime()
	if world == u.storedWorld && now.Sub(u.worldVerifiedAt).Abs() < verificationInterval || !u.leadsShard(func(shard topology.ShardID) bool { return shard.Index() == 0 }) {
		return nil
	}
	readErr, err := u.archive.putWorld(ctx, world)
	if readErr != nil && (world == u.storedWorld || !errors.Is(readErr, objectstore.ErrNotFound)) {
		u.losses.recordLoss(readErr.Error())
	}
	if err == nil {
		u.storedWorld, u.worldVerifiedAt = world, now
	}
	return err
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

func (u *Uploader) followLeaderships(ctx context.Context, tasks *panics.WaitGroup) error {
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
			led := ledShard{u.newLogUploader(shard), term, termContext.Done(), stop}
			u.shards[shard] = led
			tasks.Go(func() {
				if err := led.estimateArchivedTime(termContext); err != nil && termContext.Err() == nil {
					u.recordError(err)
				}
				u.repeatStep(termContext, uploadInterval, led.uploadAll)
			})
			tasks.Go(func() { u.repeatStep(termContext, uploadInterval, led.verifyIfDue) })
			tasks.Go(func() {
				u.repeatStep(termContext, verificationInterval, func(ctx context.Context) error { return led.scrubObjects(ctx, u.retryingArchive, waitForDelay) })
			})
		}
	}
	return nil
}

func (u *Uploader) newLogUploader(shard topology.ShardID) *logUploader {
	return &logUploader{archive: u.archive, node: u.node, shard: shard, shardName: u.node.GetWorld().Regions.FormatShard(shard), losses: u.losses, startedAt: u.node.GetCellTime()}
}

func (u *Uploader) listLedShards() []ledShard {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Collect(maps.Values(u.shards))
}

func (u *Uploader) leadsShard(matches func(topology.ShardID) bool) bool {
	return slices.ContainsFunc(u.listLedShards(), func(led ledShard) bool { return matches(led.shard) })
}

// GetStatus describes the uploads.
func (u *Uploader) GetStatus() *sunreachv1.ArchiveStatus {
	status := &sunreachv1.ArchiveStatus{LocationId: u.archive.settings.getLocationID(), ErrorCount: u.errorCount.Load()}
	if lastError := u.lastError.Load(); lastError != nil {
		status.LastError = *lastError
	}
	if err := u.pruningError.Load(); err != nil && *err != nil {
		status.PruningError = (*err).Error()
	}
	if locations := u.previousLocations.Load(); locations != nil {
		status.PreviousLocations = *locations
	}
	status.LossCount, status.LastLoss = u.losses.getSummary()
	now := u.node.GetCellTime()
	for _, led := range u.listLedShards() {
		isUnrestorable, mayLackCheckpoint := led.getCheckpointState()
		if status.LacksCheckpoint = status.LacksCheckpoint || mayLackCheckpoint; isUnrestorable {
			status.UnrestorableShardCount++
		}
		status.LagMs = max(status.LagMs, now.Sub(led.getRestorableTime()).Seconds()*1e3)
	}
	return status
}
