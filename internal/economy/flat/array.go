// Package flat has the pointer-free containers that hold a shard's live state.
//
// With pointer-free element types, the garbage collector scans one pointer per
// chunk instead of one per record. Every container grows by fixed-size chunks,
// so no operation copies or rehashes a whole container.
//
// The zero value of every container is empty and ready to use. None is safe
// for concurrent use.
package flat

const (
	chunkBits   = 9
	chunkLength = 1 << chunkBits
)

// Array is a growable array whose elements never move.
type Array[T any] struct {
	// chunks are slices, because the nil check of a pointer to an array loads
	// its first byte, which is a second cache miss for every element.
	chunks    [][]T
	length    int
	allocator Allocator[T]
}

// Len returns the number of elements.
func (a *Array[T]) Len() int { return a.length }

// Get returns the element at index, which must be below Len.
func (a *Array[T]) Get(index int) *T {
	return &a.chunks[index>>chunkBits][index&(chunkLength-1)]
}

// Append adds value at the end.
func (a *Array[T]) Append(value T) {
	if a.length>>chunkBits == len(a.chunks) {
		a.chunks = append(a.chunks, a.allocator.Allocate(chunkLength))
	}
	*a.Get(a.length) = value
	a.length++
}

// Pop removes and returns the last element of a non-empty array.
func (a *Array[T]) Pop() T {
	a.length--
	return *a.Get(a.length)
}
