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
		coreCount      int
		headroomBytes  uint64
		percent        int
	}{
		{0, 0, 1, 128 << 20, 100},
		{2 << 30, 1 << 20, 8, 128 << 20, 13},
		{2 << 30, 30 << 20, 8, 300 << 20, 30},
		{2 << 30, 30 << 20, 2, 256 << 20, 26},
		{3 << 30, 500 << 20, 8, 512 << 20, 34},
		{8 << 30, 500 << 20, 8, 1 << 30, 26},
		{8 << 30, 60 << 20, 8, 600 << 20, 15},
		{50 << 30, 0, 8, 2 << 30, 9},
	} {
		headroomBytes := computeHeadroom(test.liveBytes, test.bytesPerSecond, test.coreCount)
		if percent := computePercent(test.liveBytes, headroomBytes); headroomBytes != test.headroomBytes || percent != test.percent {
			t.Errorf("headroom_bytes=%d and percent=%d; expected %+v", headroomBytes, percent, test)
		}
	}
}

func TestCollectionStartsWellBeforeTheCollectorsTarget(t *testing.T) {
	t.Parallel()
	const liveBytes, headroomBytes = 8 << 30, 1 << 30
	// The runtime starts none before 70% of the way to its target.
	earliestTriggerBytes := liveBytes + liveBytes*uint64(computePercent(liveBytes, headroomBytes))/100*7/10
	if !isCollectionDue(liveBytes, earliestTriggerBytes, headroomBytes, true) {
		t.Errorf("no collection is due in a burst at used_bytes=%d", earliestTriggerBytes)
	}
	if usedBytes := uint64(liveBytes + headroomBytes + 1); isCollectionDue(liveBytes, usedBytes, headroomBytes, true) || !isCollectionDue(liveBytes, usedBytes, headroomBytes, false) {
		t.Errorf("at used_bytes=%d, expected a collection only outside a burst", usedBytes)
	}
}

func TestHeadroomUsesTheMemoryOfARecentPeak(t *testing.T) {
	t.Parallel()
	var peak peakSize
	for _, step := range []struct {
		duration                          time.Duration
		liveMiB, headroomMiB, expectedMiB uint64
	}{
		{time.Second, 1000, 500, 500},
		{sampleInterval, 1000, 200, 499},
		{sampleInterval, 1300, 200, 299},
		{sampleInterval, 2000, 200, 200},
		{sampleInterval, 500, 200, 1199},
		{time.Hour, 500, 200, 200},
	} {
		var headroomBytes uint64
		for range step.duration / sampleInterval {
			headroomBytes = peak.extendHeadroom(step.liveMiB<<20, step.headroomMiB<<20)
		}
		if headroomBytes>>20 != step.expectedMiB {
			t.Errorf("headroom_mib=%d after step %+v", headroomBytes>>20, step)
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
