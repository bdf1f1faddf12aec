package scheduler

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const testReadCost = 3

func newTestRead(class Class) *rpc.Call {
	return &rpc.Call{Charge: rpc.Charge{Class: uint8(class), Estimate: testReadCost}}
}

// runReadLoop repeats readCount reads of readDuration each for 3 s. It returns how many started in the last second, and the most that ran at once.
func runReadLoop(class Class, readCount int, readDuration, queueDelay time.Duration) (startedCount, maxRunningCount int) {
	s, runningCount := New(2), 0
	flow, callsByEnd := s.OpenFlow("caller", "client"), map[time.Duration][]*rpc.Call{}
	for now := time.Duration(0); now < 3*time.Second; now += time.Millisecond {
		load, ended := Load{Now: now, QueueDelay: queueDelay}, callsByEnd[now]
		delete(callsByEnd, now)
		s.Finish(flow, ended)
		runningCount, readCount = runningCount-len(ended), readCount+len(ended)
		var result Dispatched
		for ; readCount > 0; readCount-- {
			started, _ := s.Admit(flow, []*rpc.Call{newTestRead(class)}, load)
			result.Started = append(result.Started, started...)
		}
		s.Dispatch(load, &result)
		callsByEnd[now+readDuration], runningCount = result.Started, runningCount+len(result.Started)
		if maxRunningCount = max(maxRunningCount, runningCount); now >= 2*time.Second {
			startedCount += len(result.Started)
		}
	}
	return startedCount, maxRunningCount
}

func TestOnlyRemoteReadsGetSpareCapacity(t *testing.T) {
	const readCount, roundTrip = 10_000, 270 * time.Millisecond
	for _, class := range []Class{ClassRemoteRefresh, ClassRemotePoll} {
		if rate, _ := runReadLoop(class, readCount, roundTrip, 0); rate < 25_000 {
			t.Errorf("class=%d: an idle node starts %d reads per second, expected at least 25000", class, rate)
		}
		if rate, _ := runReadLoop(class, readCount, roundTrip, 2*busyDelay); rate > 3000 {
			t.Errorf("class=%d: a busy node starts %d reads per second, expected at most 3000", class, rate)
		}
	}
	for _, class := range []Class{ClassRefresh, ClassPoll} {
		if _, count := runReadLoop(class, readCount, 40*time.Millisecond, 0); count > 300 {
			t.Errorf("class=%d: %d reads ran at once, expected at most 300", class, count)
		}
	}
}

func TestRefreshStartsBeforeTheWaitingPollsOfItsFlow(t *testing.T) {
	s := New(2)
	flow := s.OpenFlow("caller", "client")
	for range 1000 {
		s.Admit(flow, []*rpc.Call{newTestRead(ClassPoll), newTestRead(ClassRemotePoll)}, Load{})
	}
	for class, expectedCount := range map[Class]int{ClassPoll: 0, ClassRemotePoll: 0, ClassRefresh: 10, ClassRemoteRefresh: 10} {
		var calls []*rpc.Call
		for range 10 {
			calls = append(calls, newTestRead(class))
		}
		if started, _ := s.Admit(flow, calls, Load{}); len(started) != expectedCount {
			t.Errorf("class=%d: %d reads have started, expected %d", class, len(started), expectedCount)
		}
	}
}
