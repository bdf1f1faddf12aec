package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// queuePurchase adds a buy_drop that reached its node at receivedAt to its shard's next entry.
func queuePurchase(w *economytest.World, buyer, key string, id uint64, receivedAt hlc.Timestamp) command.KeyID {
	request, _ := w.TranslateWrite(buyer, key, fmt.Sprintf(economytest.BuyDropFormat, id))
	request.ReceivedAt = receivedAt
	w.QueueCommand(request)
	return request.Key
}

// Each buyer reaches the log after a random delay, and some shards are further from the bucket.
func TestCopiesGoToTheFirstArrivalsOfARegion(t *testing.T) {
	t.Parallel()
	for _, stockCount := range []int{1, 7, 60} {
		for _, weights := range [][]int{{1, 0, 0}, {1, 1, 1}, {0, 1, 0}} {
			t.Run(fmt.Sprintf("stock_count=%d/weights=%v", stockCount, weights), func(t *testing.T) {
				w := economytest.NewCheckedWorld(t)
				id, openedAt := w.CreateDrop(fmt.Sprintf("stock_count: %d buckets_per_region: 2 %s", stockCount, formatWeights(w, weights...))), w.Now
				buyers, delays, keys := make([]string, 100), make([]int, 100), make([]command.KeyID, 100)
				for index := range buyers {
					buyers[index], delays[index] = w.AddPlayer(topology.NewShardID(0, w.Random.IntN(3)), 100), w.Random.IntN(100)
				}
				w.GetDelay = func(source, _ topology.ShardID) time.Duration {
					return time.Duration(source.Index()) * 20 * time.Millisecond
				}
				for millisecond := range 250 {
					for index, buyer := range buyers {
						if index+delays[index] == millisecond {
							keys[index] = queuePurchase(w, buyer, w.NewKey(), id, openedAt.Add(time.Duration(index)*time.Millisecond))
						}
					}
					if w.AdvanceTime(time.Millisecond); millisecond%40 == 0 {
						w.RestartLeaders()
						w.CheckInvariants()
					}
				}
				for range 30 {
					w.AdvanceTime(100 * time.Millisecond)
				}
				economytest.RequireEqual(t, "codes of the first arrivals", w.CountCodes(keys[:stockCount]), fmt.Sprintf("ok:%d", stockCount))
				economytest.RequireEqual(t, "codes of the others", w.CountCodes(keys[stockCount:]), fmt.Sprintf("sold_out:%d", 100-stockCount))
			})
		}
	}
}

func TestRequestFromBeforeTheOpeningGainsNothingFromASlowPath(t *testing.T) {
	t.Parallel()
	for version, expectedCode := range map[format.Version]string{format.Version3: "drop_not_open", format.Latest: "unavailable"} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		buyer, opensAt := w.AddPlayer(0, 1000), w.Now.Add(time.Second)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", opensAt))
		w.AdvanceTime(time.Second + 10*time.Millisecond)
		early, punctual := queuePurchase(w, buyer, "early", id, opensAt-1), queuePurchase(w, buyer, "punctual", id, opensAt)
		w.RunUntilIdle()
		w.AdvanceTime(time.Second)
		queuePurchase(w, buyer, "punctual", id, w.Now)
		w.RunUntilIdle()
		w.RequireCode(early, expectedCode)
		w.RequireCode(punctual, "ok")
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
		w := economytest.NewCheckedWorld(t)
		buyer, opensAt := w.AddPlayer(0, 1000), w.Now.Add(500*millisecond)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", opensAt))
		w.Now = opensAt.Add(test.earliest)
		w.ByID[0].Builder.AddCellTime(hlc.EntryTime{MaxLag: test.latest - test.earliest})
		key := queuePurchase(w, buyer, w.NewKey(), id, opensAt.Add(test.date))
		w.RunUntilIdle()
		economytest.RequireEqual(t, fmt.Sprintf("code of %+v", test), w.Results[key].Code.String(), test.expectedCode)
		w.AdvanceTime(time.Second)
	}
}

func TestLateRegionKeepsItsShare(t *testing.T) {
	t.Parallel()
	for name, delayRegion := range map[string]func(w *economytest.World) uint64{
		"late_buyers": func(w *economytest.World) uint64 { return w.CreateDrop("stock_count: 6") },
		"resumed": func(w *economytest.World) uint64 {
			id := w.CreateDrop("stock_count: 6")
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
			w.AdvanceTime(time.Minute)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
			return id
		},
		"late_definition": func(w *economytest.World) uint64 {
			w.IsolateRegion(1, true)
			w.IsolateRegion(2, true)
			id := w.CreateDrop("stock_count: 6")
			w.AdvanceTime(time.Minute)
			w.HealNetwork()
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			id := delayRegion(w)
			eastKeys := buyDrop(w, id, 0, 10)
			w.RestartLeaders()
			w.AdvanceTime(time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME") // The drop is not paused, so this restarts nothing.
			w.AdvanceTime(900 * time.Millisecond)
			economytest.RequireEqual(t, "codes in the late region", w.CountCodes(buyDrop(w, id, 1, 2)), "ok:2")
			w.AdvanceTime(100 * time.Millisecond)
			economytest.RequireEqual(t, "codes in the east, with the copies of the south", w.CountCodes(eastKeys), "ok:4 sold_out:6")
		})
	}
}

// queueUncertainPurchase is queuePurchase through a node that has only a lower bound of its time.
func queueUncertainPurchase(w *economytest.World, buyer, key string, id uint64, lowerBound hlc.Timestamp) command.KeyID {
	request, _ := w.TranslateWrite(buyer, key, fmt.Sprintf(economytest.BuyDropFormat, id))
	request.ReceivedAt, request.IsDatedByOtherCell = lowerBound, true
	w.QueueCommand(request)
	return request.Key
}

func TestBuyWithALowerBoundCountsFromItsArrivalAtTheBucket(t *testing.T) {
	t.Parallel()
	for version, expectedCodes := range map[format.Version][2]string{format.Version4: {"unavailable", "ok"}, format.Latest: {"ok", "sold_out"}} {
		for stockCount := 1; stockCount <= 2; stockCount++ {
			w := economytest.NewCheckedWorld(t)
			w.SetVersion(version)
			buyers := []string{w.AddPlayer(0, 1000), w.AddPlayer(1, 1000), w.AddPlayer(0, 1000), w.AddPlayer(1, 1000)}
			opensAt := w.Now.Add(time.Second)
			id := w.CreateDrop(fmt.Sprintf("stock_count: %d opens_at: %d %s", stockCount, opensAt, formatWeights(w, 1, 0, 0)))
			w.AdvanceWithEntries(1500 * time.Millisecond)
			earlierDate := w.Now
			w.AdvanceTime(20 * time.Millisecond)
			early, uncertain := queueUncertainPurchase(w, buyers[0], "early", id, opensAt-1), queueUncertainPurchase(w, buyers[1], "uncertain", id, opensAt)
			w.RunUntilIdle()
			w.AdvanceTime(20 * time.Millisecond)
			later, earlier := queuePurchase(w, buyers[2], "later", id, w.Now), queuePurchase(w, buyers[3], "earlier", id, earlierDate)
			w.RunUntilIdle()
			w.AdvanceWithEntries(5 * time.Second)
			w.RequireCode(early, "unavailable")
			if w.RequireCode(earlier, "ok"); stockCount == 2 {
				w.RequireCode(uncertain, expectedCodes[0])
				w.RequireCode(later, expectedCodes[1])
			}
		}
	}
}
