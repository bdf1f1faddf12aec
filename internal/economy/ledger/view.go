package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// ErrPruned means that an entry is no longer retained.
var ErrPruned = errors.New("ledger entry is pruned")

// View is the ledger as of one log entry. It may be used on any goroutine. The
// reader passed to its methods must have every checkpoint that had finished
// when the view was taken.
type View struct {
	// The entries in [FirstSequence, NextSequence) are retained.
	FirstSequence, NextSequence uint64

	pages       []page
	openPage    page
	items       []itemRecord
	itemFilters *itemFilters
	gaps        []gap
}

// GetView returns a view of the current entries, in constant time.
func (l *Ledger) GetView() View {
	return View{
		FirstSequence: l.firstSequence, NextSequence: l.nextSequence,
		pages: l.pages, openPage: l.getOpenPage(), items: l.items, itemFilters: l.itemFilters, gaps: l.gaps,
	}
}

// findPage returns the index of the first page that ends at or after sequence.
func findPage(pages []page, sequence uint64) int {
	index, _ := slices.BinarySearchFunc(pages, sequence, func(candidate page, sequence uint64) int {
		return cmp.Compare(candidate.lastSequence, sequence)
	})
	return index
}

// getFirstInMemory returns the first sequence number that needs no store read.
func (v *View) getFirstInMemory() uint64 {
	if len(v.pages) > 0 {
		return v.pages[0].firstSequence
	}
	if v.openPage.data != nil {
		return v.openPage.firstSequence
	}
	return v.NextSequence
}

// IsInMemory reports whether ScanPages from sequence leaves its reader unused.
func (v *View) IsInMemory(sequence uint64) bool { return v.skipGaps(sequence) >= v.getFirstInMemory() }

// ScanPages visits the page that holds sequence and those after it, until visit
// returns false. A page is valid only during the call.
func (v *View) ScanPages(reader kv.Reader, sequence uint64, visit func(page []byte) bool) error {
	if sequence < v.FirstSequence {
		return ErrPruned
	}
	if sequence = v.skipGaps(sequence); sequence >= v.NextSequence {
		return nil
	}
	if !v.IsInMemory(sequence) {
		if isStopped, err := v.scanStoredPages(reader, sequence, visit); isStopped || err != nil {
			return err
		}
	}
	for _, sealed := range v.pages[findPage(v.pages, sequence):] {
		if !visit(sealed.data) {
			return nil
		}
	}
	if v.openPage.data != nil {
		visit(v.openPage.data)
	}
	return nil
}

func (v *View) scanStoredPages(reader kv.Reader, sequence uint64, visit func(page []byte) bool) (isStopped bool, err error) {
	hasPage := false
	err = reader.Scan(makeKey(pagePrefix, sequence), makeKey(pagePrefix, v.getFirstInMemory()), func(_, page []byte) bool {
		if hasPage = hasPage || GetFirstSequence(page) <= sequence; !hasPage {
			return false
		}
		isStopped = !visit(page)
		return !isStopped
	})
	if err == nil && !hasPage {
		// A checkpoint pruned the page after the view was taken.
		err = ErrPruned
	}
	return isStopped, err
}

// chainReader holds the entries of one account in one page.
type chainReader struct {
	decoder pageDecoder
	page    []byte
	// entries are in ascending order, and alias page, or a page of the View.
	entries []Entry
}

var chainReaderPool = sync.Pool{New: func() any { return new(chainReader) }}

// readEntries replaces the reader's entries with that of sequence, and those of account before it in its page.
func (r *chainReader) readEntries(view *View, reader kv.Reader, account, sequence uint64) error {
	r.page, r.entries = r.page[:0], r.entries[:0]
	var source []byte
	err := view.ScanPages(reader, sequence, func(page []byte) bool {
		// A page in memory never changes, but a stored one is valid only during the call.
		if source = page; !view.IsInMemory(sequence) {
			r.page = append(r.page, page...)
			source = r.page
		}
		return false
	})
	if err != nil {
		return err
	}
	var entry Entry
	for r.decoder.resetPage(source); entry.Sequence != sequence; r.entries = append(r.entries, entry) {
		if r.decoder.skipEntries(sequence, func(other uint64) bool { return other == account }); !r.decoder.readEntry(&entry) {
			return errors.Join(fmt.Errorf("ledger has no entry with sequence=%d", sequence), r.decoder.Err())
		}
	}
	return nil
}

