package prefetch

import "unsafe"

// These functions start their loads at once. They suit ranges of several lines, for which a Queue costs more than it saves.

// LoadPrefix loads the cache lines of the first sizeBytes at target.
func LoadPrefix[T any](target *T, sizeBytes uintptr) {
	prefetchRange(uintptr(unsafe.Pointer(target)), sizeBytes)
}

// LoadPrefixForWrite is LoadPrefix, and also takes the lines from the other cores' caches.
// After a plain prefetch, the first store to a line that another core has would wait for that core again.
func LoadPrefixForWrite[T any](target *T, sizeBytes uintptr) {
	prefetchRangeForWrite(uintptr(unsafe.Pointer(target)), sizeBytes)
}

// LoadSlice is LoadPrefix for all of data.
func LoadSlice(data []byte) {
	if len(data) > 0 {
		LoadPrefix(&data[0], uintptr(len(data)))
	}
}

// LoadSliceForWrite is LoadPrefixForWrite for all of data.
func LoadSliceForWrite(data []byte) {
	if len(data) > 0 {
		LoadPrefixForWrite(&data[0], uintptr(len(data)))
	}
}
