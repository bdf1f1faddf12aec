package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/economy"
)

const (
	// checkpointBytesPerSecond keeps a checkpoint's upload to about a quarter of a core.
	checkpointBytesPerSecond = 32 << 20
	// logWaitTimeout is how long a checkpoint waits for the log before it, and delays the other shards' checkpoints.
	logWaitTimeout = time.Minute
)

// uploadCheckpoints uploads the due checkpoints, one at a time. One that has begun outlasts
// the leadership, because a first checkpoint with years of history takes many terms.
func (u *Uploader) uploadCheckpoints(ctx context.Context) (err error) {
	for _, led := range u.listLedShards() {
		if led.needsCheckpoint(u.node.GetCellTime(), math.MaxUint64) {
			u.node.RunInBackground(func() { err = errors.Join(err, u.uploadCheckpoint(ctx, led)) })
		}
	}
	return err
}

// uploadCheckpoint uploads the replica's stored checkpoint if that is due, and reads its manifest back.
func (u *Uploader) uploadCheckpoint(ctx context.Context, led ledShard) (err error) {
	snapshot, err := u.node.OpenCheckpoint(ctx, led.shard)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	position, _, err := readPosition(led.shard, snapshot)
	if err != nil || !led.needsCheckpoint(u.node.GetCellTime(), position.Index) {
		return err
	}
	// Pruning keeps a shard's last checkpoint, which must be one from which a world can be restored.
	if isHalted, err := economy.ReadIsHalted(led.shard, snapshot); err != nil {
		return err
	} else if isHalted {
		return errHalted
	}
	if !led.waitForLog(ctx, position) {
		return nil
	}
	writer := checkpointWriter{
		archive: u.retryingArchive, shard: led.shard, source: snapshot, savesProgress: hasProgressObjects(u.node.GetWorld().GetClusterVersion()),
		storesDuplicates: hasDuplicates(u.node.GetWorld().GetClusterVersion()), pace: newCheckpointPacer(),
	}
	if err := writer.write(ctx); err != nil {
		return err
	}
	if err := u.retryingArchive.checkCheckpoint(ctx, led.shard, position, nil); err != nil {
		// Each attempt would upload all history again.
		led.postponeCheckpoint(u.node.GetCellTime().Add(min(u.archive.settings.getCheckpointInterval(), uploadRetryTimeout)))
		return fmt.Errorf("read back the checkpoint of shard %s: %w", led.shardName, err)
	}
	led.recordCheckpoint(position, u.node.GetCellTime())
	return nil
}

// waitForLog reports whether the log is uploaded through position within logWaitTimeout and the term. The next
// leader resumes after the last checkpoint, so one that is ahead of the log would leave a gap before it.
func (l ledShard) waitForLog(ctx context.Context, position Position) bool {
	ctx, cancel := context.WithTimeout(ctx, logWaitTimeout)
	defer cancel()
	for {
		if cursor, _ := l.getCursor(); cursor.Index >= position.Index {
			return true
		}
		select {
		case <-time.After(leadershipPollInterval):
		case <-l.ended:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// newCheckpointPacer returns a function that follows each transfer of sizeBytes, and limits them to checkpointBytesPerSecond.
func newCheckpointPacer() func(ctx context.Context, sizeBytes int) error {
	allowedAt := time.Now()
	return func(ctx context.Context, sizeBytes int) error {
		// A delay earns no burst.
		allowedAt = allowedAt.Add(max(time.Duration(sizeBytes)*time.Second/checkpointBytesPerSecond, time.Since(allowedAt)))
		return waitForDelay(ctx, time.Until(allowedAt))
	}
}
