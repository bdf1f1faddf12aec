package prefetch

import (
	"testing"
	"unsafe"
)

func TestValueIsCoveredOncePerLine(t *testing.T) {
	storage := new([4 * cacheLineSizeBytes]byte)
	for offset := range cacheLineSizeBytes {
		var queue Queue
		AddValue(&queue, (*[cacheLineSizeBytes + 2]byte)(storage[offset:]))
		start := uintptr(unsafe.Pointer(&storage[offset]))
		if expectedCount := int((start+cacheLineSizeBytes+1)/cacheLineSizeBytes-start/cacheLineSizeBytes) + 1; int(queue.addedCount) != expectedCount {
			t.Errorf("a value at offset=%d queued %d lines, expected %d", offset, int(queue.addedCount), expectedCount)
		}
	}
}

func TestFlushEmptiesOverfullQueueOfNilAddresses(t *testing.T) {
	var queue Queue
	queue.Flush()
	for range queueCapacity + 1 {
		AddLine[int](&queue, nil)
	}
	if queue.Flush(); int(queue.addedCount) != 0 {
		t.Errorf("the queue has %d addresses after Flush, expected 0", int(queue.addedCount))
	}
}
