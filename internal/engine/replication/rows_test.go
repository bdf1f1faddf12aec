package replication_test

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// The test machine's history has one row for each entry: a byte of its digest. As with
// idempotency keys, each checkpoint writes its own pages, and old units are pruned.
const (
	rowsPerUnit = 64
	rowsPerPage = 8
	// firstRowIndex follows the index of the initial checkpoint.
	firstRowIndex = 2
)

var (
	rowPrefix = []byte{kv.SpaceHistory, 'K'}
	// rowRangeKey maps to the first retained index and the next index.
	rowRangeKey = []byte{kv.SpaceState, registerCount}
)

func formatUnitPrefix(index uint64) []byte {
	return binary.BigEndian.AppendUint32(rowPrefix[:2:2], uint32(index/rowsPerUnit))
}

type rowWriter struct {
	firstIndex, nextIndex uint64
	unwritten             []byte
}

func loadRowWriter(reader kv.Reader) (rowWriter, error) {
	value, err := reader.Get(rowRangeKey)
	if value == nil {
		return rowWriter{firstIndex: firstRowIndex, nextIndex: firstRowIndex}, err
	}
	loaded := rowWriter{firstIndex: binary.BigEndian.Uint64(value), nextIndex: binary.BigEndian.Uint64(value[8:])}
	return loaded, reader.Scan(formatUnitPrefix(loaded.nextIndex), kv.GetPrefixEnd(rowPrefix), func(_, _ []byte) bool { return true })
}

func (w *rowWriter) addRow(index, digest uint64) {
	w.nextIndex, w.unwritten = index+1, append(w.unwritten, byte(digest))
}

func (w *rowWriter) writeCheckpoint(batch *kv.Batch, retainedUnitCount uint64) {
	for len(w.unwritten) > 0 {
		index := w.nextIndex - uint64(len(w.unwritten))
		count := min(len(w.unwritten), rowsPerPage, int(rowsPerUnit-index%rowsPerUnit))
		batch.Set(append(formatUnitPrefix(index), byte(index%rowsPerUnit)), w.unwritten[:count])
		w.unwritten = w.unwritten[count:]
	}
	if firstIndex := (max(w.nextIndex/rowsPerUnit, retainedUnitCount) - retainedUnitCount) * rowsPerUnit; firstIndex > w.firstIndex {
		batch.DeleteRange(formatUnitPrefix(w.firstIndex), formatUnitPrefix(firstIndex))
		w.firstIndex = firstIndex
	}
	batch.Set(rowRangeKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.firstIndex), w.nextIndex))
}

type rowLayout struct{}

func (rowLayout) ListSealedRanges(checkpoint kv.Reader) (kv.Ranges, error) {
	rows, err := loadRowWriter(checkpoint)
	return kv.Ranges{kv.NewPrefixRange(kv.SpaceHistory)}.Subtract(kv.Range{Lower: formatUnitPrefix(rows.nextIndex), Upper: kv.GetPrefixEnd(rowPrefix)}), err
}

func (rowLayout) GetUnitPrefix(key []byte) []byte {
	if sizeBytes := len(formatUnitPrefix(0)); len(key) >= sizeBytes && key[1] == rowPrefix[1] {
		return key[:sizeBytes:sizeBytes]
	}
	return nil
}

func (rowLayout) ListUncountedRanges(topology.ShardID, kv.Reader) (kv.Ranges, error) {
	return kv.Ranges{kv.NewPrefixRange(rowPrefix...), kv.NewPrefixRange(agedPagePrefix...)}, nil
}

// GetBucketRange gives a bucket 256 units or pages, so that pruning divides one.
func (rowLayout) GetBucketRange(key []byte) kv.Range {
	return kv.NewPrefixRange(slices.Clone(key[:5])...)
}

func (l rowLayout) HashRecord(key, value []byte) (sum uint64) {
	unit := l.GetUnitPrefix(key)
	if unit == nil {
		return xxhash.Sum64(slices.Concat(key, value))
	}
	for offset, row := range value {
		sum += xxhash.Sum64(append(unit, key[len(unit)]+byte(offset), row))
	}
	return sum
}

// MergeUnit gives each row its own page.
func (l rowLayout) MergeUnit(pages iter.Seq2[[]byte, []byte], batch *kv.Batch) error {
	for key, page := range pages {
		for offset, row := range page {
			batch.Set(append(l.GetUnitPrefix(key), key[len(key)-1]+byte(offset)), []byte{row})
		}
	}
	return nil
}

func (rowLayout) NewRowFilter(_ topology.ShardID, checkpoint kv.Reader) (func(key, page []byte) []byte, error) {
	rows, err := loadRowWriter(checkpoint)
	return func(key, page []byte) []byte {
		return page[:min(uint64(len(page)), rows.nextIndex-min(getFirstRowIndex(key), rows.nextIndex))]
	}, err
}

// registerKeys are the live state that has a checksum.
var registerKeys = kv.Range{Lower: []byte{kv.SpaceState, 0}, Upper: rowRangeKey}

func (rowLayout) ListRowRanges(topology.ShardID) kv.Ranges { return kv.Ranges{registerKeys} }

func (rowLayout) HashRow(key, value []byte) uint64 { return xxhash.Sum64(slices.Concat(key, value)) }

func getFirstRowIndex(pageKey []byte) uint64 {
	return uint64(binary.BigEndian.Uint32(pageKey[2:]))*rowsPerUnit + uint64(pageKey[6])
}

// CompareCheckpoints takes the pages of addHistoryPages for append-only, and those of scatteredPagePrefix for inserted anywhere.
func (rowLayout) CompareCheckpoints(_ topology.ShardID, _, later kv.Reader) (pruned, final kv.Ranges, err error) {
	rows, err := loadRowWriter(later)
	return kv.Ranges{{Lower: rowPrefix, Upper: formatUnitPrefix(rows.firstIndex)}}, kv.Ranges{kv.NewPrefixRange(rowPrefix...), kv.NewPrefixRange(agedPagePrefix...)}, err
}

// checkRows requires each running replica either to refuse to read its history, or to
// have every retained row exactly once and no other.
func (c *cluster) checkRows() {
	c.t.Helper()
	for _, n := range c.nodes {
		for _, shard := range c.shards {
			if n.process != nil && n.process.host.GetReader(shard) != nil {
				n.checkRows(shard)
			}
		}
	}
}

func (n *node) checkRows(shard topology.ShardID) {
	c, reader := n.cluster, n.process.host.GetReader(shard)
	c.t.Helper()
	rows, err := loadRowWriter(reader)
	if errors.Is(err, replication.ErrHistoryMissing) {
		return
	}
	c.requireNoError(err)
	expectedIndex := rows.firstIndex
	err = kv.ScanPrefix(reader, rowPrefix, func(suffix, page []byte) error {
		if index := uint64(binary.BigEndian.Uint32(suffix))*rowsPerUnit + uint64(suffix[4]); index != expectedIndex {
			c.failf("node=%d has a page of shard=%s at index=%d; expected index=%d", n.id, shard, index, expectedIndex)
		}
		for _, row := range page {
			if row != byte(c.histories[shard].digests[expectedIndex]) {
				c.failf("node=%d has a wrong row of shard=%s at index=%d", n.id, shard, expectedIndex)
			}
			expectedIndex++
		}
		return nil
	})
	if !errors.Is(err, replication.ErrHistoryMissing) && (err != nil || expectedIndex != rows.nextIndex) {
		c.failf("the rows of shard=%s on node=%d end at index=%d with error=%v; expected index=%d", shard, n.id, expectedIndex, err, rows.nextIndex)
	}
}
