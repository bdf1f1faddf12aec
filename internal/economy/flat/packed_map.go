package flat

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const (
	// A lookup decodes half of a block, which has about 45 entries when it is full.
	maxPackedBlockBytes    = 192
	packedGranularityBytes = 16
	// packedPaddingBytes lets a decoder load a word at any entry, and keeps the chunks aligned.
	packedPaddingBytes  = 64
	maxPackedEntryBytes = binary.MaxVarintLen32 + binary.MaxVarintLen64
)

// PackedMap is an ordered map from positive uint32 keys to uint64 values, whose entries live in a PackedPool.
// An entry is two uvarints: the key's increase over the preceding key, and the value. That is half the size of
// a Vector's, and a caller that stores or sends this encoding only copies it. The zero value is empty.
type PackedMap struct {
	// handle is a block's index in its class, or a directory's.
	handle uint32
	// shape is 256 times the number of entries, plus the block's size in bytes or the directory's mark.
	shape uint32
}

// Len returns the number of entries.
func (m PackedMap) Len() int { return int(m.shape >> 8) }

func (m PackedMap) getSizeBytes() int { return int(uint8(m.shape)) }

// IsLarge reports whether the map has a directory of blocks.
func (m PackedMap) IsLarge() bool { return uint8(m.shape) >= firstDirectoryMark }

// PackedPool stores the entries of many PackedMaps. A small one is one block, and a large one a directory of blocks.
type PackedPool struct {
	classes     [maxPackedBlockBytes / packedGranularityBytes]blockClass[byte]
	directories packedDirectories
	// buffer holds a block while it changes its size.
	buffer [maxPackedBlockBytes + 2*maxPackedEntryBytes + packedPaddingBytes]byte
	// scanned is the last result of Find that skipped an entry, in scannedMap, which any change to a map clears.
	// A rule usually checks a quantity, and then changes it.
	scanned    PackedPosition
	scannedMap PackedMap
}

func getPackedClass(sizeBytes int) (index int, capacity uint32) {
	index = (sizeBytes - 1) / packedGranularityBytes
	return index, uint32(index+1) * packedGranularityBytes
}

// getBlock returns the entries of block. The capacity of a non-empty result includes a padding.
func (p *PackedPool) getBlock(block PackedMap) []byte {
	if block.shape == 0 {
		return nil
	}
	index, capacity := getPackedClass(block.getSizeBytes())
	return p.classes[index].getTail(block.handle, capacity)[:block.getSizeBytes()]
}

// replaceBlock makes block a copy of entries, which must not alias it.
func (p *PackedPool) replaceBlock(block *PackedMap, entries []byte, count int) {
	previousIndex, _ := getPackedClass(block.getSizeBytes())
	index, capacity := getPackedClass(len(entries))
	if block.shape == 0 || count == 0 || index != previousIndex {
		if block.shape != 0 {
			p.classes[previousIndex].free.Append(block.handle)
		}
		if block.handle = 0; count > 0 {
			block.handle = p.classes[index].allocateBlock(capacity, packedPaddingBytes)
		}
	}
	block.shape = uint32(count<<8 | len(entries))
	copy(p.getBlock(*block), entries)
}

// searchPackedLeaves returns the first leaf that ends at or after key, or else the last, and the key that precedes it.
func searchPackedLeaves(leaves []packedLeaf, key uint32) (index int, previousKey uint32) {
	for high := len(leaves) - 1; index < high && key > leaves[0].lastKey; {
		if middle := (index + high) / 2; leaves[middle].lastKey < key {
			index, previousKey = middle+1, leaves[middle].lastKey
		} else {
			high = middle
		}
	}
	return index, previousKey
}

// skipEntry returns the increase of the entry at offset of a block, and the offsets of its value and its end.
func skipEntry(block []byte, offset int) (increase uint32, valueOffset, end int) {
	// The lengths are unpredictable, so the usual ones need no branch.
	increase, stopBits := decodeShortIncrease(binary.LittleEndian.Uint64(block[offset : offset+8]))
	if laterBits := stopBits & (stopBits - 1); laterBits != 0 && stopBits&0x808080 != 0 {
		return increase, offset + bits.TrailingZeros64(stopBits)/8 + 1, offset + bits.TrailingZeros64(laterBits)/8 + 1
	}
	return skipLongEntry(block, offset)
}

// decodeShortIncrease returns the uvarint that starts word if it has up to three bytes, and the high bit of each byte that ends one.
func decodeShortIncrease(word uint64) (increase uint32, stopBits uint64) {
	stopBits = ^word & 0x8080808080808080
	low := uint32(word) & uint32(stopBits^(stopBits-1))
	return low&0x7f | low>>1&0x3f80 | low>>2&0x1fc000, stopBits
}

