package flat

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// Timer is a deadline for the object that Kind and ID identify.
type Timer struct {
	Deadline hlc.Timestamp
	ID       uint64
	Kind     uint8
}

// IsBefore is a total order, so replicas fire timers in the same order however
// they built their heaps.
func (t Timer) IsBefore(other Timer) bool {
	if t.Deadline != other.Deadline {
		return t.Deadline < other.Deadline
	}
	if t.ID != other.ID {
		return t.ID < other.ID
	}
	return t.Kind < other.Kind
}

// TimerHeap is a binary min-heap of timers that supports removal.
type TimerHeap struct {
	nodes Array[timerNode]
	// nodeIndexes maps a timer's handle to its index in nodes.
	nodeIndexes Slab[uint32]
}

type timerNode struct {
	timer  Timer
	handle Handle
}

// Len returns the number of timers.
func (h *TimerHeap) Len() int { return h.nodes.Len() }

// Add inserts timer and returns the handle that removes it.
func (h *TimerHeap) Add(timer Timer) Handle {
	handle, _ := h.nodeIndexes.Allocate()
	h.nodes.Append(timerNode{})
	h.siftNode(h.nodes.Len()-1, timerNode{timer: timer, handle: handle})
	return handle
}

// Peek returns the earliest timer and its handle, which is zero if the heap is empty.
func (h *TimerHeap) Peek() (Timer, Handle) {
	if h.nodes.Len() == 0 {
		return Timer{}, 0
	}
	root := h.nodes.Get(0)
	return root.timer, root.handle
}

// Prefetch queues the memory that a Remove of handle starts at.
func (h *TimerHeap) Prefetch(queue *prefetch.Queue, handle Handle) {
	if handle != 0 {
		h.nodeIndexes.Prefetch(queue, handle)
		h.nodeIndexes.PrefetchRelease(queue, handle)
	}
}

// Remove deletes the timer of handle. A zero handle is ignored.
func (h *TimerHeap) Remove(handle Handle) {
	if handle == 0 {
		return
	}
	index := int(*h.nodeIndexes.Get(handle))
	h.nodeIndexes.Free(handle)
	if last := h.nodes.Pop(); index < h.nodes.Len() {
		h.siftNode(index, last)
	}
}

// siftNode stores node at the vacant index and restores the heap order.
func (h *TimerHeap) siftNode(index int, node timerNode) {
	for parent := (index - 1) / 2; index > 0 && node.timer.IsBefore(h.nodes.Get(parent).timer); parent = (index - 1) / 2 {
		h.setNode(index, *h.nodes.Get(parent))
		index = parent
	}
	for child := 2*index + 1; child < h.nodes.Len(); child = 2*index + 1 {
		if child+1 < h.nodes.Len() && h.nodes.Get(child+1).timer.IsBefore(h.nodes.Get(child).timer) {
			child++
		}
		if !h.nodes.Get(child).timer.IsBefore(node.timer) {
			break
		}
		h.setNode(index, *h.nodes.Get(child))
		index = child
	}
	h.setNode(index, node)
}

func (h *TimerHeap) setNode(index int, node timerNode) {
	*h.nodes.Get(index) = node
	*h.nodeIndexes.Get(node.handle) = uint32(index)
}
