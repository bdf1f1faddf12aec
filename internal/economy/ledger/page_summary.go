package ledger

import (
	"bytes"
	"fmt"
	"hash/crc32"
)

// PageSummary compares a shard's stored pages with what its ledger's header says about them. The zero value is empty.
type PageSummary struct {
	// LastSequence ends the last page that was added, and is zero without one.
	LastSequence uint64
	// checksum and sizeBytes are those of the added pages.
	checksum  uint32
	sizeBytes int64
	header    header
}

// AddRecord takes the shard's records in key order, and ignores all but the pages and the ledger's header.
func (s *PageSummary) AddRecord(key, value []byte) error {
	if end := GetPageEnd(key); end != 0 {
		s.LastSequence, s.checksum, s.sizeBytes = end, crc32.Update(s.checksum, checksumTable, value), s.sizeBytes+int64(len(value))
	} else if bytes.Equal(key, headerKey) {
		loaded := New()
		if err := loaded.loadHeader(nil, value); err != nil {
			return err
		}
		s.header = loaded.header
	}
	return nil
}

// GetFirstSequence returns the header's first retained sequence number.
func (s *PageSummary) GetFirstSequence() uint64 { return s.header.firstSequence }

// CheckRetained returns an error unless the pages are the retained ones. Only their size is known once some are pruned.
func (s *PageSummary) CheckRetained() error {
	if s.sizeBytes != s.header.sizeBytes {
		return fmt.Errorf("the ledger's pages have size_bytes=%d, expected %d", s.sizeBytes, s.header.sizeBytes)
	}
	if s.header.firstSequence == 1 {
		return s.CheckChecksum()
	}
	return nil
}

// StartIncrement returns an empty summary for the pages that the shard seals after those of s.
func (s *PageSummary) StartIncrement() PageSummary {
	return PageSummary{checksum: s.header.checksum}
}

// CheckChecksum returns an error unless the pages are all that the shard has sealed, or in an increment, all since its base.
func (s *PageSummary) CheckChecksum() error {
	if s.checksum != s.header.checksum {
		return fmt.Errorf("the ledger's pages have checksum=%08x, expected %08x", s.checksum, s.header.checksum)
	}
	return nil
}
