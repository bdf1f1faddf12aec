package derived

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/index/leaderboard"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// rankingLifetime is how long queries share one merge of the summaries.
	rankingLifetime = 500 * time.Millisecond
	// rankingPollInterval replaces it for a query that waits for its token.
	rankingPollInterval = 50 * time.Millisecond
	// maxRankingWait covers the next round of summaries, and their way through the feeds.
	maxRankingWait = summaryInterval + maxTokenWait
	// staleRankingAge is the age at which a reachable region's entries are marked stale.
	staleRankingAge = 5 * time.Second
)

type regionRankings struct {
	rankings leaderboard.Rankings
	// asOf is the timestamp of the region's oldest summary, or zero if one is missing.
	asOf hlc.Timestamp
	// newestAsOf is the timestamp of its newest summary.
	newestAsOf hlc.Timestamp
	// latest is the merge of the latest summaries, and latestAsOf the timestamp of the newest of them.
	// While that merge is incomplete, or its round still arrives, the other fields are of an earlier one.
	latest     leaderboard.Rankings
	latestAsOf hlc.Timestamp
}

// isApproaching reports whether the rankings lack timestamp, and a wait can help. It cannot if the
// node has received timestamp, but some shard has missed two rounds, as those of a lost cell do.
func (r *regionRankings) isApproaching(timestamp hlc.Timestamp) bool {
	return r.asOf < timestamp && (r.latestAsOf < timestamp || r.latestAsOf <= r.asOf.Add(summaryInterval))
}

// entriesKey has all that the entries of a response depend on, within one worldRankings.
type entriesKey struct {
	board leaderboard.Board
	// regions has the queried one, or is empty for the world.
	regions, staleRegions topology.RegionSet
}

// worldRankings is immutable, except for its cache.
type worldRankings struct {
	// builtEntries has a []*sunreachv1.LeaderboardEntry for each entriesKey. Responses share them.
	builtEntries sync.Map
	mergedAt     time.Time
	regions      []regionRankings
	global       leaderboard.Rankings
}

type rankingCache struct {
	mutex  sync.Mutex
	latest *worldRankings
}

func (s *Service) getRankings(maxAge time.Duration) *worldRankings {
	s.rankings.mutex.Lock()
	defer s.rankings.mutex.Unlock()
	now := time.Now()
	if latest := s.rankings.latest; latest != nil && now.Sub(latest.mergedAt) < maxAge && len(latest.regions) == len(s.getLayout()) {
		return latest
	}
	world := &worldRankings{mergedAt: now}
	var parts []leaderboard.Rankings
	for region := range topology.RegionID(len(s.getLayout())) {
		var previous regionRankings
		if s.rankings.latest != nil && int(region) < len(s.rankings.latest.regions) {
			previous = s.rankings.latest.regions[region]
		}
		world.regions = append(world.regions, s.mergeRegion(region, previous))
		parts = append(parts, world.regions[region].rankings)
	}
	world.global = leaderboard.Merge(parts)
	s.rankings.latest = world
	return world
}

func (s *Service) mergeRegion(region topology.RegionID, previous regionRankings) regionRankings {
	asOf, newestAsOf := hlc.Timestamp(math.MaxInt64), hlc.Timestamp(0)
	var parts []leaderboard.Rankings
	for _, summary := range s.mirror.ListSummaries(region) {
		rankings, err := leaderboard.DecodeSummary(summary.Data, region)
		if err != nil {
			s.logger.Error("discarded a malformed leaderboard summary", "shard", summary.Shard, "error", err)
			asOf = 0
			continue
		}
		parts, asOf, newestAsOf = append(parts, rankings), min(asOf, summary.Timestamp), max(newestAsOf, summary.Timestamp)
	}
	merged := leaderboard.Merge(parts)
	// A mix of two rounds would have the newer one's token, so the next query would wait for the slowest shard.
	isRoundArriving := previous.asOf == asOf && previous.newestAsOf == asOf && newestAsOf == asOf.Add(summaryInterval)
	if !merged.IsComplete() || isRoundArriving {
		previous.latest, previous.latestAsOf = merged, newestAsOf
		return previous
	}
	return regionRankings{merged, asOf, newestAsOf, merged, newestAsOf}
}

