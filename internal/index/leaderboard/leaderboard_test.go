package leaderboard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
)

var goldBoard = Board{Currency: 1, Metric: MetricBalance}

type testShard struct {
	firstAccount uint64
	scores       []int64
	tracker      *Tracker
	published    Rankings
}

func (s *testShard) getEntry(index int) Entry {
	return Entry{topology.PlayerID{Account: s.firstAccount + uint64(index)}, s.scores[index]}
}

func (s *testShard) setScore(index int, score int64, trackers ...*Tracker) {
	previous := s.scores[index]
	s.scores[index] = score
	for _, tracker := range trackers {
		tracker.Update(goldBoard, s.getEntry(index), previous)
	}
}

// rescan fills a new Tracker while scores keep changing.
func (s *testShard) rescan(random *rand.Rand) {
	s.tracker = &Tracker{}
	for index := range s.scores {
		s.tracker.Update(goldBoard, s.getEntry(index), 0)
		changed := random.IntN(len(s.scores))
		s.setScore(changed, max(0, s.scores[changed]+random.Int64N(21)-10), s.tracker)
	}
}

func TestMergedSummariesMatchFullSort(t *testing.T) {
	if incompleteCount := checkMergedSummaries(t, 16); incompleteCount > 0 {
		t.Errorf("a region of 16 shards had %d incomplete rankings, expected none", incompleteCount)
	}
	if checkMergedSummaries(t, 400) == 0 {
		t.Error("a region of 400 shards had no incomplete ranking, so the floors left nothing out")
	}
}

// checkMergedSummaries runs three shards of a region of the given size.
func checkMergedSummaries(t *testing.T, regionShardCount int) (incompleteCount int) {
	random := rand.New(rand.NewPCG(3, 4))
	shards := make([]*testShard, 3)
	for index := range shards {
		// Equal starting scores exercise the tie-break at the threshold.
		shards[index] = &testShard{firstAccount: uint64(index) * 10_000, scores: slices.Repeat([]int64{1000}, 5000)}
		shards[index].rescan(random)
	}
	merge := func() Rankings {
		return Merge([]Rankings{shards[0].published, shards[1].published, shards[2].published})
	}
	rescanCount := 0
	for round := range 30 {
		var expected []Entry
		for _, shard := range shards {
			for index, score := range shard.scores {
				switch {
				case round%10 == 5 && score > 900:
					shard.setScore(index, random.Int64N(2)*random.Int64N(900), shard.tracker)
				case random.IntN(20) == 0:
					shard.setScore(index, random.Int64N(1500), shard.tracker)
				}
			}
			if shard.tracker.NeedsRescan() {
				shard.rescan(random)
				rescanCount++
			}
			for index := range shard.scores {
				expected = append(expected, shard.getEntry(index))
			}
		}
		// After a collapse, a large region's floor is too high for one round of summaries.
		for attempt := 0; attempt == 0 || !merge().IsComplete(); attempt++ {
			if incompleteCount += attempt; attempt > 1 {
				t.Fatalf("round %d: the rankings are still incomplete after the floors have followed", round)
			}
			floors, err := DecodeSummary(merge().EncodeFloors(), 0)
			if err != nil {
				t.Fatal(err)
			}
			for _, shard := range shards {
				summary, isComplete := shard.tracker.EncodeSummary(SummaryOptions{Floors: floors, RegionShardCount: regionShardCount})
				if shard.published, err = DecodeSummary(summary, 0); err != nil || !isComplete {
					t.Fatalf("round %d: is_complete=%v err=%v", round, isComplete, err)
				}
			}
		}
		slices.SortFunc(expected, compareEntries)
		if actual := merge()[goldBoard]; !slices.Equal(actual[:min(len(actual), MaxEntryCount)], expected[:MaxEntryCount]) {
			t.Fatalf("round %d: leaderboard = %v, expected %v", round, actual, expected[:MaxEntryCount])
		}
	}
	if rescanCount == 0 {
		t.Error("no round needed a rescan")
	}
	return incompleteCount
}

