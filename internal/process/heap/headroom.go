package heap

import "time"

const (
	// The headroom holds the allocations of collectionInterval, within these limits.
	collectionInterval                 = 10 * time.Second
	minHeadroomBytes, maxHeadroomBytes = 128 << 20, 512 << 20
	// A machine with few cores has little memory, and a low rate outside an import.
	maxHeadroomBytesPerCore = 128 << 20
	// A large heap may exceed both maxima, up to 1/maxLiveDivisor of its size.
	maxLiveDivisor = 8
	// A very large heap has at least 1/liveDivisor as headroom, so that its growth needs few collections.
	liveDivisor = 25
	// During a burst of allocations, a collection waits until maxDelayFactor times the headroom is used. It ends within burstFactor times, which stays resident.
	maxDelayFactor, burstFactor = 1.4, 1.5
	// The collector's own target is goalFactor times the headroom. Near it, goroutines that allocate must mark too, the event loop included.
	goalFactor = 2
	maxPercent = 100
)

// computeHeadroom returns by how much the heap may exceed liveBytes outside a burst.
func computeHeadroom(liveBytes uint64, bytesPerSecond float64, coreCount int) uint64 {
	allocatedBytes := uint64(bytesPerSecond * collectionInterval.Seconds())
	maxBytes := max(min(maxHeadroomBytes, uint64(coreCount)*maxHeadroomBytesPerCore), liveBytes/maxLiveDivisor)
	return max(min(allocatedBytes, maxBytes), minHeadroomBytes, liveBytes/liveDivisor)
}

// isCollectionDue is false for a small heap, which is left to the collector's own target.
func isCollectionDue(liveBytes, usedBytes, headroomBytes uint64, isBurst bool) bool {
	allowedBytes := headroomBytes
	if isBurst {
		allowedBytes = uint64(maxDelayFactor * float64(headroomBytes))
	}
	return headroomBytes < liveBytes && usedBytes > liveBytes+allowedBytes
}

// computePercent returns the collector's own target, which only a late collection approaches.
func computePercent(liveBytes, headroomBytes uint64) int {
	return int(min(100*goalFactor*headroomBytes/max(liveBytes, 1)+1, maxPercent))
}

// peakSize is the recent maximum of the heap's limit, in bytes. Fresh memory is slow, so the heap
// keeps using what a peak has made resident, and releases it over minutes instead of after each lull.
type peakSize float64

// extendHeadroom takes one sample, and returns at least headroomBytes.
func (p *peakSize) extendHeadroom(liveBytes, headroomBytes uint64) uint64 {
	const decaySampleCount = float64(5 * time.Minute / sampleInterval)
	limitBytes := float64(liveBytes) + burstFactor*float64(headroomBytes)
	excessBytes := max(float64(*p)-limitBytes, 0) * (1 - 1/decaySampleCount)
	*p = peakSize(limitBytes + excessBytes)
	return headroomBytes + uint64(excessBytes/burstFactor)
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
