package simulator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

var partitionSeedCount = flag.Int("partition-seed-count", 3, "seeds for each world of TestEveryReachableShardServesInARandomPartialPartition")

// routeDiscoveryTimeout covers elections, leadership transfers and the detection of several lost links in a row.
const routeDiscoveryTimeout = 20 * time.Second

func (w *largeWorld) isLinked(from, to *machine) bool {
	return w.network.getLink(from, to).cutCount+w.network.getLink(to, from).cutCount == 0
}

// hasRoute reports whether a path of at most two links leads from one machine to another. An isolated node relays nothing.
func (w *largeWorld) hasRoute(from, to *machine) bool {
	if from.process.engine.IsIsolated() {
		return false
	}
	return from == to || w.isLinked(from, to) || slices.ContainsFunc(w.machines, func(middle *machine) bool {
		return (middle.region == to.region || middle.region == from.region) && !middle.process.engine.IsIsolated() &&
			w.isLinked(from, middle) && w.isLinked(middle, to)
	})
}

// restartConnectedCells leaves out each cell of which two nodes have neither a link nor a common neighbor, because they await each other's reports.
func (w *largeWorld) restartConnectedCells() {
	for _, cell := range w.world.Cells {
		members := w.listShardMachines(cell.Shards[0])
		isConnected := func(from, to *machine) bool {
			return from == to || w.isLinked(from, to) || slices.ContainsFunc(members, func(middle *machine) bool {
				return middle != from && middle != to && w.isLinked(from, middle) && w.isLinked(middle, to)
			})
		}
		if !slices.ContainsFunc(members, func(from *machine) bool {
			return slices.ContainsFunc(members, func(to *machine) bool { return !isConnected(from, to) })
		}) {
			for _, member := range members {
				w.killNode(member)()
			}
			w.waitUntilShardsHaveLeaders(cell.Shards)
		}
	}
}

func (w *largeWorld) waitUntilShardsHaveLeaders(shards []topology.ShardID) {
	deadline := w.now + routeDiscoveryTimeout
	for _, shard := range shards {
		for ; w.findLeader(shard) == nil; w.runFor(100 * time.Millisecond) {
			if w.now >= deadline {
				w.failRun("shard=%v has no leader %v after the restart of its cell", shard, routeDiscoveryTimeout)
			}
		}
	}
}

// requireReachableShardsServe reads each shard through each node, and buys from each shard on each other.
// Every pair with a route must succeed within routeDiscoveryTimeout.
func (w *largeWorld) requireReachableShardsServe() {
	type readPair struct {
		entry *machine
		shard topology.ShardID
	}
	shards := w.world.Regions.ListShards()
	answeredReads, completedPurchases := map[readPair]bool{}, map[[2]topology.ShardID]bool{}
	for _, buyer := range shards {
		for _, seller := range shards {
			if buyer != seller {
				w.beginBuy(buyer, seller, func(*sunreachv1.WriteResponse) { completedPurchases[[2]topology.ShardID{buyer, seller}] = true })
			}
		}
	}
	var failures []string
	for deadline := w.now + routeDiscoveryTimeout; w.now < deadline; w.runFor(time.Second) {
		failures = nil
		for _, shard := range shards {
			leader := w.findLeader(shard)
			if leader == nil {
				continue
			}
			for _, entry := range w.machines {
				if pair := (readPair{entry, shard}); !answeredReads[pair] && w.hasRoute(entry, leader) {
					failures = append(failures, fmt.Sprintf("node=%d cannot read shard=%v of leader=%d", entry.id, shard, leader.id))
					w.startRead(entry, newPlayerQuery(w.players[shard.Region()][shard.Index()]), func(response *sunreachv1.ReadResponse) {
						answeredReads[pair] = answeredReads[pair] || response.GetPlayer() != nil
					})
				}
			}
			for _, buyer := range shards {
				source := w.findLeader(buyer)
				if buyer != shard && source != nil && !completedPurchases[[2]topology.ShardID{buyer, shard}] && w.hasRoute(source, leader) && w.hasRoute(leader, source) {
					failures = append(failures, fmt.Sprintf("shard=%v of leader=%d cannot buy from shard=%v of leader=%d", buyer, source.id, shard, leader.id))
				}
			}
		}
		if len(failures) == 0 && len(answeredReads) > 0 {
			return
		}
	}
	w.failRun("after %v: %q", routeDiscoveryTimeout, failures)
}

func TestEveryReachableShardServesInARandomPartialPartition(t *testing.T) {
	t.Parallel()
	// Regions of both sizes have gateways. One of five nodes is one cell.
	for _, size := range []struct{ regionCount, nodeCount int }{{1, 5}, {2, 3}, {2, 5}, {2, 9}} {
		for seed := range *partitionSeedCount {
			t.Run(fmt.Sprintf("%d regions of %d nodes seed %d", size.regionCount, size.nodeCount, seed), func(t *testing.T) {
				t.Parallel()
				runWorldWithShardCount(t, size.regionCount, size.nodeCount, 3, func(w *largeWorld) {
					random := source{rand.New(rand.NewPCG(uint64(seed), 0))}
					cutProbability := drawElement(random, []float64{0.15, 0.25, 0.35})
					var heals []func()
					for index, from := range w.machines {
						for _, to := range w.machines[:index] {
							if pair := []*machine{from, to}; random.drawBool(cutProbability) {
								first := random.IntN(2)
								t.Logf("cut from node=%d to node=%d", pair[first].id, pair[1-first].id)
								heals = append(heals, w.network.cutLinks(pair[first:first+1], pair[1-first:2-first], random.drawBool(0.3)))
							}
						}
					}
					if seed%3 == 2 {
						w.restartConnectedCells()
					}
					w.runFor(5 * time.Second)
					w.requireReachableShardsServe()
					for _, heal := range heals {
						heal()
					}
				})
			})
		}
	}
}

