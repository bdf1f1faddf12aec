package derived

import (
	"context"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// partitionLogSizeBytes is that of the feeds of a partition, which no subscriber reads.
const partitionLogSizeBytes = 1 << 20

// indexCopy is an index with the feeds that fill it. Its item types never change, so its watermarks
// cover all of them: a node whose partition changes loads another copy, which starts without watermarks.
type indexCopy struct {
	index  *search.Index
	mirror *feed.Mirror
	// partition is zero in the node's first copy, which has whole shards: all of them on an index node, and its cell's on any other.
	partition routing.IndexPartition
	// stop ends the feeds of a partition.
	stop context.CancelFunc
}

// isLoaded reports whether source has every shard of the regions that have started.
func (s *Service) isLoaded(source *indexCopy) bool {
	layout := s.getLayout()
	if len(source.mirror.GetLayout()) < len(layout) {
		return false
	}
	for region := range topology.RegionID(len(layout)) {
		if source.mirror.GetStatus(region).Watermark == 0 && !s.getUnstartedRegions().Contains(region) {
			return false
		}
	}
	return true
}

// hasAssets reports whether the copy has every listing that query can match.
func (c *indexCopy) hasAssets(query *search.Query) bool {
	if c.partition.Count == 0 {
		return true
	}
	if query.Assets == nil || query.TextCatalog != nil || len(query.Filters) > 0 {
		return false
	}
	var storage [16]catalog.AssetID
	for ids, cursor := storage[:], 0; len(ids) == len(storage); {
		ids, cursor = query.Assets.AppendIDs(storage[:0], cursor)
		if slices.ContainsFunc(ids, func(id catalog.AssetID) bool {
			return routing.GetAssetPartition(query.Assets.GetCatalog().GetAssetName(id), c.partition.Count) != c.partition.Index
		}) {
			return false
		}
	}
	return true
}

// findServingCopy returns the copy that can answer searches, or nil.
func (s *Service) findServingCopy() *indexCopy {
	if s.isIndexComplete() {
		return &s.indexCopy
	}
	return s.findLoadedPartition()
}

// findLoadedPartition returns the copy of the node's latest partition that is loaded, or nil.
func (s *Service) findLoadedPartition() *indexCopy {
	for _, candidate := range *s.partitionCopies.Load() {
		if s.isLoaded(candidate) {
			return candidate
		}
	}
	return nil
}

// updatePartitionCopies follows the node's role. The copy of its previous partition serves until that of the next is loaded:
// after a cell is added, it has all item types of that. Calls must not overlap.
func (s *Service) updatePartitionCopies(ctx context.Context, group *panics.WaitGroup, config feed.Config) {
	partition, loaded, previous := s.role.Load().partition, s.findLoadedPartition(), *s.partitionCopies.Load()
	var next []*indexCopy
	if index := slices.IndexFunc(previous, func(current *indexCopy) bool { return current.partition == partition }); index >= 0 {
		next = append(next, previous[index])
	} else if partition.Count > 0 {
		added := &indexCopy{index: search.NewPartitionIndex(), partition: partition}
		added.mirror = s.newMirror(s.mirror.GetLayout(), added.index, partitionLogSizeBytes)
		running, stop := context.WithCancel(ctx)
		next, added.stop = append(next, added), stop
		group.Go(func() { feed.RunPartition(running, added.mirror, config, partition) })
	}
	if loaded != nil && len(next) > 0 && loaded != next[0] {
		next = append(next, loaded)
	}
	s.partitionCopies.Store(&next)
	for _, current := range previous {
		if !slices.Contains(next, current) {
			current.stop()
		}
	}
	for _, current := range next {
		current.mirror.ExtendLayout(s.mirror.GetLayout())
		current.index.CompactSearchedLeaves(ctx)
	}
}
