package search

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	// flushInterval is the number of steps whose prefetches fit in a prefetch.Queue.
	flushInterval = 32
	// lockstepDescentCount is the number of descents whose cache misses overlap.
	lockstepDescentCount = 256
)

// descent takes an insertion down one tree.
type descent struct {
	source  *insertion
	by      order
	current *node
	key     Key
	// The search in the bounds of current has narrowed to candidateCount children from childIndex on.
	bounds                     []Key
	childIndex, candidateCount int
}

// inserter adds entries to trees that no other inserter has. A lone insertion waits for a dozen cache misses, one after
// the other. Those of many overlap, because each step reads only what the step before has prefetched.
// It splits nodes only after the last step, so its pointers stay valid.
type inserter struct {
	descents                        []descent
	descending, unsorted, overflown []*descent
	// grownBooks have had a full leaf.
	grownBooks []*book
	prefetches prefetch.Queue
}

// runDescents empties descents. It modifies only their trees.
func (n *inserter) runDescents(x *Index) {
	for paths := range slices.Chunk(n.descents, lockstepDescentCount) {
		for index := range paths {
			n.enterNode(&paths[index])
			flushAtInterval(&n.prefetches, index)
		}
		for n.prefetches.Flush(); len(n.descending) > 0; {
			n.descendOneLevel()
		}
		n.appendEntries(x, paths)
	}
	n.descents = n.descents[:0]
}

func flushAtInterval(queue *prefetch.Queue, index int) {
	if index%flushInterval == flushInterval-1 {
		queue.Flush()
	}
}

// enterNode extends the summary of the node that path has reached, and prefetches for the next step.
func (n *inserter) enterNode(path *descent) {
	path.current.includeEntry(&path.source.entry)
	if inner := path.current.inner; inner != nil {
		prefetch.AddValue(&n.prefetches, inner)
		n.descending = append(n.descending, path)
		return
	}
	if target := path.current; target.count == target.capacity || target.countExcessUnsorted() >= 0 {
		target.prefetchEntries(&n.prefetches)
	} else {
		prefetch.AddElement(&n.prefetches, target.getSpareEntries(), int(target.count))
		prefetch.AddElement(&n.prefetches, target.getSpareTags(), int(target.count))
	}
}

func (n *inserter) descendOneLevel() {
	paths, maxCount := n.descending, 0
	for _, path := range paths {
		path.bounds = path.current.inner.lowerBounds
		path.childIndex, path.candidateCount, maxCount = 0, len(path.bounds), max(maxCount, len(path.bounds))
	}
	// This is findChild in lockstep. It reads half of the bounds' cache lines, and has no branch that would keep their misses from overlapping.
	for ; maxCount > 1; maxCount -= maxCount / 2 {
		for _, path := range paths {
			half := path.candidateCount >> 1
			path.childIndex += half & (path.key.countIfLess(path.bounds[path.childIndex+half]) - 1)
			path.candidateCount -= half
		}
	}
	for index, path := range paths {
		parent := path.current.inner
		prefetch.AddSlice(&n.prefetches, parent.children[path.childIndex:][:1])
		prefetch.AddElement(&n.prefetches, parent.shards, path.childIndex)
		flushAtInterval(&n.prefetches, index)
	}
	n.prefetches.Flush()
	n.descending = paths[:0]
	for index, path := range paths {
		parent := path.current.inner
		next := &parent.children[path.childIndex]
		next.categories, path.current = next.categories|path.source.categories, &next.node
		parent.shards[path.childIndex].add(getListingShard(path.key.ListingID))
		n.enterNode(path)
		flushAtInterval(&n.prefetches, index)
	}
	n.prefetches.Flush()
}

// appendEntries ends the descents, and then sorts or splits the leaves that have passed a limit.
func (n *inserter) appendEntries(x *Index, paths []descent) {
	for index := range paths {
		path := &paths[index]
		if path.current.appendEntry(x.leaves, &path.source.entry); path.current.count == leafCapacity+1 {
			n.overflown = append(n.overflown, path)
		}
		if path.current.countExcessUnsorted() > 0 {
			n.unsorted = append(n.unsorted, path)
		}
	}
	for _, path := range n.unsorted {
		path.current.sortEntries(path.by)
	}
	for _, path := range n.overflown {
		x.splitFullNodes(&path.source.target.roots[path.by], path.by, path.key)
		n.grownBooks = append(n.grownBooks, path.source.target)
	}
	n.unsorted, n.overflown = n.unsorted[:0], n.overflown[:0]
}
