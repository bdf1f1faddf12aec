package ledger

import "slices"

// gap is a range [first, end) of sequence numbers that a restore has skipped.
type gap = valueRange[uint64]

// SkipTo makes sequence the next one to be assigned, unless the ledger has passed it.
func (l *Ledger) SkipTo(sequence uint64) {
	if sequence <= l.nextSequence {
		return
	}
	if l.openPage.data != nil {
		l.sealPage() // A page has consecutive entries.
	}
	l.gaps = append(l.gaps, gap{l.nextSequence, sequence})
	l.nextSequence = sequence
}

// skipGaps returns the first sequence number from sequence on that is in no gap.
func (v *View) skipGaps(sequence uint64) uint64 {
	for _, skipped := range v.gaps {
		if sequence >= skipped.first && sequence < skipped.end {
			sequence = skipped.end
		}
	}
	return sequence
}

// HasAssigned reports whether sequence is that of an entry, retained or not.
func (v *View) HasAssigned(sequence uint64) bool {
	return sequence < v.NextSequence && v.skipGaps(sequence) == sequence
}

// FindLastAssigned returns the greatest sequence number up to sequence that is in no gap.
func (v *View) FindLastAssigned(sequence uint64) uint64 {
	for _, skipped := range slices.Backward(v.gaps) {
		if sequence >= skipped.first && sequence < skipped.end {
			sequence = skipped.first - 1
		}
	}
	return sequence
}

// ListGapBounds returns the first sequence number and the end of each gap.
func (v *View) ListGapBounds() (bounds []uint64) {
	for _, skipped := range v.gaps {
		bounds = append(bounds, skipped.first, skipped.end)
	}
	return bounds
}

// CountEntries returns the number of retained entries.
func (v *View) CountEntries() uint64 {
	count := v.NextSequence - v.FirstSequence
	for _, skipped := range v.gaps {
		count -= max(skipped.end, v.FirstSequence) - max(skipped.first, v.FirstSequence)
	}
	return count
}
