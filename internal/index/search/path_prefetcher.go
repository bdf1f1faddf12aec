package search

import "github.com/sulvane/sunreach/internal/base/prefetch"

// entriesPerCacheLine assumes lines of 64 bytes.
const entriesPerCacheLine = 2

// path is a descent to the leaf of an edit.
type path struct {
	// candidates are the siblings among which the descent continues.
	candidates []node
	key        Key
	by         order
	isRemoval  bool
}

// pathPrefetcher warms the cache for a group of edits. A lone edit waits for
// about ten cache misses, one after the other. Those of different edits can overlap.
type pathPrefetcher struct {
	paths []path
	queue prefetch.Queue
}

func (p *pathPrefetcher) addBook(target *book, changed *entry) {
	for by := range orderCount {
		p.paths = append(p.paths, path{target.trees[by : by+1], changed.getKey(by), by, changed.stored == 0})
	}
}

// prefetchPaths advances all paths in lockstep, by one probe of a binary search at a time.
func (p *pathPrefetcher) prefetchPaths() {
	for paths := p.paths; len(paths) > 0; p.queue.Flush() {
		remaining := paths[:0]
		for _, current := range paths {
			if len(current.candidates) > 1 {
				current.candidates = halveCandidates(current.candidates, current.by, current.key)
			} else if found := &current.candidates[0]; found.children != nil {
				current.candidates = found.children
			} else {
				p.prefetchLeaf(found.entries, current.isRemoval)
				continue
			}
			if probed := &current.candidates[len(current.candidates)/2]; len(current.candidates) > 1 {
				prefetch.AddLine(&p.queue, &probed.ranges[current.by])
			} else {
				prefetch.AddValue(&p.queue, probed)
			}
			remaining = append(remaining, current)
		}
		paths = remaining
	}
	p.paths = p.paths[:0]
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
