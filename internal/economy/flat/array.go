// Package flat has the pointer-free containers that hold a shard's live state.
//
// With pointer-free element types, the garbage collector scans one pointer per
// chunk instead of one per record. Every container grows by chunks of bounded size,
// so no operation copies or rehashes a whole container.
//
// The zero value of every container is empty and ready to use. None is safe
// for concurrent use.
package flat

import "github.com/sulvane/sunreach/internal/base/prefetch"

const (
	// A container's first chunks are small, to save memory in small containers.
	// The others are 1<<chunkGrowthBits times larger, so that the list of a large
	// container's chunks stays in the processor's cache.
	chunkGrowthBits = 4
	// arrayChunkBits is the logarithm of the length of an Array's first chunks.
	arrayChunkBits = 9
)

// getChunkLength returns the length of a chunk, if that of the first is 1<<firstBits.
func getChunkLength(chunkIndex, firstBits uint) int {
	if chunkIndex < 1<<chunkGrowthBits {
		return 1 << firstBits
	}
	return 1 << (firstBits + chunkGrowthBits)
}

// locateInChunks returns the position of index in a list of chunks.
func locateInChunks(index, firstBits uint) (chunkIndex, offset uint) {
	// A branch would be unpredictable. The mask is zero in a small chunk.
	mask := uint(-int(index>>(firstBits+chunkGrowthBits)) >> 63)
	shift := (firstBits + chunkGrowthBits&mask) & 63
	return index>>shift + (1<<chunkGrowthBits-1)&mask, index & (1<<shift - 1)
}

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
	chunkIndex, offset := locateInChunks(uint(index), arrayChunkBits)
	return &a.chunks[chunkIndex][offset]
}

// Prefetch queues the element at index, which must be below Len.
func (a *Array[T]) Prefetch(queue *prefetch.Queue, index int) {
	chunkIndex, offset := locateInChunks(uint(index), arrayChunkBits)
	prefetch.AddIndirect(queue, &a.chunks[chunkIndex], int(offset), 1)
}

// Append adds value at the end.
func (a *Array[T]) Append(value T) {
	if chunkIndex, _ := locateInChunks(uint(a.length), arrayChunkBits); chunkIndex == uint(len(a.chunks)) {
		a.chunks = append(a.chunks, a.allocator.Allocate(getChunkLength(chunkIndex, arrayChunkBits)))
	}
	*a.Get(a.length) = value
	a.length++
}

// Pop removes and returns the last element of a non-empty array.
func (a *Array[T]) Pop() T {
	a.length--
	return *a.Get(a.length)
}
