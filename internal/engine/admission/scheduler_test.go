package admission

import (
	"fmt"
	"testing"
	"time"
)

func TestServeChargesWhatARequestUsed(t *testing.T) {
	const budget, heavyKey, heavyCost = 100, 0, 50
	queue := NewQueue(testLimits, func(key uint64) { t.Fatalf("key=%d was shed", key) })
	for range 200 {
		queue.Enqueue(heavyKey, heavyKey, 1, 0)
	}
	for range 1500 {
		queue.Enqueue(1, 1, 1, 0)
	}
	var costs [2]int
	for range 20 {
		before := costs[0] + costs[1]
		queue.Serve(budget, 0, func(key uint64) int {
			cost := []int{heavyCost, 1}[key]
			costs[key] += cost
			return cost
		})
		if used := costs[0] + costs[1] - before; used < budget || used >= budget+heavyCost+quantum {
			t.Fatalf("a call used cost=%d, expected budget=%d and at most one turn more", used, budget)
		}
	}
	if difference := costs[0] - costs[1]; difference < -2*budget || difference > 2*budget {
		t.Errorf("the keys used costs=%v, expected about equal ones", costs)
	}
}

// testScheduler names each request after its key.
type testScheduler struct {
	*Scheduler[uint64]
	started, shed []uint64
}

func newTestScheduler(keys ...uint64) *testScheduler {
	s := new(testScheduler)
	s.Scheduler = NewScheduler(testLimits, Concurrency{MaxCount: 3, MaxKeyCount: 2},
		func(_, key uint64) { s.started = append(s.started, key) }, func(key uint64) { s.shed = append(s.shed, key) })
	for _, key := range keys {
		s.Enqueue(key, key, 0)
	}
	return s
}

func (s *testScheduler) finishAll(t *testing.T, now time.Duration, expected string) {
	t.Helper()
	for index := 0; index < len(s.started); index++ {
		s.Finish(s.started[index], now)
	}
	if actual := fmt.Sprint(s.started, s.shed); actual != expected || len(s.keys)+s.waitingCount+s.runningCount+s.ready.Len() != 0 {
		t.Errorf("started and shed = %s with %d keys left, expected %s with none", actual, len(s.keys), expected)
	}
}

func TestSchedulerGivesKeysTurns(t *testing.T) {
	s := newTestScheduler(1, 1, 1, 1, 1, 2, 3, 3)
	if actual := fmt.Sprint(s.started); actual != "[1 1 2]" {
		t.Errorf("started = %s, expected two of the first key and three in all", actual)
	}
	s.finishAll(t, 0, "[1 1 2 3 1 3 1 1] []")
}

func TestSchedulerShedsOldAndExcessRequests(t *testing.T) {
	newTestScheduler(1, 1, 1, 2, 3).finishAll(t, testLimits.MaxDelay+1, "[1 1 2] [3 1]")
	s := newTestScheduler(make([]uint64, 2+testLimits.MaxKeyLength+5)...)
	if s.Enqueue(1, 1, 0); len(s.shed) != 5 || len(s.started) != 3 {
		t.Errorf("%d requests were shed and %d started, expected 5 and 3", len(s.shed), len(s.started))
	}
}

func TestSchedulerDrainLeavesTheRunningRequests(t *testing.T) {
	s := newTestScheduler(1, 1, 1, 2, 4, 3)
	s.Drain(s.Scheduler.shed)
	s.finishAll(t, 0, "[1 1 2] [1 3 4]")
}
