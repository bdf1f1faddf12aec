package search

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/economy/flat"
)

const (
	leafCapacity  = 48
	innerCapacity = 32
)

// node is a subtree of a B+ tree, with an exact summary of its entries, by which
// a search skips it unread. It fills two cache lines. The zero value is an empty tree.
type node struct {
	// ranges has the least and the greatest key in each order. It is undefined in an empty tree.
	ranges [orderCount]keyRange
	shards shardSet
	// A node has either entries or children. children are sorted. entries are not,
	// so that an insertion writes one cache line.
	entries  []entry
	children []node
}

func (n *node) countElements() int { return len(n.entries) + len(n.children) }

func (n *node) getCapacity() int {
	if n.children != nil {
		return innerCapacity
	}
	return leafCapacity
}

// findChild returns the index of the last child that begins at or before key, or else zero.
func (n *node) findChild(by order, key Key) int {
	index := 0
	for count := len(n.children); count > 1; count -= count / 2 {
		index += (count / 2) & (key.countIfLess(n.children[index+count/2].ranges[by].lower) - 1)
	}
	return index
}

// findChildOnRoute is findChild, but fast if expected is right for the node's depth.
func (n *node) findChildOnRoute(by order, key Key, expected *route, depth int) int {
	index := int(expected[depth%len(expected)])
	if index < len(n.children) && (index == 0 || !key.IsLess(n.children[index].ranges[by].lower)) &&
		(index+1 == len(n.children) || key.IsLess(n.children[index+1].ranges[by].lower)) {
		return index
	}
	return n.findChild(by, key)
}

// leafCapacities are the sizes through which the only leaf of a small tree grows.
var leafCapacities = [...]int{2, 6, 18, leafCapacity}

// treeEditor modifies trees. It holds all leaves in few heap objects, because the garbage
// collector has a cache miss for each object, and most of a large catalog's trees are one small leaf.
type treeEditor struct {
	numbering shardNumbering
	// paths are those that were prefetched for the current item.
	paths []path
	// These are indexed as leafCapacities is.
	allocators [len(leafCapacities)]flat.Allocator[entry]
	freeLeaves [len(leafCapacities)][][]entry
}

// allocateLeaf returns an empty leaf with room for at least minCapacity entries.
func (t *treeEditor) allocateLeaf(minCapacity int) []entry {
	class, _ := slices.BinarySearch(leafCapacities[:], minCapacity)
	if last := len(t.freeLeaves[class]) - 1; last >= 0 {
		entries := t.freeLeaves[class][last]
		t.freeLeaves[class] = t.freeLeaves[class][:last]
		return entries
	}
	return t.allocators[class].Allocate(leafCapacities[class])[:0]
}

func (t *treeEditor) releaseLeaf(entries []entry) {
	if class, isLeaf := slices.BinarySearch(leafCapacities[:], cap(entries)); isLeaf {
		t.freeLeaves[class] = append(t.freeLeaves[class], entries[:0])
	}
}

func (t *treeEditor) extendSummary(target *node, added *entry) {
	for by := range orderCount {
		target.ranges[by].extend(added.getKey(by), added.getKey(by))
	}
	target.shards.add(t.numbering.getOwnerNumber(added.listingID))
}

func (t *treeEditor) recomputeSummary(target *node) {
	target.ranges = [orderCount]keyRange{emptyRange, emptyRange}
	target.shards.removeAll()
	for index := range target.entries {
		t.extendSummary(target, &target.entries[index])
	}
	for index := range target.children {
		child := &target.children[index]
		for by := range orderCount {
			target.ranges[by].extend(child.ranges[by].lower, child.ranges[by].upper)
		}
		target.shards.addSet(&child.shards)
	}
}

