package heap

import (
	"runtime"
	"runtime/metrics"
	"sync"
)

// PrefaultMarkBitmaps prepares the collections of a heap that will fill its
// current goal with small objects. It takes 0.3 s for a goal of 450 MiB on 32 cores.
//
// The runtime maps the memory for mark bitmaps untouched. The collector reads a bit
// before it sets it, so each page is a copy-on-write fault, whose TLB shootdown
// holds a lock that all marking threads need. On a busy virtual machine that
// stalls the process for up to 200 ms; see journal/load-generator.md. The runtime
// never unmaps that memory and zeroes it on reuse, so a stock of it avoids the faults.
func PrefaultMarkBitmaps() {
	// One-word objects have the most bitmap per byte, ten times that of typical ones.
	const objectSizeBytes, goalDivisor = 8, 2
	runtime.GC()
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	// The goal is unbounded with GOGC=off.
	const maxSizeBytes = 2 << 30
	workerCount := runtime.GOMAXPROCS(0)
	objectCount := int(min(goal[0].Value.Uint64()/goalDivisor, maxSizeBytes) / objectSizeBytes)
	// The elements make the objects escape to the heap. The padding separates their cache lines.
	latest := make([]struct {
		object **byte
		_      [120]byte
	}, workerCount)
	var workers sync.WaitGroup
	for index := range latest {
		workers.Go(func() {
			for range objectCount / workerCount {
				latest[index].object = new(*byte)
			}
		})
	}
	workers.Wait()
	// The first sweep allocates more bitmaps, which are reusable three collections later.
	for range 4 {
		runtime.GC()
	}
}
