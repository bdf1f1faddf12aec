package health

import (
	"math"
	"testing"
	"time"
)

func TestWithheldShareIsTheGreaterOfLatenessAndStealTime(t *testing.T) {
	c := newTestCell(3)
	c.runWithSteal(5*time.Second, 0.1, 0)
	for _, step := range []struct {
		lateness      time.Duration
		expectedShare float64
	}{{-5 * time.Millisecond, 0.1}, {MinWithheldLateness - 1, 0.1}, {10 * time.Millisecond, 0.4}} {
		for range 20 {
			c.nodes[0].SampleWithheldTime(WithheldTimeMeter{StealShare: 0.1, SleepDuration: time.Second}, step.lateness, c.now)
		}
		if share := c.nodes[0].GetWithheldShare(); math.Abs(share-step.expectedShare) > 0.005 {
			t.Errorf("withheld_share=%v at lateness=%v; expected %v", share, step.lateness, step.expectedShare)
		}
	}
}

func TestBackoffEndsAfterEachEpisodeOfAHost(t *testing.T) {
	c := newTestCell(3)
	for episode := range 3 {
		c.runWithSteal(5*time.Second, 0, 0.5)
		for _, isInBackoff := range []bool{true, false} {
			if c.runWithSteal(20*time.Second, 0, 0); c.nodes[0].WasPeerHostSlower(2, c.now) != isInBackoff {
				t.Errorf("was_slower=%t after episode=%d; expected %t", !isInBackoff, episode, isInBackoff)
			}
		}
	}
}

func TestClientsAvoidNoNodeForRepeatedStarvationAlone(t *testing.T) {
	c := newTestCell(3)
	for _, share := range []float64{0.5, 0, 0.5, 0} {
		if c.runWithSteal(5*time.Second, share, 0); c.nodes[0].ShouldBeAvoided() {
			t.Errorf("should_be_avoided=true at withheld_share=%v; expected false", share)
		}
	}
}
