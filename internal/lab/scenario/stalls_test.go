package scenario

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestStallsRotateThroughTheNodesAndCoverTheRange(t *testing.T) {
	t.Parallel()
	loaded, err := Load("stall")
	if err != nil {
		t.Fatal(err)
	}
	peakStart := loaded.Drops[0].At.Duration
	for seed := range uint64(20) {
		faults := loaded.DrawStalls(rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c"})
		if len(faults) != 4 || faults[0].Node == faults[1].Node || faults[1].Node == faults[2].Node || faults[0].Node != faults[3].Node {
			t.Fatalf("seed %d: faults = %+v, expected four that rotate through three nodes", seed, faults)
		}
		if offset := faults[1].At.Duration - peakStart; offset < 0 || offset >= loaded.Drops[0].Curve[0].Duration.Duration {
			t.Errorf("seed %d: the second pause starts at %v, expected within the drop's peak", seed, faults[1].At)
		}
		var pauses []time.Duration
		for _, fault := range faults {
			pauses = append(pauses, fault.Duration.Duration)
		}
		slices.Sort(pauses)
		for index, pause := range pauses {
			if stratum := int((pause - 50*time.Millisecond) * 4 / (950 * time.Millisecond)); pause < 50*time.Millisecond || stratum != index {
				t.Errorf("seed %d: pauses = %v, expected one in each quarter of 50ms to 1s", seed, pauses)
			}
		}
	}
}