// WalkChain visits the entry of sequence, which HasAssigned must accept, and then
// the same player's earlier entries, until visit returns false. It returns
// ErrPruned if the chain continues before FirstSequence. The entry is valid only
// during the call. If expectedAccount is not the player's, the first page is read twice.
func (v *View) WalkChain(reader kv.Reader, expectedAccount, sequence uint64, visit func(*Entry) bool) error {
	chain := chainReaderPool.Get().(*chainReader)
	defer chainReaderPool.Put(chain)
	for chain.entries = chain.entries[:0]; sequence != 0; {
		// The search passes over entries of the account that are in no player's history.
		index, isFound := slices.BinarySearchFunc(chain.entries, sequence, func(entry Entry, sequence uint64) int {
			return cmp.Compare(entry.Sequence, sequence)
		})
		if !isFound {
			if err := chain.readEntries(v, reader, expectedAccount, sequence); err != nil {
				return err
			}
			index = len(chain.entries) - 1
		}
		entry := &chain.entries[index]
		if expectedAccount, sequence = entry.Account, entry.Previous; !visit(entry) {
			break
		}
	}
	return nil
}

// ScanItem visits this shard's entries of a unique item from firstSequence on,
// pruned ones included, until visit returns false. The entry is valid only
// during the call.
func (v *View) ScanItem(reader kv.Reader, serial, firstSequence uint64, visit func(*Entry) bool) error {
	isRunning := true
	var decodeErr error
	visitPage := func(_, page []byte) bool {
		decodeErr = VisitPage(page, func(entry *Entry) { isRunning = visit(entry) })
		return isRunning && decodeErr == nil
	}
	if firstInMemory := v.getFirstItemInMemory(); firstSequence < firstInMemory {
		err := reader.Scan(makeKey(itemPrefix, serial, firstSequence), makeKey(itemPrefix, serial, firstInMemory), visitPage)
		if err != nil {
			return err
		}
	}
	for _, block := range v.itemFilters.listBlocks(v.items, serial) {
		if !isRunning || decodeErr != nil || len(block) == 0 || block[len(block)-1].sequence < firstSequence {
			continue
		}
		for index := range block {
			if item := &block[index]; item.serial == serial && item.sequence >= firstSequence && !visitPage(nil, item.page) {
				break
			}
		}
	}
	return decodeErr
}

// VisitLastItemEntry visits the last entry that ScanItem would, if there is one. Its cost is at most logarithmic in the ledger's length.
func (v *View) VisitLastItemEntry(reader kv.Reader, serial uint64, visit func(*Entry)) error {
	for _, block := range slices.Backward(v.itemFilters.listBlocks(v.items, serial)) {
		for index := len(block) - 1; index >= 0; index-- {
			if block[index].serial == serial {
				return VisitPage(block[index].page, visit)
			}
		}
	}
	// The store scans only forwards, so this bisects [lower, upper), which has every entry after lastPage. Most items need only the first scan.
	const maxScanLength = 32
	var lastPage []byte
	for lower, start, upper := uint64(0), uint64(0), v.getFirstItemInMemory(); lower < upper; start = lower + (upper-lower)/2 {
		rowCount := 0
		err := reader.Scan(makeKey(itemPrefix, serial, start), makeKey(itemPrefix, serial, upper), func(key, page []byte) bool {
			lastPage, lower = append(lastPage[:0], page...), binary.BigEndian.Uint64(key[len(key)-8:])+1
			rowCount++
			return rowCount < maxScanLength
		})
		if err != nil {
			return err
		} else if rowCount < maxScanLength {
			upper = start
		}
	}
	if lastPage == nil {
		return nil
	}
	return VisitPage(lastPage, visit)
}

// getFirstItemInMemory returns the sequence number from which the items' entries need no store read.
func (v *View) getFirstItemInMemory() uint64 {
	if len(v.items) > 0 {
		return v.items[0].sequence
	}
	return v.NextSequence
}
