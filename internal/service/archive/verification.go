package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// A shard's health is what a restore would find. The leader's cursor stands for that only between two verifications.

const (
	// verificationInterval separates the verifications of a shard, each of which is one request for 1,000 objects.
	verificationInterval = 30 * time.Second
	// resumeGracePeriod is the time that a new leader has to read the archive, before it reports the age of its backlog.
	resumeGracePeriod = 2 * time.Second
)

func (u *logUploader) requestVerification() { u.isVerificationDue.Store(true) }

// verifyIfDue runs verifyChain every verificationInterval, and on request.
func (u *logUploader) verifyIfDue(ctx context.Context) error {
	u.mutex.Lock()
	isResumed, verifiedAt := u.isResumed, u.verifiedAt
	u.mutex.Unlock()
	if !isResumed || !u.isVerificationDue.Swap(false) && u.node.GetCellTime().Sub(verifiedAt).Abs() < verificationInterval {
		return nil
	}
	isRetired, err := u.updateRetirement(ctx)
	if err == nil {
		err = u.verifyChain(ctx)
	}
	if err == nil && isRetired {
		return errLocationRetired
	}
	return err
}

// verifyChain looks for the chain that a restore would use. If that lacks something that was
// uploaded, the upload resumes from what remains, and a later checkpoint makes the loss irrelevant.
func (u *logUploader) verifyChain(ctx context.Context) error {
	startedAt := u.node.GetCellTime()
	u.mutex.Lock()
	cursor, gapEnd, checkpoint := u.cursor, u.gapEnd, u.checkpoint
	u.mutex.Unlock()
	chain, err := u.archive.findCompleteChain(ctx, u.shard)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.verifiedAt = startedAt
	damage := u.archive.damage.describeDirectory(u.archive.getShardPath(u.shard))
	reachesCursor := chain != nil && chain.End.Index >= cursor.Index && chain.End.Timestamp >= cursor.Timestamp
	switch {
	case gapEnd != nil:
		if reachesCursor && u.gapEnd == gapEnd {
			u.gapEnd = nil // An earlier leader has finished its checkpoint.
			u.setCheckpoint(chain.Checkpoint)
		}
	case chain == nil:
		u.losses.recordLoss(fmt.Sprintf("shard %s had no readable checkpoint at %s%s", u.shardName, FormatTime(startedAt), damage))
		u.isResumed = false
	case !reachesCursor:
		u.losses.recordLoss(fmt.Sprintf("shard %s lacked its log after %s%s", u.shardName, FormatTime(chain.End.Timestamp), damage))
		u.isResumed, u.restorableAt, u.repairIndex = false, chain.End.Timestamp, cursor.Index
	case chain.Checkpoint.Timestamp < checkpoint.Timestamp:
		u.losses.recordLoss(fmt.Sprintf("shard %s lacked its checkpoint of %s%s", u.shardName, FormatTime(checkpoint.Timestamp), damage))
		u.checkpoint, u.repairIndex = chain.Checkpoint, checkpoint.Index
	}
	return nil
}

// estimateArchivedTime sets backlogAt, unless it is set, from the entries that the replicas have kept for the upload, which outlast an election.
// Without any, the archive has nothing after the replica's stored checkpoint.
func (u *logUploader) estimateArchivedTime(ctx context.Context) error {
	u.mutex.Lock()
	isEstimated := u.backlogAt != 0
	u.mutex.Unlock()
	if isEstimated {
		return nil
	}
	start, err := u.readBacklogStart(ctx)
	if err == nil && start.Timestamp == 0 {
		start, _, err = u.readStoredPosition(ctx)
	}
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.backlogAt = min(u.startedAt, start.Timestamp)
	return nil
}

// getRestorableTime returns the latest timestamp to which the shard is known to be restorable, or else an estimate of it.
func (u *logUploader) getRestorableTime() hlc.Timestamp {
	now := u.node.GetCellTime()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch {
	case u.retiredAt != 0:
		return u.retiredAt
	case u.restorableAt == 0 && u.backlogAt != 0 && (u.hasFailed || now.Sub(u.startedAt) > resumeGracePeriod):
		return u.backlogAt
	case u.restorableAt == 0:
		return u.startedAt
	case now.Sub(u.verifiedAt) > 2*verificationInterval:
		return min(u.restorableAt, u.verifiedAt)
	}
	return u.restorableAt
}

// getCheckpointState reports whether the uploaded log is known to follow no checkpoint, and whether that is possible.
func (u *logUploader) getCheckpointState() (isUnrestorable, mayLackCheckpoint bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.gapEnd != nil, u.gapEnd != nil || u.cursor.Timestamp == 0 || u.retiredAt != 0
}
