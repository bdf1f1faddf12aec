package dropquery

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// listControlShards returns the further shards whose phase the read of drop, the creator's view, compares.
// A control is in force in the cell that has decided it before the creator hears of it. Nothing follows a cancellation.
func (r *Reader) listControlShards(drop *sunreachv1.Drop, auctionShards []topology.ShardID, hasReadBuckets bool) (shards []topology.ShardID) {
	if drop.GetState() == "cancelled" {
		return nil
	}
	readShards := append([]topology.ShardID{topology.GetObjectCreator(drop.GetDropId())}, auctionShards...)
	if hasReadBuckets {
		for _, bucket := range drop.GetBuckets() {
			readShards = append(readShards, topology.ShardID(bucket.GetShard()))
		}
	}
	isRead := func(id topology.ShardID) bool { return slices.Contains(readShards, id) }
	if !drop.GetShardTracksConfirmations() {
		return slices.DeleteFunc(r.listVersion3ControlShards(drop, isRead), isRead)
	}
	for region := range topology.RegionID(len(r.GetWorld().Regions)) {
		shards = append(shards, topology.GetControlShard(region))
	}
	if furtherShards := r.listFurtherDeciders(); len(furtherShards) <= maxDirectCellCount {
		shards = append(shards, furtherShards...)
	}
	return slices.DeleteFunc(shards, isRead)
}

// needsSurvey reports whether the read of drop, the creator's view, compares the phases of cells that listControlShards omits.
func (r *Reader) needsSurvey(drop *sunreachv1.Drop) bool {
	return drop.GetState() != "cancelled" && drop.GetShardTracksConfirmations() && len(r.listFurtherDeciders()) > maxDirectCellCount
}

// listFurtherDeciders returns one shard of each cell that can decide a control although it has no control shard.
func (r *Reader) listFurtherDeciders() (shards []topology.ShardID) {
	if !decidesInEveryCell(r.GetWorld()) {
		return nil
	}
	for region := range topology.RegionID(len(r.GetWorld().Regions)) {
		shards = append(shards, r.listCellShards(region)[1:]...)
	}
	return shards
}

// listCellShards returns the first shard of region, and one of each of its other cells. A cell can stop or be cut off alone.
func (r *Reader) listCellShards(region topology.RegionID) []topology.ShardID {
	shards := []topology.ShardID{topology.GetControlShard(region)}
	for _, cell := range r.GetWorld().Cells {
		if cell.Region == region && len(cell.Shards) > 0 && !slices.Contains(cell.Shards, shards[0]) {
			shards = append(shards, cell.Shards[0])
		}
	}
	return shards
}

// hasDifferentPhase reports whether one of responses has another prevailing control than drop, the creator's view.
func hasDifferentPhase(drop *sunreachv1.Drop, responses []*sunreachv1.ReadResponse) bool {
	return slices.ContainsFunc(responses, func(response *sunreachv1.ReadResponse) bool {
		view := response.GetDrop()
		return view != nil && (view.GetShardPhase() != drop.GetShardPhase() || view.GetShardPhaseChangedAt() != drop.GetShardPhaseChangedAt())
	})
}

// isOpenElsewhere reports whether a shard whose time is ahead has opened drop, which its creator has not.
func isOpenElsewhere(drop *sunreachv1.Drop, responses []*sunreachv1.ReadResponse) bool {
	return drop.GetState() == "scheduled" && slices.ContainsFunc(responses, func(response *sunreachv1.ReadResponse) bool {
		return response.GetDrop().GetState() == "open"
	})
}

// isDrawClosedElsewhere reports whether one of shards has closed the entries of drop, which its creator shows as open.
// The window of a region that takes no part means nothing.
func (r *Reader) isDrawClosedElsewhere(drop *sunreachv1.Drop, shards []topology.ShardID, responses []*sunreachv1.ReadResponse) bool {
	regions := drop.GetTerms().GetRegions()
	for index, response := range responses {
		if response.GetDrop().GetState() == "drawing" && (drop.GetState() == "open" || drop.GetState() == "scheduled") &&
			(len(regions) == 0 || slices.Contains(regions, r.GetWorld().Regions[shards[index].Region()].Name)) {
			return true
		}
	}
	return false
}

// mergeControlVersions raises the control_version of drop to that of each of responses, so that an operator's next control prevails.
func mergeControlVersions(drop *sunreachv1.Drop, responses []*sunreachv1.ReadResponse) {
	for _, response := range responses {
		drop.ControlVersion = max(drop.GetControlVersion(), response.GetDrop().GetControlVersion())
	}
}
