package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestCloseRunsPendingTimersAndRefusesNewOnes(t *testing.T) {
	closing := &Client{startTime: time.Now()}
	closing.lifetime, closing.cancel = context.WithCancel(t.Context())
	runCount := 0
	countRun := func() { runCount++ }
	closing.startTimer(time.Hour, countRun)
	closing.Close()
	if isStarted := closing.startTimer(0, countRun); isStarted || runCount != 1 {
		t.Errorf("isStarted=%t and runCount=%d after Close, expected false and 1", isStarted, runCount)
	}
}

func TestActionsShareTimersAndNeverRunEarly(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const actionCount, delayStep = 10_000, time.Microsecond
		timed := &Client{startTime: time.Now(), lifetime: t.Context()}
		var punctualCount atomic.Int64
		for index := range actionCount {
			delay := time.Duration(index) * delayStep
			timed.startTimer(delay, func() {
				if lateness := timed.getTime() - delay; lateness >= 0 && lateness <= timerResolution {
					punctualCount.Add(1)
				}
			})
		}
		timed.timers.mutex.Lock()
		groupCount := len(timed.timers.groups)
		timed.timers.mutex.Unlock()
		if timed.goroutines.Wait(); groupCount != 10 || punctualCount.Load() != actionCount {
			t.Errorf("%d actions ran on time, on %d timers; expected %d on 10", punctualCount.Load(), groupCount, actionCount)
		}
	})
}