// encodeFloors returns the leaderboard floors of the node's region, from the local summaries.
func (s *Service) encodeFloors() []byte {
	return s.getRankings(rankingLifetime).regions[s.role.Load().region].latest.EncodeFloors()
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

// waitForRankings waits until the rankings reach the token of query in every
// region that is neither stale nor has a stalled shard, or for maxRankingWait.
func (s *Service) waitForRankings(ctx context.Context, query *protocol.LeaderboardQuery) *worldRankings {
	deadline := time.Now().Add(maxRankingWait)
	for world := s.getRankings(rankingLifetime); ; world = s.getRankings(rankingPollInterval) {
		now, isBehind := time.Now(), false
		awaited := query.Regions &^ s.getStaleRegions(s.mirror, now)
		for region, regional := range world.regions {
			isBehind = isBehind || awaited.Contains(topology.RegionID(region)) && regional.isApproaching(hlc.Timestamp(query.Token[region]))
		}
		if !isBehind || now.After(deadline) || ctx.Err() != nil {
			return world
		}
		time.Sleep(rankingPollInterval - now.Sub(world.mergedAt))
	}
}

// readLeaderboard answers a leaderboard query from the shards' latest summaries.
func (s *Service) readLeaderboard(ctx context.Context, request *sunreachv1.GetLeaderboardRequest) *sunreachv1.ReadResponse {
	translator := s.newTranslator()
	query, failure := translator.TranslateLeaderboardQuery(request)
	if failure != nil {
		return s.buildValidationFailure(failure, translator.Layout)
	}
	world := s.waitForRankings(ctx, &query)
	now := time.Now()
	staleRegions := s.getStaleRegions(s.mirror, now)
	board, entries, key := &sunreachv1.Leaderboard{}, world.global[query.Board], entriesKey{board: query.Board}
	for index, regional := range world.regions {
		region := topology.RegionID(index)
		if !query.Regions.Contains(region) {
			continue
		}
		if request.GetRegion() != "" {
			entries, key.regions = regional.rankings[query.Board], query.Regions
		}
		if s.backend.GetCellTime().Sub(regional.asOf.Time()) > staleRankingAge || int64(regional.asOf) < query.Token[region] {
			staleRegions = staleRegions.With(region)
		}
		query.Token.Observe(uint8(region), int64(regional.newestAsOf))
		board.Regions = append(board.Regions, &sunreachv1.LeaderboardRegion{
			Region: s.getLayout()[region].Name, AsOf: int64(regional.asOf), Stale: staleRegions.Contains(region),
		})
	}
	board.ConsistencyToken, key.staleRegions = query.Token.String(), staleRegions
	cached, exists := world.builtEntries.Load(key)
	if !exists {
		cached = s.buildEntries(entries, staleRegions)
		world.builtEntries.Store(key, cached)
	}
	built := cached.([]*sunreachv1.LeaderboardEntry)
	board.Entries = slices.Clip(built[:min(len(built), query.Limit)])
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Leaderboard{Leaderboard: board}}
}

func (s *Service) buildEntries(entries []leaderboard.Entry, staleRegions topology.RegionSet) []*sunreachv1.LeaderboardEntry {
	built := make([]*sunreachv1.LeaderboardEntry, min(len(entries), leaderboard.MaxEntryCount))
	for index, entry := range entries[:len(built)] {
		built[index] = &sunreachv1.LeaderboardEntry{
			Rank: uint32(index + 1), Player: s.getLayout().FormatPlayer(entry.Player), Score: entry.Score, Stale: staleRegions.Contains(entry.Player.Region),
		}
	}
	return built
}
