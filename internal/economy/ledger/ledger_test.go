package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

const (
	testStart       = hlc.Timestamp(1_800_000_000_000_000)
	testPlayerCount = 20
	testSerialCount = 5
)

func makeEntry(random *rand.Rand) Entry {
	entry := Entry{
		Kind: 1 + Kind(random.IntN(int(kindCount)-1)), Holding: Holding(random.IntN(int(holdingCount))),
		Asset: random.Uint32N(4) << 29, Account: random.Uint64N(testPlayerCount), Version: random.Uint64N(2),
		Amount: int64(random.Uint64()) >> random.IntN(64), Balance: random.Int64() >> random.IntN(64),
	}
	entry.HasOperatorReason = entry.Amount%3 == 0
	if entry.Kind.hasDetails() {
		entry.Details = bytes.Repeat([]byte{0xff}, 1+random.IntN(200))
	}
	for _, text := range []*[]byte{&entry.Reason, &entry.Service, &entry.ExternalReference} {
		if choice := random.IntN(3); choice > 0 {
			*text = fmt.Appendf(nil, "text-%d", random.IntN(100*choice-98))
		}
	}
	if random.IntN(2) == 0 {
		entry.HasCounterparty, entry.Counterparty = true, topology.PlayerID{Account: random.Uint64(), Region: 15}
		entry.Reference, entry.Corrects = random.Uint64(), random.Uint64N(2)
	}
	if random.IntN(20) == 0 {
		entry.Serial = topology.NewObjectID(0xffff, 1+random.Uint64N(testSerialCount))
	}
	return entry
}

func cloneEntry(entry *Entry) Entry {
	cloned := *entry
	cloned.Reason, cloned.Service, cloned.Details = bytes.Clone(entry.Reason), bytes.Clone(entry.Service), bytes.Clone(entry.Details)
	cloned.ExternalReference = bytes.Clone(entry.ExternalReference)
	return cloned
}

func writeCheckpoint(ledger *Ledger) *kv.Batch {
	var batch kv.Batch
	for ledger.BeginCheckpoint(&batch); !ledger.ContinueCheckpoint(); {
	}
	ledger.FinishCheckpoint()
	return &batch
}

// ledgerTest runs a ledger that checkpoints and restarts against a list of all
// entries, and against a reference ledger that does neither.
type ledgerTest struct {
	t                 *rapid.T
	random            *rand.Rand
	now               hlc.Timestamp
	ledger, reference *Ledger
	store             *kv.Memory
	entries           []Entry
	heads             [testPlayerCount]uint64
	log               []func(*Ledger)

	batch                          *kv.Batch
	phase, begunCount, storedCount int
}

func (l *ledgerTest) applyEntry(entry func(*Ledger)) {
	l.log = append(l.log, entry)
	entry(l.ledger)
	entry(l.reference)
}

func (l *ledgerTest) appendEntries() {
	l.now = l.now.Add(time.Duration(1+l.random.IntN(3000)) * time.Millisecond)
	now := l.now
	l.applyEntry(func(ledger *Ledger) { ledger.Advance(now, now) })
	for range l.random.IntN(150) {
		entry := makeEntry(l.random)
		previous := l.heads[entry.Account]
		l.applyEntry(func(ledger *Ledger) {
			appended, head := cloneEntry(&entry), previous
			ledger.Append(&appended, &head)
			clear(appended.Reason)
			if head != entry.Sequence && entry.Sequence != 0 {
				l.t.Fatalf("Append set head=%d, expected %d", head, entry.Sequence)
			}
		})
		entry.Sequence, entry.Previous, entry.Timestamp = uint64(len(l.entries)+1), previous, now
		l.entries, l.heads[entry.Account] = append(l.entries, entry), entry.Sequence
	}
}

func (l *ledgerTest) advanceCheckpoint() {
	switch l.phase {
	case 0:
		l.batch, l.begunCount = &kv.Batch{}, len(l.log)
		l.ledger.BeginCheckpoint(l.batch)
	case 1:
		if !l.ledger.ContinueCheckpoint() {
			return
		}
	case 2:
		l.store.Apply(l.batch)
		l.storedCount = l.begunCount
	case 3:
		l.ledger.FinishCheckpoint()
	}
	l.phase = (l.phase + 1) % 4
}

