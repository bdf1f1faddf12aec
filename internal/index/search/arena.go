package search

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

const (
	// Size classes are sizeClassStepBytes apart up to maxSmallSlotSizeBytes. Each later doubling has 1<<largeClassBitCount.
	sizeClassStepBytes    = 16
	maxSmallSlotSizeBytes = 512
	largeClassBitCount    = 2
	// sizeClassCount covers strings of math.MaxUint16 bytes.
	sizeClassCount      = 64
	arenaChunkSlotCount = 256
	// slotHeaderSizeBytes is the length prefix of each string. It is zero in a free slot.
	slotHeaderSizeBytes = 2
)

// location addresses a byte string in an arena: it is the number of its slot,
// counted through all chunks, plus one. The zero value addresses none.
type location uint32

// arena stores non-empty byte strings in size classes, without a pointer per string.
type arena struct {
	// Each chunk has arenaChunkSlotCount slots of one size.
	chunks [][]byte
	// freeSlots is indexed by size class.
	freeSlots [sizeClassCount][]location
}

// findSizeClass returns the smallest class whose slots have at least sizeBytes, and their size.
func findSizeClass(sizeBytes int) (class, slotSizeBytes int) {
	if sizeBytes <= maxSmallSlotSizeBytes {
		class = (sizeBytes + sizeClassStepBytes - 1) / sizeClassStepBytes
		return class, class * sizeClassStepBytes
	}
	bitCount := bits.Len(uint(sizeBytes - 1))
	shift, doublingCount := bitCount-1-largeClassBitCount, bitCount-bits.Len(maxSmallSlotSizeBytes)
	stepCount := (sizeBytes-1)>>shift + 1
	return maxSmallSlotSizeBytes/sizeClassStepBytes + (doublingCount-1)<<largeClassBitCount + stepCount, stepCount << shift
}

func (a *arena) allocate(class, slotSizeBytes int) location {
	freeSlots := a.freeSlots[class]
	if len(freeSlots) == 0 {
		a.chunks = append(a.chunks, make([]byte, arenaChunkSlotCount*slotSizeBytes))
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
	class, _ := findSizeClass(len(slot))
	a.freeSlots[class] = append(a.freeSlots[class], stored)
}

func (a *arena) getSlot(stored location) []byte {
	chunk := a.chunks[(stored-1)/arenaChunkSlotCount]
	sizeBytes := len(chunk) / arenaChunkSlotCount
	return chunk[int((stored-1)%arenaChunkSlotCount)*sizeBytes:][:sizeBytes]
}

// store replaces the string at stored, if any, with a copy of data, which has at
// most math.MaxUint16 bytes. The location changes only with the size class.
func (a *arena) store(stored location, data []byte) location {
	if class, slotSizeBytes := findSizeClass(slotHeaderSizeBytes + len(data)); stored == 0 {
		stored = a.allocate(class, slotSizeBytes)
	} else if len(a.getSlot(stored)) != slotSizeBytes {
		a.free(stored)
		stored = a.allocate(class, slotSizeBytes)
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
