package orderbook_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/orderbook"
)

// benchmarkWorld has its players on the shards of a second region, and times the entries of the book's shard.
type benchmarkWorld struct {
	bookWorld
	book    *economytest.Shard
	players []topology.PlayerID
	// template is a valid order, of which queueOrder changes the terms.
	template                  command.Command
	elapsed, longestEntryTime time.Duration
}

func newBenchmarkWorld(b *testing.B) *benchmarkWorld {
	w := &benchmarkWorld{bookWorld: bookWorld{economytest.NewWorld(b, economytest.DefaultLayout, 1)}}
	w.HasFollowers, w.book = false, w.ByID[w.getBookShard("ore")]
	for index := range 1000 {
		shard := w.Shards[index%len(w.Shards)].ID
		if shard == w.book.ID {
			continue
		}
		name := w.AddPlayer(shard, 0)
		w.MintAsset(name, "ore", 1e9)
		w.MintAsset(name, "gold", 500_000)
		request, _ := w.TranslateWrite(name, w.NewKey(), formatOrder(sell, 1, 1, "duration_ms: 3600000"))
		w.players, w.template = append(w.players, request.Player), *request
	}
	return w
}

func (w *benchmarkWorld) queueOrder(isSell bool, quantity, unitPrice int64) {
	request := w.template
	request.Player = w.players[w.Random.IntN(len(w.players))]
	request.Key, request.Order.IsSell, request.Quantity, request.Price = command.NewKeyID(request.Player, w.NewKey()), isSell, quantity, unitPrice
	if !isSell {
		request.DurationMilliseconds = 0
	}
	w.QueueCommand(&request)
}

// deliverRequests commits the queued orders and their messages, and adds the time of the book's entries to elapsed.
func (w *benchmarkWorld) deliverRequests() {
	var previous time.Time
	w.ObserveEntry = func(shard *economytest.Shard) {
		if now := time.Now(); shard == w.book {
			w.elapsed, w.longestEntryTime = w.elapsed+now.Sub(previous), max(w.longestEntryTime, now.Sub(previous))
		}
		previous = time.Now()
	}
	for isBusy := true; isBusy; isBusy = w.RunCycle() {
		previous = time.Now()
	}
	w.Now = w.Now.Add(5 * time.Millisecond)
	clear(w.Results)
	clear(w.DecidedAt)
}

// BenchmarkBook reports the time of the book's shard. An iteration is a batch of sell orders at the best prices, and the purchases that fill them.
func BenchmarkBook(b *testing.B) {
	for _, restingCount := range []int{0, 1_000_000} {
		w := newBenchmarkWorld(b)
		for index := range restingCount {
			if w.queueOrder(true, 1, 10+w.Random.Int64N(100_000)); index%1000 == 999 {
				w.deliverRequests()
			}
		}
		for name, sizes := range map[string][2]int{"one_fill": {200, 1}, "sweep": {4, orderbook.MaxMatchCount}} {
			b.Run(fmt.Sprintf("%s/resting=%d", name, restingCount), func(b *testing.B) {
				purchaseCount, quantity := sizes[0], sizes[1]
				var restTime, purchaseTime, longestEntryTime time.Duration
				for b.Loop() {
					for range purchaseCount * quantity {
						w.queueOrder(true, 1, 1+w.Random.Int64N(2))
					}
					w.elapsed = 0
					w.deliverRequests()
					restTime, w.elapsed, w.longestEntryTime = restTime+w.elapsed, 0, 0
					for range purchaseCount {
						w.queueOrder(false, int64(quantity), 2)
					}
					w.deliverRequests()
					purchaseTime, longestEntryTime = purchaseTime+w.elapsed, longestEntryTime+w.longestEntryTime
				}
				b.ReportMetric(float64(restTime)/float64(b.N*purchaseCount*quantity), "ns/resting_order")
				b.ReportMetric(float64(purchaseTime)/float64(b.N*purchaseCount*quantity), "ns/fill")
				b.ReportMetric(float64(longestEntryTime.Microseconds())/float64(b.N), "us/longest_entry")
			})
		}
	}
}
