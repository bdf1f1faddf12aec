package flat

import (
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// DirtySet tracks which records of a Slab the next checkpoint must write, and
// which ones the running checkpoint has yet to write. It implements
// copy-on-write: the owner calls Mark or Remove before it changes or frees a
// record, and encodes the record first if the call returns true.
type DirtySet struct {
	next, running handleSet
	// firstWordIndex is at most the index of running's first non-zero word.
	firstWordIndex int
}

// handleSet is a bitmap.
type handleSet struct {
	words Array[uint64]
	count int
}

func (s *handleSet) add(handle Handle) (isNew bool) {
	for s.words.Len() <= int(handle/64) {
		s.words.Append(0)
	}
	word, mask := s.words.Get(int(handle/64)), uint64(1)<<(handle%64)
	if isNew = *word&mask == 0; isNew {
		*word |= mask
		s.count++
	}
	return isNew
}

func (s *handleSet) remove(handle Handle) (wasPresent bool) {
	if s.count == 0 || int(handle/64) >= s.words.Len() {
		return false
	}
	word, mask := s.words.Get(int(handle/64)), uint64(1)<<(handle%64)
	if wasPresent = *word&mask != 0; wasPresent {
		*word &^= mask
		s.count--
	}
	return wasPresent
}

// Mark adds handle to the next checkpoint. It returns true if the caller must
// first write the unchanged record to the running checkpoint.
func (d *DirtySet) Mark(handle Handle) (mustEncode bool) {
	return d.next.add(handle) && d.running.remove(handle)
}

// Prefetch queues the memory that a Mark of handle uses.
func (d *DirtySet) Prefetch(queue *prefetch.Queue, handle Handle) {
	if words := &d.next.words; int(handle/64) < words.Len() {
		words.Prefetch(queue, int(handle/64))
	}
}

// Remove drops a handle that is about to be freed. It returns true if the
// caller must first write the record to the running checkpoint.
func (d *DirtySet) Remove(handle Handle) (mustEncode bool) {
	d.next.remove(handle)
	return d.running.remove(handle)
}

// BeginCheckpoint assigns the marked handles to a new running checkpoint, in
// constant time. Pop must have drained the previous one.
func (d *DirtySet) BeginCheckpoint() {
	if d.running.count != 0 {
		panic("flat: BeginCheckpoint before the previous checkpoint was drained")
	}
	d.next, d.running, d.firstWordIndex = d.running, d.next, 0
}

// Pop returns the least handle that the running checkpoint has yet to write, or
// zero. Records are loaded in key order, so the store has little left to sort.
func (d *DirtySet) Pop() Handle {
	for ; d.running.count > 0; d.firstWordIndex++ {
		if word := *d.running.words.Get(d.firstWordIndex); word != 0 {
			handle := Handle(d.firstWordIndex*64 + bits.TrailingZeros64(word))
			d.running.remove(handle)
			return handle
		}
	}
	return 0
}
