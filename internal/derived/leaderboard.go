package derived

import (
	"context"
	"math"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/leaderboard"
	"github.com/sulvane/sunreach/internal/topology"
)

const (
	// rankingLifetime is how long queries share one merge of the summaries.
	rankingLifetime = 500 * time.Millisecond
	// staleRankingAge is the age at which a reachable region's entries are marked stale.
	staleRankingAge = 5 * time.Second
)

type regionRankings struct {
	rankings leaderboard.Rankings
	// asOf is the timestamp of the region's oldest summary, or zero if one is missing.
	asOf hlc.Timestamp
}

// worldRankings is immutable.
type worldRankings struct {
	mergedAt time.Time
	regions  []regionRankings
	global   leaderboard.Rankings
}

type rankingCache struct {
	mutex  sync.Mutex
	latest *worldRankings
}

func (s *Service) getRankings(now time.Time) *worldRankings {
	s.rankings.mutex.Lock()
	defer s.rankings.mutex.Unlock()
	if latest := s.rankings.latest; latest != nil && now.Sub(latest.mergedAt) < rankingLifetime {
		return latest
	}
	world := &worldRankings{mergedAt: now}
	var parts []leaderboard.Rankings
	for region := range topology.RegionID(len(s.layout)) {
		world.regions = append(world.regions, s.mergeRegion(region))
		parts = append(parts, world.regions[region].rankings)
	}
	world.global = leaderboard.Merge(parts)
	s.rankings.latest = world
	return world
}

func (s *Service) mergeRegion(region topology.RegionID) regionRankings {
	asOf := hlc.Timestamp(math.MaxInt64)
	var parts []leaderboard.Rankings
	for _, summary := range s.mirror.ListSummaries(region) {
		rankings, err := leaderboard.DecodeSummary(summary.Data, region)
		if err != nil {
			s.logger.Error("discarded a malformed leaderboard summary", "shard", summary.Shard, "error", err)
			asOf = 0
			continue
		}
		parts, asOf = append(parts, rankings), min(asOf, summary.Timestamp)
	}
	return regionRankings{leaderboard.Merge(parts), asOf}
}

// encodeFloors returns the leaderboard floors of the node's region, from the local summaries.
func (s *Service) encodeFloors() []byte {
	return s.getRankings(time.Now()).regions[s.role.Load().region].rankings.EncodeFloors()
}

// getFloors returns the leaderboard floors of the node's region. After a failure
// it returns none, which only makes the summaries longer.
func (s *Service) getFloors(ctx context.Context) leaderboard.Rankings {
	current := s.role.Load()
	var encoded []byte
	if current.isIndexNode {
		encoded = s.encodeFloors()
	} else {
		encoded = current.fetchFloors(ctx)
	}
	floors, err := leaderboard.DecodeSummary(encoded, current.region)
	if err != nil {
		return nil
	}
	return floors
}

// readLeaderboard answers a leaderboard query from the shards' latest summaries.
func (s *Service) readLeaderboard(request *sunreachv1.GetLeaderboardRequest) *sunreachv1.ReadResponse {
	query, failure := s.newTranslator().TranslateLeaderboardQuery(request)
	if failure != nil {
		return buildFailure(failure)
	}
	now := time.Now()
	world, staleRegions := s.getRankings(now), s.getStaleRegions(now)
	board, entries := &sunreachv1.Leaderboard{}, world.global[query.Board]
	for index, regional := range world.regions {
		region := topology.RegionID(index)
		if !query.Regions.Contains(region) {
			continue
		}
		if request.GetRegion() != "" {
			entries = regional.rankings[query.Board]
		}
		if now.Sub(regional.asOf.Time()) > staleRankingAge {
			staleRegions = staleRegions.With(region)
		}
		board.Regions = append(board.Regions, &sunreachv1.LeaderboardRegion{
			Region: s.layout[region].Name, AsOf: int64(regional.asOf), Stale: staleRegions.Contains(region),
		})
	}
	for index, entry := range entries[:min(len(entries), query.Limit)] {
		board.Entries = append(board.Entries, &sunreachv1.LeaderboardEntry{
			Rank: uint32(index + 1), Player: s.layout.FormatPlayer(entry.Player), Score: entry.Score,
			Stale: staleRegions.Contains(entry.Player.Region),
		})
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Leaderboard{Leaderboard: board}}
}