func skipLongEntry(block []byte, offset int) (increase uint32, valueOffset, end int) {
	longIncrease, increaseLength := binary.Uvarint(block[offset:])
	_, valueLength := binary.Uvarint(block[offset+increaseLength:])
	return uint32(longIncrease), offset + increaseLength, offset + increaseLength + valueLength
}

// decodeValue takes the rest of a block from a uvarint on, which has a word of padding.
func decodeValue(encoded []byte) (value uint64, length int) {
	if value, length = wire.DecodeUvarintWord(binary.LittleEndian.Uint64(encoded[:8])); length <= 8 {
		return value, length
	}
	return binary.Uvarint(encoded)
}

// PackedPosition is where a key is in a PackedMap, or belongs. It is valid until that map changes.
type PackedPosition struct {
	// Value is zero unless IsFound.
	Value   uint64
	IsFound bool

	key       uint32
	leafIndex int
	block     []byte
	// The block's first entry with at least key has foundKey, and is in [start, end). Without one, those are the block's size.
	previousKey, foundKey   uint32
	start, valueOffset, end int
	// index is the number of the block's entries before start.
	index int
}

// Find sets position to that of key.
func (p *PackedPool) Find(source PackedMap, key uint32, position *PackedPosition) {
	if key == p.scanned.key && source == p.scannedMap && source.shape != 0 {
		*position = p.scanned
		return
	}
	leaf, previousKey := source, uint32(0)
	if position.leafIndex = 0; source.IsLarge() {
		leaves := p.directories.getLeaves(source)
		position.leafIndex, previousKey = searchPackedLeaves(leaves, key)
		leaf = leaves[position.leafIndex].block
	}
	block := p.getBlock(leaf)
	position.key, position.block = key, block
	if len(block) > 0 && block[0] < 0x80 && previousKey+uint32(block[0]) == key { // The main currency usually has the least ID.
		value, length := decodeValue(block[1:])
		position.Value, position.IsFound, position.previousKey, position.foundKey = value, true, previousKey, key
		position.start, position.valueOffset, position.end, position.index = 0, 1, 1+length, 0
		return
	}
	previousKey, start, index := skipLesserKeys(block, previousKey, key)
	position.Value, position.IsFound, position.valueOffset, position.end = 0, false, len(block), len(block)
	for ; start < len(block); index++ {
		increase, valueOffset, end := skipEntry(block, start)
		if foundKey := previousKey + increase; foundKey >= key {
			if position.foundKey, position.valueOffset, position.end = foundKey, valueOffset, end; foundKey == key {
				position.Value, _ = decodeValue(block[valueOffset:])
				position.IsFound = true
			}
			break
		}
		previousKey, start = previousKey+increase, end
	}
	if position.previousKey, position.start, position.index = previousKey, start, index; index > 0 {
		p.scanned, p.scannedMap = *position, source
	}
}

// skipLesserKeys skips the entries of block before key, but stops at one that is unusually long.
func skipLesserKeys(block []byte, previousKey, key uint32) (lastKey uint32, offset, count int) {
	for ; offset < len(block); count++ {
		increase, stopBits := decodeShortIncrease(binary.LittleEndian.Uint64(block[offset : offset+8]))
		laterBits := stopBits & (stopBits - 1)
		if laterBits == 0 || stopBits&0x808080 == 0 || previousKey+increase >= key {
			break
		}
		previousKey, offset = previousKey+increase, offset+int(uint(bits.TrailingZeros64(laterBits))/8)+1
	}
	return previousKey, offset, count
}

// Get returns the value of key, or zero.
func (p *PackedPool) Get(source PackedMap, key uint32) uint64 {
	var position PackedPosition
	p.Find(source, key, &position)
	return position.Value
}

// Set stores value at position.
func (p *PackedPool) Set(target *PackedMap, position *PackedPosition, value uint64) {
	block := position.block
	p.scannedMap = PackedMap{}
	if position.IsFound {
		if (bits.Len64(value|1)+6)/7 == position.end-position.valueOffset {
			binary.PutUvarint(block[position.valueOffset:], value)
			return
		}
		entries := binary.AppendUvarint(append(p.buffer[:0], block[:position.valueOffset]...), value)
		p.replaceLeaf(target, position.leafIndex, append(entries, block[position.end:]...), 0)
		return
	}
	entries := AppendPackedEntry(append(p.buffer[:0], block[:position.start]...), position.key-position.previousKey, value)
	if position.start < len(block) {
		entries = append(binary.AppendUvarint(entries, uint64(position.foundKey-position.key)), block[position.valueOffset:]...)
	} else if target.IsLarge() {
		p.directories.getLeaves(*target)[position.leafIndex].lastKey = position.key
	}
	p.replaceLeaf(target, position.leafIndex, entries, 1)
}

