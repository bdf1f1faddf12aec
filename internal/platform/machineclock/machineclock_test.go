package machineclock

import (
	"testing"
	"time"
)

func TestMonotonicTimeAdvancesWithWallClock(t *testing.T) {
	t.Parallel()
	firstMonotonic, firstWall := Read()
	time.Sleep(100 * time.Millisecond)
	lastMonotonic, lastWall := Read()
	// The tolerance exceeds the fastest slew and maxReadingDuration.
	if elapsed, expected := lastMonotonic-firstMonotonic, lastWall.Sub(firstWall); (elapsed - expected).Abs() > expected/5 {
		t.Errorf("the monotonic time advanced by %v, expected %v", elapsed, expected)
	}
}
