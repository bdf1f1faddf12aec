package ledger

import (
	"encoding/binary"
	"math"
	"slices"
)

// Selection encodes some entries of one ledger, in ascending order. It is a page in
// which each entry follows the number of entries skipped before it. The zero value is empty.
type Selection struct {
	// ExpectedSizeBytes, if set, saves the growth of the encoding.
	ExpectedSizeBytes int
	encoder           pageEncoder
}

// initialSelectionSizeBytes holds about ten entries.
const initialSelectionSizeBytes = 256

// AddEntry appends a copy of entry, whose sequence number exceeds that of the last one.
func (s *Selection) AddEntry(entry *EncodedEntry) {
	e := &s.encoder
	if len(e.data) == 0 {
		e.startPageIn(slices.Grow(e.data, max(s.ExpectedSizeBytes, initialSelectionSizeBytes)), entry.Sequence)
	}
	e.data, e.sequence = binary.AppendUvarint(e.data, entry.Sequence-1-e.sequence), entry.Sequence-1
	e.appendEncodedEntry(entry)
}

// Reset empties the selection, and invalidates the results of GetData.
func (s *Selection) Reset() { s.encoder.data = s.encoder.data[:0] }

// AddMatches appends the entries of page from firstSequence on whose accounts filter may contain. It does not decode the others.
func (s *Selection) AddMatches(page []byte, firstSequence uint64, filter AccountFilter) error {
	var decoder pageDecoder
	var entry EncodedEntry
	decoder.resetPage(page)
	decoder.skipEntries(firstSequence, selectNoAccount)
	for decoder.skipEntries(math.MaxUint64, filter.MayContain); decoder.readEncodedEntry(&entry); decoder.skipEntries(math.MaxUint64, filter.MayContain) {
		s.AddEntry(&entry)
	}
	return decoder.Err()
}

func selectNoAccount(uint64) bool { return false }

// GetData returns the encoding, which is empty without an entry.
func (s *Selection) GetData() []byte { return s.encoder.data }

// VisitSelection calls visit for each entry in the result of Selection.GetData. The entry is reused.
func VisitSelection(data []byte, visit func(*Entry)) error {
	if len(data) == 0 {
		return nil
	}
	var decoder pageDecoder
	var entry Entry
	for decoder.resetPage(data); decoder.decoder.Len() > 0 && decoder.readSelectedEntry(&entry); {
		visit(&entry)
	}
	return decoder.Err()
}

// readSelectedEntry is readEntry for a selection that has not ended.
func (d *pageDecoder) readSelectedEntry(entry *Entry) bool {
	if d.sequence += d.decoder.ReadUvarint(); !d.readEntry(entry) {
		d.decoder.Fail()
		return false
	}
	return true
}
