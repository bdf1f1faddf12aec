package search

const chunkBlockCount = 512

// blockCapacities has small steps, because entries are most of the index's memory. Most of a large
// catalog's trees are one small leaf, and a split leaves two leaves half full.
var blockCapacities = [...]int{0, 2, 4, 8, 12, 18, 24, 30, 36, 42, leafCapacity}

const blockClassBitCount = 4

// block is an array of entries in a blockPool: its number, and then its index in
// blockCapacities. It is no pointer, because following one per leaf took the garbage
// collector 0.2 CPU-seconds per cycle. The zero value has no entries.
type block uint32

func (b block) getClass() uint32 { return uint32(b) & (1<<blockClassBitCount - 1) }

// blockPool holds blocks in size classes. Its chunks never move.
type blockPool [len(blockCapacities)]struct {
	chunks     [][]entry
	freeBlocks []block
}

func (p *blockPool) getEntries(source block) []entry {
	if source == 0 {
		return nil
	}
	number, capacity := int(source>>blockClassBitCount), blockCapacities[source.getClass()]
	return p[source.getClass()].chunks[number/chunkBlockCount][number%chunkBlockCount*capacity:][:capacity]
}

// growBlock makes target hold at least length entries, and returns them.
func (p *blockPool) growBlock(target *block, length int) []entry {
	if entries := p.getEntries(*target); length <= len(entries) {
		return entries
	}
	return p.resizeBlock(target, length)
}

// resizeBlock moves the first entries of target to the smallest block that holds length, which is positive.
func (p *blockPool) resizeBlock(target *block, length int) []entry {
	entries, classIndex := p.getEntries(*target), 1
	for blockCapacities[classIndex] < length {
		classIndex++
	}
	class := &p[classIndex]
	if len(class.freeBlocks) == 0 {
		class.chunks = append(class.chunks, make([]entry, chunkBlockCount*blockCapacities[classIndex]))
		for offset := range chunkBlockCount {
			class.freeBlocks = append(class.freeBlocks, block(len(class.chunks)*chunkBlockCount-1-offset)<<blockClassBitCount|block(classIndex))
		}
	}
	previous, last := *target, len(class.freeBlocks)-1
	*target, class.freeBlocks = class.freeBlocks[last], class.freeBlocks[:last]
	p.freeBlock(&previous)
	resized := p.getEntries(*target)
	copy(resized, entries)
	return resized
}

func (p *blockPool) freeBlock(target *block) {
	if class := &p[target.getClass()]; *target != 0 {
		class.freeBlocks, *target = append(class.freeBlocks, *target), 0
	}
}
