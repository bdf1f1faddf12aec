package derived

import (
	"context"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/feed"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// regionPollInterval is how long the Service may take to notice an added region.
const regionPollInterval = 100 * time.Millisecond

func (s *Service) getLayout() topology.Layout { return s.mirror.GetLayout() }

var errRegionNotFollowed = protocol.NewErrorf(command.CodeUnavailable, "the request names a region, or an ID of a region, that is not in this node's index, which has yet to follow an added region")

// buildValidationFailure answers a query that has failed its validation against used. The server confirms
// only the node's layout, so an unknown region is not final while used is behind that.
func (s *Service) buildValidationFailure(failure *protocol.Error, used topology.Layout) *sunreachv1.ReadResponse {
	if failure.HasCause(topology.ErrUnknownRegion) && len(used) < len(s.backend.GetWorld().Regions) {
		failure = errRegionNotFollowed
	}
	return buildFailure(failure)
}

// getUnstartedRegions returns the added regions that a query leaves out unless it names them, or its token does.
// So queries are neither partial nor slow while the nodes of such a region have yet to start.
func (s *Service) getUnstartedRegions() topology.RegionSet {
	return topology.RegionSet(s.unstartedRegions.Load())
}

// followRegions subscribes to each added region. The last one counts as unstarted until its
// feed is loaded, or until it has served for silenceThreshold. An earlier one has joined before it was added.
func (s *Service) followRegions(ctx context.Context, config feed.Config) {
	var unjoinedAt time.Time
	startedRegionCount := len(s.getLayout().GetInitial())
	runPeriodically(ctx, regionPollInterval, func(now time.Time) {
		world := config.GetWorld()
		if len(world.Regions) == startedRegionCount {
			return
		}
		last, isNew := topology.RegionID(len(world.Regions)-1), len(world.Regions) > len(s.getLayout())
		hasJoined, isKnown := s.checkJoin(ctx, world, config.Node, last)
		if isKnown && !hasJoined {
			unjoinedAt = now
		}
		isLoaded := !isNew && s.mirror.GetStatus(last).Watermark != 0
		var unstarted topology.RegionSet
		if !isLoaded && now.Sub(unjoinedAt) < silenceThreshold {
			unstarted = unstarted.With(last)
		} else if isLoaded || hasJoined {
			startedRegionCount = len(world.Regions)
		}
		if s.unstartedRegions.Store(uint32(unstarted)); isNew {
			s.mirror.ExtendLayout(world.Regions)
		}
	})
}

// checkJoin reports whether a local replica knows that region serves. isKnown is false without such a replica.
func (s *Service) checkJoin(ctx context.Context, world *topology.World, node topology.NodeID, region topology.RegionID) (hasJoined, isKnown bool) {
	_, cell := world.FindNode(node)
	if cell == nil || len(cell.Shards) == 0 {
		return false, false
	}
	err := s.backend.InspectShard(ctx, cell.Shards[0], func(state *economy.State, _ uint64) { hasJoined = len(state.GetJoinedLayout()) > int(region) })
	return err == nil && hasJoined, err == nil
}
