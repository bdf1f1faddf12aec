// Package prefetch issues the processor's prefetch instruction, which Go does
// not expose. Unlike a load, it does not stall the instructions that follow it.
package prefetch

import "unsafe"

const cacheLineSizeBytes = 64

// Line starts loading the cache line at target, which may be nil.
func Line[T any](target *T) { prefetchLine(unsafe.Pointer(target)) }

// Value starts loading every cache line of the value at target, which must not be nil.
func Value[T any](target *T) {
	for offset := uintptr(0); offset < unsafe.Sizeof(*target); offset += cacheLineSizeBytes {
		prefetchLine(unsafe.Add(unsafe.Pointer(target), offset))
	}
	if unsafe.Sizeof(*target)%cacheLineSizeBytes != 0 {
		prefetchLine(unsafe.Add(unsafe.Pointer(target), unsafe.Sizeof(*target)-1))
	}
}
