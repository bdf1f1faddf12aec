package search

import (
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

const (
	leafCapacity  = 48
	innerCapacity = 16
)

// nodeID is the handle of a B+ tree's node, and then a bit that is set for an inner node. Zero is no node.
type nodeID uint32

func (n nodeID) isInner() bool { return n&1 != 0 }

func (n nodeID) getHandle() flat.Handle { return flat.Handle(n >> 1) }

// node is the first cache line of both kinds of node.
type node struct {
	summary
	parent nodeID
	// count is the number of entries or children.
	count uint8
	tree  treeKind
}

// leaf fills two cache lines. Its entries are unsorted and rarely change their indexes, so an
// insertion writes one of them, and most removals read none.
type leaf struct {
	node
	// occupied has a bit for each index that holds an entry.
	occupied uint64
	// shardTags has getShardTag of each entry's shard, and zero at the other indexes.
	shardTags [leafCapacity]byte
	entries   block
	// version changes whenever the range of keys that belong in the leaf shrinks.
	version uint32
}

// iterateIndexes iterates over the indexes of the entries.
func (l *leaf) iterateIndexes(yield func(int) bool) {
	for remaining := l.occupied; remaining != 0 && yield(bits.TrailingZeros64(remaining)); {
		remaining &= remaining - 1
	}
}

type innerNode struct {
	node
	children [innerCapacity]nodeID
	// upperBounds has the greatest key that belongs in each child. It is maxKey from the last child on.
	upperBounds [innerCapacity]Key
}

// findChild returns the index of the child in which key belongs.
func (n *innerNode) findChild(key Key) int {
	index := 8 * n.upperBounds[7].countIfLess(key)
	index += 4 * n.upperBounds[(index+3)%innerCapacity].countIfLess(key)
	index += 2 * n.upperBounds[(index+1)%innerCapacity].countIfLess(key)
	return (index + n.upperBounds[index%innerCapacity].countIfLess(key)) % innerCapacity
}

// position is the handle of an entry's leaf, and then its index there. Zero is no entry.
type position uint32

const positionIndexBitCount = 6

func newPosition(leafID nodeID, index int) position {
	return position(leafID.getHandle())<<positionIndexBitCount | position(index)
}

func (p position) getLeafID() nodeID { return nodeID(p>>positionIndexBitCount) << 1 }

func (p position) getIndex() int { return int(p & (1<<positionIndexBitCount - 1)) }

// positions has a listing's entry in each of its trees, so that a removal needs no descent.
type positions [treeKindCount]position

// treeStore holds the nodes of all trees, without pointers, and modifies them.
type treeStore struct {
	numbering  *shardNumbering
	leaves     flat.Slab[leaf]
	innerNodes flat.Slab[innerNode]
	blocks     blockPool
	// laterShardWords continues summary.firstShardWord of the leaves and of the inner nodes.
	laterShardWords [2]flat.Array[uint64]
	lastVersion     uint32
	prefetches      prefetch.Queue
	// getPositions returns those of an entry's listing.
	getPositions func(*entry) *positions
}

func newTreeStore(numbering *shardNumbering, getPositions func(*entry) *positions) treeStore {
	return treeStore{numbering: numbering, getPositions: getPositions}
}

func (t *treeStore) getLeaf(id nodeID) *leaf { return t.leaves.Get(id.getHandle()) }

func (t *treeStore) getInner(id nodeID) *innerNode { return t.innerNodes.Get(id.getHandle()) }

func (t *treeStore) getNode(id nodeID) *node {
	if id.isInner() {
		return &t.getInner(id).node
	}
	return &t.getLeaf(id).node
}

// getOccupiedEntries returns the entries of source up to its last occupied index.
func (t *treeStore) getOccupiedEntries(source *leaf) []entry {
	return t.blocks.getEntries(source.entries)[:bits.Len64(source.occupied)]
}

func (t *treeStore) getEntry(source position) *entry {
	return &t.blocks.getEntries(t.getLeaf(source.getLeafID()).entries)[source.getIndex()]
}

// changeVersion never assigns zero, which is the version of a free leaf.
func (t *treeStore) changeVersion(target *leaf) {
	t.lastVersion = max(t.lastVersion+1, 1)
	target.version = t.lastVersion
}

func (t *treeStore) allocateLeaf(tree treeKind) nodeID {
	handle, allocated := t.leaves.Allocate()
	t.changeVersion(allocated)
	return t.initializeNode(nodeID(handle)<<1, tree)
}

func (t *treeStore) allocateInner(tree treeKind) nodeID {
	handle, allocated := t.innerNodes.Allocate()
	allocated.truncateChildren(0)
	return t.initializeNode(nodeID(handle)<<1|1, tree)
}

func (t *treeStore) initializeNode(id nodeID, tree treeKind) nodeID {
	for words := &t.laterShardWords[id&1]; words.Len() < int(id.getHandle())*int(t.numbering.wordCount-1); {
		words.Append(0)
	}
	t.getNode(id).tree = tree
	t.recomputeSummary(id)
	return id
}

func (t *treeStore) freeNode(id nodeID) {
	if id.isInner() {
		t.innerNodes.Free(id.getHandle())
	} else {
		t.blocks.freeBlock(&t.getLeaf(id).entries)
		t.leaves.Free(id.getHandle())
	}
}

func (n *innerNode) listChildren() []nodeID { return n.children[:n.count] }

// truncateChildren keeps the first count children.
func (n *innerNode) truncateChildren(count int) {
	n.count = uint8(count)
	clear(n.children[count:])
	for index := max(count-1, 0); index < innerCapacity; index++ {
		n.upperBounds[index] = maxKey
	}
}
