// Package prefetch loads memory into the processor's cache ahead of its use.
package prefetch

import "unsafe"

const cacheLineSizeBytes = 64

// Queue collects addresses, and prefetches them in one tight loop. A prefetch
// that misses the TLB holds its slot in the processor's instruction window, so
// misses overlap only if few other instructions lie between them. The zero value
// is empty.
type Queue struct {
	// A prefetch never faults, so these need not keep their objects alive.
	addresses []uintptr
}

// AddLine adds the cache line at target, which may be nil.
func AddLine[T any](queue *Queue, target *T) {
	queue.addresses = append(queue.addresses, uintptr(unsafe.Pointer(target)))
}

// AddValue adds every cache line of the value at target.
func AddValue[T any](queue *Queue, target *T) {
	start := uintptr(unsafe.Pointer(target))
	for address := start &^ (cacheLineSizeBytes - 1); address < start+unsafe.Sizeof(*target); address += cacheLineSizeBytes {
		queue.addresses = append(queue.addresses, address)
	}
}

// Flush starts the loads, and empties the queue.
func (q *Queue) Flush() {
	prefetchLines(q.addresses)
	q.addresses = q.addresses[:0]
}