func (l *ledgerTest) restartLedger() {
	var err error
	if l.ledger, err = Load(l.store); err != nil {
		l.t.Fatal(err)
	}
	l.phase = 0
	for _, entry := range l.log[l.storedCount:] {
		entry(l.ledger)
	}
}

// checkEntries compares entries with those of the model that isExpected selects.
func (l *ledgerTest) checkEntries(name string, entries []Entry, err error, isExpected func(*Entry) bool) {
	var expected []Entry
	for index := range l.entries {
		if isExpected(&l.entries[index]) {
			expected = append(expected, l.entries[index])
		}
	}
	if err != nil || !reflect.DeepEqual(entries, expected) {
		l.t.Fatalf("%s gave %d entries and err=%v, expected the %d entries of the model", name, len(entries), err, len(expected))
	}
}

// checkView reads through a view that was taken before further changes.
func (l *ledgerTest) checkView() {
	view, account := l.ledger.GetView(), l.random.Uint64N(testPlayerCount)
	head := l.heads[account]
	l.appendEntries()
	for range l.random.IntN(6) {
		l.advanceCheckpoint()
	}
	var entries []Entry
	collectEntry := func(entry *Entry) bool { entries = append(entries, cloneEntry(entry)); return true }

	serial, first := topology.NewObjectID(0xffff, 1+l.random.Uint64N(testSerialCount)), l.random.Uint64N(view.NextSequence)
	err := view.ScanItem(l.store, serial, first, collectEntry)
	l.checkEntries("ScanItem", entries, err, func(entry *Entry) bool {
		return entry.Serial == serial && entry.Sequence >= first && entry.Sequence < view.NextSequence
	})

	visitCount := 0
	err = view.ScanItem(l.store, serial, first, func(*Entry) bool { visitCount++; return false })
	if err != nil || visitCount != min(len(entries), 1) {
		l.t.Fatalf("ScanItem made %d visits with err=%v, expected it to stop after the first", visitCount, err)
	}

	entries, first = nil, view.FirstSequence+l.random.Uint64N(view.NextSequence-view.FirstSequence+1)
	err = view.ScanPages(l.store, first, func(page []byte) bool {
		return VisitPage(page, func(entry *Entry) { _ = entry.Sequence >= first && collectEntry(entry) }) == nil
	})
	if !errors.Is(err, ErrPruned) || first >= l.ledger.firstSequence {
		l.checkEntries("ScanPages", entries, err, func(entry *Entry) bool {
			return entry.Sequence >= first && entry.Sequence < view.NextSequence
		})
	}

	entries, first = nil, head+1
	expectedAccount := account + l.random.Uint64N(2) // A wrong one must not change the result.
	err = view.WalkChain(l.store, expectedAccount, head, collectEntry)
	if slices.Reverse(entries); len(entries) > 0 {
		first = entries[0].Sequence
	}
	l.checkEntries("WalkChain", entries, nil, func(entry *Entry) bool {
		isMissing := entry.Sequence < first && (!errors.Is(err, ErrPruned) || entry.Sequence >= l.ledger.firstSequence)
		return entry.Account == account && entry.Sequence <= head && (entry.Sequence >= first || isMissing)
	})
}

// checkAudit recomputes the totals from the store, as the audit does.
func (l *ledgerTest) checkAudit() {
	loaded, err := Load(l.store)
	if err != nil {
		l.t.Fatal(err)
	}
	var actual, expected Totals
	actual.AddTotals(loaded.GetPrunedTotals())
	sequence, nextSequence := loaded.GetRange()
	addEntry := func(entry *Entry) {
		if actual.AddEntry(entry); entry.Sequence != sequence {
			l.t.Fatalf("the store has sequence=%d, expected %d", entry.Sequence, sequence)
		}
		sequence++
	}
	err = kv.ScanRange(l.store, nil, nil, func(key, value []byte) error {
		if IsPageKey(key) {
			return VisitPage(value, addEntry)
		}
		return nil
	})
	if err = errors.Join(err, loaded.VisitOpenPage(addEntry)); err != nil || sequence != nextSequence {
		l.t.Fatalf("the store ends at sequence=%d with err=%v, expected %d", sequence, err, nextSequence)
	}
	for index := range l.entries[:nextSequence-1] {
		expected.AddEntry(&l.entries[index])
	}
	if !slices.Equal(actual.ListAssets(), expected.ListAssets()) {
		l.t.Fatalf("totals = %+v, expected %+v", actual.ListAssets(), expected.ListAssets())
	}
}

func TestLedgerMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		test := ledgerTest{
			t: t, random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), now: testStart,
			ledger: New(), reference: New(), store: kv.NewMemory(),
		}
		retention := rapid.SampledFrom([]time.Duration{5 * time.Second, 20 * time.Second, time.Hour}).Draw(t, "retention")
		sizeLimitBytes := rapid.SampledFrom([]int64{0, 20_000, 1 << 20}).Draw(t, "sizeLimitBytes")
		test.applyEntry(func(ledger *Ledger) { ledger.SetRetention(retention, sizeLimitBytes) })
		for range 15 {
			switch test.random.IntN(8) {
			case 0:
				test.restartLedger()
			case 1:
				test.checkAudit()
			default:
				test.checkView()
			}
			if test.ledger.GetHash() != test.reference.GetHash() || test.ledger.header != test.reference.header {
				t.Fatalf("header = %+v, expected %+v and an equal hash", test.ledger.header, test.reference.header)
			}
		}
	})
}

func TestTotalsFollowKindAndHolding(t *testing.T) {
	var totals Totals
	for _, entry := range []Entry{
		{Kind: KindMint, Amount: 100},
		{Kind: KindHeld, Amount: -30},
		{Kind: KindSink, Holding: HoldingEscrow, Amount: -3},
		{Kind: KindSold, Holding: HoldingClaimable, Amount: 27},
	} {
		totals.AddEntry(&entry)
	}
	if expected := []AssetTotals{{Minted: 100, Sunk: 3, Available: 70, Claimable: 27}}; !slices.Equal(totals.ListAssets(), expected) {
		t.Errorf("totals = %+v, expected %+v", totals.ListAssets(), expected)
	}
}

func TestPruningFollowsAgeAndSize(t *testing.T) {
	const entriesPerSecond, secondCount = 100, 1000
	for name, test := range map[string]struct {
		retention                          time.Duration
		sizeLimitBytes                     int64
		minRetainedCount, maxRetainedCount uint64
	}{
		"neither": {time.Hour, 0, 100_000, 100_000},
		"age":     {320 * time.Second, 0, 32_000, 33_100},
		// An entry takes 5 bytes, and a segment at least one page.
		"size": {time.Hour, 200_000, 36_000, 42_000},
	} {
		ledger, head := New(), uint64(0)
		ledger.SetRetention(test.retention, test.sizeLimitBytes)
		for second := range time.Duration(secondCount) {
			ledger.Advance(testStart.Add(second*time.Second), testStart.Add(second*time.Second))
			for range entriesPerSecond {
				ledger.Append(&Entry{Kind: KindMint, Amount: 1}, &head)
			}
		}
		if first, next := ledger.GetRange(); next-first < test.minRetainedCount || next-first > test.maxRetainedCount {
			t.Errorf("%s: %d entries are retained, expected %d to %d", name, next-first, test.minRetainedCount, test.maxRetainedCount)
		}
	}
}

