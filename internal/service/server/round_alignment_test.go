package server

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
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
