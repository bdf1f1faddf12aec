package replicastore

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// Records is the form in which stored records travel: length-prefixed keys and values in turn.
type Records []byte

// Append adds one record.
func (r Records) Append(key, value []byte) Records {
	return wire.AppendBytes(wire.AppendBytes(r, key), value)
}

// AppendRange adds the first records in keys until the result has limitBytes, and
// returns the part of keys that they cover.
func (r Records) AppendRange(reader kv.Reader, keys kv.Range, limitBytes int) (Records, kv.Range, error) {
	err := reader.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
		if len(r) >= limitBytes {
			keys.Upper = slices.Clone(key)
			return false
		}
		r = r.Append(key, value)
		return true
	})
	return r, keys, err
}

// Visit calls visit with each record, whose slices alias r. It fails at a malformed one.
func (r Records) Visit(visit func(key, value []byte)) error {
	decoder := wire.NewDecoder(r)
	for decoder.Len() > 0 {
		if key, value := decoder.ReadBytes(), decoder.ReadBytes(); decoder.Err() == nil {
			visit(key, value)
		}
	}
	return decoder.Err()
}

// All iterates over the records before the first malformed one. Their slices alias r.
func (r Records) All(yield func(key, value []byte) bool) {
	for decoder := wire.NewDecoder(r); decoder.Len() > 0; {
		if key, value := decoder.ReadBytes(), decoder.ReadBytes(); decoder.Err() != nil || !yield(key, value) {
			return
		}
	}
}

// ReadBatch returns the write of about limitBytes of the first records in keys, and the part of keys that they cover.
func ReadBatch(source kv.Reader, keys kv.Range, limitBytes int) (*kv.Batch, kv.Range, error) {
	records, read, err := Records{}.AppendRange(source, keys, limitBytes)
	batch := &kv.Batch{}
	_ = records.Visit(batch.SetShared) // AppendRange has encoded them.
	return batch, read, err
}

// CopyRanges passes the records of source in ranges to write, in batches of a few MiB.
func CopyRanges(source kv.Reader, ranges kv.Ranges, write func(*kv.Batch) error) error {
	const batchSizeBytes = 8 << 20
	for len(ranges) > 0 {
		batch, read, err := ReadBatch(source, ranges[0], batchSizeBytes)
		if err != nil {
			return err
		}
		if err := write(batch); err != nil {
			return err
		}
		ranges = ranges.Subtract(read)
	}
	return nil
}

// CopyLiveState passes to write the checkpoint at index with its checksums, and without its sealed history, which it records as missing.
func CopyLiveState(checkpoint kv.Reader, layout HistoryLayout, index uint64, write func(*kv.Batch) error) error {
	sealed, err := layout.ListSealedRanges(checkpoint)
	if err != nil {
		return err
	}
	if err := CopyRanges(checkpoint, kv.Ranges{kv.NewPrefixRange(ChecksumsKey...), MachineKeys}.Subtract(sealed...), write); err != nil {
		return err
	}
	return write(MissingHistory{Ranges: sealed, Index: index}.ToBatch())
}
