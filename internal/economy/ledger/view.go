package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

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

	pages    []page
	openPage page
	items    []itemRecord
}

// GetView returns a view of the current entries, in constant time.
func (l *Ledger) GetView() View {
	return View{
		FirstSequence: l.firstSequence, NextSequence: l.nextSequence,
		pages: l.pages, openPage: l.getOpenPage(), items: l.items,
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
func (v *View) IsInMemory(sequence uint64) bool { return sequence >= v.getFirstInMemory() }

// ScanPages visits the page that holds sequence and those after it, until visit
// returns false. A page is valid only during the call.
func (v *View) ScanPages(reader kv.Reader, sequence uint64, visit func(page []byte) bool) error {
	if sequence < v.FirstSequence {
		return ErrPruned
	}
	if sequence >= v.NextSequence {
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

// readEntries appends to entries those of the page of sequence, up to sequence.
func (v *View) readEntries(reader kv.Reader, sequence uint64, decoder *pageDecoder, entries []Entry) ([]Entry, error) {
	var data []byte
	err := v.ScanPages(reader, sequence, func(page []byte) bool {
		data = bytes.Clone(page)
		return false
	})
	if err != nil {
		return nil, err
	}
	var entry Entry
	for decoder.resetPage(data); decoder.readEntry(&entry); {
		if entries = append(entries, entry); entry.Sequence == sequence {
			return entries, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("ledger has no entry with sequence=%d", sequence), decoder.Err())
}

// WalkChain visits the entry of sequence, which is below NextSequence, and then
// the same player's earlier entries, until visit returns false. It returns
// ErrPruned if the chain continues before FirstSequence. The entry is reused.
func (v *View) WalkChain(reader kv.Reader, sequence uint64, visit func(*Entry) bool) error {
	var decoder pageDecoder
	var entries []Entry
	for sequence != 0 {
		if len(entries) == 0 || sequence < entries[0].Sequence {
			var err error
			if entries, err = v.readEntries(reader, sequence, &decoder, entries[:0]); err != nil {
				return err
			}
		}
		entry := &entries[sequence-entries[0].Sequence]
		if sequence = entry.Previous; !visit(entry) {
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
	firstInMemory := v.NextSequence
	if len(v.items) > 0 {
		firstInMemory = v.items[0].sequence
	}
	if firstSequence < firstInMemory {
		err := reader.Scan(makeKey(itemPrefix, serial, firstSequence), makeKey(itemPrefix, serial, firstInMemory), visitPage)
		if err != nil {
			return err
		}
	}
	for _, item := range v.items {
		if isRunning && decodeErr == nil && item.serial == serial && item.sequence >= firstSequence {
			visitPage(nil, item.page)
		}
	}
	return decodeErr
}
