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
