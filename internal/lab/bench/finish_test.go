package bench

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

func TestClockStepInvalidatesRun(t *testing.T) {
	for step, isValid := range map[time.Duration]bool{0: true, 9 * time.Second: false, -time.Second: false} {
		report := &Report{Valid: true}
		if report.addPart(0, partResult{ClockStep: step}); report.Valid != isValid || (len(report.InvalidReasons) == 0) != isValid {
			t.Errorf("step=%v: valid=%v with reasons %q, expected %v", step, report.Valid, report.InvalidReasons, isValid)
		}
	}
}

func TestLastSteadyTimePrecedesTheClockStep(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		clock := measure.NewClock(0)
		getStep := func() time.Duration {
			if clock.Now() >= 5050*time.Millisecond {
				return -time.Second
			}
			return 0
		}
		if actual, expected := findLastSteadyTime(t.Context(), clock, time.Minute, getStep), clock.GetTimestamp(5*time.Second); actual != expected {
			t.Errorf("steady_at=%d, expected %d", actual, expected)
		}
	})
}
