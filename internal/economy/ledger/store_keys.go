package ledger

import (
	"bytes"
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// GetPageKeys returns the store keys of the pages that end before sequence. A page
// is equal on all replicas and never changes, so an export can leave out those that its reader has.
func GetPageKeys(sequence uint64) kv.Range {
	return kv.Range{Lower: pagePrefix, Upper: makeKey(pagePrefix, sequence)}
}

// GetPageEnd returns the last sequence number of the page with the store key, or zero if key is not a page's.
func GetPageEnd(key []byte) uint64 {
	if suffix, isPage := bytes.CutPrefix(key, pagePrefix); isPage && len(suffix) == 8 {
		return binary.BigEndian.Uint64(suffix)
	}
	return 0
}

// ReadFirstSequence returns the first retained sequence number if the record is the ledger's header, and otherwise zero.
func ReadFirstSequence(key, value []byte) (uint64, error) {
	if !bytes.Equal(key, headerKey) {
		return 0, nil
	}
	loaded := New()
	err := loaded.loadHeader(nil, value)
	return loaded.firstSequence, err
}
