package flat

import (
	"encoding/binary"
	"iter"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// AllFrom iterates over the entries of source from firstKey on, in key order. The loop body must not change source.
func (p *PackedPool) AllFrom(source PackedMap, firstKey uint32) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) { p.visitEntries(source, firstKey, yield) }
}

func (p *PackedPool) visitEntries(source PackedMap, firstKey uint32, yield func(uint32, uint64) bool) {
	var position PackedPosition
	p.Find(source, firstKey, &position)
	leaves := []packedLeaf{{block: source}}
	if source.IsLarge() {
		leaves = p.directories.getLeaves(source)[position.leafIndex:]
	}
	key, start := position.previousKey, position.start
	for _, leaf := range leaves {
		for block := p.getBlock(leaf.block); start < len(block); {
			increase, valueOffset, end := skipEntry(block, start)
			value, _ := decodeValue(block[valueOffset:])
			if key, start = key+increase, end; !yield(key, value) {
				return
			}
		}
		start = 0
	}
}

// AppendEntries appends the encoding of the first maxCount entries of source from firstKey on. The increase of the
// first one is its key. nextKey is that of the following entry, or zero. It prefetches the blocks, which lie anywhere in the pool.
func (p *PackedPool) AppendEntries(buffer []byte, queue *prefetch.Queue, source PackedMap, firstKey uint32, maxCount int,
) (extended []byte, count int, nextKey uint32) {
	if firstKey == 0 && !source.IsLarge() && source.Len() <= maxCount {
		return append(buffer, p.getBlock(source)...), source.Len(), 0
	}
	var position PackedPosition
	leaves := []packedLeaf{{block: source}}
	if source.IsLarge() {
		leaves = p.directories.getLeaves(source)
		firstIndex, _ := searchPackedLeaves(leaves, firstKey)
		leaves = leaves[firstIndex:]
		for index, prefetchedCount := 0, 0; index < len(leaves) && prefetchedCount < maxCount; index++ {
			p.prefetchBlock(queue, leaves[index].block)
			prefetchedCount += leaves[index].block.Len()
		}
		queue.Flush()
	}
	p.Find(source, firstKey, &position)
	key, start, skippedCount := position.previousKey, position.start, position.index
	for _, leaf := range leaves {
		block, end, addedCount := p.getBlock(leaf.block), start, leaf.block.Len()-skippedCount
		previousKey := key
		if count+addedCount <= maxCount {
			key, end = leaf.lastKey, len(block)
		} else {
			addedCount = maxCount - count
			for range addedCount {
				var increase uint32
				increase, _, end = skipEntry(block, end)
				key += increase
			}
			increase, _, _ := skipEntry(block, end)
			nextKey = key + increase
		}
		if count == 0 && addedCount > 0 {
			increase, valueOffset, _ := skipEntry(block, start)
			buffer, start = binary.AppendUvarint(buffer, uint64(previousKey+increase)), valueOffset
		}
		if buffer, count = append(buffer, block[start:end]...), count+addedCount; nextKey != 0 {
			break
		}
		start, skippedCount = 0, 0
	}
	return buffer, count, nextKey
}

// BuildMap returns a map of length entries, which readEntry returns in ascending order of their keys.
func (p *PackedPool) BuildMap(length int, readEntry func() (key uint32, value uint64)) (built PackedMap) {
	var leaves []packedLeaf
	var previousKey uint32
	entries, count := p.buffer[:0], 0
	for range length {
		key, value := readEntry()
		sizeBytes := len(entries)
		if entries = AppendPackedEntry(entries, key-previousKey, value); len(entries) > maxPackedBlockBytes {
			leaves = append(leaves, packedLeaf{lastKey: previousKey})
			p.replaceBlock(&leaves[len(leaves)-1].block, entries[:sizeBytes], count)
			entries, count = append(entries[:0], entries[sizeBytes:]...), 0
		}
		previousKey, count = key, count+1
	}
	if p.replaceBlock(&built, entries, count); leaves == nil {
		return built
	}
	large := PackedMap{shape: uint32(length << 8)}
	p.directories.setLeaves(&large, append(leaves, packedLeaf{previousKey, built}))
	return large
}
