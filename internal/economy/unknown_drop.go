package economy

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// A client can have the ID of a drop or of its auction before the drop's
// broadcast has reached every shard. So only the shard that created the drop can
// tell that such an ID does not exist (journal/unknown-drops.md).

// DropLookup is a read that fails with drop_not_found or listing_not_found if,
// and only if, an ID does not exist.
type DropLookup struct {
	Creator topology.ShardID
	Query   *sunreachv1.ReadRequest
}

// findUnknownDropCreator returns false if this shard knows whether id exists.
func (s *State) findUnknownDropCreator(id uint64) (topology.ShardID, bool) {
	creator := topology.GetObjectShard(id)
	if IsDropAuctionID(id) {
		creator = topology.ShardID(id & objectSequenceMask >> dropAuctionSequenceBits)
	} else if getObjectKind(id) != objectDrop {
		return 0, false
	}
	return creator, creator != s.shard && s.layout.HasShard(creator) && s.drops.findByTarget(id) == nil
}

// PrepareDropLookup returns nil unless id may be a drop or a drop's auction
// that has not reached this shard.
func (s *State) PrepareDropLookup(id uint64) *DropLookup {
	creator, isUnknown := s.findUnknownDropCreator(id)
	if !isUnknown {
		return nil
	}
	query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}
	if IsDropAuctionID(id) {
		query.Query = &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: id}}
	}
	return &DropLookup{creator, query}
}

// rejectUnknownDrop ends a command on a drop or a drop's auction that this shard
// does not have. It returns notFound only if id is known not to exist.
func (s *State) rejectUnknownDrop(id uint64, notFound command.Code) command.Result {
	switch creator, isUnknown := s.findUnknownDropCreator(id); {
	case !isUnknown || s.isTargetAbsent:
		return newResult(notFound)
	case !s.isReachable(creator.Region()):
		return command.Result{Code: command.CodeRegionUnreachable, Region: creator.Region()}
	}
	return command.Result{Code: command.CodeNeedsLookup, Reference: id}
}

// encodeDropForRequest returns the setting of the drop that is, or auctions,
// target, or nil. A request carries it, because the request can overtake the
// broadcast, which reaches decider in another channel.
func (s *State) encodeDropForRequest(target uint64, decider topology.ShardID) []byte {
	parent := s.drops.findByTarget(target)
	if parent == nil || decider == s.shard || decider == topology.GetObjectShard(parent.id) {
		return nil
	}
	s.settingBuffer = parent.append(append(s.settingBuffer[:0], settingDrop))
	return s.settingBuffer
}
