package chainindex

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

// memoryScratch reuses its extents, as a node's does.
type memoryScratch struct {
	mutex          sync.Mutex
	extents        map[uint64][]byte
	maxExtentCount int
	readCount      int
}

func (s *memoryScratch) WriteExtent(data []byte) (extent uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.extents) >= s.maxExtentCount || len(data) > ExtentSizeBytes {
		return 0, errors.New("the scratch is full")
	}
	for s.extents[extent] != nil {
		extent++
	}
	s.extents[extent] = bytes.Clone(data)
	return extent, nil
}

func (s *memoryScratch) ReadExtent(extent uint64, offset int, buffer []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readCount++
	copy(buffer, s.extents[extent][offset:offset+len(buffer)])
	return nil
}

func (s *memoryScratch) FreeExtent(extent uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.extents[extent] == nil {
		panic(fmt.Sprintf("extent=%d is freed twice", extent))
	}
	delete(s.extents, extent)
}

type countingStore struct {
	*kv.Memory
	scanCount atomic.Int64
}

func (s *countingStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	s.scanCount.Add(1)
	return s.Memory.Scan(lower, upper, visit)
}

const playerCount = 300

// fixture is a ledger and its index, whose ranges are short.
type fixture struct {
	t       *testing.T
	random  *rand.Rand
	ledger  *ledger.Ledger
	store   countingStore
	scratch memoryScratch
	index   *Index
	heads   [playerCount]uint64
	now     hlc.Timestamp
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), ledger: ledger.New(), now: hlc.FromTime(time.Unix(1_800_000_000, 0))}
	f.store.Memory, f.scratch.extents, f.scratch.maxExtentCount = kv.NewMemory(), map[uint64][]byte{}, 1000
	f.index = newIndex(&f.scratch, []uint{8, 10, 12, 14, 15})
	f.ledger.SetRules(&superseded.Rules{})
	return f
}

// appendEntries favors the low accounts, so that runs leave out their older entries.
func (f *fixture) appendEntries(count int) {
	reasons := [][]byte{nil, []byte("loot"), []byte("vendor")}
	f.now = f.now.Add(time.Second)
	f.ledger.Advance(f.now, f.now)
	for range count {
		account := f.random.Uint64N(1 + f.random.Uint64N(1+f.random.Uint64N(playerCount)))
		entry := ledger.Entry{Kind: ledger.KindMint, Account: account, Version: f.random.Uint64N(9), Amount: f.random.Int64N(1e6), Reason: reasons[f.random.IntN(len(reasons))]}
		head := &f.heads[account]
		switch f.random.IntN(100) {
		case 0:
			head = nil
		case 1:
			entry.Kind, entry.Details = ledger.KindUpdated, bytes.Repeat([]byte{byte(count)}, 500)
		}
		f.ledger.Append(&entry, head)
	}
}

func (f *fixture) writeCheckpoint() {
	batch := new(kv.Batch)
	for f.ledger.BeginCheckpoint(batch); !f.ledger.ContinueCheckpoint(); {
	}
	f.store.Apply(batch)
	f.ledger.FinishCheckpoint()
}

func (f *fixture) runSteps(maxCount int) {
	view := f.ledger.GetView()
	for ; maxCount > 0 && f.index.NeedsStep(); maxCount-- {
		if err := f.index.RunStep(&view, &f.store); err != nil {
			f.t.Error(err)
		}
	}
}

func (f *fixture) indexAllRanges() {
	f.index.credit.Store(maxCredit)
	f.runSteps(10_000)
}

// checkChain compares the index with the ledger, and returns the number of store reads of the former.
func (f *fixture) checkChain(view *ledger.View, account, sequence uint64, maxCount int) (scanCount int64) {
	var actual, expected []string
	newCollector := func(target *[]string) func(*ledger.Entry) bool {
		return func(entry *ledger.Entry) bool {
			*target = append(*target, fmt.Sprint(entry.Sequence, entry.Previous, entry.Timestamp, entry.Account, entry.Version, entry.Amount)+string(entry.Reason)+string(entry.Details))
			return len(*target) < maxCount
		}
	}
	expectedErr := view.WalkChain(f.store.Memory, account, sequence, newCollector(&expected))
	scanCount = f.store.scanCount.Load()
	if err := f.index.WalkChain(view, &f.store, account, sequence, newCollector(&actual)); !errors.Is(err, expectedErr) || !slices.Equal(actual, expected) {
		f.t.Errorf("account=%d from sequence=%d has %d entries and error=%v, expected %d equal ones and %v", account, sequence, len(actual), err, len(expected), expectedErr)
	}
	return f.store.scanCount.Load() - scanCount
}

