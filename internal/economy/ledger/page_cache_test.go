package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

type scanCounter struct {
	kv.Reader
	scanCount int
}

func (r *scanCounter) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	r.scanCount++
	return r.Reader.Scan(lower, upper, visit)
}

func TestRecentPagesAreCachedWhileChainsAreRead(t *testing.T) {
	t.Parallel()
	// Each of a player's entries is in another page.
	const playerCount, checkpointEntryCount = 500, 100
	ledger, store, now := New(), kv.NewMemory(), testStart
	ledger.SetRules(new(superseded.SelectRules(format.Latest)))
	var heads [playerCount]uint64
	walkChain := func() (entryCount, scanCount int, err error) {
		view, reader := ledger.GetView(), &scanCounter{Reader: store}
		err = view.WalkChain(reader, 0, heads[0], func(entry *Entry) bool {
			if entry.Sequence != heads[0]-uint64(entryCount*playerCount) || entry.Account != 0 {
				t.Fatalf("entry %d of the chain is %+v", entryCount, entry)
			}
			entryCount++
			return true
		})
		return entryCount, reader.scanCount, err
	}
	runMinute := func() {
		now = now.Add(time.Minute)
		ledger.Advance(now, now)
		for index := range uint64(checkpointEntryCount * playerCount) {
			ledger.Append(&Entry{Kind: KindMint, Account: index % playerCount, Amount: 1}, &heads[index%playerCount])
		}
		batch := writeCheckpoint(ledger)
		for mutation := range batch.All() {
			if stored, _ := store.Get(mutation.Key); stored != nil && IsPageKey(mutation.Key) {
				t.Fatalf("the page with key=%x is written twice", mutation.Key)
			}
		}
		store.Apply(batch)
	}
	const cachedMinuteCount = int(maxCachedPageAge/time.Minute) + 1
	for minuteCount := 1; minuteCount <= cachedMinuteCount+3; minuteCount++ {
		runMinute()
		// Nothing was read before the first checkpoint.
		expectedScanCount := max(minuteCount-cachedMinuteCount, 1) * checkpointEntryCount
		if entryCount, scanCount, err := walkChain(); err != nil || entryCount != minuteCount*checkpointEntryCount || scanCount != expectedScanCount {
			t.Errorf("minute %d: read %d entries in %d scans with error=%v, expected %d scans", minuteCount, entryCount, scanCount, err, expectedScanCount)
		}
	}
	runMinute()
	if runMinute(); len(ledger.pages) != 0 {
		t.Errorf("a ledger that is not read has page_count=%d in memory", len(ledger.pages))
	}
	if _, _, err := walkChain(); err != nil {
		t.Fatal(err)
	}
	runMinute()
	ledger.SetRetention(time.Second, 0)
	ledger.Advance(now.Add(time.Minute), now.Add(time.Minute))
	if entryCount, _, err := walkChain(); entryCount != 0 || !errors.Is(err, ErrPruned) {
		t.Errorf("read %d pruned entries with error=%v", entryCount, err)
	}
}
