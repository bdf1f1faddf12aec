package search

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// A node with more entries or children than its capacity is split before searches see it.
	leafCapacity  = 128
	innerCapacity = 32
	// An insertion sorts a leaf's new entries once they are over one in unsortedShare, or minUnsortedCount. Usually a compaction does so before.
	unsortedShare, minUnsortedCount = 3, 12
)

// node is a node of a B+ tree, with the first part of its summary. It is stored in its parent or its book, so a leaf is only its entries.
type node struct {
	box valueBox
	// inner is nil in a leaf.
	inner *innerNode
	// block, count and capacity are a slice, packed into 14 bytes. The first
	// sortedCount entries are in order, and the others follow as they were added: an insertion writes one line.
	block                        leafBlock
	count, capacity, sortedCount uint16
	regions                      topology.RegionSet
}

var emptyNode = node{box: emptyBox}

// child has the size of a cache line, but often spans two: the allocator puts 8 bytes before a large array with pointers.
type child struct {
	node
	categories categorySet
}

// innerNode has three slices of one length, which is not zero.
type innerNode struct {
	// lowerBounds has the least key that belongs in each child. The first child also gets all lesser keys.
	lowerBounds []Key
	children    []child
	shards      []shardSet
}

// findChild returns the index of the child in which key belongs.
func (n *innerNode) findChild(key Key) (index int) {
	for count := len(n.lowerBounds); count > 1; count -= count / 2 {
		index += count / 2 & (key.countIfLess(n.lowerBounds[index+count/2]) - 1)
	}
	return index
}

// insertChild adds a child that has yet to be summarized.
func (n *innerNode) insertChild(index int, lowerBound Key, added node) {
	n.lowerBounds, n.children = slices.Insert(n.lowerBounds, index, lowerBound), slices.Insert(n.children, index, child{node: added})
	n.shards = slices.Insert(n.shards, index, shardSet{})
}

func (n *innerNode) removeChild(index int) {
	n.lowerBounds, n.children, n.shards = slices.Delete(n.lowerBounds, index, index+1), slices.Delete(n.children, index, index+1), slices.Delete(n.shards, index, index+1)
}

// copyChildren returns a node with the children from start to before end.
func (n *innerNode) copyChildren(start, end int) node {
	return node{inner: &innerNode{slices.Clone(n.lowerBounds[start:end]), slices.Clone(n.children[start:end]), slices.Clone(n.shards[start:end])}}
}

func (n *node) isEmpty() bool {
	return n.inner == nil && n.count == 0 || n.inner != nil && len(n.inner.children) == 0
}

func (n *node) getEntries() []entry { return unsafe.Slice(n.block.getFirstEntry(), n.count) }

// getSpareEntries returns the entries and the unused ones behind them.
func (n *node) getSpareEntries() []entry { return unsafe.Slice(n.block.getFirstEntry(), n.capacity) }

// getPaddedCapacity leaves room for the usual variation of a leaf's count. Entries are half of the index's memory.
func getPaddedCapacity(count int) int { return count + count/5 + 3 }

// replaceEntries gives a leaf a new block with copies of entries, which may be in its old one.
func (n *node) replaceEntries(pool *leafPool, entries []entry) {
	previous := *n
	n.block, n.capacity = pool.allocateBlock(getPaddedCapacity(len(entries)))
	n.count = uint16(copy(n.getSpareEntries(), entries))
	n.refreshTags()
	previous.freeEntries(pool)
}

// freeEntries empties a leaf. It must precede the end of each, and no copy of the node may be used after it.
func (n *node) freeEntries(pool *leafPool) {
	pool.freeBlock(n.block, n.capacity)
	n.block, n.count, n.capacity, n.sortedCount = 0, 0, 0, 0
}

// assetTag is the low bits of an entry's item type. A leaf has them behind its spare entries,
// so a search for some item types reads a sixteenth of the leaf, and only the entries that may match.
type assetTag uint16

