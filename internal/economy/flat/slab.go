package flat

import (
	"iter"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// Handle identifies an element of a Slab. Zero means no element.
//
// Handles depend on the order of allocation, so they differ between a replica
// that applied the log and one that loaded a checkpoint. They must not be
// stored, and their order must not influence a result.
type Handle uint32

// Slab allocates elements of one type and reuses freed ones.
type Slab[T any] struct {
	elements    Array[T]
	isAllocated Array[bool]
	free        Array[Handle]
}

// Len returns the number of allocated elements.
func (s *Slab[T]) Len() int { return s.elements.Len() - s.free.Len() }

// Allocate returns a zeroed element. The pointer stays valid until Free.
func (s *Slab[T]) Allocate() (Handle, *T) {
	if s.free.Len() > 0 {
		handle := s.free.Pop()
		*s.isAllocated.Get(int(handle) - 1) = true
		return handle, s.Get(handle)
	}
	var zero T
	s.elements.Append(zero)
	s.isAllocated.Append(true)
	handle := Handle(s.elements.Len())
	return handle, s.Get(handle)
}

// Get returns the element of an allocated handle.
func (s *Slab[T]) Get(handle Handle) *T { return s.elements.Get(int(handle) - 1) }

// Prefetch queues the element of an allocated handle.
func (s *Slab[T]) Prefetch(queue *prefetch.Queue, handle Handle) {
	s.elements.Prefetch(queue, int(handle)-1)
}

// PrefetchRelease queues what a Free of handle uses besides the element.
func (s *Slab[T]) PrefetchRelease(queue *prefetch.Queue, handle Handle) {
	s.isAllocated.Prefetch(queue, int(handle)-1)
}

// Free releases the element of an allocated handle.
func (s *Slab[T]) Free(handle Handle) {
	isAllocated := s.isAllocated.Get(int(handle) - 1)
	if !*isAllocated {
		panic("flat: Free of a handle that is not allocated")
	}
	*isAllocated = false
	var zero T
	*s.Get(handle) = zero
	s.free.Append(handle)
}

// All iterates over the allocated elements in handle order.
func (s *Slab[T]) All() iter.Seq2[Handle, *T] { return s.AllFrom(0) }

// AllFrom is like All, but skips the handles below first.
func (s *Slab[T]) AllFrom(first Handle) iter.Seq2[Handle, *T] {
	return func(yield func(Handle, *T) bool) {
		for index := max(int(first), 1) - 1; index < s.elements.Len(); index++ {
			if *s.isAllocated.Get(index) && !yield(Handle(index+1), s.elements.Get(index)) {
				return
			}
		}
	}
}
