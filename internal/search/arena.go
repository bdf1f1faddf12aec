package search

import "encoding/binary"

const (
	sizeClassStepBytes  = 16
	arenaChunkSlotCount = 1024
	// slotHeaderSizeBytes is the length prefix of each string.
	slotHeaderSizeBytes = 2
)

// location addresses a byte string in an arena. The zero value addresses none.
type location struct {
	slot uint32
	// class is the slot's size in units of sizeClassStepBytes.
	class uint16
}

// arena stores short byte strings in size classes, without a pointer per string.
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
		a.classes[stored.class].freeSlots = append(a.classes[stored.class].freeSlots, stored.slot)
	}
}

func (a *arena) getSlot(stored location) []byte {
	chunk := a.classes[stored.class].chunks[stored.slot/arenaChunkSlotCount]
	return chunk[int(stored.slot%arenaChunkSlotCount)*int(stored.class)*sizeClassStepBytes:]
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
func (a *arena) get(stored location) []byte {
	slot := a.getSlot(stored)
	return slot[slotHeaderSizeBytes:][:binary.LittleEndian.Uint16(slot)]
}
