package ledger

import "slices"

// Decoder decodes pages and selections, and does not allocate once it has been
// used. The entries' texts alias the input. The zero value is ready to use.
type Decoder struct {
	pages   pageDecoder
	encoded EncodedEntry
}

// VisitEncodedEntries calls visit for each entry of a page or, if isSelection, of a non-empty result of Selection.GetData. The entry is reused.
func (d *Decoder) VisitEncodedEntries(data []byte, isSelection bool, visit func(*EncodedEntry)) error {
	for d.pages.resetPage(data); d.pages.decoder.Len() > 0; visit(&d.encoded) {
		if isSelection {
			d.pages.sequence += d.pages.decoder.ReadUvarint()
		}
		if !d.pages.readEncodedEntry(&d.encoded) {
			d.pages.decoder.Fail()
			break
		}
	}
	return d.pages.Err()
}

// AppendSelection appends the entries in a non-empty result of Selection.GetData.
func (d *Decoder) AppendSelection(entries []Entry, data []byte) ([]Entry, error) {
	for d.pages.resetPage(data); d.pages.decoder.Len() > 0; {
		if entries = slices.Grow(entries, 1)[:len(entries)+1]; !d.pages.readSelectedEntry(&entries[len(entries)-1]) {
			return entries[:len(entries)-1], d.pages.Err()
		}
	}
	return entries, d.pages.Err()
}
