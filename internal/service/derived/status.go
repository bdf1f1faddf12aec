package derived

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// AddStatus adds the Service's queries and, on an index node, the state of its index to status.
func (s *Service) AddStatus(status *sunreachv1.NodeStatus) {
	status.ReadCount += s.queryCount.Load()
	if !s.role.Load().isIndexNode {
		return
	}
	status.IndexedListingCount = uint64(s.index.CountListings())
	for region := range topology.RegionID(len(s.getLayout())) {
		feedStatus := &sunreachv1.FeedStatus{Region: s.getLayout()[region].Name}
		if watermark := s.mirror.GetStatus(region).Watermark; watermark != 0 && s.index.IsSearchable() {
			feedStatus.Loaded, feedStatus.LagMs = true, max(0, s.backend.GetCellTime().Sub(watermark.Time()).Seconds()*1000)
		}
		for index := range s.getLayout()[region].ShardCount {
			feedStatus.HasDiscardedShard = feedStatus.GetHasDiscardedShard() || s.mirror.IsDiscarded(topology.NewShardID(region, index))
		}
		status.Feeds = append(status.Feeds, feedStatus)
	}
}
