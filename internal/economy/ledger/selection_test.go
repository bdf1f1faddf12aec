package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// encodeRandomPage returns a page of entries from sequence 100 on, whose accounts are below accountCount.
func encodeRandomPage(random *rand.Rand, entryCount int, accountCount uint64) []byte {
	var encoder pageEncoder
	encoder.startPage(100, 0)
	entry, heads := Entry{Kind: KindMint}, map[uint64]uint64{}
	for index := range uint64(entryCount) {
		if random.IntN(3) > 0 {
			entry.Account, entry.Version, entry.Timestamp = random.Uint64N(accountCount), index, entry.Timestamp+hlc.Timestamp(random.IntN(2))
			entry.Reason, entry.Service = fmt.Append(nil, "reason-", random.IntN(5)), []byte("zone-1")
			entry.ExternalReference = [][]byte{nil, fmt.Append(nil, "order-", index)}[random.IntN(2)]
		}
		entry.Sequence, entry.Previous, entry.Amount, entry.Reference = 100+index, heads[entry.Account], random.Int64N(1000), random.Uint64N(2)<<20
		heads[entry.Account] = entry.Sequence
		encoder.appendEntry(&entry)
	}
	return encoder.data
}

func TestSelectionHasTheMatchingEntriesOfAPage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		page, filter, firstSequence := encodeRandomPage(random, 200, 20), make(AccountFilter, 2), 90+random.Uint64N(220)
		for range random.IntN(12) {
			filter.AddAccount(random.Uint64N(20))
		}
		var expected, actual []Entry
		var selection Selection
		errs := [...]error{
			VisitPage(page, func(entry *Entry) {
				if entry.Sequence >= firstSequence && filter.MayContain(entry.Account) {
					expected = append(expected, *entry)
				}
			}),
			selection.AddMatches(page, firstSequence, filter),
			VisitSelection(selection.GetData(), func(entry *Entry) { actual = append(actual, *entry) }),
		}
		if errs != [3]error{} || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed=%d: the selection has %d entries and errors=%v, expected the %d matches", seed, len(actual), errs, len(expected))
		}
		if data := selection.GetData(); len(data) > 0 && VisitSelection(data[:len(data)-1], func(*Entry) {}) == nil {
			t.Fatalf("seed=%d: a truncated selection has no error", seed)
		}
	}
}

func TestAccountFilterHasItsAccountsAndFewOthers(t *testing.T) {
	t.Parallel()
	const accountCount = 8000
	filter, otherCount := make(AccountFilter, accountCount/8), 0
	for account := range uint64(accountCount) {
		filter.AddAccount(account)
	}
	for account := range uint64(accountCount) {
		if !filter.MayContain(account) {
			t.Fatalf("the filter lacks account=%d", account)
		}
		if filter.MayContain(accountCount + account) {
			otherCount++
		}
	}
	if otherCount > accountCount/20 {
		t.Errorf("the filter contains %d of %d other accounts, expected at most 5%%", otherCount, accountCount)
	}
}

// BenchmarkSelection compares a node's decoding of 500 entries with a leader's selection of one in a hundred.
func BenchmarkSelection(b *testing.B) {
	page, filter := encodeRandomPage(rand.New(rand.NewPCG(1, 0)), 500, 100_000), make(AccountFilter, 250)
	for account := range uint64(1000) {
		filter.AddAccount(account)
	}
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_ = VisitPage(page, func(*Entry) {})
		}
	})
	b.Run("select", func(b *testing.B) {
		for b.Loop() {
			_ = new(Selection).AddMatches(page, 0, filter)
		}
	})
}

func TestEncodedEntriesKeepEveryFieldInAnotherContext(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	var source, expected, actual pageEncoder
	entries := make([]Entry, 500)
	source.startPage(1, 0)
	for index := range entries {
		entries[index] = makeEntry(random)
		entries[index].Sequence, entries[index].Previous, entries[index].Timestamp = uint64(index+1), random.Uint64N(uint64(index+1)), hlc.Timestamp(index/3)
		source.appendEntry(&entries[index])
	}
	const firstSequence = 200
	expected.startPage(firstSequence, 0)
	actual.startPage(firstSequence, 0)
	err := new(Decoder).VisitEncodedEntries(source.data, false, func(entry *EncodedEntry) {
		if entry.Sequence >= firstSequence {
			expected.appendEntry(&entries[entry.Sequence-1])
			actual.appendEncodedEntry(entry)
		}
	})
	if err != nil || actual.sequence != uint64(len(entries)) || !bytes.Equal(actual.data, expected.data) {
		t.Errorf("the copy ends at sequence=%d with %d bytes and error=%v, expected %d and the %d bytes of appendEntry",
			actual.sequence, len(actual.data), err, len(entries), len(expected.data))
	}
	if new(Decoder).VisitEncodedEntries(source.data[:len(source.data)-1], false, func(*EncodedEntry) {}) == nil {
		t.Error("a truncated page has no error")
	}
}
