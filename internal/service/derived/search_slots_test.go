package derived

import (
	"errors"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// runSlotSearch holds a slot of subject for duration, and returns false if it gets none.
func runSlotSearch(t *testing.T, slots *searchSlots, subject string, duration time.Duration) bool {
	slot := slots.takeSlot(auth.NewContext(t.Context(), &auth.Principal{Claims: auth.Claims{Role: auth.RolePlayer, Subject: subject}}), maxSlotWait)
	if slot == nil {
		return false
	}
	defer slots.releaseSlot(slot, time.Now())
	time.Sleep(duration)
	return true
}

func TestOneCallerLeavesASlotToTheOthers(t *testing.T) {
	t.Parallel()
	for _, slotCount := range []int{2, 3, 24} {
		virtualtime.RunTest(t, func(t *testing.T) {
			var slots searchSlots
			slots.initialize(slotCount)
			countAnswered := func(searchCount int, duration time.Duration, getSubject func(index int) string) int {
				var answeredCount atomic.Int32
				var searches sync.WaitGroup
				for index := range searchCount {
					searches.Go(func() {
						if runSlotSearch(t, &slots, getSubject(index), duration) {
							answeredCount.Add(1)
						}
					})
				}
				searches.Wait()
				return int(answeredCount.Load())
			}
			var longSearches sync.WaitGroup
			longSearches.Go(func() {
				if count := countAnswered(3*slotCount, 2*maxSlotWait, func(int) string { return "europe:1" }); count != slotCount {
					t.Errorf("slot_count=%d: one caller ran %d searches at once", slotCount, count)
				}
			})
			time.Sleep(time.Millisecond)
			if count := countAnswered(50, time.Millisecond, func(int) string { return "europe:2" }); count != 50 {
				t.Errorf("slot_count=%d: %d searches of another caller were answered, expected 50", slotCount, count)
			}
			longSearches.Wait()
			if count := countAnswered(3*slotCount, 2*maxSlotWait, strconv.Itoa); count != slotCount {
				t.Errorf("slot_count=%d: different callers ran %d searches at once", slotCount, count)
			}
			if len(slots.taken) != 0 || len(slots.queues) != 0 {
				t.Errorf("slot_count=%d: taken_count=%d queues=%v without a search", slotCount, len(slots.taken), slots.queues)
			}
		})
	}
}

func TestSingleSlotLeavesTheOtherProcessorToWrites(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		var slots searchSlots
		slots.initialize(1)
		var searches sync.WaitGroup
		defer searches.Wait()
		searches.Go(func() { runSlotSearch(t, &slots, "europe:1", 2*maxSlotWait) })
		time.Sleep(time.Millisecond)
		if runSlotSearch(t, &slots, "europe:2", 0) {
			t.Error("two searches have run at once with slot_count=1")
		}
	})
}

func TestTwoCallersLeaveASlotToTheOthers(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		var slots searchSlots
		slots.initialize(3)
		var searches sync.WaitGroup
		defer searches.Wait()
		for index := range 8 {
			searches.Go(func() { runSlotSearch(t, &slots, strconv.Itoa(index%2), 2*maxSlotWait) })
		}
		time.Sleep(time.Millisecond)
		var failure error
		if !runSlotSearch(t, &slots, "europe:1", 0) {
			failure = errors.New("a third caller's search is refused")
		}
		expectedfailure.Require(t, "fixes18e-2", failure)
	})
}

func TestCallersTakeTurnsAtTheSearchSlots(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const searchDuration = 100 * time.Millisecond
		var slots searchSlots
		slots.initialize(1)
		runSearch := func(subject string) bool { return runSlotSearch(t, &slots, subject, searchDuration) }
		var searches sync.WaitGroup
		for range 16 {
			searches.Go(func() { runSearch("europe:1") })
		}
		time.Sleep(time.Millisecond)
		if startedAt := time.Now(); !runSearch("europe:2") || time.Since(startedAt) > 3*searchDuration {
			t.Errorf("the other caller's search ended after %v, expected it to wait for at most two searches of %v", time.Since(startedAt), searchDuration)
		}
		if searches.Wait(); len(slots.queues) != 0 {
			t.Errorf("queues=%v without a waiting search", slots.queues)
		}
	})
}

func TestContendedSearchesYieldTheirProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var slots searchSlots
	slots.initialize(1)
	slots.waitingCount.Store(1)
	var hasRun atomic.Bool
	go hasRun.Store(true)
	// Any one yield may resume at once.
	for range 1000 {
		slot := slots.takeSlot(t.Context(), maxSlotWait)
		slots.usedTime.Store(0)
		if slots.releaseSlot(slot, time.Now().Add(-contendedYieldInterval)); hasRun.Load() {
			return
		}
	}
	t.Error("a runnable goroutine has not run during 1,000 stages")
}

func TestCostlySearchesHaveShortStages(t *testing.T) {
	cheap, costly := &rpc.Call{Charge: rpc.Charge{Amount: 4}}, &rpc.Call{Charge: rpc.Charge{Amount: 600}}
	var sizes []int
	for stage := range splitStages(slices.Concat(slices.Repeat([]*rpc.Call{cheap}, 70), slices.Repeat([]*rpc.Call{costly}, 5))) {
		sizes = append(sizes, len(stage))
	}
	if expected := []int{64, 7, 1, 1, 1, 1}; !slices.Equal(sizes, expected) {
		t.Errorf("sizes=%v, expected %v", sizes, expected)
	}
}
