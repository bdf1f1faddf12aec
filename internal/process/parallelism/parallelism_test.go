package parallelism

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

type simulatedProcess struct {
	*Governor
	now      time.Time
	cpuTime  time.Duration
	isSteady bool
}

func newSimulatedProcess() *simulatedProcess {
	process := &simulatedProcess{}
	process.Governor = newGovernor(process.now, func() time.Duration { return process.cpuTime })
	return process
}

func (p *simulatedProcess) runCycles(duration time.Duration, cores float64) {
	for range duration / time.Millisecond {
		p.now, p.cpuTime = p.now.Add(time.Millisecond), p.cpuTime+time.Duration(cores*float64(time.Millisecond))
		p.ObserveCycle(p.now, time.Millisecond, p.isSteady)
	}
}

func (p *simulatedProcess) requireLimit(t *testing.T, phase string, expected int) {
	t.Helper()
	if p.limit != expected {
		t.Fatalf("limit = %d %s, expected %d", p.limit, phase, expected)
	}
}

func TestLimitFollowsTheMeanLoad(t *testing.T) {
	process := newSimulatedProcess()
	for _, step := range []struct {
		cores    float64
		isSteady bool
		expected int
	}{{3, true, unlimited}, {0.05, false, 1}, {0.5, false, unlimited}, {0.5, true, 1}, {1, true, 2}, {1.3, true, unlimited}, {0.1, false, 1}} {
		process.isSteady = step.isSteady
		process.runCycles(3*period, step.cores)
		process.requireLimit(t, "after three periods", step.expected)
	}
	if limit := <-process.limits; limit != 1 {
		t.Errorf("unapplied limit = %d, expected the latest one, 1", limit)
	}
}

func TestSaturationLiftsTheLimitWithinTwoSamples(t *testing.T) {
	process := newSimulatedProcess()
	process.runCycles(period+period/2, 0.05)
	process.requireLimit(t, "while idle", 1)
	process.runCycles(2*sampleInterval, 1)
	process.requireLimit(t, "after a burst", unlimited)
}

func TestNodeStaysBusyAfterALoadedSecond(t *testing.T) {
	process := newSimulatedProcess()
	process.coreCount = 8
	for index, step := range []struct {
		duration time.Duration
		cores    float64
		isBusy   bool
	}{{5 * loadPeriod, 2, false}, {loadPeriod / 10, 8, false}, {2 * loadPeriod, 3, true}, {busyDuration / 2, 1, true}, {busyDuration, 1, false}} {
		if process.runCycles(step.duration, step.cores); process.IsBusy() != step.isBusy {
			t.Errorf("is_busy=%t after step %d, expected %t", process.IsBusy(), index, step.isBusy)
		}
	}
}

func TestLateCycleLiftsTheLimitForAPeriod(t *testing.T) {
	process := newSimulatedProcess()
	process.runCycles(period+period/2, 0.05)
	process.ObserveCycle(process.now, 2*maxCycleDelay, false)
	process.runCycles(period-sampleInterval, 0.05)
	process.requireLimit(t, "after a late cycle", unlimited)
	process.runCycles(2*sampleInterval, 0.05)
	process.requireLimit(t, "a period after a late cycle", 1)
}

func TestLiftLimitLastsForAPeriod(t *testing.T) {
	process := newSimulatedProcess()
	process.runCycles(period+period/2, 0.05)
	process.LiftLimit(process.now)
	process.runCycles(period-sampleInterval, 0.05)
	process.requireLimit(t, "after LiftLimit", unlimited)
	process.runCycles(2*sampleInterval, 0.05)
	process.requireLimit(t, "a period after LiftLimit", 1)
}

func TestSuspendedLimitReturnsAPeriodAfterTheLastCall(t *testing.T) {
	process := newSimulatedProcess()
	process.isSteady = true
	process.runCycles(3*period, 1)
	process.requireLimit(t, "under steady rounds", 2)
	for range 4 * period / time.Millisecond {
		process.SuspendLimit()
		process.runCycles(time.Millisecond, 0.3)
		process.requireLimit(t, "during calls of SuspendLimit", unlimited)
	}
	process.runCycles(period+2*sampleInterval, 0.3)
	process.requireLimit(t, "a period after SuspendLimit", 1)
}

func TestLimitsNeverExceedTheDefaultAndEndWithTheContext(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	defaultCount := runtime.GOMAXPROCS(0)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		limits := make(chan int)
		go applyLimits(ctx, limits)
		for _, step := range [][2]int{{1, 1}, {unlimited, defaultCount}, {defaultCount + 1, defaultCount}, {1, 1}} {
			limits <- step[0]
			if synctest.Wait(); runtime.GOMAXPROCS(0) != step[1] {
				t.Errorf("GOMAXPROCS = %d with limit=%d, expected %d", runtime.GOMAXPROCS(0), step[0], step[1])
			}
		}
		RunInBackground(func() {
			if expected := min(2, defaultCount); runtime.GOMAXPROCS(0) != expected {
				t.Errorf("GOMAXPROCS = %d beside a background task, expected %d", runtime.GOMAXPROCS(0), expected)
			}
		})
		if runtime.GOMAXPROCS(0) != 1 {
			t.Errorf("GOMAXPROCS = %d after a background task, expected 1", runtime.GOMAXPROCS(0))
		}
		cancel()
		if synctest.Wait(); runtime.GOMAXPROCS(0) != defaultCount {
			t.Errorf("GOMAXPROCS = %d after the context ended, expected %d", runtime.GOMAXPROCS(0), defaultCount)
		}
	})
}
