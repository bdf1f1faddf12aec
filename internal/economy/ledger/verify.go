package ledger

import (
	"bytes"
	"fmt"
)

// IsItemKey reports whether key is the store key of a copy of a unique item's entry. Its value is a page.
func IsItemKey(key []byte) bool { return bytes.HasPrefix(key, itemPrefix) }

// IsTotalsKey reports whether key is the store key of a segment or of the pruned totals, which GetHash does not cover.
func IsTotalsKey(key []byte) bool {
	return bytes.HasPrefix(key, segmentPrefix) || bytes.Equal(key, prunedTotalsKey)
}

// GetItemRecordCount returns the number of copies of unique items' entries since format.Version3.
func (l *Ledger) GetItemRecordCount() uint64 { return l.itemRecordCount }

// CheckSegments returns an error if a segment is missing, which would make pruning lose its totals.
func (l *Ledger) CheckSegments() error {
	sizeBytes := l.openSegmentBytes
	for _, closed := range l.segments {
		sizeBytes += closed.sizeBytes
	}
	if sizeBytes != l.sizeBytes {
		return fmt.Errorf("the ledger's segments have size_bytes=%d, expected %d", sizeBytes, l.sizeBytes)
	}
	return nil
}
