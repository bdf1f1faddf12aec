package escrow

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/wire"
)

func TestAllocate(t *testing.T) {
	for _, test := range []struct {
		stockCount        uint32
		weights, expected []uint32
	}{
		{200, []uint32{1, 1, 1}, []uint32{67, 67, 66}},
		{10, []uint32{0, 45, 20, 35}, []uint32{0, 5, 2, 3}},
		{1, []uint32{0, 1, 2}, []uint32{0, 0, 1}},
		{100_000, []uint32{math.MaxUint32, math.MaxUint32}, []uint32{50_000, 50_000}},
	} {
		if counts := Allocate(test.stockCount, test.weights); !slices.Equal(counts, test.expected) {
			t.Errorf("Allocate(%d, %v) = %v, expected %v", test.stockCount, test.weights, counts, test.expected)
		}
	}
}

type queuedReport struct {
	report   Report
	donation Copies
}

// network connects buckets with ordered channels that deliver at random.
type network struct {
	t           *testing.T
	stocks      []*Stock
	channels    map[[2]int][]queuedReport
	soldSerials map[uint64]bool
}

// settleBucket does what a shard does at the end of an entry.
func (n *network) settleBucket(source int, hasChanged bool) {
	stock := n.stocks[source]
	send := func(destination int, donation Copies) {
		id := [2]int{source, destination}
		n.channels[id] = append(n.channels[id], queuedReport{stock.BuildReport(destination), donation})
		hasChanged = true
	}
	for _, serial, isSold := stock.PopSale(); isSold; _, serial, isSold = stock.PopSale() {
		if hasChanged = true; n.soldSerials[serial] {
			n.t.Fatalf("serial %d is sold twice", serial)
		}
		n.soldSerials[serial] = true
	}
	hasChanged = len(stock.PopLosers(false)) > 0 || hasChanged
	stock.Donate(func(int) bool { return true }, send)
	for destination := range n.stocks {
		if hasChanged && destination != source {
			send(destination, Copies{})
		}
	}
}

func (n *network) deliverReport(source, destination int) {
	id := [2]int{source, destination}
	if queue := n.channels[id]; len(queue) > 0 {
		if n.channels[id] = queue[1:]; len(queue) == 1 {
			delete(n.channels, id)
		}
		n.stocks[destination].ApplyReport(source, queue[0].report, queue[0].donation)
		n.settleBucket(destination, queue[0].donation.Count > 0)
	}
}

func TestBucketsSellExactlyTheLesserOfStockAndDemand(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		bucketCount, stockCount, requestCount := 1+random.IntN(6), 1+random.IntN(30), random.IntN(60)
		weights := make([]uint32, bucketCount)
		for range 1 + random.IntN(20) {
			weights[random.IntN(bucketCount)]++
		}
		allocations := Allocate(uint32(stockCount), weights)
		n := &network{t: t, channels: map[[2]int][]queuedReport{}, soldSerials: map[uint64]bool{}}
		for index := range bucketCount {
			n.stocks = append(n.stocks, NewStock(allocations, index, 1))
		}
		for sentCount, stepCount := 0, 0; sentCount < requestCount || len(n.channels) > 0; stepCount++ {
			if stepCount > 1_000_000 {
				t.Fatalf("seed=%d: the buckets never stop exchanging copies", seed)
			}
			if sentCount == requestCount || random.IntN(8) != 0 {
				n.deliverReport(random.IntN(bucketCount), random.IntN(bucketCount))
				continue
			}
			index := random.IntN(1 + random.IntN(bucketCount))
			if sentCount++; !n.stocks[index].IsSoldOut() {
				n.stocks[index].Admit(Waiter{HoldID: uint64(sentCount)})
				n.settleBucket(index, true)
			} else if sentCount <= stockCount {
				t.Fatalf("seed=%d: request %d of a stock of %d was told sold out", seed, sentCount, stockCount)
			}
		}
		if expected := min(stockCount, requestCount); len(n.soldSerials) != expected {
			t.Fatalf("seed=%d: %d copies sold, expected %d", seed, len(n.soldSerials), expected)
		}
		for index, stock := range n.stocks {
			if waiters := stock.ListWaiters(); len(waiters) > 0 {
				t.Fatalf("seed=%d: bucket %d still has waiters %v", seed, index, waiters)
			}
		}
	}
}

func TestWaitersBehindTheStockLoseBeforeItsLastSale(t *testing.T) {
	allocations := []uint32{4, 2, 3}
	// The third bucket has no buyers, so the first two wait for its three copies.
	for ownIndex, expectedCount := range []int{2, 1} {
		stock := NewStock(allocations, ownIndex, 1)
		for !stock.IsSoldOut() {
			stock.Admit(Waiter{})
			stock.PopSale()
		}
		if losers := stock.PopLosers(false); len(losers) > 0 {
			t.Errorf("bucket %d rejects %d waiters that no other bucket's requests precede", ownIndex, len(losers))
		}
		stock.ApplyReport(1-ownIndex, Report{AdmittedCount: 9, SoldCount: allocations[1-ownIndex]}, Copies{})
		stock.PopLosers(false)
		if count := len(stock.ListWaiters()); count != expectedCount || stock.GetReport(ownIndex).CountWaiters() != uint32(count) {
			t.Errorf("bucket %d has %d waiters and reports %+v, expected %d", ownIndex, count, stock.GetReport(ownIndex), expectedCount)
		}
	}
}

func FuzzDecodeStock(f *testing.F) {
	newStock := func() *Stock { return NewStock([]uint32{2, 3}, 0, 7) }
	seed := newStock()
	seed.Admit(Waiter{HoldID: 9})
	f.Add(seed.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, second, decoder := newStock(), newStock(), wire.NewDecoder(data)
		first.Decode(&decoder)
		encoded := first.Append(nil)
		decoder = wire.NewDecoder(encoded)
		if second.Decode(&decoder); !bytes.Equal(second.Append(nil), encoded) {
			t.Errorf("%+v became %+v in a round trip", first, second)
		}
	})
}
