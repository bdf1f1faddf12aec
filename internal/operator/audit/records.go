package audit

import (
	"bytes"
	"fmt"
	"sort"

	"github.com/golang/snappy"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// recordBlockSizeBytes trades the compression ratio against the time of a Get.
const recordBlockSizeBytes = 4 << 10

// sortedRecords is a kv.Reader over records that arrive in key order. It keeps
// them in compressed blocks, where a player takes a tenth of its size in a kv.Memory.
type sortedRecords struct {
	blocks []recordBlock
	// open has the records after those of blocks, and lastKey the last one's key.
	open, lastKey []byte
	scratch       []byte
}

type recordBlock struct{ lastKey, compressed []byte }

func (r *sortedRecords) add(key, value []byte) error {
	if bytes.Compare(key, r.lastKey) <= 0 {
		return fmt.Errorf("record key=%x does not follow key=%x", key, r.lastKey)
	}
	r.open, r.lastKey = wire.AppendBytes(wire.AppendBytes(r.open, key), value), append(r.lastKey[:0], key...)
	if len(r.open) >= recordBlockSizeBytes {
		r.scratch = snappy.Encode(r.scratch[:cap(r.scratch)], r.open)
		r.blocks, r.open = append(r.blocks, recordBlock{bytes.Clone(key), bytes.Clone(r.scratch)}), r.open[:0]
	}
	return nil
}

// Get implements kv.Reader.
func (r *sortedRecords) Get(key []byte) (found []byte, err error) {
	err = r.Scan(key, nil, func(nextKey, value []byte) bool {
		if bytes.Equal(nextKey, key) {
			found = bytes.Clone(value)
		}
		return false
	})
	return found, err
}

// Scan implements kv.Reader. A nil upper means no upper bound.
func (r *sortedRecords) Scan(lower, upper []byte, visit func(key, value []byte) bool) (err error) {
	var records []byte
	firstIndex := sort.Search(len(r.blocks), func(index int) bool { return bytes.Compare(r.blocks[index].lastKey, lower) >= 0 })
	for index := firstIndex; index <= len(r.blocks); index++ {
		if index == len(r.blocks) {
			records = r.open
		} else if records, err = snappy.Decode(records[:cap(records)], r.blocks[index].compressed); err != nil {
			return err
		}
		for decoder := wire.NewDecoder(records); decoder.Len() > 0; {
			key, value := decoder.ReadBytes(), decoder.ReadBytes()
			if bytes.Compare(key, lower) >= 0 && (upper != nil && bytes.Compare(key, upper) >= 0 || !visit(key, value)) {
				return nil
			}
		}
	}
	return nil
}
