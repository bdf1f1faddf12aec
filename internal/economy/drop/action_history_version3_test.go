package drop

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// buildHistories returns the history of one shard after each of its actions, and the periods for which the drop was paused.
func buildHistories(random *rand.Rand) (histories []actionHistory, paused market.Periods) {
	var history actionHistory
	timestamp := hlc.Timestamp(1)
	for runIndex := range 2 * (1 + random.IntN(10)) {
		phase, start := []Phase{PhasePaused, PhaseActive}[runIndex%2], timestamp
		for range 1 + random.IntN([]int{2, 40, 300}[random.IntN(3)]) {
			history = history.merge(action{timestamp: timestamp, phase: phase}).markFinal(func(action) bool { return true })
			histories, timestamp = append(histories, history), timestamp+hlc.Timestamp(1+random.IntN(1000))
		}
		if phase == PhasePaused {
			paused = append(paused, market.Period{Start: start, End: timestamp})
		}
	}
	return histories, paused
}

// A shard gets a random subset of the histories in any order, and the last one. Its sync then makes every pause final.
func TestMergesOfRepeatedActionsListExactlyThePausedTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		histories, paused := buildHistories(random)
		received := []actionHistory{histories[len(histories)-1]}
		for range random.IntN(30) {
			received = slices.Insert(received, random.IntN(len(received)+1), histories[random.IntN(len(histories))])
		}
		var history actionHistory
		var listed market.Periods
		for _, other := range received {
			merged := history.merge(other...)
			history, listed = merged, append(listed, merged.listFinalPauses(history)...)
		}
		listed = append(listed, history.markFinal(func(action) bool { return true }).listFinalPauses(history)...)
		if len(history) > maxActionCount {
			t.Fatalf("seed=%d: action_count=%d exceeds %d", seed, len(history), maxActionCount)
		}
		for _, period := range paused {
			if duration := listed.GetUncoveredDuration(period); duration != 0 {
				t.Fatalf("seed=%d: duration=%d of the pause %v is not listed", seed, duration, period)
			}
		}
		for _, period := range listed {
			if duration := paused.GetUncoveredDuration(period); duration != 0 {
				t.Fatalf("seed=%d: duration=%d of the listed period %v was not paused", seed, duration, period)
			}
		}
	}
}

// Another region's pause arrives after the resumption that ends it, which until then repeats an earlier one.
func TestFullHistoryKeepsARecentResumptionThatEndsAConcurrentPause(t *testing.T) {
	t.Parallel()
	var history actionHistory
	for index := range maxActionCount {
		history = history.merge(action{timestamp: hlc.Timestamp(1 + index), phase: []Phase{PhasePaused, PhaseActive}[index%2]})
	}
	history = history.merge(action{timestamp: 1002, phase: PhaseActive}).merge(action{timestamp: 1017, phase: PhasePaused}).merge(action{timestamp: 1018, phase: PhaseActive})
	periods := history.merge(action{timestamp: 1000, phase: PhasePaused}).listPendingPauses()
	expected := market.Periods{{Start: 1000, End: 1002}, {Start: 1017, End: 1018}}
	if actual := periods[len(periods)-2:]; !slices.Equal(actual, expected) {
		t.Errorf("the last pauses are %v, expected %v", actual, expected)
	}
}

func TestRepetitionsOfBothKindsEvictNoneOfFewSeparatePauses(t *testing.T) {
	t.Parallel()
	var history actionHistory
	var timestamp hlc.Timestamp
	addActions := func(phase Phase, count int) {
		for range count {
			timestamp++
			history = history.merge(action{timestamp: timestamp, phase: phase}).markFinal(func(action) bool { return true })
		}
	}
	for index := range 25 {
		addActions(PhasePaused, 1+3*min(1, index/4))
		addActions(PhaseActive, 1)
	}
	addActions(PhaseActive, 16)
	if periods := history.listFinalPauses(nil); len(periods) != 25 {
		t.Errorf("pause_count=%d, expected 25", len(periods))
	}
}
