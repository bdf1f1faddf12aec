package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
)

func TestReadsCrossGapsInMemoryAndInStore(t *testing.T) {
	source, store, now := New(), kv.NewMemory(), hlc.Timestamp(1)
	reload := func() {
		batch := new(kv.Batch)
		for source.BeginCheckpoint(batch); !source.ContinueCheckpoint(); {
		}
		store.Apply(batch)
		var err error
		if source, err = Load(store); err != nil {
			t.Fatal(err)
		}
	}
	requireSequences := func(from uint64, expected string, expectedCount uint64) {
		t.Helper()
		for range 2 {
			view, sequences := source.GetView(), []uint64{}
			err := view.ScanPages(store, from, func(page []byte) bool {
				return VisitPage(page, func(entry *Entry) { sequences = append(sequences, entry.Sequence) }) == nil
			})
			if err != nil || fmt.Sprint(sequences) != expected || view.CountEntries() != expectedCount {
				t.Fatalf("from=%d: sequences=%v count=%d error=%v, expected %s and count=%d", from, sequences, view.CountEntries(), err, expected, expectedCount)
			}
			reload()
		}
	}
	appendEntry := func(delay time.Duration) {
		now = now.Add(delay)
		source.Advance(now, now)
		source.Append(&Entry{Kind: KindMint, Account: 1, Asset: 1, Amount: 1}, nil)
	}
	appendEntry(0)
	source.SkipTo(10)
	source.SkipTo(20)
	source.SkipTo(5)
	requireSequences(2, "[]", 1)
	appendEntry(DefaultRetention / 2)
	source.SkipTo(30)
	appendEntry(0)
	requireSequences(1, "[1 20 30]", 3)
	requireSequences(2, "[20 30]", 3)
	view := source.GetView()
	for sequence, expected := range map[uint64]bool{1: true, 2: false, 10: false, 19: false, 20: true, 21: false, 30: true, 31: false} {
		if view.HasAssigned(sequence) != expected {
			t.Errorf("HasAssigned(%d) = %t", sequence, !expected)
		}
	}
	appendEntry(DefaultRetention * 3 / 4)
	requireSequences(source.GetView().FirstSequence, "[20 30 31]", 3)
}
