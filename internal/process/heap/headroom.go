package heap

import "time"

const (
	// The headroom holds the allocations of collectionInterval, within these limits.
	collectionInterval                 = 10 * time.Second
	minHeadroomBytes, maxHeadroomBytes = 128 << 20, 512 << 20
	// A very large heap has at least 1/liveDivisor as headroom, so that its growth needs few collections.
	liveDivisor = 25
	// During a burst of allocations, a collection waits for up to twice the headroom, and at most maxBurstBytes more.
	maxBurstBytes = 256 << 20
	maxPercent    = 100
)

// computeHeadroom returns by how much the heap may exceed liveBytes outside a burst.
func computeHeadroom(liveBytes uint64, bytesPerSecond float64) uint64 {
	headroomBytes := min(max(uint64(bytesPerSecond*collectionInterval.Seconds()), minHeadroomBytes), maxHeadroomBytes)
	return max(headroomBytes, liveBytes/liveDivisor)
}

// computePercent returns the collector's target, which ends a burst.
func computePercent(liveBytes, headroomBytes uint64) int {
	limitBytes := headroomBytes + min(headroomBytes, maxBurstBytes)
	return int(min(100*limitBytes/max(liveBytes, 1)+1, maxPercent))
}

// needsAdjustment skips small changes, because each stops the world.
func needsAdjustment(currentPercent, percent int) bool {
	return 8*max(percent-currentPercent, currentPercent-percent) > currentPercent
}

// allocationMeter compares the allocation rate with its moving average. A burst of requests
// allocates quickly, so the collector by itself would tend to run just when the node is busiest.
type allocationMeter struct {
	sampledAt      time.Time
	allocatedBytes uint64
	// The rates are in bytes per second. recentRate spans a few samples, so that a short stall does not end a burst.
	recentRate, meanRate float64
}

// observeTotal takes the total allocated so far, and reports whether a burst is in progress.
func (m *allocationMeter) observeTotal(now time.Time, allocatedBytes uint64) (isBurst bool) {
	const recentSampleCount, meanSampleCount, burstRatio = 3, 100, 1.1
	if !m.sampledAt.IsZero() {
		rate := float64(allocatedBytes-m.allocatedBytes) / max(now.Sub(m.sampledAt), sampleInterval).Seconds()
		m.recentRate += (rate - m.recentRate) / recentSampleCount
		m.meanRate += (rate - m.meanRate) / meanSampleCount
	}
	m.sampledAt, m.allocatedBytes = now, allocatedBytes
	return m.recentRate > burstRatio*m.meanRate
}