// readFirstPages reads a page of every player, and runs the steps that each has paid for.
func (f *fixture) readFirstPages() (scanCount int64) {
	view := f.ledger.GetView()
	for account, head := range f.heads {
		scanCount += f.checkChain(&view, uint64(account), head, 100)
		f.runSteps(10_000)
	}
	return scanCount
}

func TestChainsEqualThoseOfTheLedger(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f := newFixture(t, seed)
		f.ledger.SetRetention([]time.Duration{time.Hour, time.Minute}[seed%2], 0)
		f.scratch.maxExtentCount = []int{1000, 4, 0}[seed%3]
		for range 150 {
			f.appendEntries(f.random.IntN(1000))
			switch f.random.IntN(40) {
			case 0:
				_, next := f.ledger.GetRange()
				f.ledger.SkipTo(next + 1<<f.random.IntN(36))
			case 1:
				f.index.Clear()
			case 2, 3, 4, 5, 6, 7:
				f.writeCheckpoint()
			}
			view := f.ledger.GetView()
			account := f.random.Uint64N(playerCount)
			f.checkChain(&view, account, f.heads[account], 1+f.random.IntN(400))
			// A page token may name any entry, also one of another player.
			if sequence := view.NextSequence - 1 - f.random.Uint64N(min(view.NextSequence, 5000)); view.HasAssigned(sequence) {
				f.checkChain(&view, account, sequence, 150)
			}
			f.runSteps(f.random.IntN(20))
		}
		if f.index.Clear(); len(f.scratch.extents) != 0 {
			t.Errorf("seed=%d: extent_count=%d after Clear", seed, len(f.scratch.extents))
		}
	}
}

func TestPageOfAnyAgeTakesFewReads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	// The ledger ends at the end of a range.
	f.appendEntries(2<<15 + 1<<12 + 1<<8 - 1)
	f.writeCheckpoint()
	if f.runSteps(1); len(f.index.runs) != 0 {
		t.Errorf("a ledger that is not read has run_count=%d", len(f.index.runs))
	}
	if firstCount, secondCount := f.readFirstPages(), f.readFirstPages(); firstCount <= secondCount || secondCount > freeStoredPageCount*playerCount {
		t.Errorf("%d pages took scan_count=%d and then %d", playerCount, firstCount, secondCount)
	}
	f.indexAllRanges()
	f.scratch.readCount = 0
	// Three runs are on disk, and a bucket may span two extents.
	if scanCount := f.readFirstPages(); scanCount != 0 || len(f.index.runs) != 4 || f.scratch.readCount > 4*playerCount {
		t.Errorf("%d pages took scan_count=%d and read_count=%d in run_count=%d", playerCount, scanCount, f.scratch.readCount, len(f.index.runs))
	}
}

func TestChainsInFewPagesAreNotIndexed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	for index := range uint64(playerCount * 60) {
		account := index / 20 % playerCount
		f.ledger.Append(&ledger.Entry{Kind: ledger.KindMint, Account: account, Amount: 1}, &f.heads[account])
	}
	for range 1000 { // The open page has no entry of a chain.
		f.ledger.Append(&ledger.Entry{Kind: ledger.KindMint, Amount: 1}, nil)
	}
	if f.writeCheckpoint(); f.readFirstPages() == 0 || len(f.index.runs) != 0 {
		t.Errorf("run_count=%d, expected none", len(f.index.runs))
	}
}

func TestDamagedRunsAreBuiltAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]byte){
		"zeros": func(extent []byte) { clear(extent) },
		"bits": func(extent []byte) {
			for index := 0; index < len(extent); index += 300 {
				extent[index] ^= 4
			}
		},
	} {
		f := newFixture(t, 2)
		f.appendEntries(3<<12 - 1)
		f.writeCheckpoint()
		f.indexAllRanges()
		for _, extent := range f.scratch.extents {
			damage(extent)
		}
		damagedCount := f.readFirstPages()
		f.indexAllRanges()
		if repairedCount := f.readFirstPages(); damagedCount == 0 || repairedCount != 0 {
			t.Errorf("damage=%s: scan_count=%d and then %d, expected some and then none", name, damagedCount, repairedCount)
		}
	}
}

func TestReadsOverlapSteps(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.appendEntries(1 << 15)
	f.writeCheckpoint()
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			f.readFirstPages()
			f.index.Clear()
		})
	}
	readers.Wait()
}
