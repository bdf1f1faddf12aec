package ledger

import "sync"

const (
	itemsPerFilter = 1024
	// With four serials per word, the false positive rate is under 1%.
	wordsPerItemFilter = itemsPerFilter / 4
)

// itemFilters has a Bloom filter of the serials in each whole block of itemsPerFilter elements of Ledger.items.
// The views' readers build them when they first need them, so an Append costs nothing for them. It is safe for concurrent use.
type itemFilters struct {
	mutex sync.Mutex
	// filters is only appended to, and its elements never change.
	filters []AccountFilter
}

// getFilters returns those of the whole blocks of items. Of the items of any two calls, one must be a prefix of the other.
func (f *itemFilters) getFilters(items []itemRecord) []AccountFilter {
	blockCount := len(items) / itemsPerFilter
	if blockCount == 0 {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.filters) < blockCount {
		filter, block := make(AccountFilter, wordsPerItemFilter), items[len(f.filters)*itemsPerFilter:][:itemsPerFilter]
		for index := range block {
			filter.AddAccount(block[index].serial)
		}
		f.filters = append(f.filters, filter)
	}
	return f.filters[:blockCount]
}

// listBlocks returns, in order, the parts of items that may have a record of serial.
func (f *itemFilters) listBlocks(items []itemRecord, serial uint64) (blocks [][]itemRecord) {
	filters := f.getFilters(items)
	for index, filter := range filters {
		if filter.MayContain(serial) {
			blocks = append(blocks, items[index*itemsPerFilter:][:itemsPerFilter])
		}
	}
	return append(blocks, items[len(filters)*itemsPerFilter:])
}
