package client

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// slotIndexBits can address every attempt of maxCallCount calls.
const slotIndexBits = 24

// attemptTable holds a stream's outstanding attempts. An attempt's ID is its
// slot index and the slot's generation, so a response to a removed attempt
// matches nothing.
type attemptTable struct {
	slots       []attemptSlot
	freeIndexes []uint32
	count       int
	// earliestDeadline is at or before the deadline of every attempt.
	earliestDeadline time.Duration
}

// recipient receives an attempt's response. At most one field is set.
type recipient struct {
	// call is set for the latest attempt of a call.
	call *Call
	// hedge is set for an attempt that a retry has superseded.
	hedge *hedge
}

const recipientPrefetchCount = 32

// prefetchRecipients overlaps the cache misses of calls that have waited for a round trip, and of what their responses change.
func prefetchRecipients(recipients []recipient) {
	const bufferPrefixSizeBytes = 256
	var queue prefetch.Queue
	for _, next := range recipients {
		prefetch.AddValue(&queue, next.call)
	}
	queue.Flush()
	for _, next := range recipients {
		if call := next.call; call != nil {
			prefetch.AddLine(&queue, call.Session)
			prefetch.AddSlice(&queue, call.EncodedReadResponse[:min(cap(call.EncodedReadResponse), bufferPrefixSizeBytes)])
		}
	}
	queue.Flush()
}

type attemptSlot struct {
	recipient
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

func (t *attemptTable) findSlot(id uint64) (index uint32, exists bool) {
	index = uint32(id & (1<<slotIndexBits - 1))
	return index, int(index) < len(t.slots) && t.slots[index].generation == id>>slotIndexBits && t.slots[index].recipient != (recipient{})
}

// remove returns the recipient of the attempt with the given ID, or the zero recipient.
func (t *attemptTable) remove(id uint64) recipient {
	if index, exists := t.findSlot(id); exists {
		return t.releaseSlot(index)
	}
	return recipient{}
}

// checkUnsent reports whether the attempt with the given ID may still be sent. It makes that of a cancelled call expire.
func (t *attemptTable) checkUnsent(id uint64, now time.Duration) (maySend bool) {
	index, exists := t.findSlot(id)
	if !exists {
		return false
	}
	slot := &t.slots[index]
	if slot.call == nil {
		return now < slot.deadline
	}
	if slot.call.isCancelled.Load() {
		slot.deadline, t.earliestDeadline = now, min(t.earliestDeadline, now)
		return false
	}
	return now < slot.call.deadline
}

func (t *attemptTable) releaseSlot(index uint32) recipient {
	slot := &t.slots[index]
	removed := slot.recipient
	slot.recipient = recipient{}
	slot.generation++
	t.count--
	t.freeIndexes = append(t.freeIndexes, index)
	return removed
}

// removeExpired removes the attempts whose deadline is not after cutoff, except
// those for which renew, which may change the slot, returns true.
func (t *attemptTable) removeExpired(cutoff time.Duration, renew func(*attemptSlot) bool) {
	if cutoff < t.earliestDeadline {
		return
	}
	t.earliestDeadline = math.MaxInt64
	for index := range t.slots {
		switch slot := &t.slots[index]; {
		case slot.recipient == (recipient{}):
		case slot.deadline <= cutoff && !renew(slot):
			t.releaseSlot(uint32(index))
		default:
			t.earliestDeadline = min(t.earliestDeadline, slot.deadline)
		}
	}
}
