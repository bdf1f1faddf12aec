package ledger

import (
	"encoding/binary"
	"math"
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
func (s *Selection) AddEntry(entry *Entry) {
	e := &s.encoder
	if e.data == nil {
		e.startPage(entry.Sequence, max(s.ExpectedSizeBytes, initialSelectionSizeBytes))
	}
	e.data, e.sequence = binary.AppendUvarint(e.data, entry.Sequence-1-e.sequence), entry.Sequence-1
	e.appendEntry(entry)
}

// AddMatches appends the entries of page from firstSequence on whose accounts filter may contain. It does not decode the others.
func (s *Selection) AddMatches(page []byte, firstSequence uint64, filter AccountFilter) error {
	var decoder pageDecoder
	var entry Entry
	decoder.resetPage(page)
	decoder.skipEntries(firstSequence, selectNoAccount)
	for decoder.skipEntries(math.MaxUint64, filter.MayContain); decoder.readEntry(&entry); decoder.skipEntries(math.MaxUint64, filter.MayContain) {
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
	for decoder.resetPage(data); decoder.decoder.Len() > 0; visit(&entry) {
		if decoder.sequence += decoder.decoder.ReadUvarint(); !decoder.readEntry(&entry) {
			decoder.decoder.Fail()
			break
		}
	}
	return decoder.Err()
}
