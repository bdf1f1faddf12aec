package ledger

import "slices"

// Decoder decodes pages and selections into slices, and does not allocate once it has been
// used. The entries' texts alias the input. The zero value is ready to use.
type Decoder struct{ pages pageDecoder }

// AppendPage appends the entries of page.
func (d *Decoder) AppendPage(entries []Entry, page []byte) ([]Entry, error) {
	d.pages.resetPage(page)
	return d.appendEntries(entries, false)
}

// AppendSelection appends the entries in a non-empty result of Selection.GetData.
func (d *Decoder) AppendSelection(entries []Entry, data []byte) ([]Entry, error) {
	d.pages.resetPage(data)
	return d.appendEntries(entries, true)
}

func (d *Decoder) appendEntries(entries []Entry, isSelection bool) ([]Entry, error) {
	for d.pages.decoder.Len() > 0 {
		entries = slices.Grow(entries, 1)[:len(entries)+1]
		if next := &entries[len(entries)-1]; isSelection && !d.pages.readSelectedEntry(next) || !isSelection && !d.pages.readEntry(next) {
			return entries[:len(entries)-1], d.pages.Err()
		}
	}
	return entries, d.pages.Err()
}
