package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

var testLimits = Limits{MaxDelay: 50 * time.Millisecond, MaxKeyLength: 2000, MaxLength: 8000}

type testRequest struct {
	key        uint64
	sequence   int
	enqueuedAt time.Duration
}

func TestHotKeysAreShedWhileOtherKeysAreAdmittedAtOnce(t *testing.T) {
	const hotKeyCount, budget, cycleCount = 6, 500, 300
	var now time.Duration
	shedCount, admittedCount, enqueuedCount := 0, 0, 0
	queue := NewQueue(testLimits, func(request testRequest) {
		shedCount++
		if request.key >= hotKeyCount {
			t.Fatalf("cold key=%d was shed", request.key)
		}
	})
	lastSequences := map[uint64]int{}
	for cycle := range cycleCount {
		now += time.Millisecond
		for index := range 3000 {
			key := uint64(index % hotKeyCount)
			if index%30 == 29 {
				key = uint64(1000 + cycle*3000 + index)
			}
			enqueuedCount++
			queue.Enqueue(testRequest{key, enqueuedCount, now}, key, 1, now)
		}
		queue.Dequeue(budget, now, func(request testRequest) {
			admittedCount++
			if request.key >= hotKeyCount && request.enqueuedAt != now {
				t.Fatalf("cold key=%d waited %v", request.key, now-request.enqueuedAt)
			}
			if now-request.enqueuedAt > testLimits.MaxDelay {
				t.Fatalf("key=%d was admitted after %v", request.key, now-request.enqueuedAt)
			}
			if request.sequence < lastSequences[request.key] {
				t.Fatalf("key=%d was reordered", request.key)
			}
			lastSequences[request.key] = request.sequence
		})
		if queue.Len() > testLimits.MaxLength {
			t.Fatalf("Len()=%d exceeds MaxLength", queue.Len())
		}
	}
	if admittedCount < budget*cycleCount {
		t.Errorf("admitted_count=%d, expected the whole budget of %d", admittedCount, budget*cycleCount)
	}
	drainedCount := 0
	queue.Drain(func(testRequest) { drainedCount++ })
	if total := shedCount + admittedCount + drainedCount; total != enqueuedCount || queue.Len() != 0 {
		t.Errorf("%d of %d requests left the queue, Len()=%d", total, enqueuedCount, queue.Len())
	}
}

func TestKeysShareTheBudgetByCost(t *testing.T) {
	queue := NewQueue(testLimits, func(uint64) { t.Fatal("a request was shed") })
	for range 1000 {
		queue.Enqueue(1, 1, 1, 0)
		queue.Enqueue(2, 2, 8, 0)
	}
	admittedCounts := map[uint64]int{}
	queue.Dequeue(640, 0, func(key uint64) { admittedCounts[key]++ })
	if admittedCounts[1] != 320 || admittedCounts[2] != 40 {
		t.Errorf("admitted counts=%v, expected 320 of cost 1 and 40 of cost 8", admittedCounts)
	}
}

func TestHotKeyTrackerReportsOnlyFrequentKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	tracker := HotKeyTracker[uint64]{Window: time.Second}
	for index := range 60_000 {
		key := uint64(7)
		if random.IntN(3) == 0 {
			key = random.Uint64()
		}
		tracker.Observe(key, time.Duration(index)*time.Second/60_000)
	}
	hotKeys := tracker.ListHotKeys(time.Second)
	if len(hotKeys) != 1 || hotKeys[0].Key != 7 || hotKeys[0].RequestsPerSecond < 36_000 || hotKeys[0].RequestsPerSecond > 44_000 {
		t.Errorf("hot keys=%v, expected key 7 at about 40,000 requests/s", hotKeys)
	}
	if hotKeys := tracker.ListHotKeys(3 * time.Second); len(hotKeys) != 0 {
		t.Errorf("hot keys=%v after an idle window, expected none", hotKeys)
	}
}

func TestCostlyRequestsOfManyKeysDelayNoCheaperOnes(t *testing.T) {
	const budget, cycleCount, jobKeyCount = 2048, 100, 200
	for _, costs := range []struct{ job, bystander int }{{20, 1}, {250, 1}, {1000, 1}, {5000, 1}, {1000, 40}} {
		for _, startsWithCheapRequest := range []bool{false, true} {
			queue := NewQueue(testLimits, func(cost int) {
				if cost != costs.job {
					t.Fatalf("costs=%+v: a request with cost=%d was shed", costs, cost)
				}
			})
			key := uint64(0)
			for cycle := range cycleCount {
				now, bystanderCount, jobCount := time.Duration(cycle)*time.Millisecond, 0, 0
				for range jobKeyCount {
					if key++; startsWithCheapRequest {
						queue.Enqueue(2, key, 2, now)
					}
					queue.Enqueue(costs.job, key, costs.job, now)
				}
				key++
				queue.Enqueue(costs.bystander, key, costs.bystander, now)
				queue.Dequeue(budget, now, func(cost int) {
					switch cost {
					case costs.bystander:
						bystanderCount++
					case costs.job:
						jobCount++
					}
				})
				if bystanderCount != 1 || jobCount == 0 || jobCount > budget/costs.job+1 {
					t.Fatalf("costs=%+v cycle=%d: bystanderCount=%d and jobCount=%d, expected 1 and 1 to %d", costs, cycle, bystanderCount, jobCount, budget/costs.job+1)
				}
			}
		}
	}
}

func TestCheapRequestsDoNotStarveCostlyOnes(t *testing.T) {
	queue, costs := NewQueue(testLimits, func(int) { t.Fatal("a request was shed") }), []int{1, 60, 250, 3000}
	for key := range 4000 {
		cost := 1
		if key >= 3900 {
			cost = costs[key%len(costs)]
		}
		queue.Enqueue(cost, uint64(key), cost, 0)
	}
	admittedCounts := map[int]int{}
	queue.Dequeue(1024, 0, func(cost int) { admittedCounts[cost]++ })
	for _, cost := range costs {
		if admittedCounts[cost] == 0 || admittedCounts[1] < 512 {
			t.Fatalf("admitted counts=%v, expected each of costs=%v, and at least 512 of cost 1", admittedCounts, costs)
		}
	}
}
