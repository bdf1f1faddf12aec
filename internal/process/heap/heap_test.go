package heap

import (
	"testing"
	"time"
)

func TestPercentFallsAsLiveHeapGrows(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 100 << 20: 100, 1 << 30: 50, 8 << 30: 20} {
		if percent := computePercent(liveBytes); percent != expected {
			t.Errorf("computePercent(%d) = %d, expected %d", liveBytes, percent, expected)
		}
	}
}

func TestBurstLastsWhileAllocationsExceedTheirMean(t *testing.T) {
	var detector burstDetector
	now, allocatedBytes := time.Unix(1, 0), uint64(0)
	for _, phase := range []struct {
		sampleCount    int
		bytesPerSample uint64
		isBurst        bool
	}{{600, 20 << 20, false}, {1, 40 << 20, true}, {15, 40 << 20, true}, {1, 10 << 20, true}, {10, 20 << 20, false}, {600, 40 << 20, false}} {
		var isBurst bool
		for range phase.sampleCount {
			now, allocatedBytes = now.Add(sampleInterval), allocatedBytes+phase.bytesPerSample
			isBurst = detector.observeAllocations(now, allocatedBytes)
		}
		if isBurst != phase.isBurst {
			t.Errorf("isBurst=%t after phase %+v", isBurst, phase)
		}
	}
}