func TestLeaderboardSurvivesLeadersSpendingEverything(t *testing.T) {
	const playerCount, shardCount = 400, 4
	for _, regionShardCount := range []int{shardCount, 400} {
		shards := make([]*testShard, shardCount)
		publish := func(floors Rankings) Rankings {
			var parts []Rankings
			for _, shard := range shards {
				summary, _ := shard.tracker.EncodeSummary(SummaryOptions{Floors: floors, RegionShardCount: regionShardCount})
				part, _ := DecodeSummary(summary, 0)
				parts = append(parts, part)
			}
			return Merge(parts)
		}
		for index := range shards {
			shards[index] = &testShard{firstAccount: uint64(index) * playerCount, scores: make([]int64, playerCount/shardCount), tracker: &Tracker{}}
		}
		for player := range playerCount {
			shards[player%shardCount].setScore(player/shardCount, int64(1+player), shards[player%shardCount].tracker)
		}
		floors, _ := DecodeSummary(publish(nil).EncodeFloors(), 0)
		for player := playerCount / 2; player < playerCount; player++ {
			shards[player%shardCount].setScore(player/shardCount, 0, shards[player%shardCount].tracker)
		}
		merged := publish(floors)
		if isSmallRegion := regionShardCount == shardCount; merged.IsComplete() != isSmallRegion {
			t.Errorf("%d shards: is_complete=%v with %d entries", regionShardCount, merged.IsComplete(), len(merged[goldBoard]))
		} else if !isSmallRegion {
			floors, _ = DecodeSummary(merged.EncodeFloors(), 0)
			merged = publish(floors)
		}
		if entries := merged[goldBoard]; !merged.IsComplete() || len(entries) < MaxEntryCount || entries[MaxEntryCount-1].Score != playerCount/2-MaxEntryCount+1 {
			t.Errorf("%d shards: leaderboard = %v, expected the scores from 200 down", regionShardCount, entries)
		}
	}
}

func TestRepeatedUpdatesOfCandidatesAreListed(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	shard := &testShard{scores: make([]int64, maxCandidateCount), tracker: &Tracker{}}
	for range 5 {
		for range 20 * maxCandidateCount {
			shard.setScore(random.IntN(len(shard.scores)), random.Int64N(10), shard.tracker)
		}
		var expected []Entry
		for index, score := range shard.scores {
			if score > 0 {
				expected = append(expected, shard.getEntry(index))
			}
		}
		slices.SortFunc(expected, compareEntries)
		if actual := shard.tracker.sets[0].listEntries(lowestEntry); !slices.Equal(actual, expected) {
			t.Fatalf("the tracker lists %d entries that differ from the %d expected", len(actual), len(expected))
		}
	}
}

func TestSummaryIsWithheldWithoutEnoughCandidates(t *testing.T) {
	shard := &testShard{scores: slices.Repeat([]int64{1000}, 3*maxCandidateCount)}
	shard.rescan(rand.New(rand.NewPCG(5, 6)))
	for index := range shard.scores {
		shard.setScore(index, 5, shard.tracker)
	}
	if _, isComplete := shard.tracker.EncodeSummary(SummaryOptions{}); isComplete {
		t.Error("EncodeSummary reported a complete summary after every candidate fell below the threshold")
	}
}

func FuzzDecodeSummary(f *testing.F) {
	var tracker Tracker
	tracker.Update(goldBoard, Entry{Score: 5}, 0)
	summary, _ := tracker.EncodeSummary(SummaryOptions{})
	f.Add(summary)
	f.Fuzz(func(t *testing.T, summary []byte) {
		rankings, _ := DecodeSummary(summary, 0)
		for board, entries := range Merge([]Rankings{rankings}) {
			if !slices.IsSortedFunc(entries, compareEntries) {
				t.Fatalf("board %v is not sorted", board)
			}
		}
	})
}
