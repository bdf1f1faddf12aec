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