func TestEveryReachableShardServesAfterLinksOfALeaderAreLost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		regionCount, nodeCount int
		cutLinks               func(w *largeWorld, leader *machine, followers []*machine) (heal func())
	}{
		"to a gateway in its cell": {2, 9, func(w *largeWorld, leader *machine, followers []*machine) func() {
			return w.network.cutLinks([]*machine{leader}, followers[:1], false)
		}},
		"from its cell to one other cell": {2, 9, func(w *largeWorld, _ *machine, _ []*machine) func() {
			return w.network.cutLinks(w.machines[:3], w.machines[3:6], false)
		}},
		"from its cell to the rest of its region": {2, 9, func(w *largeWorld, _ *machine, _ []*machine) func() {
			return w.network.cutLinks(w.machines[:3], w.machines[3:9], false)
		}},
		// Each node of the first cell is disconnected, so none gives up its shards.
		"to a region with gateways": {3, 6, func(w *largeWorld, leader *machine, followers []*machine) func() {
			healFirst, healSecond := w.network.cutLinks([]*machine{leader, followers[0]}, w.machines[6:12], false), w.network.cutLinks(followers[1:], w.machines[12:], false)
			return func() { healFirst(); healSecond() }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWorldWithShardCount(t, test.regionCount, test.nodeCount, 3, func(w *largeWorld) {
				cell := w.getCell()
				heal := test.cutLinks(w, cell[0], cell[1:])
				w.runFor(5 * time.Second)
				w.requireReachableShardsServe()
				heal()
			})
		})
	}
}

func TestTwoNodesThatHaveLostTheLeaderForwardThroughAThird(t *testing.T) {
	t.Parallel()
	runWorldWithShardCount(t, 1, 5, 1, func(w *largeWorld) {
		cell := w.getCell()
		heal := w.network.cutLinks(cell[:1], cell[1:3], false)
		w.runFor(3 * time.Second)
		for range 5 {
			for _, entry := range cell[1:3] {
				request := w.newRequest(w.players[0][0], `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
				w.requireOutcome(w.beginAttempt(write{request: request, entry: entry, acceptsRefusal: true}), outcomeOK, "")
			}
		}
		heal()
	})
}

func TestBypassThatCrashesIsReplaced(t *testing.T) {
	t.Parallel()
	runWorldWithShardCount(t, 1, 6, 2, func(w *largeWorld) {
		cell, entry := w.getCell(), w.machines[3]
		requireMint := func() {
			w.runFor(5 * time.Second)
			request := w.newRequest(w.players[0][0], `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
			var response *sunreachv1.ReadResponse
			for attempt := 0; attempt < 3 && response.GetPlayer() == nil; attempt++ {
				w.startRead(entry, newPlayerQuery(w.players[0][0]), func(received *sunreachv1.ReadResponse) { response = received })
				w.runFor(3 * time.Second)
			}
			w.requireOutcome(w.beginAttempt(write{request: request, entry: entry, acceptsRefusal: true}), outcomeOK, "")
		}
		// At first only one follower reaches both the entry node and the leader.
		healLeader, healOthers := w.network.cutLinks(w.machines[3:], cell[:1], false), w.network.cutLinks(w.machines[3:], cell[2:], false)
		requireMint()
		healOthers()
		restart := w.killNode(cell[1])
		requireMint()
		restart()
		healLeader()
	})
}

func TestCellThatRestartsWithOneLostLinkElectsALeader(t *testing.T) {
	t.Parallel()
	runWorldWithShardCount(t, 1, 3, 1, func(w *largeWorld) {
		heal := w.network.cutLinks(w.machines[:1], w.machines[1:2], false)
		w.restartAllAfterPowerLoss()
		w.waitUntilShardsHaveLeaders([]topology.ShardID{w.shard})
		w.requireReachableShardsServe()
		heal()
	})
}

func TestGatewayBypassesALostRouteBeforeVersion5(t *testing.T) {
	t.Parallel()
	runWorldAt(t, format.Version4, 2, 9, 9, func(w *largeWorld) {
		// Each cut gateway has peers that reach the leader, to which it must not pass a segment.
		heal := w.network.cutLinks(w.machines[:1], []*machine{w.machines[3], w.machines[4], w.machines[6], w.machines[7]}, false)
		w.requireReachableShardsServe()
		heal()
	})
}

func TestWriteForALongSilentCellIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	runWorldWithShardCount(t, 1, 6, 2, func(w *largeWorld) {
		entry := w.machines[3]
		beginMint := func() *firstAttempt {
			return w.beginAttempt(write{request: w.newRequest(w.players[0][0], `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`), entry: entry, acceptsRefusal: true})
		}
		heal := w.network.cutLinks(w.machines[:3], w.machines[3:], false)
		for range 10 {
			beginMint()
			w.runFor(500 * time.Millisecond)
		}
		refused := beginMint()
		w.requireOutcome(refused, outcomeRefused, "unavailable")
		w.requireLatency(refused, 0, 5*time.Millisecond)
		heal()
		w.runFor(500 * time.Millisecond)
		w.requireOutcome(beginMint(), outcomeOK, "")
	})
}
