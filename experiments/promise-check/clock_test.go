package main

import (
	"strings"
	"testing"
	"time"
)

func TestClockStepAboveLimitIsAnError(t *testing.T) {
	const recordedTime = 1_800_000_000 * second
	for step, isErrorExpected := range map[time.Duration]bool{
		0: false, 50 * time.Millisecond: false, -50 * time.Millisecond: false,
		51 * time.Millisecond: true, -51 * time.Millisecond: true, 80 * time.Second: true,
	} {
		err := checkClockStep(time.UnixMicro(recordedTime).Add(step), recordedTime)
		if (err != nil) != isErrorExpected || err != nil && !strings.Contains(err.Error(), "stepped by "+step.String()) {
			t.Errorf("step=%v: err = %v, isErrorExpected = %t", step, err, isErrorExpected)
		}
	}
}
