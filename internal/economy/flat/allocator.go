package flat

import "reflect"

// maxBackingSizeBytes bounds the time to allocate and zero one backing array.
const maxBackingSizeBytes = 1 << 20

// Allocator cuts slices out of backing arrays that grow with the total. The
// collector marks and sweeps per object, and with one object per chunk a node of
// 8M players spent 0.5 CPU-seconds on each cycle. A backing array lives as long
// as any of its slices, so a caller reuses the slices that it frees.
type Allocator[T any] struct {
	unused      []T
	totalLength int
}

// Allocate returns a zeroed slice whose length and capacity are length.
func (a *Allocator[T]) Allocate(length int) []T {
	if len(a.unused) < length {
		maxLength := maxBackingSizeBytes / max(1, int(reflect.TypeFor[T]().Size()))
		a.unused = make([]T, max(1, min(a.totalLength/8, maxLength)/length)*length)
	}
	a.totalLength += length
	allocated := a.unused[:length:length]
	a.unused = a.unused[length:]
	return allocated
}
