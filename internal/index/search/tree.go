package search

import (
	"math/bits"
	"slices"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// A leaf with at most maxMergeSourceCount entries joins a sibling, if that then has at most maxMergedCount.
// Inner nodes do not merge: they are a small part of the memory, and are freed when empty.
const maxMergeSourceCount, maxMergedCount = leafCapacity / 4, leafCapacity * 3 / 4

// maxUnusedEntryCount is the spare capacity beyond which a leaf is compacted. It spans two size classes, so that a leaf does not alternate between them.
const maxUnusedEntryCount = 12

// leafHint is the leaf in which a key belonged when it had the given version. The zero value names none.
type leafHint struct {
	id      nodeID
	version uint32
}

// findOrCreateLeaf returns the leaf in which key belongs. It first drops the levels that removals have made unnecessary.
func (t *treeStore) findOrCreateLeaf(root *nodeID, tree treeKind, key Key) nodeID {
	for root.isInner() && t.getInner(*root).count <= 1 {
		child := t.getInner(*root).children[0]
		t.freeNode(*root)
		*root = child
	}
	if *root == 0 {
		*root = t.allocateLeaf(tree)
	}
	id := *root
	for t.getNode(id).parent = 0; id.isInner(); {
		current := t.getInner(id)
		id = current.children[current.findChild(key)]
	}
	return id
}

// findLeafAfter returns the first leaf below id that has a key above key, or nil.
func (t *treeStore) findLeafAfter(id nodeID, key Key) *leaf {
	hasLaterKey := func(id nodeID) bool { return key.IsLess(t.getNode(id).keys.upper) }
	if id == 0 || !hasLaterKey(id) {
		return nil
	}
	for id.isInner() {
		children := t.getInner(id).listChildren()
		id = children[slices.IndexFunc(children, hasLaterKey)]
	}
	return t.getLeaf(id)
}

// insertEntry adds an entry to the tree at root, and returns its position.
func (t *treeStore) insertEntry(root *nodeID, tree treeKind, added *entry, hint leafHint) position {
	id, addedRanges := hint.id, added.getRanges(tree.getOrder())
	if id == 0 || t.getLeaf(id).version != hint.version {
		id = t.findOrCreateLeaf(root, tree, addedRanges.keys.lower)
	}
	target := t.getLeaf(id)
	if target.count == leafCapacity {
		t.splitLeaf(root, id)
		return t.insertEntry(root, tree, added, leafHint{})
	}
	shardNumber := t.numbering.getOwnerNumber(added.listingID)
	t.extendSummaries(id, &target.node, &addedRanges, shardNumber)
	return t.storeEntry(id, target, added, getShardTag(shardNumber))
}

// getFreeIndex returns the index that the next entry gets.
func (l *leaf) getFreeIndex() int { return bits.TrailingZeros64(^l.occupied) }

func (t *treeStore) storeEntry(id nodeID, target *leaf, added *entry, shardTag byte) position {
	index := target.getFreeIndex()
	t.blocks.growBlock(&target.entries, index+1)[index] = *added
	target.occupied, target.shardTags[index], target.count = target.occupied|1<<index, shardTag, target.count+1
	return newPosition(id, index)
}

func (l *leaf) clearIndex(index int) {
	l.occupied, l.shardTags[index], l.count = l.occupied&^(1<<index), 0, l.count-1
}

// moveEntries moves the entries of source whose keys exceed lowerBound to the leaf destinationID.
func (t *treeStore) moveEntries(destinationID nodeID, source *leaf, lowerBound Key) {
	destination, entries := t.getLeaf(destinationID), t.blocks.getEntries(source.entries)
	for index := range source.iterateIndexes {
		if moved := &entries[index]; lowerBound.IsLess(moved.getKey(source.tree.getOrder())) || lowerBound == minKey {
			t.getPositions(moved)[source.tree] = t.storeEntry(destinationID, destination, moved, source.shardTags[index])
			source.clearIndex(index)
		}
	}
	t.recomputeSummary(destinationID)
}

// findMedian returns the greatest key of the lower half of a full leaf, by quickselect.
func findMedian(entries []entry, by order) Key {
	var storage [leafCapacity]Key
	for index := range storage {
		storage[index] = entries[index].getKey(by)
	}
	for keys, rank := storage[:], leafCapacity/2-1; ; {
		pivot, lessCount := keys[len(keys)/2], 0
		keys[len(keys)/2], keys = keys[0], keys[1:]
		for index, key := range keys {
			keys[index], keys[lessCount] = keys[lessCount], key
			lessCount += key.countIfLess(pivot)
		}
		switch {
		case rank < lessCount:
			keys = keys[:lessCount]
		case rank > lessCount:
			keys, rank = keys[lessCount:], rank-lessCount-1
		default:
			return pivot
		}
	}
}

// splitLeaf moves the upper half of a full leaf to a new one.
func (t *treeStore) splitLeaf(root *nodeID, id nodeID) {
	full := t.getLeaf(id)
	// Three in four of the entries move, and each has its positions in another cache line.
	for index, entries := 0, t.blocks.getEntries(full.entries); index < leafCapacity; index++ {
		prefetch.AddLine(&t.prefetches, t.getPositions(&entries[index]))
	}
	t.prefetches.Flush()
	upperID, median := t.allocateLeaf(full.tree), findMedian(t.blocks.getEntries(full.entries), full.tree.getOrder())
	t.blocks.growBlock(&t.getLeaf(upperID).entries, leafCapacity/2)
	t.moveEntries(upperID, full, median)
	t.compactLeaf(id, full)
	t.recomputeSummary(id)
	t.changeVersion(full)
	t.insertSibling(root, id, median, upperID)
}

// insertSibling links upperID, which has taken the keys above bound from lowerID. It splits a parent that becomes full.
func (t *treeStore) insertSibling(root *nodeID, lowerID nodeID, bound Key, upperID nodeID) {
	lower := t.getNode(lowerID)
	if lower.parent == 0 {
		*root = t.allocateInner(lower.tree)
		t.setChildren(*root, []nodeID{lowerID, upperID}, []Key{bound})
		return
	}
	parentID := lower.parent
	parent := t.getInner(parentID)
	index := slices.Index(parent.listChildren(), lowerID)
	copy(parent.children[index+1:], parent.children[index:])
	copy(parent.upperBounds[index+1:], parent.upperBounds[index:])
	parent.children[index+1], parent.upperBounds[index], t.getNode(upperID).parent = upperID, bound, parentID
	if parent.count++; parent.count == innerCapacity {
		const halfCount = innerCapacity / 2
		siblingID, median := t.allocateInner(parent.tree), parent.upperBounds[halfCount-1]
		t.setChildren(siblingID, parent.children[halfCount:], parent.upperBounds[halfCount:])
		parent.truncateChildren(halfCount)
		t.recomputeSummary(parentID)
		t.insertSibling(root, parentID, median, siblingID)
	}
}

// setChildren fills a new inner node.
func (t *treeStore) setChildren(id nodeID, children []nodeID, upperBounds []Key) {
	target := t.getInner(id)
	target.count = uint8(copy(target.children[:], children))
	copy(target.upperBounds[:], upperBounds)
	for _, child := range children {
		t.getNode(child).parent = id
	}
	t.recomputeSummary(id)
}

// removeEntry deletes the entry at source. removed is a copy of it, which saves reading it.
func (t *treeStore) removeEntry(source position, removed *entry) {
	id := source.getLeafID()
	target := t.getLeaf(id)
	target.clearIndex(source.getIndex())
	removedRanges := removed.getRanges(target.tree.getOrder())
	t.shrinkRanges(id, &target.node, &removedRanges)
	t.shrinkShardSets(id, target, t.numbering.getOwnerNumber(removed.listingID))
	switch {
	case target.count == 0:
		t.blocks.freeBlock(&target.entries)
		t.unlinkNode(id)
	case target.count <= maxMergeSourceCount && target.parent != 0:
		t.mergeLeaf(id, target)
	case blockCapacities[target.entries.getClass()]-int(target.count) > maxUnusedEntryCount:
		t.compactLeaf(id, target)
	}
}

// compactLeaf moves the entries of a leaf that has some to its first indexes, and to the smallest block that holds them.
func (t *treeStore) compactLeaf(id nodeID, target *leaf) {
	entries := t.blocks.getEntries(target.entries)
	for last := bits.Len64(target.occupied) - 1; last >= int(target.count); last = bits.Len64(target.occupied) - 1 {
		t.getPositions(&entries[last])[target.tree] = t.storeEntry(id, target, &entries[last], target.shardTags[last])
		target.clearIndex(last)
	}
	t.blocks.resizeBlock(&target.entries, int(target.count))
}

// mergeLeaf moves the entries of source to an adjacent sibling, if one has room.
func (t *treeStore) mergeLeaf(id nodeID, source *leaf) {
	parent := t.getInner(source.parent)
	index := slices.Index(parent.listChildren(), id)
	for _, siblingIndex := range [...]int{index - 1, index + 1} {
		if siblingIndex >= 0 && siblingIndex < int(parent.count) && source.count+t.getLeaf(parent.children[siblingIndex]).count <= maxMergedCount {
			t.moveEntries(parent.children[siblingIndex], source, minKey)
			parent.upperBounds[siblingIndex] = parent.upperBounds[max(index, siblingIndex)]
			t.unlinkNode(id)
			return
		}
	}
}

// unlinkNode frees an empty node, and the ancestors that become empty. A root stays.
func (t *treeStore) unlinkNode(id nodeID) {
	parentID := t.getNode(id).parent
	if parentID == 0 {
		return
	}
	t.freeNode(id)
	parent := t.getInner(parentID)
	index := slices.Index(parent.listChildren(), id)
	copy(parent.children[index:], parent.children[index+1:])
	copy(parent.upperBounds[index:], parent.upperBounds[index+1:])
	if parent.truncateChildren(int(parent.count) - 1); parent.count == 0 {
		t.unlinkNode(parentID)
	}
}
