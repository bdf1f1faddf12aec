package storage_test

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/sulvane/sunreach/internal/base/cputime"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/chainindex"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/superseded"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

type prefixedStore struct {
	storage.Store
	prefix string
}

func (s prefixedStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.Store.Scan([]byte(s.prefix+string(lower)), []byte(s.prefix+string(upper)), visit)
}

func getCPUMicroseconds() float64 { return float64(cputime.GetProcessTime().Microseconds()) }

// BenchmarkAgedLedgerPage reads a player's last 100 entries from a ledger that is far larger than the block cache, without and with its index.
func BenchmarkAgedLedgerPage(b *testing.B) {
	const playerCount, checkpointCount, entriesPerCheckpoint = 200_000, 300, 80_000
	disk, err := storage.Open(b.TempDir(), storage.Options{Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { b.Error(err) }})
	requireNoError(b, err)
	defer disk.Close()
	store := prefixedStore{disk.Store, string(append(make([]byte, kv.ReplicaPrefixSizeBytes-1), 1))}
	aged, heads, random := ledger.New(), make([]uint64, playerCount), rand.New(rand.NewPCG(1, 1))
	aged.SetRules(&superseded.Rules{})
	reasons, now, startedAt := [][]byte{nil, []byte("loot"), []byte("vendor")}, hlc.Timestamp(1_800_000_000_000_000), getCPUMicroseconds()
	for range checkpointCount {
		for index := range entriesPerCheckpoint {
			if index%50 == 0 {
				now += 5000
				aged.Advance(now, now)
			}
			account := random.Uint64N(playerCount)
			aged.Append(&ledger.Entry{
				Kind: ledger.KindClaimed, Account: account << 6, Version: random.Uint64N(1000), Asset: random.Uint32N(55_000),
				Amount: random.Int64N(1000), Balance: random.Int64N(1e6), Reason: reasons[random.IntN(len(reasons))], Service: []byte("game-server"),
			}, &heads[account])
		}
		batch := new(kv.Batch)
		for aged.BeginCheckpoint(batch); !aged.ContinueCheckpoint(); {
		}
		requireNoError(b, store.Write([]byte(store.prefix), batch))
		requireNoError(b, store.Flush())
		aged.FinishCheckpoint()
	}
	view, builtAt := aged.GetView(), getCPUMicroseconds()
	requireNoError(b, disk.Scratch.SetFreeSpace(math.MaxInt64))
	index := chainindex.New(disk.Scratch)
	readPage := func() {
		account, entryCount := random.Uint64N(playerCount), 0
		requireNoError(b, index.WalkChain(&view, store, account<<6, heads[account], func(*ledger.Entry) bool { entryCount++; return entryCount < 100 }))
	}
	measureReads := func(b *testing.B) {
		b.ReportAllocs()
		readsStartedAt := getCPUMicroseconds()
		for b.Loop() {
			readPage()
		}
		b.ReportMetric((getCPUMicroseconds()-readsStartedAt)/float64(b.N), "CPU-µs/op")
		b.ReportMetric(1000*(builtAt-startedAt)/checkpointCount/entriesPerCheckpoint, "CPU-ns/append")
	}
	b.Run("pages", measureReads)
	var indexMicroseconds float64
	for ; index.NeedsStep(); readPage() {
		stepsStartedAt := getCPUMicroseconds()
		for index.NeedsStep() {
			requireNoError(b, index.RunStep(&view, store))
		}
		indexMicroseconds += getCPUMicroseconds() - stepsStartedAt
		for range 10 {
			readPage()
		}
	}
	b.Run("index", func(b *testing.B) {
		measureReads(b)
		b.ReportMetric(1000*indexMicroseconds/checkpointCount/entriesPerCheckpoint, "CPU-ns/indexed-entry")
	})
}
