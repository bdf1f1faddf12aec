package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// queuePurchase adds a buy_drop that reached its node at receivedAt to its shard's next entry.
func (w *world) queuePurchase(buyer, key string, id uint64, receivedAt hlc.Timestamp) command.KeyID {
	request, _ := w.translateWrite(buyer, key, fmt.Sprintf(buyDropFormat, id))
	request.ReceivedAt = receivedAt
	w.queueCommand(request)
	return request.Key
}

// Each buyer reaches the log after a random delay, and some shards are further from the bucket.
func TestCopiesGoToTheFirstArrivalsOfARegion(t *testing.T) {
	t.Parallel()
	for _, stockCount := range []int{1, 7, 60} {
		for _, weights := range [][]int{{1, 0, 0}, {1, 1, 1}, {0, 1, 0}} {
			t.Run(fmt.Sprintf("stock_count=%d/weights=%v", stockCount, weights), func(t *testing.T) {
				w := newCheckedWorld(t)
				id, openedAt := w.createDrop(fmt.Sprintf("stock_count: %d buckets_per_region: 2 %s", stockCount, w.formatWeights(weights...))), w.now
				buyers, delays, keys := make([]string, 100), make([]int, 100), make([]command.KeyID, 100)
				for index := range buyers {
					buyers[index], delays[index] = w.addPlayer(topology.NewShardID(0, w.random.IntN(3)), 100), w.random.IntN(100)
				}
				w.getDelay = func(source, _ topology.ShardID) time.Duration {
					return time.Duration(source.Index()) * 20 * time.Millisecond
				}
				for millisecond := range 250 {
					for index, buyer := range buyers {
						if index+delays[index] == millisecond {
							keys[index] = w.queuePurchase(buyer, w.newKey(), id, openedAt.Add(time.Duration(index)*time.Millisecond))
						}
					}
					if w.advanceTime(time.Millisecond); millisecond%40 == 0 {
						w.restartLeaders()
						w.checkInvariants()
					}
				}
				for range 30 {
					w.advanceTime(100 * time.Millisecond)
				}
				requireEqual(t, "codes of the first arrivals", w.countCodes(keys[:stockCount]), fmt.Sprintf("ok:%d", stockCount))
				requireEqual(t, "codes of the others", w.countCodes(keys[stockCount:]), fmt.Sprintf("sold_out:%d", 100-stockCount))
			})
		}
	}
}

func TestRequestFromBeforeTheOpeningGainsNothingFromASlowPath(t *testing.T) {
	t.Parallel()
	for version, expectedCode := range map[format.Version]string{format.Version3: "drop_not_open", format.Latest: "unavailable"} {
		w := newCheckedWorld(t)
		w.setVersion(version)
		buyer, opensAt := w.addPlayer(0, 1000), w.now.Add(time.Second)
		id := w.createDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", opensAt))
		w.advanceTime(time.Second + 10*time.Millisecond)
		early, punctual := w.queuePurchase(buyer, "early", id, opensAt-1), w.queuePurchase(buyer, "punctual", id, opensAt)
		w.runUntilIdle()
		w.advanceTime(time.Second)
		w.queuePurchase(buyer, "punctual", id, w.now)
		w.runUntilIdle()
		w.requireCode(early, expectedCode)
		w.requireCode(punctual, "ok")
	}
}

// Each duration is relative to the opening.
func TestBuyIsRejectedAsEarlyOnlyIfItsShardAndItsDateAgree(t *testing.T) {
	t.Parallel()
	const millisecond = time.Millisecond
	for _, test := range []struct {
		earliest, latest, date time.Duration
		expectedCode           string
	}{
		{-5 * millisecond, -millisecond, -5 * millisecond, "drop_not_open"},
		{-5 * millisecond, -millisecond, 0, "unavailable"},
		{-5 * millisecond, 0, -5 * millisecond, "unavailable"},
		{-millisecond, 4 * millisecond, millisecond, "unavailable"},
		{0, 4 * millisecond, -millisecond, "unavailable"},
		{0, 4 * millisecond, 0, "pending"},
	} {
		w := newCheckedWorld(t)
		buyer, opensAt := w.addPlayer(0, 1000), w.now.Add(500*millisecond)
		id := w.createDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", opensAt))
		w.now = opensAt.Add(test.earliest)
		w.byID[0].builder.AddCellTime(hlc.EntryTime{MaxLag: test.latest - test.earliest})
		key := w.queuePurchase(buyer, w.newKey(), id, opensAt.Add(test.date))
		w.runUntilIdle()
		requireEqual(t, fmt.Sprintf("code of %+v", test), w.results[key].Code.String(), test.expectedCode)
		w.advanceTime(time.Second)
	}
}

func TestLateRegionKeepsItsShare(t *testing.T) {
	t.Parallel()
	for name, delayRegion := range map[string]func(w *world) uint64{
		"late_buyers": func(w *world) uint64 { return w.createDrop("stock_count: 6") },
		"resumed": func(w *world) uint64 {
			id := w.createDrop("stock_count: 6")
			w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
			w.advanceTime(time.Minute)
			w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
			return id
		},
		"late_definition": func(w *world) uint64 {
			w.isolateRegion(1, true)
			w.isolateRegion(2, true)
			id := w.createDrop("stock_count: 6")
			w.advanceTime(time.Minute)
			w.healNetwork()
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t)
			id := delayRegion(w)
			eastKeys := w.buyDrop(id, 0, 10)
			w.restartLeaders()
			w.advanceTime(time.Second)
			w.requireWrite("ok", operator, controlDropFormat, id, "RESUME") // The drop is not paused, so this restarts nothing.
			w.advanceTime(900 * time.Millisecond)
			requireEqual(t, "codes in the late region", w.countCodes(w.buyDrop(id, 1, 2)), "ok:2")
			w.advanceTime(100 * time.Millisecond)
			requireEqual(t, "codes in the east, with the copies of the south", w.countCodes(eastKeys), "ok:4 sold_out:6")
		})
	}
}
