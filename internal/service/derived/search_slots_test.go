package derived

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
)

func TestCallersTakeTurnsAtTheSearchSlots(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const searchDuration = 100 * time.Millisecond
		slots := searchSlots{taken: make(chan struct{}, 1), queues: map[slotCaller]*slotQueue{}}
		runSearch := func(subject string) bool {
			if !slots.takeSlot(auth.NewContext(t.Context(), &auth.Principal{Claims: auth.Claims{Role: auth.RolePlayer, Subject: subject}}), maxSlotWait) {
				return false
			}
			defer slots.releaseSlot(time.Now())
			time.Sleep(searchDuration)
			return true
		}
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
	slots := searchSlots{taken: make(chan struct{}, 1)}
	slots.waitingCount.Store(1)
	var hasRun atomic.Bool
	go hasRun.Store(true)
	// Any one yield may resume at once.
	for range 1000 {
		slots.taken <- struct{}{}
		slots.usedTime.Store(0)
		if slots.releaseSlot(time.Now().Add(-contendedYieldInterval)); hasRun.Load() {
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
