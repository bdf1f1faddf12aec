package search

import "github.com/sulvane/sunreach/internal/base/prefetch"

const (
	// maxKeptCount is what a full leaf may have after a compaction without being split. Two leaves merge if they have at most maxMergedCount.
	maxKeptCount, maxMergedCount = leafCapacity * 7 / 8, leafCapacity * 5 / 8
)

// splitFullNodes splits the nodes on the path to key that are over their capacity.
func (x *Index) splitFullNodes(root *node, by order, key Key) {
	if x.prepareSplit(root, by, key) {
		parent := &innerNode{}
		parent.insertChild(0, minKey, *root)
		*root = node{inner: parent}
		x.splitChild(parent, 0, by)
		x.summarizeRoot(root)
	}
}

// prepareSplit does the splits below target, and reports whether it must be split itself.
func (x *Index) prepareSplit(target *node, by order, key Key) bool {
	if parent := target.inner; parent != nil {
		if index := parent.findChild(key); x.prepareSplit(&parent.children[index].node, by, key) {
			x.splitChild(parent, index, by)
		}
		return len(parent.children) > innerCapacity
	}
	if target.count <= leafCapacity {
		return false
	}
	target.dropDeadEntries(x.leaves, &x.arena)
	return target.count > maxKeptCount
}

// splitChild cuts an inner node in two, and a leaf without dead entries into as many as it needs.
func (x *Index) splitChild(parent *innerNode, index int, by order) {
	full, partCount := parent.children[index].node, 2
	if full.inner != nil {
		count := len(full.inner.children)
		parent.children[index].node = full.inner.copyChildren(0, count/2)
		parent.insertChild(index+1, full.inner.lowerBounds[count/2], full.inner.copyChildren(count/2, count))
	} else {
		full.sortEntries(by)
		entries := full.getEntries()
		partCount = len(entries)/maxKeptCount + 1
		parent.children[index].node = newSortedLeaf(x.leaves, entries[:len(entries)/partCount])
		for part := 1; part < partCount; part++ {
			moved := entries[part*len(entries)/partCount : (part+1)*len(entries)/partCount]
			parent.insertChild(index+part, moved[0].getKey(by), newSortedLeaf(x.leaves, moved))
		}
		full.freeEntries(x.leaves)
	}
	for part := range partCount {
		x.summarizeChild(parent, index+part)
	}
}

// compaction drops the dead entries of the leaf in which key belongs, sorts it, and recomputes its summary.
type compaction struct {
	by  order
	key Key
	// sweepPrefetches is nil except in a sweep, which compacts the following leaves next. It summarizes an ancestor only after its last one.
	sweepPrefetches *prefetch.Queue

	// nextKey is the least key of the next leaf, if hasNextLeaf. The leaf had readCount entries, and has keptCount.
	nextKey              Key
	hasNextLeaf          bool
	readCount, keptCount int
}

func (x *Index) compactLeaf(root *node, task *compaction) {
	task.hasNextLeaf = false
	if !x.compactSubtree(root, task) {
		return
	}
	for root.inner != nil && len(root.inner.children) == 1 {
		*root = root.inner.children[0].node
	}
	if root.isEmpty() {
		*root = emptyNode
	}
	x.summarizeRoot(root)
}

// compactSubtree reports whether target must be summarized again.
func (x *Index) compactSubtree(target *node, task *compaction) bool {
	parent := target.inner
	if parent == nil {
		task.readCount = int(target.count)
		target.dropDeadEntries(x.leaves, &x.arena)
		target.sortEntries(task.by)
		task.keptCount = int(target.count)
		return true
	}
	index := parent.findChild(task.key)
	isLast := index == len(parent.children)-1
	if !isLast {
		task.nextKey, task.hasNextLeaf = parent.lowerBounds[index+1], true
		if task.sweepPrefetches != nil {
			parent.children[index+1].prefetchEntries(task.sweepPrefetches)
		}
	}
	switch current := &parent.children[index].node; {
	case !x.compactSubtree(current, task):
		return false
	case current.isEmpty():
		parent.removeChild(index)
	case current.inner == nil && index > 0 && current.count+parent.children[index-1].count <= maxMergedCount:
		previous := &parent.children[index-1].node
		previous.sortEntries(task.by)
		var storage [maxMergedCount]entry
		previous.replaceEntries(x.leaves, append(append(storage[:0], previous.getEntries()...), current.getEntries()...))
		previous.sortedCount = previous.count
		current.freeEntries(x.leaves)
		parent.removeChild(index)
		x.summarizeChild(parent, index-1)
	default:
		x.summarizeChild(parent, index)
	}
	return isLast || task.sweepPrefetches == nil
}

// appendLiveEntries appends those of a subtree.
func (x *Index) appendLiveEntries(entries []entry, source *node) []entry {
	if source.inner != nil {
		for index := range source.inner.children {
			entries = x.appendLiveEntries(entries, &source.inner.children[index].node)
		}
	}
	for _, current := range source.getEntries() {
		if x.arena.countIfLive(current.stored) != 0 {
			entries = append(entries, current)
		}
	}
	return entries
}
