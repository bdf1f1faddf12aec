// Package heap adapts the Go heap to a node's large, pointer-free state.
//
// By default the heap grows to twice its live size between collections. Most of
// a node's heap is pointer-free state, which a collection does not scan, so the
// cost of a collection does not grow with it. The headroom follows the allocation
// rate instead; see journal/memory.md.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/sulvane/sunreach/internal/process/parallelism"
)

const (
	sampleInterval       = 100 * time.Millisecond
	samplesPerAdjustment = 10
	// Checking that memory is still resident walks its page tables.
	samplesPerResidencyCheck = 10 * samplesPerAdjustment

	// profileIntervalBytes is the mean allocation between samples of the heap
	// profile. Each unwinds a stack, and the runtime's default is 512 KiB.
	profileIntervalBytes = 8 << 20
)

// StartTuning reserves huge pages for the heap, and then follows it until ctx
// ends. Call it once, before the heap grows.
func StartTuning(ctx context.Context) {
	runtime.MemProfileRate = profileIntervalBytes
	go followHeap(ctx, reserveAddresses(), runtime.GOMAXPROCS(0))
}

// ReserveHugePages is StartTuning for a process that sets its own target percentage. The returned
// function makes the memory resident that the heap will use until its live size has tripled, or its
// goal has grown by maxGrowthBytes.
func ReserveHugePages() (prefault func()) {
	reserved := reserveAddresses()
	return func() {
		goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(goal)
		const maxGrowthBytes = 1 << 30
		goalBytes := goal[0].Value.Uint64()
		reserved.prefault(0, min(3*goalBytes, goalBytes+maxGrowthBytes))
	}
}

// followHeap starts collections and adjusts the collector's target percentage, unless the operator has
// set GOGC, and keeps resident the memory that the heap may use before the next
// collection. In a virtual machine the first touch of a huge page can take 10 ms,
// during which the thread also holds up any stop of the world.
func followHeap(ctx context.Context, reserved reservation, coreCount int) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	var allocations allocationMeter
	var peak peakSize
	var residentBytes uint64
	for currentPercent, hasFixedPercent, sampleCount := maxPercent, os.Getenv("GOGC") != "", 1; ; sampleCount++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		liveBytes, goalBytes, usedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		isBurst := allocations.observeTotal(time.Now(), samples[3].Value.Uint64())
		headroomBytes := peak.extendHeadroom(liveBytes, computeHeadroom(liveBytes, allocations.meanRate, coreCount))
		if !hasFixedPercent && isCollectionDue(liveBytes, usedBytes, headroomBytes, isBurst) {
			parallelism.RunInBackground(runtime.GC)
		}
		if sampleCount%samplesPerAdjustment != 0 {
			continue
		}
		if percent := computePercent(liveBytes, headroomBytes); !hasFixedPercent && needsAdjustment(currentPercent, percent) {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
		// The goal is unbounded with GOGC=off.
		if goalBytes = min(goalBytes, liveBytes+liveBytes*uint64(currentPercent)/100); !hasFixedPercent {
			goalBytes = min(goalBytes, liveBytes+uint64(burstFactor*float64(headroomBytes)))
		}
		endBytes := goalBytes + samples[4].Value.Uint64() + samples[5].Value.Uint64()
		if sampleCount%samplesPerResidencyCheck == 0 {
			// The runtime allocates the lowest free addresses and releases the highest, so those below stay resident.
			residentBytes = min(residentBytes, liveBytes-liveBytes/16)
		}
		reserved.prefault(residentBytes, endBytes)
		residentBytes = max(residentBytes, endBytes)
	}
}
