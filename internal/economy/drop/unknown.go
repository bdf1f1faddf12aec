package drop

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// A client can have the ID of a drop or of its auction before the drop's
// broadcast has reached every shard. So only the shard that created the drop can
// tell that such an ID does not exist (journal/unknown-drops.md).

// FindUnknownCreator returns the shard that can tell whether id exists, if id
// may be a drop or a drop's auction that has not reached this shard. From
// format.Version3 an unannounced one takes the same path, so that a player cannot tell them apart.
func (s *Set) FindUnknownCreator(id uint64) (creator topology.ShardID, isUnknown bool) {
	creator = s.Shards.GetObjectShard(id)
	if objectid.IsDropAuction(id) {
		creator = objectid.GetDropAuctionCreator(id, s.Version)
	} else if objectid.GetKind(id) != objectid.Drop {
		return 0, false
	}
	target := s.findByTarget(id)
	isUnknown = target == nil || s.Version >= format.Version3 && !s.IsAnnounced(target)
	return creator, isUnknown && creator != s.Shard && s.Layout.HasShard(creator)
}

// FindDropID returns the ID of the drop that is, or auctions, id. It returns zero if this shard has no such drop.
func (s *Set) FindDropID(id uint64) uint64 {
	if target := s.findByTarget(id); target != nil {
		return target.ID
	}
	return 0
}

// IsVisibilityUnknown reports whether id is a drop, or its auction, whose announcement is overdue.
func (s *Set) IsVisibilityUnknown(id uint64) bool { return s.IsAnnouncementOverdue(s.findByTarget(id)) }

// IsAnnouncementUnapplied reports whether id is a drop, or its auction, whose announcement is after the last entry and due by deadline.
func (s *Set) IsAnnouncementUnapplied(id uint64, deadline hlc.Timestamp) bool {
	target := s.findByTarget(id)
	return target != nil && !s.IsAnnounced(target) && (target.isAnnouncedBy(deadline) || target.hasRecordedAnnouncement(deadline))
}

// MayNameDueDrop reports whether id is hidden or unused while the announcement of any drop is unapplied and due by deadline.
// A refusal of only that drop's IDs would reveal them.
func (s *Set) MayNameDueDrop(id uint64, deadline hlc.Timestamp) bool {
	if target := s.findByTarget(id); target != nil && s.IsAnnounced(target) {
		return false
	}
	for dropID := range s.byID {
		if s.IsAnnouncementUnapplied(dropID, deadline) {
			return true
		}
	}
	return false
}

// RejectUnknown ends a command on a drop or a drop's auction that this shard
// does not have or has not announced. It returns notFound only if id is known not to exist.
func (s *Set) RejectUnknown(id uint64, notFound command.Code) command.Result {
	if s.IsVisibilityUnknown(id) || s.LatestTime > s.Clock.Now && s.MayNameDueDrop(id, s.LatestTime) {
		return command.NewResult(command.CodeUnavailable)
	}
	creator, isUnknown := s.FindUnknownCreator(id)
	if !isUnknown || s.IsTargetAbsent {
		return command.NewResult(notFound)
	}
	if result := s.CheckReachable(creator.Region()); result.Code != 0 {
		return result
	}
	return command.NewTargetLookupResult(id)
}

// encodeTargetSetting returns the setting of the drop that is, or auctions,
// target, or nil. A request carries it, because the request can overtake the
// broadcast, which reaches decider in another channel.
func (s *Set) encodeTargetSetting(target uint64, decider topology.ShardID) []byte {
	parent := s.findByTarget(target)
	if parent == nil || decider == s.Shard || decider == s.Shards.GetObjectShard(parent.ID) {
		return nil
	}
	s.settingBuffer = parent.appendSetting(s.settingBuffer[:0])
	return s.settingBuffer
}
