package search

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"
)

const (
	entrySizeBytes = int(unsafe.Sizeof(entry{}))
	// slabEntryCount makes a slab 64 KiB, unless one block is larger.
	slabEntryCount = 64 << 10 / entrySizeBytes
	// Each doubling of a block's size has 1<<blockClassBitCount size classes.
	blockClassBitCount = 3
)

// leafBlock is the memory of a leaf: capacity entries, a tag for each, and the number of its slab.
//
// The address is no pointer, so that the collector does not follow it. A pointer costs it several cache misses, and 10M listings have
// half a million leaves; see journal/memory.md. The leafPool keeps the memory alive, and Go's heap never moves an object.
type leafBlock uintptr

func (b *leafBlock) getFirstEntry() *entry { return *(**entry)(unsafe.Pointer(b)) }

func (b *leafBlock) getSlabNumber(capacity uint16) *uint32 {
	return (*uint32)(unsafe.Add(unsafe.Pointer(b.getFirstEntry()), getBlockLength(int(capacity))*entrySizeBytes-slabNumberSizeBytes))
}

const (
	slabNumberSizeBytes  = int(unsafe.Sizeof(uint32(0)))
	taggedEntrySizeBytes = entrySizeBytes + int(unsafe.Sizeof(assetTag(0)))
)

// getBlockLength returns the least size, in entries, of a block for capacity entries.
func getBlockLength(capacity int) int {
	return (capacity*taggedEntrySizeBytes + slabNumberSizeBytes + entrySizeBytes - 1) / entrySizeBytes
}

// leafSlab has blocks of one size.
type leafSlab struct {
	memory    []entry
	number    uint32
	usedCount int
	// freeOffsets are indexes of memory.
	freeOffsets []uint16
}

// leafPool allocates the blocks of all leaves. It drops a slab with its last block, because the leaves of a growing index leave
// each size class behind. The goroutines of a writer may use it concurrently.
type leafPool struct {
	mutex sync.Mutex
	// slabs is indexed by number. Its elements at freeNumbers are nil.
	slabs       []*leafSlab
	freeNumbers []uint32
	// partialSlabs has those with a free block, by the blocks' capacity.
	partialSlabs map[uint16][]*leafSlab
}

func newLeafPool() *leafPool { return &leafPool{partialSlabs: map[uint16][]*leafSlab{}} }

// allocateBlock returns a block for at least minCapacity entries, with the contents of an earlier one.
func (p *leafPool) allocateBlock(minCapacity int) (block leafBlock, capacity uint16) {
	length := getBlockLength(minCapacity)
	shift := max(0, bits.Len(uint(length))-1-blockClassBitCount)
	length = ((length-1)>>shift + 1) << shift
	capacity = uint16((length*entrySizeBytes - slabNumberSizeBytes) / taggedEntrySizeBytes)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	partial := p.partialSlabs[capacity]
	if len(partial) == 0 {
		partial = append(partial, p.createSlab(length))
	}
	slab := partial[len(partial)-1]
	last := len(slab.freeOffsets) - 1
	block = leafBlock(unsafe.Pointer(&slab.memory[slab.freeOffsets[last]]))
	if slab.freeOffsets, slab.usedCount = slab.freeOffsets[:last], slab.usedCount+1; last == 0 {
		partial = slices.Delete(partial, len(partial)-1, len(partial))
	}
	p.partialSlabs[capacity], *block.getSlabNumber(capacity) = partial, slab.number
	return block, capacity
}

// createSlab takes the size of its blocks, in entries. The caller holds the mutex.
func (p *leafPool) createSlab(blockLength int) *leafSlab {
	blockCount := max(1, slabEntryCount/blockLength)
	created := &leafSlab{memory: make([]entry, blockCount*blockLength), number: uint32(len(p.slabs)), freeOffsets: make([]uint16, blockCount)}
	for index := range blockCount {
		created.freeOffsets[index] = uint16((blockCount - 1 - index) * blockLength)
	}
	if last := len(p.freeNumbers) - 1; last >= 0 {
		created.number, p.freeNumbers = p.freeNumbers[last], p.freeNumbers[:last]
		p.slabs[created.number] = created
	} else {
		p.slabs = append(p.slabs, created)
	}
	return created
}

// freeBlock takes the results of allocateBlock, or zeros.
func (p *leafPool) freeBlock(block leafBlock, capacity uint16) {
	if capacity == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slab, partial := p.slabs[*block.getSlabNumber(capacity)], p.partialSlabs[capacity]
	if len(slab.freeOffsets) == 0 {
		partial = append(partial, slab)
	}
	slab.freeOffsets = append(slab.freeOffsets, uint16(int(block-leafBlock(unsafe.Pointer(&slab.memory[0])))/entrySizeBytes))
	// The last one stays, so that a leaf that passes through a size class allocates no slab.
	if slab.usedCount--; slab.usedCount == 0 && len(partial) > 1 {
		index := slices.Index(partial, slab)
		partial = slices.Delete(partial, index, index+1)
		p.slabs[slab.number], p.freeNumbers = nil, append(p.freeNumbers, slab.number)
	}
	p.partialSlabs[capacity] = partial
}
