package derived

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// AddStatus adds the Service's queries and, on a node with an index or a partition, the state of that to status.
func (s *Service) AddStatus(status *sunreachv1.NodeStatus) {
	status.ReadCount += s.queryCount.Load()
	status.ShedRequestCount += s.shedCount.Load()
	source := &s.indexCopy
	if copies := *s.partitionCopies.Load(); len(copies) > 0 {
		source = copies[0]
	} else if !s.role.Load().isIndexNode {
		return
	}
	status.IndexedListingCount = uint64(source.index.CountListings())
	for region := range topology.RegionID(min(len(s.getLayout()), len(source.mirror.GetLayout()))) {
		feedStatus := &sunreachv1.FeedStatus{Region: s.getLayout()[region].Name}
		if watermark := source.mirror.GetStatus(region).Watermark; watermark != 0 && source.index.IsSearchable() {
			feedStatus.Loaded, feedStatus.LagMs = true, max(0, s.backend.GetCellTime().Sub(watermark.Time()).Seconds()*1000)
		}
		for index := range s.getLayout()[region].ShardCount {
			feedStatus.HasDiscardedShard = feedStatus.GetHasDiscardedShard() || source.mirror.IsDiscarded(topology.NewShardID(region, index))
		}
		status.Feeds = append(status.Feeds, feedStatus)
	}
}
