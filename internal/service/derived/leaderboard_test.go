package derived

import (
	"log/slog"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/index/leaderboard"
	"github.com/sulvane/sunreach/internal/service/feed"
)

func TestIncompleteSummariesKeepPreviousLeaderboard(t *testing.T) {
	const playerCount = 400
	service := New(topology.Layout{{Name: "europe", ShardCount: 1}}, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler))
	service.role.Store(&role{isIndexNode: true})
	var tracker leaderboard.Tracker
	setScore := func(account, score, previous int64) {
		tracker.Update(leaderboard.Board{Currency: 1}, leaderboard.Entry{Player: topology.PlayerID{Account: uint64(account)}, Score: score}, previous)
	}
	startedAt := hlc.FromTime(time.Now())
	checkRound := func(round, expectedRound uint64, expectedTopScore int64) {
		t.Helper()
		// The shard is as sparing as one of a large region.
		summary, _ := tracker.EncodeSummary(leaderboard.SummaryOptions{Floors: service.getFloors(t.Context()), RegionShardCount: 400})
		position := feed.Position{Index: round, Timestamp: startedAt + hlc.Timestamp(round)}
		if err := service.mirror.Receive(feed.Update{Kind: feed.KindSummary, Position: position, Data: summary}); err != nil {
			t.Fatal(err)
		}
		service.getRankings(0)
		board := service.readLeaderboard(t.Context(), &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: "gold"}).GetLeaderboard()
		if len(board.GetEntries()) != leaderboard.MaxEntryCount || board.GetEntries()[0].GetScore() != expectedTopScore ||
			board.GetRegions()[0].GetAsOf() != int64(startedAt)+int64(expectedRound) {
			t.Fatalf("round %d: leaderboard = %v, expected that of round %d, led by %d", round, board, expectedRound, expectedTopScore)
		}
	}
	for account := range int64(playerCount) {
		setScore(account, 1+account, 0)
	}
	checkRound(1, 1, playerCount)
	for account := int64(playerCount / 2); account < playerCount; account++ {
		setScore(account, 0, 1+account)
	}
	checkRound(2, 1, playerCount)
	checkRound(3, 3, playerCount/2)
}

func TestLeaderboardTokenDoesNotWaitForStalledShard(t *testing.T) {
	service := New(topology.Layout{{Name: "europe", ShardCount: 2}}, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler))
	firstRound := getSummaryRound(hlc.FromTime(time.Now()))
	getRound := func(round int) hlc.Timestamp { return firstRound.Add(time.Duration(round) * summaryInterval) }
	publishSummary := func(shard topology.ShardID, round int) regionRankings {
		t.Helper()
		summary, _ := new(leaderboard.Tracker).EncodeSummary(leaderboard.SummaryOptions{RegionShardCount: 2})
		position := feed.Position{Index: uint64(1 + round), Timestamp: getRound(round)}
		if err := service.mirror.Receive(feed.Update{Kind: feed.KindSummary, Shard: shard, Position: position, Data: summary}); err != nil {
			t.Fatal(err)
		}
		return service.getRankings(0).regions[0]
	}
	publishSummary(0, 0)
	publishSummary(1, 0)
	// Shard 1 stalls.
	for round := 1; round <= 3; round++ {
		regional := publishSummary(0, round)
		if regional.isApproaching(regional.newestAsOf) {
			t.Errorf("round %d: a query waits for the token of the node's own response", round)
		}
		if !regional.isApproaching(getRound(round + 1)) {
			t.Errorf("round %d: a query does not wait for a round that only another node has", round)
		}
		if isAwaited := regional.isApproaching(getRound(round)); isAwaited != (round == 1) {
			t.Errorf("round %d: is_awaited=%t, expected a wait only in the first round that shard 1 lacks", round, isAwaited)
		}
	}
	if regional := publishSummary(1, 3); regional.asOf != getRound(3) {
		t.Errorf("as_of=%d after shard 1 has resumed, expected %d", regional.asOf, getRound(3))
	}
}
