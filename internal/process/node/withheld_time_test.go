package node

import (
	"testing"
	"time"
)

func TestWithheldShareIsThatOfLateTimersOrOfStealTime(t *testing.T) {
	meter := withheldTimeMeter{stealShare: 0.1}
	for _, lateness := range []time.Duration{-5 * time.Millisecond, 0, time.Millisecond, 2 * time.Millisecond, 8 * time.Millisecond} {
		meter.recordWakeup(lateness)
	}
	for _, expected := range []float64{0.25, 0.1} {
		if share := meter.takeShare(); share != expected {
			t.Errorf("share=%v, expected %v", share, expected)
		}
	}
}
