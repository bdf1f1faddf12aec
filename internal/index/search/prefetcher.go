package search

import (
	"unsafe"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	// entriesPerCacheLine assumes lines of 64 bytes.
	entriesPerCacheLine = 2
	// flushedDescentCount descents fit in a prefetch.Queue.
	flushedDescentCount = 64
)

// descent looks for the leaf of an insertion.
type descent struct {
	key     Key
	current nodeID
	result  *leafHint
}

// prefetcher warms the cache for a group of items. A lone item waits for dozens of cache misses, one
// after the other. Those of different items can overlap, so each step reads only what the step before has prefetched.
type prefetcher struct {
	*Index
	descents []descent
	queue    prefetch.Queue
}

// prefetchItems also sets the items' hints. The caller holds writerMutex.
func (p *prefetcher) prefetchItems(items []queuedItem) {
	for _, prefetchStep := range [...]func(*prefetcher, *queuedItem){
		(*prefetcher).prefetchMapSlots, (*prefetcher).prefetchStoredListing, (*prefetcher).prefetchCurrentLeaves, (*prefetcher).prefetchEdits,
	} {
		for index := range items {
			if items[index].kind != itemPriceRow {
				prefetchStep(p, &items[index])
			}
		}
		p.queue.Flush()
	}
	for len(p.descents) > 0 {
		remaining := p.descents[:0]
		for index, current := range p.descents {
			if p.advanceDescent(&current) {
				remaining = append(remaining, current)
			}
			if (index+1)%flushedDescentCount == 0 {
				p.queue.Flush()
			}
		}
		p.queue.Flush()
		p.descents = remaining
	}
}

func (p *prefetcher) prefetchMapSlots(item *queuedItem) {
	if item.contents.listings.Prefetch(&p.queue, item.added.listingID); item.kind == itemListing {
		p.assets.Prefetch(&p.queue, uint64(item.added.asset))
	}
}

func (p *prefetcher) prefetchStoredListing(item *queuedItem) {
	if stored, exists := item.contents.listings.Get(item.added.listingID); exists {
		item.storedSlot = item.contents.arena.getSlot(stored)
		prefetch.AddLine(&p.queue, &item.storedSlot[0])
		prefetch.AddLine(&p.queue, &item.storedSlot[len(item.storedSlot)/2])
		if int(stored) <= item.contents.positions.Len() {
			item.positions = item.contents.getPositions(stored)
			prefetch.AddValue(&p.queue, item.positions)
		}
	}
	if item.kind == itemListing {
		item.source, _ = p.assets.Get(uint64(item.added.asset))
		prefetch.AddLine(&p.queue, item.source)
	}
}

func (p *prefetcher) prefetchCurrentLeaves(item *queuedItem) {
	if item.positions != nil && item.kind == itemListing && hasSameHeader(readSlot(item.storedSlot), item.body) {
		item.positions, item.source = nil, nil // Only the document changes.
	}
	if item.source != nil && len(item.source.books) > 0 {
		prefetch.AddLine(&p.queue, &item.source.books[0])
	}
	if item.positions != nil {
		for _, current := range item.positions {
			if current != 0 {
				p.prefetchNode(current.getLeafID())
			}
		}
		p.queue.Flush()
	}
}

// prefetchEdits prefetches what the item's removals need, and starts the descents of its insertions.
func (p *prefetcher) prefetchEdits(item *queuedItem) {
	var isReplaced [orderCount]bool
	if item.positions != nil {
		previous := decodePlacement(readSlot(item.storedSlot))
		for tree, current := range item.positions {
			by := treeKind(tree).getOrder()
			switch isReplaced[by] = item.kind == itemListing && item.added.canReplace(&previous, by); {
			case current == 0:
			case isReplaced[by]:
				prefetch.AddLine(&p.queue, p.trees.getEntry(current))
			default:
				p.prefetchRemoval(p.trees.getLeaf(current.getLeafID()), previous.getRanges(by))
			}
		}
		p.queue.Flush()
	}
	for extent := scopeAsset; extent < scopeCount && item.source != nil; extent++ {
		set, key := p.getBookSet(item.source, item.added.key, extent)
		if set == nil {
			continue
		}
		for by, target := orderPrice, set.findBook(key); by < orderCount && target != nil; by++ {
			if root := target.roots[by]; root != 0 && !isReplaced[by] {
				p.prefetchNode(root)
				p.descents = append(p.descents, descent{item.added.getKey(by), root, &item.hints[newTreeKind(extent, by)]})
			}
		}
	}
	p.queue.Flush()
}

func (p *prefetcher) prefetchRemoval(source *leaf, removed ranges) {
	if source.parent != 0 {
		prefetch.AddPrefix(&p.queue, p.trees.getInner(source.parent), unsafe.Offsetof(innerNode{}.upperBounds))
	}
	if source.sharesBound(&removed) {
		queueEntries(&p.queue, p.trees.blocks.getEntries(source.entries))
	}
}

func (p *prefetcher) prefetchNode(id nodeID) {
	if id.isInner() {
		prefetch.AddValue(&p.queue, p.trees.getInner(id))
	} else {
		prefetch.AddValue(&p.queue, p.trees.getLeaf(id))
	}
}

// advanceDescent goes down one level. It returns false once the descent has ended.
func (p *prefetcher) advanceDescent(path *descent) bool {
	if path.current.isInner() {
		parent := p.trees.getInner(path.current)
		if path.current = parent.children[parent.findChild(path.key)]; path.current != 0 {
			p.prefetchNode(path.current)
		}
		return path.current != 0
	}
	target := p.trees.getLeaf(path.current)
	*path.result = leafHint{path.current, target.version}
	if entries, index := p.trees.blocks.getEntries(target.entries), target.getFreeIndex(); index < len(entries) {
		prefetch.AddLine(&p.queue, &entries[index])
	} else {
		queueEntries(&p.queue, entries)
	}
	return false
}

func queueEntries(queue *prefetch.Queue, entries []entry) {
	for offset := 0; offset < len(entries); offset += entriesPerCacheLine {
		prefetch.AddLine(queue, &entries[offset])
	}
}
