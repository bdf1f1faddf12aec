package economy

import (
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// recordSkippedIDs takes the allocator as it was before a restore advanced it.
func (s *State) recordSkippedIDs(previous objectid.Allocator) {
	if s.context.Superseded.OmitsEpochClock {
		return
	}
	for _, kind := range [...]objectid.Kind{objectid.Listing, objectid.Trade} {
		s.skippedIDs = append(s.skippedIDs, idRange{previous.GetLastID(kind) + 1, s.context.IDs.GetLastID(kind) + 1})
	}
}

// countAssignedIDs returns the number of listings or trades that have an ID in ids, which has no future ID.
func (s *State) countAssignedIDs(ids idRange) uint64 {
	count := ids.end - ids.first
	for _, skipped := range s.skippedIDs {
		if first, end := max(ids.first, skipped.first), min(ids.end, skipped.end); first < end {
			count -= end - first
		}
	}
	return count
}