// insertEntry adds an entry to the tree at root, which is sorted by the given order.
func (t *treeEditor) insertEntry(root *node, by order, added *entry) {
	switch root.countElements() {
	case 0:
		t.recomputeSummary(root)
	case root.getCapacity():
		*root = node{children: append(make([]node, 0, 2), *root)}
		t.recomputeSummary(root)
	}
	current, key := root, added.getKey(by)
	expected := findRoute(t.paths, root, key)
	t.extendSummary(current, added)
	for depth := 0; current.children != nil; depth++ {
		index := current.findChildOnRoute(by, key, &expected, depth)
		if child := &current.children[index]; child.countElements() == child.getCapacity() {
			current.children = slices.Insert(current.children, index+1, t.splitNode(child, by))
			index += 1 - key.countIfLess(current.children[index+1].ranges[by].lower)
		}
		current = &current.children[index]
		t.extendSummary(current, added)
	}
	if full := current.entries; len(full) == cap(full) {
		current.entries = append(t.allocateLeaf(len(full)+1), full...)
		t.releaseLeaf(full)
	}
	current.entries = append(current.entries, *added)
}

// splitNode moves the upper half of a full node to a new one.
func (t *treeEditor) splitNode(full *node, by order) (upper node) {
	if full.children != nil {
		upper.children = slices.Clone(full.children[innerCapacity/2:])
		full.children = slices.Delete(full.children, innerCapacity/2, innerCapacity)
	} else {
		slices.SortFunc(full.entries, func(a, b entry) int {
			if a.values[by] != b.values[by] {
				return cmp.Compare(a.values[by], b.values[by])
			}
			return cmp.Compare(a.listingID, b.listingID)
		})
		full.entries, upper.entries = full.entries[:leafCapacity/2], append(t.allocateLeaf(leafCapacity), full.entries[leafCapacity/2:]...)
	}
	t.recomputeSummary(full)
	t.recomputeSummary(&upper)
	return upper
}

// removeEntry deletes an entry that the tree at root has.
func (t *treeEditor) removeEntry(root *node, by order, removed *entry) {
	expected := findRoute(t.paths, root, removed.getKey(by))
	t.removeFromSubtree(root, by, removed, &expected, 0)
	for len(root.children) == 1 {
		*root = root.children[0]
	}
}

func (t *treeEditor) removeFromSubtree(current *node, by order, removed *entry, expected *route, depth int) {
	if current.children == nil {
		index, last := 0, len(current.entries)-1
		for current.entries[index].listingID != removed.listingID {
			index++
		}
		current.entries[index], current.entries = current.entries[last], current.entries[:last]
	} else {
		index := current.findChildOnRoute(by, removed.getKey(by), expected, depth)
		t.removeFromSubtree(&current.children[index], by, removed, expected, depth+1)
		t.mergeChild(current, index)
	}
	t.shrinkSummary(current, removed)
}

// shrinkSummary updates the summary of a node that has lost an entry.
func (t *treeEditor) shrinkSummary(target *node, removed *entry) {
	for by := range orderCount {
		if key := removed.getKey(by); key == target.ranges[by].lower || key == target.ranges[by].upper {
			t.recomputeSummary(target)
			return
		}
	}
	number := t.numbering.getOwnerNumber(removed.listingID)
	for index := range target.entries {
		if t.numbering.getOwnerNumber(target.entries[index].listingID) == number {
			return
		}
	}
	for index := range target.children {
		if target.children[index].shards.contains(number) {
			return
		}
	}
	target.shards.remove(number)
}

// mergeChild removes the child at index if it is empty, or if its elements fit a neighbor with room to spare.
func (t *treeEditor) mergeChild(parent *node, index int) {
	source := &parent.children[index]
	if count, maxMergedCount := source.countElements(), source.getCapacity()*3/4; count > maxMergedCount/2 {
		return
	} else if count > 0 {
		neighborIndex := index - 1
		if index == 0 || index+1 < len(parent.children) && parent.children[index+1].countElements() < parent.children[index-1].countElements() {
			neighborIndex = index + 1
		}
		if neighborIndex == len(parent.children) || count+parent.children[neighborIndex].countElements() > maxMergedCount {
			return
		}
		index = max(index, neighborIndex)
		destination := &parent.children[index-1]
		source = &parent.children[index]
		destination.entries, destination.children = append(destination.entries, source.entries...), append(destination.children, source.children...)
		t.recomputeSummary(destination)
	}
	t.releaseLeaf(source.entries)
	parent.children = slices.Delete(parent.children, index, index+1)
}
