package leaderboard

import (
	"runtime"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// It measures the allocations of the process, so it is not parallel.
func TestMemoryOfManyBoardsFollowsTheirCandidates(t *testing.T) {
	const boardCount, maxBoardBytes, maxCandidateBytes = 1000, 2 << 10, 200
	for _, playerCount := range []int{1, MaxEntryCount + 1} {
		var tracker Tracker
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for currency := range catalog.AssetID(boardCount) {
			for account := range uint64(playerCount) {
				tracker.Update(Board{Currency: currency}, Entry{topology.PlayerID{Account: account}, int64(currency) + 1}, 0)
			}
		}
		summary, _ := tracker.EncodeSummary(SummaryOptions{})
		runtime.ReadMemStats(&after)
		if boardBytes, limitBytes := int(after.TotalAlloc-before.TotalAlloc)/boardCount, maxBoardBytes+playerCount*maxCandidateBytes; boardBytes > limitBytes {
			t.Errorf("a board with player_count=%d allocated %d bytes, expected at most %d", playerCount, boardBytes, limitBytes)
		}
		last := Board{Currency: boardCount - 1}
		tracker.Update(last, Entry{Score: 2 * boardCount}, boardCount)
		changed, _ := tracker.EncodeSummary(SummaryOptions{})
		for expectedScore, encoded := range map[int64][]byte{boardCount: summary, 2 * boardCount: changed} {
			if rankings, err := DecodeSummary(encoded, 0); err != nil || len(rankings) != boardCount || len(rankings[last]) != playerCount || rankings[last][0].Score != expectedScore {
				t.Errorf("board_count=%d last_board=%v error=%v, expected %d boards and a best score of %d", len(rankings), rankings[last], err, boardCount, expectedScore)
			}
		}
	}
}
