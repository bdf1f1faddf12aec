package repair

import (
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

var testRowKeys = kv.NewPrefixRange(kv.SpaceState)

// rowLayout has rows, and no history.
type rowLayout struct{ testLayout }

func (rowLayout) ListUncountedRanges(topology.ShardID, kv.Reader) (kv.Ranges, error) { return nil, nil }
func (rowLayout) ListRowRanges(topology.ShardID) kv.Ranges                           { return kv.Ranges{testRowKeys} }
func (rowLayout) HashRow(key, value []byte) uint64                                   { return xxhash.Sum64(slices.Concat(key, value)) }

// rowlessCopy has lost all rows, but not the removals of deletedRows.
type rowlessCopy struct {
	intactCopy
	deletedRows []byte
}

func (c rowlessCopy) ScanIntact(keys kv.Range, visit func(key, value []byte) bool) (kv.Ranges, error) {
	gaps, err := c.intactCopy.ScanIntact(keys, visit)
	return gaps.Add(kv.Ranges{replicastore.AddPrefix(testPrefix, testRowKeys)}.Intersect(keys)...), err
}

func (c rowlessCopy) ScanDeleted(_ kv.Range, visit func(key []byte)) error {
	for _, row := range c.deletedRows {
		visit(slices.Concat(testPrefix, []byte{kv.SpaceState, row}))
	}
	return nil
}

func TestRowsOfAnEarlierPeerAreMergedWithoutTheRemovedOnes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		peerRows, deletedRows []byte
		isMerged              bool
	}{
		"known removals":   {[]byte{1, 2, 3}, []byte{2, 3}, true},
		"outdated removal": {[]byte{1}, []byte{1}, true},
		"unknown removal":  {[]byte{1, 2, 3}, []byte{2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			cell, layout, store, value := testCell{t: t}, rowLayout{}, memory.NewStore(), []byte("row")
			checksums, err := replicastore.ChecksumUpdate{
				Layout: layout, Stored: kv.NewMemory(), Changes: &kv.Batch{}, Applied: testMetadata.Applied, RowChecksum: layout.HashRow([]byte{kv.SpaceState, 1}, value),
			}.ToBatch()
			cell.requireNoError(err)
			cell.requireNoError(store.Write(testPrefix, checksums, testMetadata.ToBatch()))
			step := salvageStep{config: &Config{History: layout}}
			damaged, err := step.readDamagedCheckpoint(&salvagedReplica{source: rowlessCopy{intactCopy{store}, test.deletedRows}, prefix: testPrefix, metadata: testMetadata})
			cell.requireNoError(err)
			var records replicastore.Records
			for _, row := range test.peerRows {
				records = records.Append([]byte{kv.SpaceState, row}, value)
			}
			if _, err := damaged.mergeRows([]peerRecords{{peer: 2, records: records}}); (err == nil) != test.isMerged {
				t.Errorf("error=%v; expected is_merged=%t", err, test.isMerged)
			}
		})
	}
}
