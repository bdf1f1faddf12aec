package search

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// Size classes are sizeClassStepBytes apart up to maxSmallSlotSizeBytes. Each later doubling has 1<<largeClassBitCount.
	sizeClassStepBytes    = 16
	maxSmallSlotSizeBytes = 512
	largeClassBitCount    = 2
	// sizeClassCount covers strings of math.MaxUint16 bytes.
	sizeClassCount = 64
	// slotHeaderSizeBytes is the length prefix of each string.
	slotHeaderSizeBytes = 2

	// maxChunkSlotCount makes an arenaChunk one cache line.
	maxChunkSlotCount = 384
	maxChunkSizeBytes = 128 << 10
	slotIndexBitCount = 9
)

// location addresses a slot of the arena: it is the number of its chunk, and then its index there. The zero value addresses none.
type location uint32

func (l location) getChunkNumber() uint32 { return uint32(l) >> slotIndexBitCount }

func (l location) getSlotIndex() uint32 { return uint32(l) & (1<<slotIndexBitCount - 1) }

// arenaChunk has slots of one size, for the listings of one shard. A search that has tested a slot's bit locates it without another cache miss.
type arenaChunk struct {
	// liveSlots has a bit for each slot that holds the current version of a listing.
	liveSlots     [maxChunkSlotCount / bitsPerWord]uint64
	data          *byte
	slotSizeBytes uint32
	shard         topology.ShardID
}

// arenaShare is the part of the arena that belongs to one shard.
type arenaShare struct {
	shard        topology.ShardID
	chunkNumbers []uint32
	// freeSlots is indexed by size class.
	freeSlots [sizeClassCount][]location
}

// arena stores byte strings in size classes, without a pointer per string.
type arena struct {
	// The first of chunks has only empty slots.
	chunks []arenaChunk
}

func newArena() arena { return arena{chunks: make([]arenaChunk, 1)} }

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

// takeFreeSlot is allocate, except that it returns zero instead of adding a chunk. So it modifies nothing that a search reads.
func (s *arenaShare) takeFreeSlot(sizeBytes int) location {
	class, _ := findSizeClass(slotHeaderSizeBytes + sizeBytes)
	freeSlots := s.freeSlots[class]
	if len(freeSlots) == 0 {
		return 0
	}
	s.freeSlots[class] = freeSlots[:len(freeSlots)-1]
	return freeSlots[len(freeSlots)-1]
}

// allocate returns a slot for a string of sizeBytes, which is at most math.MaxUint16. It is not live before store.
func (a *arena) allocate(share *arenaShare, sizeBytes int) location {
	if class, slotSizeBytes := findSizeClass(slotHeaderSizeBytes + sizeBytes); len(share.freeSlots[class]) == 0 {
		number, slotCount := uint32(len(a.chunks)), min(maxChunkSlotCount, maxChunkSizeBytes/slotSizeBytes)
		a.chunks = append(a.chunks, arenaChunk{
			data: unsafe.SliceData(make([]byte, slotCount*slotSizeBytes)), slotSizeBytes: uint32(slotSizeBytes), shard: share.shard,
		})
		share.chunkNumbers = append(share.chunkNumbers, number)
		for index := slotCount - 1; index >= 0; index-- {
			share.freeSlots[class] = append(share.freeSlots[class], location(number<<slotIndexBitCount|uint32(index)))
		}
	}
	return share.takeFreeSlot(sizeBytes)
}

// free lets allocate return a slot again. It is not live, and no entry refers to it.
func (a *arena) free(share *arenaShare, stored location) {
	class, _ := findSizeClass(int(a.getChunk(stored).slotSizeBytes))
	share.freeSlots[class] = append(share.freeSlots[class], stored)
}

func (a *arena) getChunk(stored location) *arenaChunk { return &a.chunks[stored.getChunkNumber()] }

// countIfLive returns 1 or 0.
func (a *arena) countIfLive(stored location) int {
	index := stored.getSlotIndex()
	return int(a.getChunk(stored).liveSlots[index/bitsPerWord] >> (index % bitsPerWord) & 1)
}

// selectLiveEntries returns those bits of selected whose entries are live. The loop has no branch on them, so its cache misses overlap.
func (a *arena) selectLiveEntries(run []entry, selected uint64) (live uint64) {
	for ; selected != 0; selected &= selected - 1 {
		live |= selected & -selected & -uint64(a.countIfLive(run[bits.TrailingZeros64(selected)].stored))
	}
	return live
}

func (a *arena) markDead(stored location) {
	index := stored.getSlotIndex()
	a.getChunk(stored).liveSlots[index/bitsPerWord] &^= 1 << (index % bitsPerWord)
}

func (a *arena) getSlot(stored location) []byte {
	chunk := a.getChunk(stored)
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(chunk.data), stored.getSlotIndex()*chunk.slotSizeBytes)), chunk.slotSizeBytes)
}

func (a *arena) canHold(stored location, sizeBytes int) bool {
	return slotHeaderSizeBytes+sizeBytes <= int(a.getChunk(stored).slotSizeBytes)
}

// store copies data to a slot that can hold it, and makes it live.
func (a *arena) store(stored location, data []byte) {
	slot, index := a.getSlot(stored), stored.getSlotIndex()
	binary.LittleEndian.PutUint16(slot, uint16(len(data)))
	copy(slot[slotHeaderSizeBytes:], data)
	a.getChunk(stored).liveSlots[index/bitsPerWord] |= 1 << (index % bitsPerWord)
}

// get returns the string at stored, which is valid until the slot is stored to again.
func (a *arena) get(stored location) []byte { return readSlot(a.getSlot(stored)) }

func readSlot(slot []byte) []byte {
	return slot[slotHeaderSizeBytes:][:binary.LittleEndian.Uint16(slot)]
}

// visitLiveSlots calls visit for the live slots of one chunk, in memory order.
func (a *arena) visitLiveSlots(chunkNumber uint32, visit func(location)) {
	for wordIndex, word := range a.chunks[chunkNumber].liveSlots {
		for ; word != 0; word &= word - 1 {
			visit(location(chunkNumber<<slotIndexBitCount | uint32(wordIndex*bitsPerWord+bits.TrailingZeros64(word))))
		}
	}
}
