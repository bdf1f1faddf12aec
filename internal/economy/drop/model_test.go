package drop_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// countClaims sums the sales and waiters in each bucket's own state.
func countClaims(w *economytest.World, id uint64, buckets []*sunreachv1.DropBucket) (claimCount int) {
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}
	for index, bucket := range buckets {
		response, _ := w.ByID[topology.ShardID(bucket.Shard)].Leader.Reader.Query(request)
		if view := response.GetDrop(); view != nil {
			own := view.Buckets[index]
			claimCount += int(own.SoldCount + own.WaitingCount)
		}
	}
	return claimCount
}

// TestRandomDropsSellExactlyTheirStock overlaps buys with cuts, reordering, restarts and an operator's actions.
func TestRandomDropsSellExactlyTheirStock(t *testing.T) {
	t.Parallel()
	const seedCount = 100
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 9))
			var layout topology.Layout
			for _, name := range []string{"east", "west", "south", "north", "asia", "oceania"}[:2+seed%5] {
				layout = append(layout, topology.Region{Name: name, ShardCount: 1 + random.IntN(3)})
			}
			w := economytest.NewWorld(t, layout, seed)
			// Only a drop of format.Version1 has several buckets in a region.
			isVersion1 := seed%4 == 0
			if isVersion1 {
				w.SetVersion(format.Version1)
			}
			stockCount, playerLimit, weights := 1+random.IntN(25), 1+random.IntN(3), ""
			positiveIndex := random.IntN(len(layout))
			for index, region := range layout {
				weight := economytest.ChooseValue(random, 0, 0, 1, 1, 2, 9)
				if index == positiveIndex {
					weight = max(weight, 1)
				}
				weights += fmt.Sprintf(" region_weights {region: %q weight: %d}", region.Name, weight)
			}
			var players []string
			shards := layout.ListShards()
			random.Shuffle(len(shards), func(a, b int) { shards[a], shards[b] = shards[b], shards[a] })
			shards = shards[:1+random.IntN(len(shards))]
			for range 1 + random.IntN(3*stockCount) {
				players = append(players, w.AddPlayer(shards[random.IntN(1+random.IntN(len(shards)))], economytest.ChooseValue[int64](random, 50, 100, 300, 300)))
			}
			id := w.CreateDrop(fmt.Sprintf("stock_count: %d player_limit: %d buckets_per_region: %d %s", stockCount, playerLimit, 1+random.IntN(3), weights))
			buckets := w.GetDrop(id).Buckets
			maxDelay, isReordered := economytest.ChooseValue(random, 1, 100, 400), random.IntN(2) == 0
			w.GetDelay = func(source, destination topology.ShardID) time.Duration {
				if isReordered {
					return time.Duration(random.IntN(maxDelay)) * time.Millisecond
				}
				return time.Duration((uint64(source)*131+uint64(destination)*71+seed)%uint64(maxDelay)) * time.Millisecond
			}
			buyers := map[command.KeyID]string{}
			isCancelled, mayControl, version := false, random.IntN(3) == 0, uint64(0)
			burstPeriod := economytest.ChooseValue(random, 1, 4, 12)
			runStep := func() {
				w.Now = w.Now.Add(time.Duration(random.IntN(60)) * time.Millisecond)
				w.RunCycle()
				if isReordered && random.IntN(6) == 0 {
					clear(w.Sent)
				}
				next := w.GetDrop(id).Version
				economytest.RequireEqual(t, "version does not decrease", next >= version, true)
				version = next
				for key := range buyers {
					if w.Results[key].Code == command.CodeSoldOut && !isCancelled {
						if claimCount := countClaims(w, id, buckets); claimCount < stockCount {
							t.Fatalf("sold_out with claimCount=%d of stockCount=%d", claimCount, stockCount)
						}
						break
					}
				}
			}
			for range 70 {
				for range random.IntN(2*burstPeriod+1) * (1 - min(1, random.IntN(burstPeriod))) {
					player := economytest.ChooseValue(random, players...)
					receivedAt := w.Now.Add(-time.Duration(random.IntN(200)) * time.Millisecond)
					if isVersion1 {
						receivedAt = 0
					}
					buyers[queuePurchase(w, player, w.NewKey(), id, receivedAt)] = player
				}
				switch fault := random.IntN(60); {
				case fault < 3:
					w.IsolateRegion(topology.RegionID(random.IntN(len(layout))), random.IntN(2) == 0)
				case fault < 7:
					w.RestoreLinks()
				case fault < 9:
					w.RestartLeaders()
				case fault < 12 && mayControl:
					action := economytest.ChooseValue(random, "PAUSE", "PAUSE", "RESUME", "RESUME", "RESUME", "CLOSE", "CANCEL")
					isCancelled = isCancelled || action == "CANCEL"
					w.QueueWrite(economytest.Operator, w.NewKey(), economytest.ControlDropFormat, id, action)
				}
				runStep()
			}
			w.RestoreLinks()
			for range 500 {
				runStep()
			}
			w.CheckInvariants()
			w.CheckDrained()
			counts, copyCounts, serials := map[command.Code]int{}, map[string]int{}, map[uint64]bool{}
			for key, player := range buyers {
				result := w.Results[key]
				if counts[result.Code]++; result.Code == command.CodeOK {
					copyCounts[player]++
					economytest.RequireEqual(t, "serial is new and the limit holds", !serials[result.Reference] && copyCounts[player] <= playerLimit, true)
					serials[result.Reference] = true
				}
			}
			economytest.RequireEqual(t, "pending count", counts[command.CodePending], 0)
			economytest.RequireEqual(t, "sold count", int(w.GetDrop(id).SoldCount), counts[command.CodeOK])
			economytest.RequireEqual(t, "no oversell", counts[command.CodeOK] <= stockCount, true)
			if counts[command.CodeSoldOut] > 0 && !isCancelled {
				economytest.RequireEqual(t, "sales after sold_out", counts[command.CodeOK], stockCount)
			}
		})
	}
}
