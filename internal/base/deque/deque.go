// Package deque has the ring buffer behind the event loop's queues.
package deque

const minCapacity = 8

// Deque is a first-in, first-out queue with indexed access. It releases memory
// as it empties. The zero value is an empty queue.
type Deque[T any] struct {
	ring   []T // The length is zero or a power of two.
	head   int
	length int
}

// Len returns the number of elements.
func (d *Deque[T]) Len() int { return d.length }

// At returns the element at index, counted from the front. The pointer is valid
// until the next PushBack or PopFront.
func (d *Deque[T]) At(index int) *T { return &d.ring[(d.head+index)&(len(d.ring)-1)] }

// PushBack appends element.
func (d *Deque[T]) PushBack(element T) {
	if d.length == len(d.ring) {
		d.resize(max(minCapacity, 2*d.length))
	}
	d.length++
	*d.At(d.length - 1) = element
}

// PopFront removes and returns the first element, which must exist.
func (d *Deque[T]) PopFront() T {
	var zero T
	front := d.At(0)
	element := *front
	*front = zero
	d.head++
	d.length--
	const retainedCapacity = 4096
	if len(d.ring) > retainedCapacity && d.length < len(d.ring)/8 {
		d.resize(len(d.ring) / 2)
	}
	return element
}

func (d *Deque[T]) resize(capacity int) {
	ring := make([]T, capacity)
	for index := range d.length {
		ring[index] = *d.At(index)
	}
	d.ring, d.head = ring, 0
}
