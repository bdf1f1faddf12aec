package search

import (
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// flushInterval is the number of steps whose prefetches fit in a prefetch.Queue.
const flushInterval = 32

// insertion adds an entry to one book.
type insertion struct {
	entry
	categories categorySet
	extent     scope
	key        bookKey
	target     *book
}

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

// inserter adds a group of listings to the trees. A lone insertion waits for a dozen cache misses, one after
// the other. Those of a group overlap, because each step reads only what the step before has prefetched.
// It splits nodes only at the end, so its pointers stay valid.
type inserter struct {
	insertions                      []insertion
	descents                        []descent
	descending, unsorted, overflown []*descent
}

// queueListing prepares the insertion of a live listing. The caller holds both locks until insertQueued returns.
func (x *Index) queueListing(listing *Listing, stored location) {
	added := insertion{
		entry:      entry{[orderCount]int64{orderPrice: listing.UnitPrice, orderClosing: int64(listing.ClosesAt)}, listing.ID, stored, listing.Asset},
		categories: x.categories.getAssetSet(listing.Asset), extent: getAssetScope(listing.Asset), key: bookKey{currency: listing.Currency, isAuction: listing.IsAuction},
	}
	properties := x.listProperties(listing.Document)
	added.key.hasProperties = len(properties) > 0
	if x.insertions = append(x.insertions, added); x.isPartition {
		return
	}
	region := topology.GetObjectRegion(listing.ID)
	if added.categories == 0 {
		x.uncategorized[listing.Asset] = x.uncategorized[listing.Asset].With(region)
	}
	for _, property := range properties {
		added.extent = x.findOrCreatePropertyScope(property)
		x.insertions = append(x.insertions, added)
	}
	added.extent, added.key.region = worldScope, region
	x.insertions = append(x.insertions, added)
}

func (x *Index) insertQueued() {
	x.findBooks()
	for index := range x.insertions {
		added := &x.insertions[index]
		for by := orderPrice; by == orderPrice || by == orderClosing && added.target.hasClosingTree; by++ {
			x.descents = append(x.descents, descent{source: added, by: by, current: &added.target.roots[by], key: added.getKey(by)})
		}
	}
	for index := range x.descents {
		x.enterNode(&x.descents[index])
		x.flushAtInterval(index)
	}
	for x.prefetches.Flush(); len(x.descending) > 0; {
		x.descendOneLevel()
	}
	x.appendEntries()
	x.insertions, x.descents = x.insertions[:0], x.descents[:0]
}

func (x *Index) flushAtInterval(index int) {
	if index%flushInterval == flushInterval-1 {
		x.prefetches.Flush()
	}
}

// findBooks sets the target of each insertion.
func (x *Index) findBooks() {
	for index := range x.insertions {
		if extent := x.insertions[index].extent; extent != worldScope {
			prefetch.AddSlice(&x.prefetches, x.listBooks(extent))
			x.flushAtInterval(index)
		}
	}
	x.prefetches.Flush()
	for hasMovedBooks := true; hasMovedBooks; {
		hasMovedBooks = false
		for index := range x.insertions {
			added := &x.insertions[index]
			if added.target = findBook(x.listBooks(added.extent), added.key); added.target == nil {
				x.createBook(added.extent, added.key)
				hasMovedBooks = true
			}
		}
	}
}

// enterNode extends the summary of the node that path has reached, and prefetches for the next step.
func (x *Index) enterNode(path *descent) {
	path.current.includeEntry(&path.source.entry)
	if inner := path.current.inner; inner != nil {
		prefetch.AddValue(&x.prefetches, inner)
		x.descending = append(x.descending, path)
		return
	}
	if target := path.current; target.count == target.capacity || target.countExcessUnsorted() >= 0 {
		prefetch.AddSlice(&x.prefetches, target.getSpareEntries())
		prefetch.AddSlice(&x.prefetches, target.getSpareTags())
		x.prefetches.Flush()
	} else {
		prefetch.AddElement(&x.prefetches, target.getSpareEntries(), int(target.count))
		prefetch.AddElement(&x.prefetches, target.getSpareTags(), int(target.count))
	}
}

func (x *Index) descendOneLevel() {
	paths, maxCount := x.descending, 0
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
		prefetch.AddSlice(&x.prefetches, parent.children[path.childIndex:][:1])
		prefetch.AddElement(&x.prefetches, parent.shards, path.childIndex)
		x.flushAtInterval(index)
	}
	x.prefetches.Flush()
	x.descending = paths[:0]
	for index, path := range paths {
		parent := path.current.inner
		next := &parent.children[path.childIndex]
		next.categories, path.current = next.categories|path.source.categories, &next.node
		parent.shards[path.childIndex].add(getListingShard(path.key.ListingID))
		x.enterNode(path)
		x.flushAtInterval(index)
	}
	x.prefetches.Flush()
}

// appendEntries ends the descents, and then sorts or splits the leaves that have passed a limit.
func (x *Index) appendEntries() {
	for index := range x.descents {
		path := &x.descents[index]
		if path.current.appendEntry(&path.source.entry); path.current.count == leafCapacity+1 {
			x.overflown = append(x.overflown, path)
		}
		if path.current.countExcessUnsorted() > 0 {
			x.unsorted = append(x.unsorted, path)
		}
	}
	for _, path := range x.unsorted {
		path.current.sortEntries(path.by)
	}
	for _, path := range x.overflown {
		x.splitFullNodes(&path.source.target.roots[path.by], path.by, path.key)
		x.addClosingTreeIfDue(path.source.target)
	}
	x.unsorted, x.overflown = x.unsorted[:0], x.overflown[:0]
}
