package ledger

import "math/bits"

// tailLength covers one poll interval of an event stream at 40,000 entries/s.
const tailLength = 2048

// Tail has the newest entries of one ledger as EncodedEntry values. All nodes' event streams poll
// a shard's leader for them, which so decodes each once. The zero value is empty.
type Tail struct {
	// The entries in [firstSequence, nextSequence) are at their sequence numbers modulo tailLength. Their texts alias pages in memory.
	firstSequence, nextSequence uint64
	entries                     *[tailLength]EncodedEntry
	accounts                    *[tailLength]uint64
}

// Select adds to selection the entries of view from sequence on whose accounts filter may contain.
// It returns false, and adds nothing, unless those are in memory and few. view must be the ledger's current one.
func (t *Tail) Select(view *View, sequence uint64, filter AccountFilter, selection *Selection) bool {
	if sequence >= view.NextSequence {
		return true
	}
	if view.NextSequence-sequence > tailLength {
		return false
	}
	if sequence < t.firstSequence || sequence > t.nextSequence {
		t.firstSequence, t.nextSequence = sequence, sequence
	}
	if t.nextSequence < view.NextSequence && !t.decodeNewEntries(view) {
		return false
	}
	// Testing 64 accounts without a branch overlaps the filter's cache misses.
	for ; sequence < t.nextSequence; sequence += 64 {
		var matches uint64
		for offset := range min(t.nextSequence-sequence, 64) {
			word, mask := filter.locateAccount(t.accounts[(sequence+offset)%tailLength])
			_, isMatch := bits.Sub64(mask&^*word, 1, 0)
			matches |= isMatch << offset
		}
		for ; matches != 0; matches &= matches - 1 {
			selection.AddEntry(&t.entries[(sequence+uint64(bits.TrailingZeros64(matches)))%tailLength])
		}
	}
	return true
}

// decodeNewEntries returns false unless the entries from nextSequence on are in memory and consecutive.
func (t *Tail) decodeNewEntries(view *View) bool {
	if !view.IsInMemory(t.nextSequence) {
		return false
	}
	if t.entries == nil {
		t.entries, t.accounts = new([tailLength]EncodedEntry), new([tailLength]uint64)
	}
	var decoder pageDecoder
	var entry EncodedEntry
	err := view.ScanPages(nil, t.nextSequence, func(page []byte) bool {
		decoder.resetPage(page)
		decoder.skipEntries(t.nextSequence, selectNoAccount)
		for decoder.readEncodedEntry(&entry) && entry.Sequence == t.nextSequence {
			t.entries[entry.Sequence%tailLength], t.accounts[entry.Sequence%tailLength] = entry, entry.Account
			t.nextSequence++
		}
		return true
	})
	t.firstSequence = max(t.firstSequence, t.nextSequence-min(t.nextSequence, tailLength))
	return err == nil && t.nextSequence == view.NextSequence
}
