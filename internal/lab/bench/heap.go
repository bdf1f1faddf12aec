package bench

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/shirou/gopsutil/v4/mem"

	"github.com/sulvane/sunreach/internal/process/heap"
)

// MaxGCPercent is the generator's target percentage while its live heap is small. Its allocation
// rate is high, so the default setting would collect many times a second and delay its sends.
const MaxGCPercent = 400

// setHeapHeadroom gives the heap a headroom that follows the request rate and not the number of players, and makes it resident.
func (r *run) setHeapHeadroom() {
	headroomBytes := getHeadroomSize(r.generator.GetPeakRate())
	r.ballast = make([]byte, headroomBytes*100/MaxGCPercent)
	if r.PrefaultHeap == nil {
		heap.PrefaultMarkBitmaps()
		return
	}
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const minGCPercent = 100
	debug.SetGCPercent(max(int(100*headroomBytes/live[0].Value.Uint64()), minGCPercent))
	heap.PrefaultMarkBitmaps()
	r.PrefaultHeap()
}

// getHeadroomSize returns the bytes to allocate between two collections, so that they
// take a small share of the time at peakRate requests per second.
func getHeadroomSize(peakRate float64) uint64 {
	const bytesPerRequestPerSecond, minSizeBytes, maxSizeBytes, memoryDivisor = 8 << 10, 256 << 20, 3 << 30, 10
	memory, err := mem.VirtualMemory()
	if err != nil {
		return minSizeBytes
	}
	return min(max(uint64(peakRate*bytesPerRequestPerSecond), minSizeBytes), maxSizeBytes, memory.Total/memoryDivisor)
}
