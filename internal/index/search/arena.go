package search

import (
	"encoding/binary"
	"iter"
)

const (
	sizeClassStepBytes  = 16
	arenaChunkSlotCount = 256
	// slotHeaderSizeBytes is the length prefix of each string. It is zero in a free slot.
	slotHeaderSizeBytes = 2
)

// location addresses a byte string in an arena: it is the number of its slot,
// counted through all chunks, plus one. The zero value addresses none.
type location uint32

// arena stores short, non-empty byte strings in size classes, without a pointer per string.
type arena struct {
	// Each chunk has arenaChunkSlotCount slots of one size.
	chunks [][]byte
	// freeSlots is indexed by the size of a slot, in units of sizeClassStepBytes.
	freeSlots [(maxListingSizeBytes+slotHeaderSizeBytes)/sizeClassStepBytes + 2][]location
}

func (a *arena) allocate(class int) location {
	freeSlots := a.freeSlots[class]
	if len(freeSlots) == 0 {
		a.chunks = append(a.chunks, make([]byte, arenaChunkSlotCount*class*sizeClassStepBytes))
		for offset := range arenaChunkSlotCount {
			freeSlots = append(freeSlots, location(len(a.chunks)*arenaChunkSlotCount-offset))
		}
	}
	last := len(freeSlots) - 1
	a.freeSlots[class] = freeSlots[:last]
	return freeSlots[last]
}

func (a *arena) free(stored location) {
	slot := a.getSlot(stored)
	binary.LittleEndian.PutUint16(slot, 0)
	a.freeSlots[len(slot)/sizeClassStepBytes] = append(a.freeSlots[len(slot)/sizeClassStepBytes], stored)
}

func (a *arena) getSlot(stored location) []byte {
	chunk := a.chunks[(stored-1)/arenaChunkSlotCount]
	sizeBytes := len(chunk) / arenaChunkSlotCount
	return chunk[int((stored-1)%arenaChunkSlotCount)*sizeBytes:][:sizeBytes]
}

// store replaces the string at stored, if any, with a copy of data, which has at
// most maxListingSizeBytes. The location changes only with the size class.
func (a *arena) store(stored location, data []byte) location {
	if class := (slotHeaderSizeBytes + len(data) + sizeClassStepBytes - 1) / sizeClassStepBytes; stored == 0 {
		stored = a.allocate(class)
	} else if len(a.getSlot(stored)) != class*sizeClassStepBytes {
		a.free(stored)
		stored = a.allocate(class)
	}
	slot := a.getSlot(stored)
	binary.LittleEndian.PutUint16(slot, uint16(len(data)))
	copy(slot[slotHeaderSizeBytes:], data)
	return stored
}

// get returns the string at stored, which is valid until it is replaced or freed.
func (a *arena) get(stored location) []byte { return readSlot(a.getSlot(stored)) }

func readSlot(slot []byte) []byte {
	return slot[slotHeaderSizeBytes:][:binary.LittleEndian.Uint16(slot)]
}

func (a *arena) countSlots() int { return len(a.chunks) * arenaChunkSlotCount }

// iterateStrings iterates over the stored strings in memory order.
func (a *arena) iterateStrings() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := range location(a.countSlots()) {
			if data := a.get(index + 1); len(data) > 0 && !yield(data) {
				return
			}
		}
	}
}
