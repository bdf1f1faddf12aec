package flat

import "github.com/sulvane/sunreach/internal/prefetch"

// DirtySet tracks which records of a Slab the next checkpoint must write, and
// which ones the running checkpoint has yet to write. It implements
// copy-on-write: the owner calls Mark or Remove before it changes or frees a
// record, and encodes the record first if the call returns true.
type DirtySet struct {
	// bits[s] is the membership of set s, and handles[s] lists a superset of it.
	bits    [2]Array[uint64]
	handles [2]Array[Handle]
	// next is the set of the next checkpoint; the other is the running one's.
	next uint8
}

func (d *DirtySet) locateBit(set uint8, handle Handle) (word *uint64, mask uint64) {
	for d.bits[set].Len() <= int(handle/64) {
		d.bits[set].Append(0)
	}
	return d.bits[set].Get(int(handle / 64)), 1 << (handle % 64)
}

func (d *DirtySet) clearBit(set uint8, handle Handle) (wasSet bool) {
	if d.handles[set].Len() == 0 {
		return false
	}
	word, mask := d.locateBit(set, handle)
	wasSet = *word&mask != 0
	*word &^= mask
	return wasSet
}

// Mark adds handle to the next checkpoint. It returns true if the caller must
// first write the unchanged record to the running checkpoint.
func (d *DirtySet) Mark(handle Handle) (mustEncode bool) {
	word, mask := d.locateBit(d.next, handle)
	if *word&mask != 0 {
		return false
	}
	*word |= mask
	d.handles[d.next].Append(handle)
	return d.clearBit(d.next^1, handle)
}

// Prefetch queues the memory that a Mark of handle uses.
func (d *DirtySet) Prefetch(queue *prefetch.Queue, handle Handle) {
	if bits := &d.bits[d.next]; int(handle/64) < bits.Len() {
		prefetch.AddLine(queue, bits.Get(int(handle/64)))
	}
}

// Remove drops a handle that is about to be freed. It returns true if the
// caller must first write the record to the running checkpoint.
func (d *DirtySet) Remove(handle Handle) (mustEncode bool) {
	d.clearBit(d.next, handle)
	return d.clearBit(d.next^1, handle)
}

// BeginCheckpoint assigns the marked handles to a new running checkpoint, in
// constant time. Pop must have drained the previous one.
func (d *DirtySet) BeginCheckpoint() {
	if d.Pop() != 0 {
		panic("flat: BeginCheckpoint before the previous checkpoint was drained")
	}
	d.next ^= 1
}

// Pop returns a handle that the running checkpoint has yet to write, or zero.
func (d *DirtySet) Pop() Handle {
	running := d.next ^ 1
	for handles := &d.handles[running]; handles.Len() > 0; {
		handle := *handles.Get(handles.Len() - 1)
		wasSet := d.clearBit(running, handle)
		handles.Pop()
		if wasSet {
			return handle
		}
	}
	return 0
}
