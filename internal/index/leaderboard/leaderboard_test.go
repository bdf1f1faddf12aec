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
		// After a collapse the floor is too high for one round of summaries.
		for range 1 + min(1, round%10/5) {
			floors, err := DecodeSummary(merge().EncodeFloors(), 0)
			if err != nil {
				t.Fatal(err)
			}
			for _, shard := range shards {
				summary, isComplete := shard.tracker.EncodeSummary(floors)
				if shard.published, err = DecodeSummary(summary, 0); err != nil || !isComplete {
					t.Fatalf("round %d: is_complete=%v err=%v", round, isComplete, err)
				}
			}
		}
		slices.SortFunc(expected, compareEntries)
		if actual := merge()[goldBoard]; !slices.Equal(actual[:MaxEntryCount], expected[:MaxEntryCount]) {
			t.Fatalf("round %d: leaderboard = %v, expected %v", round, actual[:MaxEntryCount], expected[:MaxEntryCount])
		}
	}
	if rescanCount == 0 {
		t.Error("no round needed a rescan")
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
	if _, isComplete := shard.tracker.EncodeSummary(nil); isComplete {
		t.Error("EncodeSummary reported a complete summary after every candidate fell below the threshold")
	}
}

func FuzzDecodeSummary(f *testing.F) {
	var tracker Tracker
	tracker.Update(goldBoard, Entry{Score: 5}, 0)
	summary, _ := tracker.EncodeSummary(nil)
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
