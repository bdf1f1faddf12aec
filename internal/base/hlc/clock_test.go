package hlc

import (
	"testing"
	"time"
)

const (
	start Timestamp = 1_800_000_000_000_000
	month           = 30 * 24 * time.Hour
)

func TestSteadyClockHoldsSteps(t *testing.T) {
	for _, testCase := range []struct {
		step, elapsed time.Duration
		isFollowed    bool
	}{
		{MaxFollowedStep, 0, true},
		{3 * time.Second, StepDelay - time.Second, false},
		{3 * time.Second, StepDelay, true},
		{-MaxAutomaticStep, StepDelay, true},
		{MaxAutomaticStep + time.Second, month, false},
		{-month, month, false},
	} {
		var clock SteadyClock
		clock.Advance(0, start)
		for _, now := range []time.Duration{time.Hour, time.Hour + testCase.elapsed} {
			clock.Advance(now, start.Add(now+testCase.step))
		}
		expected := start.Add(time.Hour + testCase.elapsed)
		if testCase.isFollowed {
			expected = expected.Add(testCase.step)
		}
		if clock.Now() != expected {
			t.Errorf("%+v: the clock is %v off the expected time", testCase, clock.Now().Sub(expected))
		}
	}
}

func TestSteadyClockFollowsCorroboratedStep(t *testing.T) {
	var clock SteadyClock
	clock.Advance(0, start)
	clock.Advance(0, start.Add(time.Hour))
	for _, witness := range []Timestamp{0, start, start.Add(month)} {
		if clock.Corroborate(witness); clock.GetHeldStep() != time.Hour {
			t.Fatalf("witness=%d ended the hold", witness)
		}
	}
	if clock.Corroborate(start.Add(time.Hour - time.Second)); clock.GetHeldStep() != 0 {
		t.Errorf("held step = %v, expected 0", clock.GetHeldStep())
	}
}

func TestHybridClockCatchesUpAndForgetsOwnReadings(t *testing.T) {
	var clock HybridClock
	clock.Advance(0, start.Add(month))
	clock.Advance(0, start)
	clock.Observe(start.Add(3 * time.Second))
	for _, step := range [][2]time.Duration{{2 * time.Second, 4 * time.Second}, {7 * time.Second, 7 * time.Second}} {
		if clock.Advance(step[0], start.Add(step[0])); clock.Now() != start.Add(step[1]) {
			t.Errorf("after %v the clock has advanced %v, expected %v", step[0], clock.Now().Sub(start), step[1])
		}
	}
}

func TestLogClockCountsGapsOnlyOnceAccepted(t *testing.T) {
	var clock LogClock
	for index, step := range []struct {
		cellTime                 time.Duration
		continuity               Continuity
		expectedNow, expectedAge time.Duration
	}{
		{0, AfterGap, 0, 0},
		{time.Hour, Continuous, time.Hour, time.Hour},
		{time.Hour + month, AfterGap, time.Hour + month, time.Hour},
		{2 * time.Hour, Continuous, time.Hour + month, time.Hour},
		{3 * time.Hour, Accepted, 3 * time.Hour, 3 * time.Hour},
		{3*time.Hour - time.Second, Accepted, 3 * time.Hour, 3 * time.Hour},
		{month, AfterGap, month, 3 * time.Hour},
		{month, Accepted, month, month},
	} {
		clock.Advance(EntryTime{Timestamp: start.Add(step.cellTime), CellTime: start.Add(step.cellTime), Continuity: step.continuity})
		if now, age := clock.Now.Sub(start), clock.GetRetentionTime().Sub(start); now != step.expectedNow || age != step.expectedAge {
			t.Errorf("step=%d: now=%v and retention time=%v, expected %v and %v", index, now, age, step.expectedNow, step.expectedAge)
		}
	}
}
