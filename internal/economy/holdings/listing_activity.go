package holdings

import (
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
}

func (h *Holdings) getActivityRow(account uint64) []hlc.Timestamp {
	regionCount := len(h.context.Layout)
	return h.activity.timestamps[int(account*0x9e3779b97f4a7c15>>(64-activityRowBits))*regionCount:][:regionCount]
}

// ResetListingActivity is called once the shard's records and clock are loaded.
func (h *Holdings) ResetListingActivity() {
	h.activity = listingActivity{loadedAt: h.context.Clock.Timestamp}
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
	if h.activity.timestamps == nil {
		return h.activity.loadedAt
	}
	return max(h.activity.loadedAt, h.getActivityRow(account)[region])
}