func TestNewSizeLimitPrunesOnlyTheExcess(t *testing.T) {
	const sizeLimitBytes = 200_000
	ledger, head, now := New(), uint64(0), testStart
	ledger.SetRules(&superseded.Rules{})
	appendEntries := func(count int) {
		for index := range count {
			if index%100 == 0 {
				now = now.Add(time.Millisecond)
				ledger.Advance(now, now)
			}
			ledger.Append(&Entry{Kind: KindMint, Amount: 1}, &head)
		}
	}
	appendEntries(60_000)
	ledger.SetRetention(DefaultRetention, sizeLimitBytes)
	for range 600 {
		if appendEntries(100); ledger.sizeBytes < sizeLimitBytes*15/16 {
			t.Fatalf("size=%d after sequence=%d, expected at least 15/16 of limit=%d", ledger.sizeBytes, ledger.nextSequence, sizeLimitBytes)
		}
	}
	if ledger.sizeBytes > sizeLimitBytes+pageCapacityBytes {
		t.Errorf("size=%d, expected at most limit=%d", ledger.sizeBytes, sizeLimitBytes)
	}
}

func FuzzPageDecoder(f *testing.F) {
	ledger, random := New(), rand.New(rand.NewPCG(1, 2))
	for range 20 {
		entry := makeEntry(random)
		ledger.Append(&entry, nil)
	}
	f.Add(ledger.openPage.data)
	f.Fuzz(func(t *testing.T, page []byte) {
		var encoder pageEncoder
		var entries, decoded []Entry
		err := VisitPage(page, func(entry *Entry) {
			if entries = append(entries, *entry); encoder.data == nil {
				encoder.startPage(entry.Sequence, 0)
			}
			encoder.appendEntry(entry)
		})
		if err != nil || entries == nil {
			return
		}
		err = VisitPage(encoder.data, func(entry *Entry) { decoded = append(decoded, *entry) })
		if err != nil || !reflect.DeepEqual(decoded, entries) {
			t.Fatalf("round trip of %+v gave %+v and err=%v", entries, decoded, err)
		}
	})
}

// BenchmarkAppend appends transfers among a million players, checkpoints included.
func BenchmarkAppend(b *testing.B) {
	ledger, random, sizeBytes := New(), rand.New(rand.NewPCG(1, 2)), 0
	entry := Entry{Kind: KindSent, Asset: 1, HasCounterparty: true, Service: []byte("game-server")}
	for index := 0; b.Loop(); index++ {
		if index%300 == 0 {
			ledger.Advance(testStart+hlc.Timestamp(index*3), testStart+hlc.Timestamp(index*3))
		}
		bits := random.Uint64()
		entry.Account, entry.Counterparty.Account = bits%(1<<20), bits>>20%(1<<20)
		entry.Version, entry.Amount, entry.Balance = bits>>54, -int64(bits>>40%128), int64(bits>>44)
		head := ledger.nextSequence - min(ledger.nextSequence, 1+bits>>46)
		ledger.Append(&entry, &head)
		if index%300_000 == 299_999 {
			sizeBytes += writeCheckpoint(ledger).SizeBytes()
		}
	}
	b.ReportMetric(float64(sizeBytes+writeCheckpoint(ledger).SizeBytes())/float64(b.N), "stored-B/op")
}

// BenchmarkWalkChain reads one player's last 20 entries, each from another page.
func BenchmarkWalkChain(b *testing.B) {
	const accountCount, stepCount = 1000, 20
	ledger, random, heads := New(), rand.New(rand.NewPCG(1, 1)), make([]uint64, accountCount)
	reasons := [][]byte{nil, []byte("loot"), []byte("vendor")}
	for index := range 100 * accountCount {
		if index%100 == 0 {
			ledger.Advance(hlc.Timestamp(5000*index), hlc.Timestamp(5000*index))
		}
		account := random.Uint64N(accountCount)
		ledger.Append(&Entry{
			Kind: KindMint, Account: account << 12, Version: uint64(index), Asset: random.Uint32N(50_000), Amount: random.Int64N(1000),
			Balance: random.Int64N(1_000_000), Reason: reasons[index/2%len(reasons)], HasCounterparty: index%4 == 0,
		}, &heads[account])
	}
	view := ledger.GetView()
	b.ReportAllocs()
	for b.Loop() {
		account, visitedCount := random.Uint64N(accountCount), 0
		err := view.WalkChain(nil, account<<12, heads[account], func(*Entry) bool {
			visitedCount++
			return visitedCount < stepCount
		})
		if err != nil {
			b.Fatal(err)
		}
	}
}
