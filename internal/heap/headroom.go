// Package heap limits the memory that the garbage collector leaves unused.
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

// LimitHeadroom adjusts the collector's target percentage until ctx ends. It
// does nothing if the operator has set GOGC.
func LimitHeadroom(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(adjustmentInterval)
	defer ticker.Stop()
	for currentPercent := maxPercent; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		// SetGCPercent stops the world, so small changes are skipped.
		if percent := computePercent(samples[0].Value.Uint64()) / 10 * 10; percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}
