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

// location addresses a byte string in an arena. The zero value addresses none.
type location struct {
	slot uint32
	// class is the slot's size in units of sizeClassStepBytes.
	class uint16
}

// arena stores short, non-empty byte strings in size classes, without a pointer per string.
type arena struct {
	classes [(maxListingSizeBytes+slotHeaderSizeBytes)/sizeClassStepBytes + 2]sizeClass
}

type sizeClass struct {
	chunks    [][]byte
	freeSlots []uint32
	slotCount uint32
}

func (a *arena) allocate(classIndex uint16) location {
	class := &a.classes[classIndex]
	if freeCount := len(class.freeSlots); freeCount > 0 {
		slot := class.freeSlots[freeCount-1]
		class.freeSlots = class.freeSlots[:freeCount-1]
		return location{slot, classIndex}
	}
	if class.slotCount%arenaChunkSlotCount == 0 {
		class.chunks = append(class.chunks, make([]byte, arenaChunkSlotCount*int(classIndex)*sizeClassStepBytes))
	}
	class.slotCount++
	return location{class.slotCount - 1, classIndex}
}

func (a *arena) free(stored location) {
	if stored.class != 0 {
		binary.LittleEndian.PutUint16(a.getSlot(stored), 0)
		a.classes[stored.class].freeSlots = append(a.classes[stored.class].freeSlots, stored.slot)
	}
}

func (a *arena) getSlot(stored location) []byte {
	chunk, sizeBytes := a.classes[stored.class].chunks[stored.slot/arenaChunkSlotCount], int(stored.class)*sizeClassStepBytes
	return chunk[int(stored.slot%arenaChunkSlotCount)*sizeBytes:][:sizeBytes]
}

// prefetchSlots loads the first, middle and last byte of each slot, in a loop
// short enough for the cache misses to overlap. The result is meaningless.
//
//go:noinline
func prefetchSlots(slots [][]byte) (checksum byte) {
	for _, slot := range slots {
		checksum += slot[0] + slot[len(slot)/2] + slot[len(slot)-1]
	}
	return checksum
}

// store replaces the string at stored, if any, with a copy of data, which has at
// most maxListingSizeBytes. The location changes only with the size class.
func (a *arena) store(stored location, data []byte) location {
	if class := uint16((slotHeaderSizeBytes + len(data) + sizeClassStepBytes - 1) / sizeClassStepBytes); class != stored.class {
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

// iterateStrings iterates over the stored strings in memory order.
func (a *arena) iterateStrings() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for classIndex := range a.classes {
			for slot := range a.classes[classIndex].slotCount {
				if data := a.get(location{slot, uint16(classIndex)}); len(data) > 0 && !yield(data) {
					return
				}
			}
		}
	}
}
