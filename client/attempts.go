package client

import (
	"math"
	"time"
)

// slotIndexBits can address maxCallCount slots.
const slotIndexBits = 20

// attemptTable holds a stream's outstanding attempts. An attempt's ID is its
// slot index and the slot's generation, so a late response matches nothing.
type attemptTable struct {
	slots       []attemptSlot
	freeIndexes []uint32
	count       int
	// earliestDeadline is at or before the deadline of every attempt.
	earliestDeadline time.Duration
}

type attemptSlot struct {
	call       *Call
	generation uint64
	deadline   time.Duration
}

func (t *attemptTable) add(call *Call, deadline time.Duration) uint64 {
	index := uint32(len(t.slots))
	if freeCount := len(t.freeIndexes); freeCount > 0 {
		index, t.freeIndexes = t.freeIndexes[freeCount-1], t.freeIndexes[:freeCount-1]
	} else {
		t.slots = append(t.slots, attemptSlot{})
	}
	slot := &t.slots[index]
	slot.call, slot.deadline = call, deadline
	t.count++
	t.earliestDeadline = min(t.earliestDeadline, deadline)
	return slot.generation<<slotIndexBits | uint64(index)
}

// remove returns the call of the attempt with the given ID, or nil.
func (t *attemptTable) remove(id uint64) *Call {
	index := uint32(id & (1<<slotIndexBits - 1))
	if int(index) >= len(t.slots) || t.slots[index].generation != id>>slotIndexBits || t.slots[index].call == nil {
		return nil
	}
	return t.releaseSlot(index)
}

func (t *attemptTable) releaseSlot(index uint32) *Call {
	slot := &t.slots[index]
	call := slot.call
	slot.call = nil
	slot.generation++
	t.count--
	t.freeIndexes = append(t.freeIndexes, index)
	return call
}

// removeExpired returns the calls of the attempts whose deadline is not after cutoff.
func (t *attemptTable) removeExpired(cutoff time.Duration) []*Call {
	if cutoff < t.earliestDeadline {
		return nil
	}
	var calls []*Call
	t.earliestDeadline = math.MaxInt64
	for index := range t.slots {
		switch slot := &t.slots[index]; {
		case slot.call == nil:
		case slot.deadline <= cutoff:
			calls = append(calls, t.releaseSlot(uint32(index)))
		default:
			t.earliestDeadline = min(t.earliestDeadline, slot.deadline)
		}
	}
	return calls
}