// getSpareTags returns a tag for each element of getSpareEntries.
func (n *node) getSpareTags() []assetTag {
	return unsafe.Slice((*assetTag)(unsafe.Add(unsafe.Pointer(n.block.getFirstEntry()), uintptr(n.capacity)*unsafe.Sizeof(entry{}))), n.capacity)
}

func (n *node) prefetchEntries(prefetches *prefetch.Queue) {
	prefetch.AddSlice(prefetches, n.getEntries())
	prefetch.AddSlice(prefetches, n.getSpareTags()[:n.count])
	prefetches.Flush()
}

func (n *node) refreshTags() {
	entries, tags := n.getEntries(), n.getSpareTags()
	for index := range entries {
		tags[index] = assetTag(entries[index].asset)
	}
}

func newSortedLeaf(pool *leafPool, entries []entry) node {
	created := node{sortedCount: uint16(len(entries))}
	created.replaceEntries(pool, entries)
	return created
}

func (n *node) appendEntry(pool *leafPool, added *entry) {
	if n.count == n.capacity {
		n.replaceEntries(pool, n.getEntries())
	}
	n.getSpareEntries()[n.count], n.getSpareTags()[n.count] = *added, assetTag(added.asset)
	n.count++
}

// countExcessUnsorted returns a positive number if the leaf should be sorted.
func (n *node) countExcessUnsorted() int {
	return int(n.count-n.sortedCount) - max(minUnsortedCount, int(n.sortedCount)/unsortedShare)
}

// sortEntries merges the unsorted entries of a leaf into the others.
func (n *node) sortEntries(by order) {
	var storage [leafCapacity / unsortedShare]entry
	if n.sortedCount == n.count {
		return
	}
	entries := n.getEntries()
	added := append(storage[:0], entries[n.sortedCount:]...)
	if len(added) > len(storage) {
		slices.SortFunc(added, func(a, b entry) int {
			return b.getKey(by).countIfLess(a.getKey(by)) - a.getKey(by).countIfLess(b.getKey(by))
		})
	}
	for end := 1; end < len(added); end++ {
		moved, index := added[end], end
		for ; index > 0 && moved.getKey(by).IsLess(added[index-1].getKey(by)); index-- {
			added[index] = added[index-1]
		}
		added[index] = moved
	}
	for end, index := int(n.sortedCount), len(added)-1; index >= 0; index-- {
		start := countLesserEntries(entries[:end], by, added[index].getKey(by))
		copy(entries[start+index+1:], entries[start:end])
		entries[start+index], end = added[index], start
	}
	n.sortedCount = n.count
	n.refreshTags()
}

// countLesserEntries returns the number of sorted entries that precede key.
func countLesserEntries(sorted []entry, by order, key Key) (index int) {
	if len(sorted) == 0 {
		return 0
	}
	for count := len(sorted); count > 1; count -= count / 2 {
		index += count / 2 & -sorted[index+count/2].getKey(by).countIfLess(key)
	}
	return index + sorted[index].getKey(by).countIfLess(key)
}

// dropDeadEntries removes them from a leaf. The others have distinct keys, because a listing has one live location.
func (n *node) dropDeadEntries(pool *leafPool, slots *arena) {
	entries, count := n.getEntries(), 0
	keepLive := func(part []entry) {
		for part := range slices.Chunk(part, bitsPerWord) {
			liveBits := slots.selectLiveEntries(part, ^uint64(0)>>(bitsPerWord-len(part)))
			for liveBits != 0 {
				start := bits.TrailingZeros64(liveBits)
				end := start + bits.TrailingZeros64(^(liveBits >> start))
				count, liveBits = count+copy(entries[count:], part[start:end]), liveBits>>end<<end
			}
		}
	}
	keepLive(entries[:n.sortedCount])
	unsorted := entries[n.sortedCount:]
	n.sortedCount = uint16(count)
	keepLive(unsorted)
	if n.count = uint16(count); count == 0 {
		n.freeEntries(pool)
	} else if int(n.capacity) > getPaddedCapacity(getPaddedCapacity(count))+minUnsortedCount {
		n.replaceEntries(pool, entries[:count])
	} else if count < len(entries) {
		n.refreshTags()
	}
}
