package search

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	leafCapacity  = 48
	innerCapacity = 32
)

// node is a subtree of a B+ tree, with an exact summary of its entries, by which
// a search skips it unread. The zero value is an empty tree.
type node struct {
	// ranges has the least and the greatest key in each order. It is undefined in an empty tree.
	ranges [orderCount]keyRange
	shards shardSet
	// A node has either entries or children. children are sorted. entries are not,
	// so that an insertion writes one cache line.
	entries, children block
}

func (n *node) isLeaf() bool { return n.children.length == 0 }

func (n *node) countElements() int { return int(n.entries.length + n.children.length) }

func (n *node) getCapacity() int {
	if n.isLeaf() {
		return leafCapacity
	}
	return innerCapacity
}

// findChild returns the index of the last of children that begins at or before key, or else zero.
func findChild(children []node, by order, key Key) int {
	index := 0
	for count := len(children); count > 1; count -= count / 2 {
		index += (count / 2) & (key.countIfLess(children[index+count/2].ranges[by].lower) - 1)
	}
	return index
}

// findChildOnRoute is findChild, but fast if expected is right for the children's depth.
func findChildOnRoute(children []node, by order, key Key, expected *route, depth int) int {
	index := int(expected[depth%len(expected)])
	if index < len(children) && (index == 0 || !key.IsLess(children[index].ranges[by].lower)) &&
		(index+1 == len(children) || key.IsLess(children[index+1].ranges[by].lower)) {
		return index
	}
	return findChild(children, by, key)
}

// treeStore holds the elements of all trees, and modifies them.
type treeStore struct {
	numbering shardNumbering
	entries   blockPool[entry]
	nodes     blockPool[node]
	// paths are those that were prefetched for the current item.
	paths []path
}

// newTreeStore has small size classes too, because most of a large catalog's trees are one small leaf.
func newTreeStore(layout topology.Layout) treeStore {
	return treeStore{
		numbering: newShardNumbering(layout),
		entries:   newBlockPool[entry]([...]int{2, 6, 18, leafCapacity}),
		nodes:     newBlockPool[node]([...]int{3, 8, 20, innerCapacity}),
	}
}

func (t *treeStore) getEntries(leaf *node) []entry { return t.entries.getElements(leaf.entries) }

func (t *treeStore) getChildren(parent *node) []node { return t.nodes.getElements(parent.children) }

func (t *treeStore) extendSummary(target *node, added *entry) {
	for by := range orderCount {
		target.ranges[by].extend(added.getKey(by), added.getKey(by))
	}
	target.shards.add(t.numbering.getOwnerNumber(added.listingID))
}

func (t *treeStore) recomputeSummary(target *node) {
	target.ranges = [orderCount]keyRange{emptyRange, emptyRange}
	target.shards.removeAll()
	entries, children := t.getEntries(target), t.getChildren(target)
	for index := range entries {
		t.extendSummary(target, &entries[index])
	}
	for index := range children {
		child := &children[index]
		for by := range orderCount {
			target.ranges[by].extend(child.ranges[by].lower, child.ranges[by].upper)
		}
		target.shards.addSet(&child.shards)
	}
}

// insertEntry adds an entry to the tree at root, which is sorted by the given order.
func (t *treeStore) insertEntry(root *node, by order, added *entry) {
	switch root.countElements() {
	case 0:
		t.recomputeSummary(root)
	case root.getCapacity():
		child := *root
		*root = node{}
		t.nodes.insertElements(&root.children, 0, child)
		t.recomputeSummary(root)
	}
	current, key := root, added.getKey(by)
	expected := findRoute(t.paths, root, key)
	t.extendSummary(current, added)
	for depth := 0; !current.isLeaf(); depth++ {
		children := t.getChildren(current)
		index := findChildOnRoute(children, by, key, &expected, depth)
		if child := &children[index]; child.countElements() == child.getCapacity() {
			t.nodes.insertElements(&current.children, index+1, t.splitNode(child, by))
			children = t.getChildren(current)
			index += 1 - key.countIfLess(children[index+1].ranges[by].lower)
		}
		current = &children[index]
		t.extendSummary(current, added)
	}
	t.entries.insertElements(&current.entries, current.countElements(), *added)
}

// splitNode moves the upper half of a full node to a new one.
func (t *treeStore) splitNode(full *node, by order) (upper node) {
	if full.isLeaf() {
		slices.SortFunc(t.getEntries(full), func(a, b entry) int {
			if a.values[by] != b.values[by] {
				return cmp.Compare(a.values[by], b.values[by])
			}
			return cmp.Compare(a.listingID, b.listingID)
		})
		t.entries.moveElements(&upper.entries, &full.entries, leafCapacity/2)
	} else {
		t.nodes.moveElements(&upper.children, &full.children, innerCapacity/2)
	}
	t.recomputeSummary(full)
	t.recomputeSummary(&upper)
	return upper
}

// removeEntry deletes an entry that the tree at root has.
func (t *treeStore) removeEntry(root *node, by order, removed *entry) {
	expected := findRoute(t.paths, root, removed.getKey(by))
	t.removeFromSubtree(root, by, removed, &expected, 0)
	for root.children.length == 1 {
		child := t.getChildren(root)[0]
		t.nodes.removeElements(&root.children, 0, 1)
		*root = child
	}
}

func (t *treeStore) removeFromSubtree(current *node, by order, removed *entry, expected *route, depth int) {
	if current.isLeaf() {
		entries, index, last := t.getEntries(current), 0, current.countElements()-1
		for entries[index].listingID != removed.listingID {
			index++
		}
		entries[index] = entries[last]
		t.entries.removeElements(&current.entries, last, last+1)
	} else {
		children := t.getChildren(current)
		index := findChildOnRoute(children, by, removed.getKey(by), expected, depth)
		t.removeFromSubtree(&children[index], by, removed, expected, depth+1)
		t.mergeChild(current, index)
	}
	t.shrinkSummary(current, removed)
}

// shrinkSummary updates the summary of a node that has lost an entry.
func (t *treeStore) shrinkSummary(target *node, removed *entry) {
	for by := range orderCount {
		if key := removed.getKey(by); key == target.ranges[by].lower || key == target.ranges[by].upper {
			t.recomputeSummary(target)
			return
		}
	}
	number := t.numbering.getOwnerNumber(removed.listingID)
	entries, children := t.getEntries(target), t.getChildren(target)
	for index := range entries {
		if t.numbering.getOwnerNumber(entries[index].listingID) == number {
			return
		}
	}
	for index := range children {
		if children[index].shards.contains(number) {
			return
		}
	}
	target.shards.remove(number)
}

// mergeChild removes the child at index if it is empty, or if its elements fit a neighbor with room to spare.
func (t *treeStore) mergeChild(parent *node, index int) {
	children := t.getChildren(parent)
	source := &children[index]
	if count, maxMergedCount := source.countElements(), source.getCapacity()*3/4; count > maxMergedCount/2 {
		return
	} else if count > 0 {
		neighborIndex := index - 1
		if index == 0 || index+1 < len(children) && children[index+1].countElements() < children[index-1].countElements() {
			neighborIndex = index + 1
		}
		if neighborIndex == len(children) || count+children[neighborIndex].countElements() > maxMergedCount {
			return
		}
		index = max(index, neighborIndex)
		destination := &children[index-1]
		source = &children[index]
		t.entries.moveElements(&destination.entries, &source.entries, 0)
		t.nodes.moveElements(&destination.children, &source.children, 0)
		t.recomputeSummary(destination)
	}
	t.nodes.removeElements(&parent.children, index, index+1)
}
