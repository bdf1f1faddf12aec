// Package heap adapts the Go heap to a node's large, pointer-free state.
//
// By default the heap grows to twice its live size between collections. Most of
// a node's heap is pointer-free state, which a collection does not scan, so the
// cost of a collection does not grow with it, and neither need the headroom.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The headroom is targetHeadroomBytes, within these percentages of the live heap.
	targetHeadroomBytes    = 512 << 20
	minPercent, maxPercent = 20, 100

	// During a burst of allocations, a collection waits until burstFactor times the headroom is used.
	burstFactor = 2

	sampleInterval       = 100 * time.Millisecond
	samplesPerAdjustment = 10

	// profileIntervalBytes is the mean allocation between samples of the heap
	// profile. Each unwinds a stack, and the runtime's default is 512 KiB.
	profileIntervalBytes = 8 << 20
)

func computePercent(liveBytes uint64) int {
	return int(min(max(100*targetHeadroomBytes/max(liveBytes, 1), minPercent), maxPercent))
}

// StartTuning reserves huge pages for the heap, and then follows it until ctx
// ends. Call it once, before the heap grows.
func StartTuning(ctx context.Context) {
	runtime.MemProfileRate = profileIntervalBytes
	go followHeap(ctx, reserveAddresses())
}

// ReserveHugePages is StartTuning for a process that sets its own target percentage. The returned
// function makes the memory resident that the heap will use until its live size has tripled, or its
// goal has grown by maxGrowthBytes.
func ReserveHugePages() (prefault func()) {
	reserved := reserveAddresses()
	return func() {
		goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(goal)
		const maxGrowthBytes = 4 << 30
		goalBytes := goal[0].Value.Uint64()
		reserved.prefault(min(3*goalBytes, goalBytes+maxGrowthBytes))
	}
}

// followHeap starts collections and adjusts the collector's target percentage, unless the operator has
// set GOGC, and keeps resident the memory that the heap may use before the next
// collection. In a virtual machine the first touch of a huge page can take 10 ms,
// during which the thread also holds up any stop of the world.
func followHeap(ctx context.Context, reserved reservation) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	var bursts burstDetector
	for currentPercent, hasFixedPercent, sampleCount := maxPercent, os.Getenv("GOGC") != "", 1; ; sampleCount++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		liveBytes, goalBytes, usedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		percent, isBurst := computePercent(liveBytes), bursts.observeAllocations(time.Now(), samples[3].Value.Uint64())
		if !hasFixedPercent && percent < maxPercent && !isBurst && usedBytes > liveBytes+liveBytes*uint64(percent)/100 {
			runtime.GC()
		}
		if sampleCount%samplesPerAdjustment != 0 {
			continue
		}
		// SetGCPercent stops the world, so small changes are skipped.
		if percent = min(burstFactor*percent, maxPercent) / 10 * 10; percent != currentPercent && !hasFixedPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
		// The goal is unbounded with GOGC=off. The margin covers stacks and fragmentation.
		goalBytes = min(goalBytes, liveBytes+liveBytes*uint64(currentPercent)/100)
		reserved.prefault(goalBytes + goalBytes/16)
	}
}

// burstDetector compares the allocation rate with its moving average. A burst of requests
// allocates quickly, so the collector by itself would tend to run just when the node is busiest.
type burstDetector struct {
	sampledAt      time.Time
	allocatedBytes uint64
	// The rates are in bytes per second. recentRate spans a few samples, so that a short stall does not end a burst.
	recentRate, meanRate float64
}

// observeAllocations takes the total allocated so far, and reports whether a burst is in progress.
func (d *burstDetector) observeAllocations(now time.Time, allocatedBytes uint64) bool {
	const recentSampleCount, meanSampleCount, burstRatio = 3, 100, 1.1
	if !d.sampledAt.IsZero() {
		rate := float64(allocatedBytes-d.allocatedBytes) / max(now.Sub(d.sampledAt), sampleInterval).Seconds()
		d.recentRate += (rate - d.recentRate) / recentSampleCount
		d.meanRate += (rate - d.meanRate) / meanSampleCount
	}
	d.sampledAt, d.allocatedBytes = now, allocatedBytes
	return d.recentRate > burstRatio*d.meanRate
}
