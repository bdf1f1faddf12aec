package records

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// The row checksum is a sum over the stored rows of all tables. It is no part of the replicated state.

// getRowTerm returns a row's term of the row checksum.
func getRowTerm(recordType byte, key uint64, valueHash uint32) uint64 {
	high, low := bits.Mul64(key^0xa0761d6478bd642f, (uint64(recordType)<<32|uint64(valueHash))^0xe7037ed1a0b428db)
	return high ^ low
}

func hashRowValue(value []byte) uint32 { return uint32(xxhash.Sum64(value)) }

// HashRow returns the term of the row checksum for a store record of one of ListTableTypes.
func HashRow(key, value []byte) uint64 {
	var id [8]byte
	copy(id[:], key[2:])
	return getRowTerm(key[1], binary.BigEndian.Uint64(id[:]), hashRowValue(value))
}

// GetRowChecksum returns the sum of HashRow over the last checkpoint whose rows have all been written.
func (s *Store) GetRowChecksum() uint64 { return s.rowSum }

// recordStoredValue replaces the row's term of the row checksum.
func (t *Table[V]) recordStoredValue(target *Row[V], value []byte) {
	if missingCount := int(target.handle) + 1 - len(t.storedHashes); missingCount > 0 {
		t.storedHashes = append(t.storedHashes, make([]uint32, missingCount)...)
	}
	hash := &t.storedHashes[target.handle]
	if target.isStored {
		t.store.rowSum -= getRowTerm(t.recordType, target.Key, *hash)
	}
	*hash = hashRowValue(value)
	t.store.rowSum += getRowTerm(t.recordType, target.Key, *hash)
	target.markStored(len(value))
}
