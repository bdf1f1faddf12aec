package server

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/reactor"
)

func TestLeadFollowsTheTimeThatABatchTakes(t *testing.T) {
	t.Parallel()
	const interval, roundCount = 12500 * time.Microsecond, 2000
	for _, transitTime := range []time.Duration{1200 * time.Microsecond, 5 * time.Millisecond} {
		var alignment roundAlignment
		var response sunreachv1.BatchResponse
		var slack time.Duration
		lateCount := 0
		for range roundCount {
			alignment.describeRounds(&response, interval-time.Millisecond, interval)
			if slack = interval - time.Millisecond - time.Duration(response.GetSendDelayUs())*time.Microsecond - transitTime; slack < 0 {
				lateCount++
			}
			alignment.observeArrival((slack+interval)%interval, interval)
		}
		if lateCount > roundCount/40 || slack > leadIncrease {
			t.Errorf("transit_time=%v: late_count=%d slack=%v, expected at most %d and %v", transitTime, lateCount, slack, roundCount/40, leadIncrease)
		}
	}
}

func TestAnswersAreHeldOnlyUntilTheirRoundIsComplete(t *testing.T) {
	t.Parallel()
	newAnswer := func() *rpc.Call { return &rpc.Call{Attempt: rpc.Attempt{HasStages: true}} }
	search, first, second := &rpc.Call{}, []*rpc.Call{newAnswer(), newAnswer()}, []*rpc.Call{newAnswer(), newAnswer()}
	var hold answerHold
	hold.awaitCalls(first, 10, 30)
	hold.awaitCalls(second, 20, 40)
	requireHold := func(name string, call *rpc.Call, now time.Duration, expected bool) {
		t.Helper()
		if isHeld := hold.holdsAnswers([]*rpc.Call{call}, now); isHeld != expected {
			t.Errorf("is_held=%t for %s, expected %t", isHeld, name, expected)
		}
	}
	requireHold("a search before the round", search, 0, true)
	requireHold("a purchase before the round", newAnswer(), 0, false)
	requireHold("the first awaited call", first[0], 15, true)
	requireHold("a purchase during the round", newAnswer(), 15, true)
	requireHold("the last awaited call", first[1], 15, false)
	requireHold("a call of the next round", second[0], 25, true)
	if hold.removeLateMessages(39) || !hold.removeLateMessages(40) {
		t.Error("the second message did not expire at 40")
	}
	requireHold("a late call", second[1], 45, false)
	requireHold("a search without a round", search, 45, false)
}

// leaderBackend has node 1 as the leader of shard 0, and node 2 as that of the others.
type leaderBackend struct {
	Backend
	submitted chan int
}

func (leaderBackend) GetLeader(id topology.ShardID) topology.NodeID {
	return topology.NodeID(1 + min(id, 1))
}

func (b leaderBackend) Submit(calls []*rpc.Call) { b.submitted <- len(calls) }

func TestForwardedCallsLeaveTogetherOneRoundTripBeforeTheRound(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const interval, roundTrip = 12 * time.Millisecond, 3 * time.Millisecond
		backend, roundAt := leaderBackend{submitted: make(chan int, 4)}, time.Now().Add(interval-time.Millisecond)
		s := &Server{config: Config{Node: 1, Backend: backend, Rounds: new(reactor.RoundSchedule)}, getRegion: func() topology.RegionID { return 0 }}
		s.forwarding.handle = s.submitCalls
		s.config.Rounds.Publish(roundAt, interval)
		s.config.Rounds.SetRoundTrip(roundTrip)
		requireSubmission := func(name string, expectedCount int, expectedLead time.Duration) {
			if count, lead := <-backend.submitted, time.Until(roundAt); count != expectedCount || lead != expectedLead {
				t.Errorf("%s: count=%d lead=%v, expected %d and %v", name, count, lead, expectedCount, expectedLead)
			}
		}
		for shard := range topology.ShardID(3) {
			unarySubmitter{s}.Submit([]*rpc.Call{{Shard: shard}})
		}
		requireSubmission("the local call", 1, interval-time.Millisecond)
		requireSubmission("the forwarded calls", 2, minForwardingLead+roundTrip)
		time.Sleep(time.Millisecond)
		unarySubmitter{s}.Submit([]*rpc.Call{{Shard: 1}})
		requireSubmission("a late call", 1, minForwardingLead+roundTrip-time.Millisecond)
	})
}
