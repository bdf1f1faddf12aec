package heap

import "testing"

func TestPercentFallsAsLiveHeapGrows(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 100 << 20: 100, 1 << 30: 50, 8 << 30: 20} {
		if percent := computePercent(liveBytes); percent != expected {
			t.Errorf("computePercent(%d) = %d, expected %d", liveBytes, percent, expected)
		}
	}
}
