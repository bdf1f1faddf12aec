package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
)

func TestNewestStoredPagesStayInMemory(t *testing.T) {
	t.Parallel()
	const cachedPageCount = 5
	ledger, store, now := New(), kv.NewMemory(), testStart
	var head uint64
	runMinute := func() {
		now = now.Add(time.Minute)
		ledger.Advance(now, now)
		for index := range uint64(20_000) {
			ledger.Append(&Entry{Kind: KindMint, Version: index, Amount: 1}, &head)
		}
		batch := writeCheckpoint(ledger)
		for mutation := range batch.All() {
			if stored, _ := store.Get(mutation.Key); stored != nil && IsPageKey(mutation.Key) {
				t.Fatalf("the page with key=%x is written twice", mutation.Key)
			}
		}
		store.Apply(batch)
	}
	walkChain := func() (entryCount uint64, err error) {
		view := ledger.GetView()
		err = view.WalkChain(store, 0, head, func(*Entry) bool { entryCount++; return true })
		return entryCount, err
	}
	for _, pageCount := range []int{0, cachedPageCount, cachedPageCount, 0, cachedPageCount} {
		ledger.SetCachedPageCount(pageCount)
		runMinute()
		if entryCount, err := walkChain(); err != nil || entryCount != head || len(ledger.pages) != pageCount {
			t.Errorf("read %d of %d entries with error=%v, and page_count=%d, expected %d", entryCount, head, err, len(ledger.pages), pageCount)
		}
	}
	ledger.SetRetention(time.Second, 0)
	ledger.Advance(now.Add(time.Minute), now.Add(time.Minute))
	if entryCount, err := walkChain(); entryCount != 0 || !errors.Is(err, ErrPruned) {
		t.Errorf("read %d pruned entries with error=%v", entryCount, err)
	}
}
