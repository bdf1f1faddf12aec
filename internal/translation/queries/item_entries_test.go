package queries

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

type rowCounter struct {
	kv.Reader
	rowCount int
}

func (r *rowCounter) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return r.Reader.Scan(lower, upper, func(key, value []byte) bool { r.rowCount++; return visit(key, value) })
}

func TestPageOfAnAbsentItemReadsFewOfItsEntries(t *testing.T) {
	t.Parallel()
	const serial, entryCount = 7, 10_000
	source, batch, store := ledger.New(), &kv.Batch{}, kv.NewMemory()
	for range entryCount {
		source.Append(&ledger.Entry{Kind: ledger.KindMint, Asset: 1, Amount: 1, Serial: serial}, nil)
	}
	for source.BeginCheckpoint(batch); !source.ContinueCheckpoint(); {
	}
	store.Apply(batch)
	loaded, err := ledger.Load(store)
	if err != nil {
		t.Fatal(err)
	}
	query := ledgerQuery{Formatter: Formatter{Layout: testLayout, Catalog: catalog.GetDefault()}, view: loaded.GetView()}
	for firstSequence, expectedCount := range map[uint64]int{0: 2, entryCount / 2: 2, entryCount + 1: 0} {
		reader, result := &rowCounter{Reader: store}, &sunreachv1.ShardLedger{}
		err := query.readItemEntries(reader, &sunreachv1.ReadShardLedgerRequest{Serial: serial, FirstSequence: firstSequence, MaxCount: 2}, result)
		lastSequence := topology.GetObjectSequence(result.GetLastItemEntry().GetId())
		if err != nil || len(result.GetItemEntries()) != expectedCount || lastSequence != entryCount || reader.rowCount > 500 {
			t.Errorf("first_sequence=%d: err=%v entry_count=%d last_sequence=%d row_count=%d, expected none, %d, %d and at most 500",
				firstSequence, err, len(result.GetItemEntries()), lastSequence, reader.rowCount, expectedCount, entryCount)
		}
	}
}
