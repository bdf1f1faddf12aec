package derived

import (
	"time"

	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// indexView is what queries know about the index before they read it. The index then contains at least what it describes.
type indexView struct {
	*indexCopy
	layout     topology.Layout
	statuses   [topology.MaxRegionCount]*feed.RegionStatus
	watermarks watermarks
	// now is the machine's time, and cellTime the one to compare with timestamps.
	now, cellTime time.Time
	// silentRegions are unreachable or have a silent feed. staleRegions also has those with any other stale shard.
	silentRegions, staleRegions topology.RegionSet
}

// takeIndexView returns a view of the node's copy of whole shards.
func (s *Service) takeIndexView() indexView { return s.takeCopyView(&s.indexCopy) }

func (s *Service) takeCopyView(source *indexCopy) indexView {
	view := indexView{indexCopy: source, layout: s.getLayout(), now: time.Now(), cellTime: s.backend.GetCellTime()}
	view.layout = view.layout[:min(len(view.layout), len(source.mirror.GetLayout()))]
	view.silentRegions = s.getStaleRegions(source.mirror, view.now)
	view.staleRegions = view.silentRegions
	for region := range topology.RegionID(len(view.layout)) {
		status := source.mirror.GetStatus(region)
		if view.statuses[region], view.watermarks[region] = status, int64(status.Watermark); view.isWatermarkStale(region, status.Watermark) {
			view.staleRegions = view.staleRegions.With(region)
		}
	}
	return view
}

// isWatermarkStale reports whether watermark is behind its region's timestamp or the cell's time.
// A feed that has just advanced can have old data, as after a peer's snapshot or a partition.
func (v *indexView) isWatermarkStale(region topology.RegionID, watermark hlc.Timestamp) bool {
	return max(v.statuses[region].GetLag(watermark), v.cellTime.Sub(watermark.Time())) > silenceThreshold
}

func (v *indexView) getShardWatermark(shard topology.ShardID) hlc.Timestamp {
	return v.statuses[shard.Region()].Watermarks[shard.Index()]
}

func (v *indexView) isShardStale(shard topology.ShardID) bool {
	region := shard.Region()
	return v.staleRegions.Contains(region) && (v.silentRegions.Contains(region) || v.isWatermarkStale(region, v.getShardWatermark(shard)))
}

// isBehind reports whether a source is not loaded, or is older than a token's element.
func isBehind(watermark hlc.Timestamp, required int64) bool {
	return watermark == 0 || int64(watermark) < required
}

// listMissingRegions returns the required regions with a shard that is behind.
func (v *indexView) listMissingRegions(required *requirement) (missing topology.RegionSet) {
	for region := range topology.RegionID(len(v.layout)) {
		if isBehind(hlc.Timestamp(v.watermarks[region]), required.token[region]) {
			missing = missing.With(region)
		}
	}
	return missing & required.regions
}

// listLaggingShards returns the shards of regions that are behind required.
func (v *indexView) listLaggingShards(regions topology.RegionSet, required *token.Token) (shards []topology.ShardID) {
	for region := range topology.RegionID(len(v.layout)) {
		for index := 0; regions.Contains(region) && index < v.layout[region].ShardCount; index++ {
			if isBehind(v.statuses[region].Watermarks[index], required[region]) {
				shards = append(shards, topology.NewShardID(region, index))
			}
		}
	}
	return shards
}

// observeChanges raises the token of a query that has read the index to cover everything that it has seen, the absence of closed listings included.
func (v *indexView) observeChanges(seen *requirement) {
	for region := range topology.RegionID(len(v.layout)) {
		if seen.regions.Contains(region) {
			seen.token.Observe(uint8(region), int64(v.mirror.GetChangeTimestamp(region)))
		}
	}
}

// lowerAwaitedTimestamps lowers each element of awaited, or sets one that is zero, to a timestamp of required that the view lacks.
func (v *indexView) lowerAwaitedTimestamps(awaited *[topology.MaxRegionCount]hlc.Timestamp, required *requirement) {
	for region := range topology.RegionID(len(v.layout)) {
		timestamp := hlc.Timestamp(required.token[region])
		if required.regions.Contains(region) && !v.statuses[region].HasReached(timestamp) && (awaited[region] == 0 || timestamp < awaited[region]) {
			awaited[region] = timestamp
		}
	}
}

// getWaitDeadline returns the latest time until which a required region may reach the token, or zero, for a query that has waited since startedAt.
func (v *indexView) getWaitDeadline(required *requirement, startedAt time.Time) (deadline time.Time) {
	for region := range topology.RegionID(len(v.layout)) {
		if candidate := v.statuses[region].GetWaitDeadline(hlc.Timestamp(required.token[region]), startedAt); required.regions.Contains(region) && candidate.After(deadline) {
			deadline = candidate
		}
	}
	return deadline
}
