package flat

import (
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	// A large PackedMap has firstDirectoryMark plus the class of its directory as its size.
	firstDirectoryMark = maxPackedBlockBytes + 1
	// A directory of class zero has 1<<minDirectoryBits elements, and each further class doubles that.
	minDirectoryBits    = 2
	directoryClassCount = 24
)

// packedLeaf is one non-empty block of a large PackedMap. Its first entry continues from the preceding leaf's lastKey.
type packedLeaf struct {
	lastKey uint32
	block   PackedMap
}

// packedDirectories stores the leaves of large PackedMaps. Element zero of a directory has their number as its lastKey.
// They have no pointers: as slices, they would be half of the objects that the collector marks on a node with 18M players.
type packedDirectories [directoryClassCount]blockClass[packedLeaf]

func (m PackedMap) getDirectoryClass() (index int, capacity uint32) {
	index = m.getSizeBytes() - firstDirectoryMark
	return index, 1 << minDirectoryBits << index
}

func (d *packedDirectories) getElements(source PackedMap) []packedLeaf {
	index, capacity := source.getDirectoryClass()
	return d[index].getTail(source.handle, capacity)[:capacity:capacity]
}

// getLeaves returns the leaves of a large map, with the directory's spare capacity.
func (d *packedDirectories) getLeaves(source PackedMap) []packedLeaf {
	elements := d.getElements(source)
	return elements[1 : 1+elements[0].lastKey]
}

// setLeaves makes leaves, which may be a changed result of getLeaves, those of target. It keeps the number of entries of target.
func (d *packedDirectories) setLeaves(target *PackedMap, leaves []packedLeaf) {
	if index := max(bits.Len(uint(len(leaves))), minDirectoryBits) - minDirectoryBits; target.getSizeBytes() < firstDirectoryMark+index {
		if target.IsLarge() {
			d.freeLeaves(*target)
		}
		target.shape = target.shape&^0xff | uint32(firstDirectoryMark+index)
		target.handle = d[index].allocateBlock(1<<minDirectoryBits<<index, 0)
	}
	elements := d.getElements(*target)
	elements[0].lastKey = uint32(copy(elements[1:], leaves))
}

func (d *packedDirectories) freeLeaves(source PackedMap) {
	index, _ := source.getDirectoryClass()
	d[index].free.Append(source.handle)
}

func (d *packedDirectories) prefetchLeaves(queue *prefetch.Queue, source PackedMap) {
	const typicalLeafLength, maxLeafCount = 32, 48
	index, capacity := source.getDirectoryClass()
	d[index].prefetchBlock(queue, source.handle, capacity, min(source.Len()/typicalLeafLength+2, maxLeafCount))
}
