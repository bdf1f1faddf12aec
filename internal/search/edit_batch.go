package search

// entriesPerCacheLine assumes lines of 64 bytes.
const entriesPerCacheLine = 2

// edit inserts an entry into a list, or removes it if its location is zero.
type edit struct {
	list *sortedList
	entry
	// The entry's leaf is among the leafCount that start at firstLeaf.
	firstLeaf, leafCount int
}

// editBatch applies edits in groups. A lone edit waits for about ten cache
// misses, one after the other. Those of different edits can overlap.
type editBatch struct {
	edits  []edit
	leaves leafPool
	// checksum keeps the compiler from removing the loads of prefetchLeaves.
	checksum int64
}

func (b *editBatch) add(list *sortedList, changed entry) {
	b.edits = append(b.edits, edit{list: list, entry: changed, leafCount: len(list.leaves)})
}

func (b *editBatch) apply() {
	b.prefetchLeaves()
	for index := range b.edits {
		if current := &b.edits[index]; current.stored == (location{}) {
			current.list.remove(current.Key, &b.leaves)
		} else {
			current.list.insert(current.entry, &b.leaves)
		}
	}
	b.edits = b.edits[:0]
}

// prefetchLeaves only warms the cache. It runs the edits' binary searches in
// lockstep, and then reads the leaves that they found.
func (b *editBatch) prefetchLeaves() {
	for isSearching := true; isSearching; {
		isSearching = false
		for index := range b.edits {
			if current := &b.edits[index]; current.leafCount > 1 {
				half := current.leafCount / 2
				if !current.IsLess(current.list.leaves[current.firstLeaf+half].lowerBound) {
					current.firstLeaf += half
				}
				current.leafCount, isSearching = current.leafCount-half, true
			}
		}
	}
	var checksum int64
	for index := range b.edits {
		if current := &b.edits[index]; current.leafCount == 1 {
			entries := current.list.leaves[current.firstLeaf].entries
			for offset := 0; offset < len(entries); offset += entriesPerCacheLine {
				checksum += entries[offset].Value
			}
		}
	}
	b.checksum = checksum
}
