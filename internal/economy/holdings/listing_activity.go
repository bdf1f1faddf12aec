package holdings

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// activityRowBits sets the table's size. Players that share a row get later timestamps than they need.
const activityRowBits = 10

// listingActivity has, for each player and region, a timestamp that no change of a listing
// exceeds whose effect the player's holdings show. It is for reads' consistency
// tokens: no rule uses it, it is not stored, and replicas may differ in it.
type listingActivity struct {
	// timestamps has an element for each row and region, or is nil.
	timestamps []hlc.Timestamp
	// loadedAt is the timestamp of the state that was loaded, and stands for all earlier activity.
	loadedAt hlc.Timestamp
	// loadedRegionCount is the number of regions that loadedAt applies to. Later ones had no listing then.
	loadedRegionCount int
}

func (h *Holdings) getActivityRow(account uint64) []hlc.Timestamp {
	regionCount := len(h.context.Layout)
	return h.activity.timestamps[int(account*0x9e3779b97f4a7c15>>(64-activityRowBits))*regionCount:][:regionCount]
}

// ResetListingActivity is called once the shard's records and clock are loaded.
func (h *Holdings) ResetListingActivity() {
	h.activity = listingActivity{loadedAt: h.context.Clock.Timestamp, loadedRegionCount: len(h.context.Layout)}
	for region := len(h.context.Layout) - 1; region > int(h.context.Shard.Region()) && h.context.AwaitedShardCounts[region] == uint32(h.context.Layout[region].ShardCount); region-- {
		h.activity.loadedRegionCount = region // No shard of the region has sent anything.
	}
}

// AddListingActivityRegion follows the addition of a region to the layout.
func (h *Holdings) AddListingActivityRegion() {
	var widened []hlc.Timestamp
	for row := range slices.Chunk(h.activity.timestamps, len(h.context.Layout)-1) {
		widened = append(append(widened, row...), 0)
	}
	h.activity.timestamps = widened
}

// RecordListingActivity notes that owner's holdings show a change of objectID, if that is a listing.
// The current entry's timestamp exceeds that of the change, which has caused it.
func (h *Holdings) RecordListingActivity(owner *Player, objectID uint64) {
	if region := topology.GetObjectRegion(objectID); objectid.IsListing(objectID) && int(region) < len(h.context.Layout) {
		h.recordActivity(owner, region)
	}
}

func (h *Holdings) recordActivity(owner *Player, region topology.RegionID) {
	if h.activity.timestamps == nil {
		h.activity.timestamps = make([]hlc.Timestamp, len(h.context.Layout)<<activityRowBits)
	}
	h.getActivityRow(owner.Key)[region] = h.context.Clock.Timestamp
}

// GetListingActivity returns the timestamp of a player for the listings of region.
func (h *Holdings) GetListingActivity(account uint64, region topology.RegionID) hlc.Timestamp {
	var latest hlc.Timestamp
	if int(region) < h.activity.loadedRegionCount {
		latest = h.activity.loadedAt
	}
	if h.activity.timestamps == nil {
		return latest
	}
	return max(latest, h.getActivityRow(account)[region])
}
