// Package prefetch loads memory into the processor's cache ahead of its use.
package prefetch

import "unsafe"

const (
	cacheLineSizeBytes = 64
	// queueCapacity is 32 KiB of lines, about as much as a first-level cache holds.
	queueCapacity   = 512
	maxElementCount = 128
)

// Queue collects addresses, and prefetches them in one tight loop. A prefetch
// that misses the TLB holds its slot in the processor's instruction window, so
// misses overlap only if few other instructions lie between them. A full Queue
// drops its oldest address. The zero value is empty.
type Queue struct {
	// A prefetch never faults, so these need not keep their objects alive.
	addresses  [queueCapacity]uintptr
	addedCount uint
	// elements are resolved to addresses by Flush.
	elements     [maxElementCount]elementRange
	elementCount uint
}

// elementRange is a part of the array of a slice whose header may not be in the cache.
type elementRange struct {
	header            *[]byte
	offset, sizeBytes uintptr
}

func (q *Queue) addAddress(address uintptr) {
	q.addresses[q.addedCount%queueCapacity] = address
	q.addedCount++
}

// AddLine adds the cache line at target, which may be nil.
func AddLine[T any](queue *Queue, target *T) {
	queue.addAddress(uintptr(unsafe.Pointer(target)))
}

// AddValue adds every cache line of the value at target.
func AddValue[T any](queue *Queue, target *T) { AddPrefix(queue, target, unsafe.Sizeof(*target)) }

// AddPrefix adds the cache lines of the first sizeBytes at target. Taking the address
// of a field instead would wait for the value, because of Go's nil check.
func AddPrefix[T any](queue *Queue, target *T, sizeBytes uintptr) {
	queue.addRange(uintptr(unsafe.Pointer(target)), sizeBytes)
}

func (q *Queue) addRange(start, sizeBytes uintptr) {
	for address := start &^ (cacheLineSizeBytes - 1); address < start+sizeBytes; address += cacheLineSizeBytes {
		q.addAddress(address)
	}
}

// AddSlice adds every cache line of values.
func AddSlice[T any](queue *Queue, values []T) {
	if len(values) > 0 {
		AddPrefix(queue, unsafe.SliceData(values), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

// AddElement adds the first cache line of the element of values at index.
func AddElement[T any](queue *Queue, values []T, index int) { AddLine(queue, &values[index]) }

// AddIndirect adds the cache lines of count elements of *slice from index on, which need not exist. It does not read
// *slice, which is typically in a directory and a cache miss itself. Flush reads all of them in one tight loop.
func AddIndirect[T any](queue *Queue, slice *[]T, index, count int) {
	if queue.elementCount == maxElementCount {
		queue.resolveElements()
	}
	sizeBytes := unsafe.Sizeof((*slice)[0])
	queue.elements[queue.elementCount%maxElementCount] = elementRange{(*[]byte)(unsafe.Pointer(slice)), uintptr(index) * sizeBytes, uintptr(count) * sizeBytes}
	queue.elementCount++
}

func (q *Queue) resolveElements() {
	elements := q.elements[:q.elementCount]
	for index := range elements {
		elements[index].offset += uintptr(unsafe.Pointer(unsafe.SliceData(*elements[index].header)))
	}
	for index := range elements {
		q.addRange(elements[index].offset, elements[index].sizeBytes)
	}
	q.elementCount = 0
}

// AddText adds the first cache line of text.
func AddText(queue *Queue, text string) { AddLine(queue, unsafe.StringData(text)) }

// Flush starts the loads, and empties the queue.
func (q *Queue) Flush() {
	q.resolveElements()
	prefetchLines(q.addresses[:min(q.addedCount, queueCapacity)])
	q.addedCount = 0
}
