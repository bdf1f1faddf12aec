package derived

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// regionPollInterval is how long the Service may take to notice an added region.
const regionPollInterval = 100 * time.Millisecond

// followRegions subscribes to each added region at once. Queries cover it only once its feed is loaded, or has been
// missing for silenceThreshold while it serves. So they are neither partial nor slow while its nodes have yet to start.
func (s *Service) followRegions(ctx context.Context, config feed.Config) {
	var joinedAt time.Time
	runPeriodically(ctx, regionPollInterval, func(now time.Time) {
		world, next := config.GetWorld(), topology.RegionID(len(s.getLayout()))
		if len(world.Regions) > len(s.mirror.GetLayout()) {
			s.mirror.ExtendLayout(world.Regions)
		}
		if int(next) >= len(world.Regions) {
			return
		}
		if joinedAt.IsZero() && s.hasJoined(ctx, world, config.Node, next) {
			joinedAt = now
		}
		if !s.role.Load().isIndexNode || s.mirror.GetStatus(next).Watermark != 0 || !joinedAt.IsZero() && now.Sub(joinedAt) > silenceThreshold {
			joinedAt = time.Time{}
			s.layout.Store(new(world.Regions[:next+1]))
		}
	})
}

// hasJoined reports whether a local replica knows that region serves. A node without a replica assumes it.
func (s *Service) hasJoined(ctx context.Context, world *topology.World, node topology.NodeID, region topology.RegionID) bool {
	hasJoined := true
	if _, cell := world.FindNode(node); cell != nil && len(cell.Shards) > 0 {
		// An error leaves hasJoined set.
		_ = s.backend.InspectShard(ctx, cell.Shards[0], func(state *economy.State, _ uint64) { hasJoined = len(state.GetJoinedLayout()) > int(region) })
	}
	return hasJoined
}
