package heap

import (
	"testing"
	"time"
)

func TestHeadroomFollowsTheAllocationRate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		liveBytes      uint64
		bytesPerSecond float64
		headroomBytes  uint64
		percent        int
	}{
		{0, 0, 128 << 20, 100},
		{2 << 30, 1 << 20, 128 << 20, 13},
		{2 << 30, 30 << 20, 300 << 20, 28},
		{8 << 30, 500 << 20, 512 << 20, 10},
		{50 << 30, 0, 2 << 30, 5},
	} {
		headroomBytes := computeHeadroom(test.liveBytes, test.bytesPerSecond)
		if percent := computePercent(test.liveBytes, headroomBytes); headroomBytes != test.headroomBytes || percent != test.percent {
			t.Errorf("headroom_bytes=%d and percent=%d; expected %+v", headroomBytes, percent, test)
		}
	}
}

func TestBurstLastsWhileAllocationsExceedTheirMean(t *testing.T) {
	t.Parallel()
	var meter allocationMeter
	now, allocatedBytes := time.Unix(1, 0), uint64(0)
	for _, phase := range []struct {
		sampleCount    int
		bytesPerSample uint64
		isBurst        bool
	}{{600, 20 << 20, false}, {1, 40 << 20, true}, {15, 40 << 20, true}, {1, 10 << 20, true}, {10, 20 << 20, false}, {600, 40 << 20, false}} {
		var isBurst bool
		for range phase.sampleCount {
			now, allocatedBytes = now.Add(sampleInterval), allocatedBytes+phase.bytesPerSample
			isBurst = meter.observeTotal(now, allocatedBytes)
		}
		if isBurst != phase.isBurst {
			t.Errorf("isBurst=%t after phase %+v", isBurst, phase)
		}
	}
}
