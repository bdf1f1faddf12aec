package ledger

import (
	"slices"
	"sync"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// appendItemEntries appends entryCount entries. An entry's serial is 1 plus its sequence number modulo serialCount.
func appendItemEntries(ledger *Ledger, entryCount int, serialCount uint64) {
	for range entryCount {
		ledger.Append(&Entry{Kind: 1, Asset: 1, Amount: 1, Serial: 1 + ledger.nextSequence%serialCount}, nil)
	}
}

func TestScanItemFindsEachEntryOfViewsThatShareFilters(t *testing.T) {
	t.Parallel()
	const serialCount = 3*itemsPerFilter - 1
	ledger, store := New(), kv.NewMemory()
	var views []View
	for round := range 6 {
		appendItemEntries(ledger, 2*itemsPerFilter+round*100, serialCount)
		if views = append(views, ledger.GetView()); round == 2 {
			ledger.itemFilters.getFilters(ledger.items)
			store.Apply(writeCheckpoint(ledger))
		}
	}
	var readers sync.WaitGroup
	for _, view := range views {
		readers.Go(func() {
			for sequence := uint64(1); sequence <= serialCount; sequence++ {
				var actual, expected []uint64
				for next := sequence; next < view.NextSequence; next += serialCount {
					expected = append(expected, next)
				}
				serial := 1 + sequence%serialCount
				err := view.ScanItem(store, serial, 0, func(entry *Entry) bool { actual = append(actual, entry.Sequence); return true })
				if err != nil || !slices.Equal(actual, expected) {
					t.Errorf("serial=%d, next_sequence=%d: sequences=%v and err=%v, expected %v", serial, view.NextSequence, actual, err, expected)
					return
				}
			}
		})
	}
	readers.Wait()
}

func TestScanItemSkipsTheBlocksOfOtherSerials(t *testing.T) {
	t.Parallel()
	const blockCount, queryCount = 200, 100
	ledger, scannedCount := New(), 0
	appendItemEntries(ledger, blockCount*itemsPerFilter, 1<<30)
	for query := range uint64(queryCount) {
		scannedCount += len(ledger.itemFilters.listBlocks(ledger.items, 2+query*2000))
	}
	if scannedCount > 5*queryCount {
		t.Errorf("%d queries scanned %d blocks, expected at most 5 of %d each", queryCount, scannedCount, blockCount)
	}
}

func BenchmarkScanItem(b *testing.B) {
	const entryCount = 400_000
	ledger, store := New(), kv.NewMemory()
	appendItemEntries(ledger, entryCount, entryCount/4)
	view := ledger.GetView()
	for serial := uint64(0); b.Loop(); serial += 7919 {
		if err := view.ScanItem(store, 1+serial%(entryCount/4), 0, func(*Entry) bool { return true }); err != nil {
			b.Fatal(err)
		}
	}
}

func TestVisitLastItemEntryAgreesWithScanItem(t *testing.T) {
	t.Parallel()
	ledger, store := New(), kv.NewMemory()
	for round, entryCount := range []int{0, 1, 30, 1, 1, 200, 3, 3 * itemsPerFilter, 2, 70} {
		appendItemEntries(ledger, entryCount, uint64(1+round/5*(round%4)))
		ledger.SkipTo(ledger.nextSequence + uint64(round/7)<<40)
		for range 2 {
			view := ledger.GetView()
			for serial := uint64(1); serial <= 5; serial++ {
				var actual, expected uint64
				scanErr := view.ScanItem(store, serial, 0, func(entry *Entry) bool { expected = entry.Sequence; return true })
				err := view.VisitLastItemEntry(store, serial, func(entry *Entry) { actual = entry.Sequence })
				if err != nil || scanErr != nil || actual != expected {
					t.Fatalf("round=%d, serial=%d: sequence=%d, err=%v and scan_err=%v, expected %d", round, serial, actual, err, scanErr, expected)
				}
			}
			store.Apply(writeCheckpoint(ledger))
			var err error
			if ledger, err = Load(store); err != nil {
				t.Fatal(err)
			}
		}
	}
}
