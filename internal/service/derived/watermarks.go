package derived

import (
	"context"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// GetWatermarks implements history.Index. For a shard that the node has not
// loaded, it returns an index node's least watermark of the shard's region.
func (s *Service) GetWatermarks(ctx context.Context, shards []topology.ShardID) map[topology.ShardID]hlc.Timestamp {
	found := map[topology.ShardID]hlc.Timestamp{}
	for _, shard := range shards {
		if !s.isFollowed(shard) {
			continue
		}
		if watermark := s.mirror.GetStatus(shard.Region()).Watermarks[shard.Index()]; watermark != 0 {
			found[shard] = watermark
		}
	}
	if len(found) == len(shards) {
		return found
	}
	// A complete index is preferred, because a peer that has just started answers too.
	for _, method := range []string{methodReadComplete, methodReadPartial} {
		if response := s.role.Load().relayQuery(ctx, peerProbe, method); response.GetListingPage() != nil {
			addRegionWatermarks(found, shards, response.GetListingPage())
			break
		}
	}
	return found
}

// isFollowed reports whether the mirror's watermark of shard advances. The mirror
// gets an added region late, and keeps the last watermark of a shard that the node no longer follows.
func (s *Service) isFollowed(shard topology.ShardID) bool {
	role := s.role.Load()
	return s.getLayout().HasShard(shard) && (role.isIndexNode || slices.Contains(role.cellShards, shard))
}

func addRegionWatermarks(found map[topology.ShardID]hlc.Timestamp, shards []topology.ShardID, page *sunreachv1.ListingPage) {
	var regions watermarks
	copy(regions[:], page.GetWatermarks())
	for _, shard := range shards {
		if found[shard] == 0 && regions[shard.Region()] != 0 {
			found[shard] = hlc.Timestamp(regions[shard.Region()])
		}
	}
}