// AppendPackedEntry appends an entry in the encoding of a PackedMap.
func AppendPackedEntry(buffer []byte, increase uint32, value uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(increase)), value)
}

// Delete removes the entry at position, which must be found.
func (p *PackedPool) Delete(target *PackedMap, position *PackedPosition) {
	leafIndex, increase := position.leafIndex, position.key-position.previousKey
	block := position.block
	p.scannedMap = PackedMap{}
	if position.end == len(block) && target.IsLarge() {
		leaves := p.directories.getLeaves(*target)
		if leaves[leafIndex].lastKey = position.previousKey; leafIndex+1 < len(leaves) {
			p.replaceLeaf(target, leafIndex+1, appendRebased(p.buffer[:0], p.getBlock(leaves[leafIndex+1].block), 0, increase), 0)
		}
	}
	p.replaceLeaf(target, leafIndex, appendRebased(append(p.buffer[:0], block[:position.start]...), block, position.end, increase), -1)
}

// appendRebased appends the entries of block from offset on, and adds to the increase of the first.
func appendRebased(buffer, block []byte, offset int, addend uint32) []byte {
	if offset == len(block) {
		return buffer
	}
	increase, valueOffset, _ := skipEntry(block, offset)
	return append(binary.AppendUvarint(buffer, uint64(increase+addend)), block[valueOffset:]...)
}

// replaceLeaf takes the entries of a block in buffer, and splits or removes the block as they need.
// The block's lastKey, if it has one, must be that of entries.
func (p *PackedPool) replaceLeaf(target *PackedMap, leafIndex int, entries []byte, countChange int) {
	if !target.IsLarge() {
		if len(entries) <= maxPackedBlockBytes {
			p.replaceBlock(target, entries, target.Len()+countChange)
			return
		}
		lastKey, _, _ := skipEntries(entries, 0, len(entries))
		p.directories.setLeaves(target, []packedLeaf{{lastKey, *target}})
	}
	target.shape += uint32(countChange << 8)
	leaves := p.directories.getLeaves(*target)
	count := leaves[leafIndex].block.Len() + countChange
	if len(entries) > maxPackedBlockBytes {
		var lower packedLeaf
		if leafIndex > 0 {
			lower.lastKey = leaves[leafIndex-1].lastKey
		}
		lowerSizeBytes := len(entries) / 2
		if countChange > 0 && leafIndex == len(leaves)-1 {
			lowerSizeBytes = maxPackedBlockBytes - 2*maxPackedEntryBytes // Ascending insertions, as in a load, fill their blocks.
		}
		var lowerCount int
		lower.lastKey, lowerSizeBytes, lowerCount = skipEntries(entries, lower.lastKey, lowerSizeBytes)
		p.replaceBlock(&lower.block, entries[:lowerSizeBytes], lowerCount)
		p.directories.setLeaves(target, slices.Insert(leaves, leafIndex, lower))
		leaves, leafIndex, entries, count = p.directories.getLeaves(*target), leafIndex+1, entries[lowerSizeBytes:], count-lowerCount
	}
	if p.replaceBlock(&leaves[leafIndex].block, entries, count); count > 0 {
		return
	}
	if leaves = slices.Delete(leaves, leafIndex, leafIndex+1); len(leaves) > 1 {
		p.directories.setLeaves(target, leaves)
	} else {
		p.directories.freeLeaves(*target)
		*target = leaves[0].block
	}
}

// skipEntries skips the entries of block that start before minOffset.
func skipEntries(block []byte, previousKey uint32, minOffset int) (lastKey uint32, end, count int) {
	for lastKey = previousKey; end < minOffset; count++ {
		var increase uint32
		increase, _, end = skipEntry(block, end)
		lastKey += increase
	}
	return lastKey, end, count
}

func (p *PackedPool) prefetchBlock(queue *prefetch.Queue, block PackedMap) {
	if block.shape != 0 {
		index, capacity := getPackedClass(block.getSizeBytes())
		p.classes[index].prefetchBlock(queue, block.handle, capacity, block.getSizeBytes())
	}
}

// PrefetchRoot queues the block of a small map, or the directory of a large one.
func (p *PackedPool) PrefetchRoot(queue *prefetch.Queue, source PackedMap) {
	if source.IsLarge() {
		p.directories.prefetchLeaves(queue, source)
	} else {
		p.prefetchBlock(queue, source)
	}
}

// PrefetchLeaf follows PrefetchRoot, and queues the block of a large map in which key belongs.
func (p *PackedPool) PrefetchLeaf(queue *prefetch.Queue, source PackedMap, key uint32) {
	if source.IsLarge() {
		leaves := p.directories.getLeaves(source)
		index, _ := searchPackedLeaves(leaves, key)
		p.prefetchBlock(queue, leaves[index].block)
	}
}
