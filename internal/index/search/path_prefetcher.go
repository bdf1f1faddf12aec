package search

import "github.com/sulvane/sunreach/internal/base/prefetch"

// entriesPerCacheLine assumes lines of 64 bytes.
const entriesPerCacheLine = 2

// route has the index of the child to take at each depth of a tree. An earlier
// edit may have moved the children, so it is only a hint. The zero value is valid.
type route [8]uint8

// path is a descent to the leaf of an edit.
type path struct {
	root      *node
	key       Key
	by        order
	isRemoval bool
	route     route
	// The descent continues in one of candidateCount of siblings, from route[depth] on.
	depth, candidateCount uint8
	siblings              []node
}

// pathPrefetcher warms the cache for a group of edits. A lone edit waits for
// about ten cache misses, one after the other. Those of different edits can overlap.
type pathPrefetcher struct {
	trees *treeStore
	paths []path
	// activeIndexes are those of the paths that have not reached their leaves.
	activeIndexes []int
	queue         prefetch.Queue
}

func (p *pathPrefetcher) addBook(target *book, changed *entry) {
	for by := range orderCount {
		root := &target.trees[by]
		p.activeIndexes = append(p.activeIndexes, len(p.paths))
		p.paths = append(p.paths, path{root: root, key: changed.getKey(by), by: by, isRemoval: changed.stored == 0})
		prefetch.AddValue(&p.queue, root)
	}
}

// prefetchPaths advances all paths in lockstep, by one probe of a binary search at a time.
func (p *pathPrefetcher) prefetchPaths() {
	for p.queue.Flush(); len(p.activeIndexes) > 0; p.queue.Flush() {
		remaining := p.activeIndexes[:0]
		for _, index := range p.activeIndexes {
			if p.advancePath(&p.paths[index]) {
				remaining = append(remaining, index)
			}
		}
		p.activeIndexes = remaining
	}
}

// advancePath reads what the previous call has prefetched. It returns false at the leaf.
func (p *pathPrefetcher) advancePath(current *path) bool {
	if half := current.candidateCount / 2; half > 0 {
		first := &current.route[current.depth]
		*first += half & uint8(current.key.countIfLess(current.siblings[*first+half].ranges[current.by].lower)-1)
		current.candidateCount -= half
	} else {
		found := current.root
		if current.siblings != nil {
			found = &current.siblings[current.route[current.depth]]
			current.depth++
		}
		if found.isLeaf() || int(current.depth) == len(current.route) {
			p.prefetchLeaf(p.trees.getEntries(found), current.isRemoval)
			return false
		}
		current.siblings, current.candidateCount = p.trees.getChildren(found), found.children.length
	}
	if probed := &current.siblings[current.route[current.depth]+current.candidateCount/2]; current.candidateCount > 1 {
		prefetch.AddLine(&p.queue, &probed.ranges[current.by])
	} else {
		prefetch.AddValue(&p.queue, probed)
	}
	return true
}

// findRoute returns the route of the one of paths that leads to key from root, or else the zero route.
func findRoute(paths []path, root *node, key Key) route {
	for index := range paths {
		if paths[index].root == root && paths[index].key == key {
			return paths[index].route
		}
	}
	return route{}
}

func (p *pathPrefetcher) prefetchLeaf(entries []entry, isRemoval bool) {
	if isRemoval {
		queueEntries(&p.queue, entries)
		p.queue.Flush()
	} else if count := len(entries); count < cap(entries) {
		prefetch.AddLine(&p.queue, &entries[:count+1][count])
	}
}

func queueEntries(queue *prefetch.Queue, entries []entry) {
	for offset := 0; offset < len(entries); offset += entriesPerCacheLine {
		prefetch.AddLine(queue, &entries[offset])
	}
}
