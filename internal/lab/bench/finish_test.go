package bench

import (
	"testing"
	"time"
)

func TestClockStepInvalidatesRun(t *testing.T) {
	for step, isValid := range map[time.Duration]bool{0: true, 9 * time.Second: false, -time.Second: false} {
		report := &Report{Valid: true}
		if report.addPart(0, partResult{ClockStep: step}); report.Valid != isValid || (len(report.InvalidReasons) == 0) != isValid {
			t.Errorf("step=%v: valid=%v with reasons %q, expected %v", step, report.Valid, report.InvalidReasons, isValid)
		}
	}
}
