package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// A predecessor is obsolete once the current location has the retention of every shard: from a leader's checkpoint, or from a copy if the shard is down.
// Then nothing names it, and no restore refuses without it. Its record stays until no shard relies on a copy,
// because that shard's nodes may return with the earlier settings: restores still read what they upload there.

// shardCopy says that the current location has all that the predecessors had of a shard that was down, and of the world's last cut.
type shardCopy struct {
	Shard         topology.ShardID `toml:"shard"`
	StoredThrough hlc.Timestamp    `toml:"stored_through"`
}

type shardCopies []shardCopy

func (c shardCopies) hasShard(shard topology.ShardID) bool {
	return slices.ContainsFunc(c, func(copied shardCopy) bool { return copied.Shard == shard })
}

// listCurrentCopies returns those of copies to whose shards the archive, a predecessor, has added no segment since.
func (a *Archive) listCurrentCopies(ctx context.Context, copies shardCopies) (current shardCopies, err error) {
	for _, copied := range copies {
		if later, err := a.listSegments(ctx, copied.Shard, Position{Timestamp: copied.StoredThrough + 1}.String()); err != nil {
			return nil, err
		} else if len(later) == 0 {
			current = append(current, copied)
		}
	}
	return current, nil
}

// isNeededFrom reports whether a restore to horizon needs the predecessor for one of the shards with checkpoints.
func (p predecessor) isNeededFrom(horizon hlc.Timestamp, checkpoints [][]Position) bool {
	return slices.ContainsFunc(checkpoints, func(positions []Position) bool {
		return countThrough(positions, horizon) <= countThrough(positions, p.replacedAt)
	})
}

// isObsolete judges a direct predecessor by the checkpoints of those of shards that have no copy. It uses no clock, so nodes and commands agree.
func (a *Archive) isObsolete(ctx context.Context, previous predecessor, shards []topology.ShardID) (bool, error) {
	checkpoints, err := a.listAllCheckpoints(ctx, slices.DeleteFunc(slices.Clone(shards), previous.copies.hasShard))
	if len(checkpoints) == 0 {
		return false, err
	}
	var now hlc.Timestamp
	for _, positions := range checkpoints {
		now = max(now, positions[len(positions)-1].Timestamp)
	}
	return !previous.isNeededFrom(a.getHorizon(checkpoints, now), checkpoints), nil
}

// deletePredecessors deletes the record of each predecessor that no time from horizon on needs. checkpoints has those of each shard.
func (a *Archive) deletePredecessors(ctx context.Context, checkpoints [][]Position, horizon hlc.Timestamp) error {
	listed, err := a.listPredecessors(ctx)
	var obsolete []string
	for _, previous := range listed {
		if !previous.isNeededFrom(horizon, checkpoints) {
			obsolete = append(obsolete, previous.recordName)
		}
	}
	return errors.Join(err, a.store.Delete(ctx, obsolete))
}

// ListPreviousLocations returns the locations of the predecessors that OpenForRestore has found, except the obsolete ones.
func (a *Archive) ListPreviousLocations() (locations []string) {
	for _, previous := range a.predecessors {
		if previous.location != "" && !previous.isObsolete {
			locations = append(locations, previous.location)
		}
	}
	return locations
}

// predecessorCheck is the last result of isObsolete for one record.
type predecessorCheck struct {
	isObsolete bool
	checkedAt  hlc.Timestamp
}

// updatePreviousLocations sets previousLocations from the records of the direct predecessors.
func (u *Uploader) updatePreviousLocations(ctx context.Context) error {
	listed, err := u.archive.listPredecessors(ctx)
	if err != nil {
		return err
	}
	var locations []string
	now, settings, checks := u.node.GetCellTime(), u.archive.settings, map[string]predecessorCheck{}
	for _, previous := range listed {
		record, err := u.archive.loadRecord(ctx, previous)
		if err != nil {
			return err
		}
		check := u.predecessorChecks[previous.recordName]
		// A check lists every shard, so it runs only if its result may have changed.
		if !check.isObsolete && now.Sub(previous.replacedAt) > time.Duration(settings.RetentionSeconds)*time.Second && now.Sub(check.checkedAt).Abs() >= settings.getCheckpointInterval() {
			previous.copies, check.checkedAt = record.Copies, now
			check.isObsolete, err = u.archive.isObsolete(ctx, previous, u.node.GetWorld().Regions.ListShards())
			if err != nil {
				u.recordError(err)
			}
		}
		if checks[previous.recordName] = check; !check.isObsolete && !record.HasLocationOf(settings) {
			locations = append(locations, record.Location)
		}
	}
	u.predecessorChecks = checks
	u.previousLocations.Store(&locations)
	return nil
}
