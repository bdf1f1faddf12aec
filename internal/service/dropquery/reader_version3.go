package dropquery

import (
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// listVersion3ControlShards is for a creator of format.Version3, in which any shard can decide a control. Once a drop has ended there,
// only its buckets and auctions can sell, and the result of a cancellation waits for the other shards. So one shard of each cell suffices then.
func (r *Reader) listVersion3ControlShards(drop *sunreachv1.Drop, isRead func(topology.ShardID) bool) (shards []topology.ShardID) {
	for _, cell := range r.GetWorld().Cells {
		if !slices.Contains(lateDropStates, drop.GetState()) {
			shards = append(shards, cell.Shards...)
		} else if len(cell.Shards) > 0 && !slices.ContainsFunc(cell.Shards, isRead) {
			shards = append(shards, cell.Shards[0])
		}
	}
	return shards
}

// scheduleCheck is the time, in microseconds, at which a read started. In format.Version3 each shard
// announces a drop by its own time, so this node's region may have done so before the creator.
type scheduleCheck int64

const (
	// unconfirmedTime replaces a time that may be one wrong clock's. Any announcement or opening may be due then.
	unconfirmedTime scheduleCheck = math.MaxInt64
	// nothingDue is for the later versions, whose reads need no time.
	nothingDue scheduleCheck = math.MinInt64
)

func (r *Reader) startScheduleCheck() scheduleCheck {
	switch {
	case r.GetWorld().GetClusterVersion() > format.Version3:
		return nothingDue
	case !r.IsTimeConfirmed():
		return unconfirmedTime
	}
	return scheduleCheck(r.GetCellTime().UnixMicro())
}

// isBehind reports whether drop, the creator's view, lacks an announcement or opening that was due at the start.
func (c scheduleCheck) isBehind(drop *sunreachv1.Drop) bool {
	if drop.GetUnannounced() {
		return (drop.GetState() == "scheduled" || drop.GetState() == "paused") && drop.GetTerms().GetAnnouncesAt() <= int64(c)
	}
	return drop.GetState() == "scheduled" && drop.GetTerms().GetOpensAt() <= int64(c)
}

// checkAbsence returns a refusal if view, the creator's answer to get_drop, hides a drop that this region may have announced. Otherwise it returns nil.
func (c scheduleCheck) checkAbsence(id uint64, view *sunreachv1.ReadResponse) *sunreachv1.ReadResponse {
	switch drop := view.GetDrop(); {
	case c == unconfirmedTime && (drop.GetUnannounced() || isDropNotFound(view)): // A hidden drop and an unused ID get the same answer.
		return protocol.BuildReadError(command.CodeUnavailable, "this node has not confirmed its time, and cannot answer for drop_id=%d yet", id)
	case drop.GetUnannounced() && c.isBehind(drop):
		return protocol.BuildReadError(command.CodeUnavailable, "the creator of drop_id=%d has not announced it yet, because its clocks are behind this region's", id)
	}
	return nil
}
