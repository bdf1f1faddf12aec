package drop

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// A client can have the ID of a drop or of its auction before the drop's
// broadcast has reached every shard. So only the shard that created the drop can
// tell that such an ID does not exist (journal/unknown-drops.md).

// FindUnknownCreator returns the shard that can tell whether id exists, if id
// may be a drop or a drop's auction that has not reached this shard.
// An unannounced one takes the same path, so that a player cannot tell them apart.
func (a *admission) FindUnknownCreator(id uint64) (creator topology.ShardID, isUnknown bool) {
	if !objectid.IsDropAuction(id) && objectid.GetKind(id) != objectid.Drop {
		return 0, false
	}
	creator, target := a.findCreator(id), a.findByTarget(id)
	isUnknown = target == nil || !a.Superseded.RejectsHiddenDropsLocally && !a.IsAnnounced(target)
	return creator, isUnknown && creator != a.Shard && a.Layout.HasShard(creator)
}

// FindDropID returns the ID of the drop that is, or auctions, id. It returns zero if this shard has no such drop.
func (a *admission) FindDropID(id uint64) uint64 {
	if target := a.findByTarget(id); target != nil {
		return target.ID
	}
	return 0
}

// RejectUnknown ends a command on a drop or a drop's auction that this shard
// does not have or has not announced. It returns notFound only if id is known not to exist.
func (a *admission) RejectUnknown(id uint64, notFound command.Code) command.Result {
	if a.deadlines.isAbsenceUncertain(id, a.LatestTime) {
		return command.NewResult(command.CodeUnavailable)
	}
	creator, isUnknown := a.FindUnknownCreator(id)
	if !isUnknown || a.IsTargetAbsent {
		return command.NewResult(notFound)
	}
	if result := a.CheckReachable(creator.Region()); result.Code != 0 {
		return result
	}
	return command.NewTargetLookupResult(id)
}
