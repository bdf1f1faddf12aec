// Package heap adapts the Go heap to a node's large, pointer-free state.
//
// By default the heap grows to twice its live size between collections. Most of
// a node's heap is pointer-free state, which a collection does not scan, so the
// cost of a collection does not grow with it, and neither need the headroom.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The headroom is targetHeadroomBytes, within these percentages of the live heap.
	targetHeadroomBytes    = 128 << 20
	minPercent, maxPercent = 20, 100

	adjustmentInterval = time.Second
)

func computePercent(liveBytes uint64) int {
	return int(min(max(100*targetHeadroomBytes/max(liveBytes, 1), minPercent), maxPercent))
}

// Tune follows the heap until ctx ends. It asks for huge pages and, unless the
// operator has set GOGC, adjusts the collector's target percentage.
func Tune(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}}
	ticker := time.NewTicker(adjustmentInterval)
	defer ticker.Stop()
	var advisor hugePageAdvisor
	var advisedBytes uint64
	for currentPercent, hasFixedPercent := maxPercent, os.Getenv("GOGC") != ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		// SetGCPercent stops the world, so small changes are skipped.
		if percent := computePercent(samples[0].Value.Uint64()) / 10 * 10; percent != currentPercent && !hasFixedPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
		if mappedBytes := samples[1].Value.Uint64(); mappedBytes > advisedBytes {
			advisedBytes = mappedBytes
			advisor.adviseGrowth()
		}
	}
}
