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

func TestAnswersAreHeldOnlyUntilTheFirstOfTheRound(t *testing.T) {
	t.Parallel()
	var alignment roundAlignment
	search, write := []*rpc.Call{{}}, []*rpc.Call{{Attempt: rpc.Attempt{HasStages: true}}}
	alignment.awaitsRound.Store(true)
	if held := [3]bool{alignment.holdsAnswers(search), alignment.holdsAnswers(write), alignment.holdsAnswers(search)}; held != [3]bool{true} {
		t.Errorf("held=%v for a search, a write and a search, expected only the first", held)
	}
}
