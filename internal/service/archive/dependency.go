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

// removeOutdatedCopies removes all copies if the opened predecessor has, or may have, a later segment or checkpoint of a copied shard.
// The world's last cut may then be at another shard's end, and need those objects.
func (p *predecessor) removeOutdatedCopies(ctx context.Context) error {
	for _, copied := range p.Copies {
		for _, directory := range [...]string{logDirectory, checkpointDirectory} {
			later, err := p.archive.store.List(ctx, p.archive.getShardPath(copied.Shard, directory), Position{Timestamp: copied.StoredThrough + 1}.String())
			if err != nil || len(later) > 0 {
				p.Copies, p.WasObsolete = nil, false
				return err
			}
		}
	}
	return nil
}

// RecordObsoletePredecessors sets WasObsolete in the records of the direct predecessors that are obsolete, because the operator may have deleted them.
// It precedes a change that could make one needed again: a longer retention, or a shard without an earlier checkpoint.
func (a *Archive) RecordObsoletePredecessors(ctx context.Context) error {
	predecessors, err := a.openPredecessors(ctx, predecessorTimeout)
	for _, previous := range predecessors {
		if previous.successor == a && previous.isObsolete && previous.Location != "" {
			previous.WasObsolete = true
			err = errors.Join(err, a.putRecord(ctx, previous.predecessorRecord, previous.replacedAt))
		}
	}
	return err
}

// isNeededFrom reports whether a restore to horizon needs the predecessor for one of the shards with checkpoints.
func (p predecessor) isNeededFrom(horizon hlc.Timestamp, checkpoints [][]Position) bool {
	return slices.ContainsFunc(checkpoints, func(positions []Position) bool {
		return countThrough(positions, horizon) <= countThrough(positions, p.replacedAt)
	})
}

// updateDependency sets isObsolete from the successor's checkpoints of those of shards that have no copy. Otherwise it removes the copies
// that their shards have run past in union, which has every location that the caller can read. It uses no clock, so nodes and commands agree.
func (p *predecessor) updateDependency(ctx context.Context, union *Archive, shards []topology.ShardID) error {
	if p.isObsolete = p.WasObsolete; p.isObsolete {
		return nil
	}
	// The first shard's leader prunes by its own time, so its end is a lower bound of now.
	watched := []topology.ShardID{shards[0]}
	for _, copied := range p.Copies {
		watched = append(watched, copied.Shard)
	}
	ends, endErr := union.FindStoredEnds(ctx, watched)
	uncopied := slices.DeleteFunc(slices.Clone(shards), p.Copies.hasShard)
	checkpoints, err := p.successor.listAllCheckpoints(ctx, uncopied)
	if err = errors.Join(endErr, err); err != nil {
		return err
	}
	now := slices.Max(ends)
	for _, positions := range checkpoints {
		now = max(now, positions[len(positions)-1].Timestamp)
	}
	horizon := p.successor.getHorizon(checkpoints, now)
	var unchanged shardCopies
	for index, copied := range p.Copies {
		if end := ends[index+1]; end <= copied.StoredThrough {
			unchanged = append(unchanged, copied)
		} else if end > p.replacedAt || !p.successor.hasStatesAt(ctx, append(uncopied, copied.Shard), end) {
			// The world's last cut may be at end. The copy has the other shards' states only up to its own time, which covers a standby's late upload.
			horizon = min(horizon, end)
		}
	}
	if p.isObsolete = len(checkpoints) > 0 && !p.isNeededFrom(horizon, checkpoints); !p.isObsolete {
		p.Copies = unchanged
	}
	return nil
}

// hasStatesAt reports whether each of shards has a chain that reaches timestamp. After an error the result is false.
func (a *Archive) hasStatesAt(ctx context.Context, shards []topology.ShardID, timestamp hlc.Timestamp) bool {
	return !slices.ContainsFunc(shards, func(shard topology.ShardID) bool {
		chain, err := a.FindChain(ctx, shard, timestamp)
		return err != nil || chain == nil || chain.End.Timestamp < timestamp
	})
}

// markObsoletePredecessors applies updateDependency to opened, in which each successor precedes its predecessors. After an error one counts as needed.
func (a *Archive) markObsoletePredecessors(ctx context.Context, opened []predecessor) {
	view := *a
	view.predecessors = opened
	union, isObsolete := view.joinPredecessors(func(string) {}), map[*Archive]bool{}
	for index := range opened {
		previous := &opened[index]
		// If the successor is obsolete through a copy, renewPredecessors has written a later record, which takes precedence over the successor's.
		if previous.isObsolete = isObsolete[previous.successor]; !previous.isObsolete {
			if world, err := previous.successor.LoadWorld(ctx); err == nil {
				_ = previous.updateDependency(ctx, union, world.Regions.ListShards())
			}
		}
		isObsolete[previous.archive] = previous.isObsolete
	}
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
		if previous.Location != "" && !previous.isObsolete {
			locations = append(locations, previous.Location)
		}
	}
	return locations
}

// predecessorCheck is the last result of updateDependency for one record.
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
		check.isObsolete = check.isObsolete || record.WasObsolete
		// A check lists every shard, so it runs only if its result may have changed.
		if !check.isObsolete && now.Sub(previous.replacedAt) > time.Duration(settings.RetentionSeconds)*time.Second && now.Sub(check.checkedAt).Abs() >= settings.getCheckpointInterval() {
			previous.predecessorRecord, check.checkedAt = record, now
			if err := previous.updateDependency(ctx, u.archive, u.node.GetWorld().Regions.ListShards()); err != nil {
				u.recordError(err)
			}
			check.isObsolete = previous.isObsolete
		}
		if checks[previous.recordName] = check; !check.isObsolete && !record.HasLocationOf(settings) {
			locations = append(locations, record.Location)
		}
	}
	u.predecessorChecks = checks
	u.previousLocations.Store(&locations)
	return nil
}
