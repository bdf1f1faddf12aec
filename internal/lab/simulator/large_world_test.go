package simulator

import (
	"flag"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

var regionNodeCount = flag.Int("region-node-count", 9, "nodes in each of the five regions of TestPeerCountFollowsTheOwnRegion")

// gatewaySeed makes regions of more than three nodes use gateways.
const gatewaySeed = 1

// largeWorld has one player with a listing on each shard.
type largeWorld struct {
	*script
	// Both are indexed by region and shard index.
	players  [][]string
	listings [][]uint64
}

// runLargeWorld gives each region nodeCount nodes, and as many shards.
func runLargeWorld(t testing.TB, regionCount, nodeCount int, body func(*largeWorld)) {
	runWorldWithShardCount(t, regionCount, nodeCount, nodeCount, body)
}

func runWorldWithShardCount(t testing.TB, regionCount, nodeCount, shardCount int, body func(*largeWorld)) {
	runWorldAt(t, format.Latest, regionCount, nodeCount, shardCount, body)
}

func runWorldAt(t testing.TB, version format.Version, regionCount, nodeCount, shardCount int, body func(*largeWorld)) {
	getRegions := func(source) (regions []topology.RegionSpecification) {
		for index := range regionCount {
			regions = append(regions, newRegion(index, nodeCount, shardCount))
		}
		return regions
	}
	reportFailures(t, runScript(Options{Seed: gatewaySeed, initialVersion: version}, getRegions, func(s *simulation) {
		w := &largeWorld{script: &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}}
		w.players, w.listings = make([][]string, regionCount), make([][]uint64, regionCount)
		for _, member := range s.machines {
			member.maxSyncLatency = time.Millisecond
		}
		for _, shard := range s.world.Regions.ListShards() {
			id := topology.PlayerID{Region: shard.Region()}
			for id.Account++; s.world.GetShardMap().GetPlayerShard(id) != shard; id.Account++ {
			}
			w.players[id.Region] = append(w.players[id.Region], s.world.Regions.FormatPlayer(id))
			w.listings[id.Region] = append(w.listings[id.Region], 0)
			w.writeAtLeader(shard, nil, `mint{reason:"seed" amounts{asset:"gold" quantity:1000000} amounts{asset:"ore" quantity:10000}}`)
		}
		s.awaitRecovery()
		for _, shard := range s.world.Regions.ListShards() {
			w.writeAtLeader(shard, func(response *sunreachv1.WriteResponse) { w.listings[shard.Region()][shard.Index()] = response.Id },
				`create_listing{item{asset:"ore" quantity:10000} currency:"gold" unit_price:1 duration_ms:3600000}`)
		}
		s.awaitRecovery()
		body(w)
	}).Failures)
}

func (w *largeWorld) writeAtLeader(shard topology.ShardID, done func(*sunreachv1.WriteResponse), format string, arguments ...any) {
	request := w.newRequest(w.players[shard.Region()][shard.Index()], format, arguments...)
	w.startWrite(write{request: request, entry: w.findLeader(shard), wait: 2 * time.Second, done: done})
}

func (w *largeWorld) beginBuy(buyer, seller topology.ShardID, done func(*sunreachv1.WriteResponse)) {
	w.writeAtLeader(buyer, done, `buy{listing_id:%d quantity:1 currency:"gold" max_unit_price:1}`, w.listings[seller.Region()][seller.Index()])
}

// drawShard returns a shard of another region than home with the given probability.
func (w *largeWorld) drawShard(home topology.RegionID, remoteProbability float64) topology.ShardID {
	region, regionCount := int(home), len(w.players)
	if w.random.drawBool(remoteProbability) {
		region = (region + 1 + w.random.IntN(regionCount-1)) % regionCount
	}
	return topology.NewShardID(topology.RegionID(region), w.random.IntN(len(w.players[region])))
}

// runTrading gives each shard loadFactor times the 45 transfers and 35 purchases a second that
// it has when 600 shards carry the full load.
func (w *largeWorld) runTrading(duration time.Duration, loadFactor float64) {
	for _, shard := range w.world.Regions.ListShards() {
		for range int(45 * loadFactor * duration.Seconds()) {
			recipient := w.drawShard(shard.Region(), 0.15)
			w.scheduleAfter(w.random.drawDuration(0, duration), func() {
				w.writeAtLeader(shard, nil, transferFormat, w.players[recipient.Region()][recipient.Index()], 1)
			})
		}
		for range int(35 * loadFactor * duration.Seconds()) {
			w.scheduleAfter(w.random.drawDuration(0, duration), func() { w.beginBuy(shard, w.drawShard(shard.Region(), 0.5), nil) })
		}
	}
	w.runFor(duration)
}

// With -v it prints the frames that a node sends, for journal/large-worlds.md.
func TestPeerCountFollowsTheOwnRegion(t *testing.T) {
	t.Parallel()
	const regionCount, duration = 5, 2 * time.Second
	runLargeWorld(t, regionCount, *regionNodeCount, func(w *largeWorld) {
		// The first byte of a live frame is the kind of its first record.
		frameCounts, peers := map[[2]int]int{}, map[[2]*machine]bool{}
		w.network.onFrame = func(from, to *machine, class transport.Class, frame []byte) {
			kind := [2]int{int(class)}
			if peers[[2]*machine{from, to}] = true; class == transport.ClassLive {
				kind[1] = int(frame[0])
			}
			frameCounts[kind]++
		}
		w.runTrading(duration, 1)
		w.network.onFrame = nil
		remotePeerCounts := map[*machine]int{}
		for pair := range peers {
			if pair[0].region != pair[1].region {
				remotePeerCounts[pair[0]]++
			}
		}
		// A node has two targets in each other region, and is the target of as many nodes.
		const maxRemotePeerCount = 4 * (regionCount - 1)
		for member, count := range remotePeerCounts {
			if count > maxRemotePeerCount {
				t.Errorf("node=%d sent to %d nodes of other regions, expected at most %d", member.id, count, maxRemotePeerCount)
				break
			}
		}
		t.Logf("peers per node: %d", len(peers)/len(w.machines))
		for kind, count := range frameCounts {
			t.Logf("class=%d first_record=%d: %.1f frames/s per node", kind[0], kind[1], float64(count)/duration.Seconds()/float64(len(w.machines)))
		}
	})
}

func TestLargeRegionBatchesItsShareOfTheLoad(t *testing.T) {
	t.Parallel()
	const duration, roundCount = time.Second, int(time.Second / sequencer.LongRoundInterval)
	runLargeWorld(t, 2, 6, func(w *largeWorld) {
		var raftFrameCount int
		w.runTrading(5*time.Second, 1)
		w.network.onFrame = func(_, _ *machine, class transport.Class, _ []byte) {
			if class == transport.ClassRaft {
				raftFrameCount++
			}
		}
		w.runTrading(duration, 1)
		// A round has an append and a response for each of two followers.
		if count := raftFrameCount / len(w.machines); count > 5*roundCount {
			t.Errorf("raft_frame_count=%d per node in round_count=%d, expected at most 5 per round", count, roundCount)
		}
	})
}

func TestIdleNodeKeepsItsRegionConnected(t *testing.T) {
	t.Parallel()
	runLargeWorld(t, 1, 27, func(w *largeWorld) {
		recipients := map[*machine]bool{}
		w.network.onFrame = func(from, to *machine, _ transport.Class, _ []byte) {
			if from == w.machines[0] {
				recipients[to] = true
			}
		}
		if w.runFor(20 * time.Second); len(recipients) != 26 {
			t.Errorf("an idle node sent to %d peers within 20 s, expected all 26", len(recipients))
		}
	})
}

// Simulated round trips between regions are at most 280 ms.
func TestPurchaseThroughGatewaySurvivesFailures(t *testing.T) {
	t.Parallel()
	buyer, seller := topology.NewShardID(0, 0), topology.NewShardID(1, 20)
	for name, failure := range map[string]struct {
		inject     func(w *largeWorld, gateway, leader *machine) (heal func())
		maxLatency time.Duration
	}{
		"killed leader":         {func(w *largeWorld, _, leader *machine) func() { return w.killNode(leader) }, 700 * time.Millisecond},
		"leader without power":  {func(w *largeWorld, _, leader *machine) func() { return w.cutNodePower(leader) }, 1100 * time.Millisecond},
		"killed gateway":        {func(w *largeWorld, gateway, _ *machine) func() { return w.killNode(gateway) }, 700 * time.Millisecond},
		"gateway without power": {func(w *largeWorld, gateway, _ *machine) func() { return w.cutNodePower(gateway) }, 1400 * time.Millisecond},
		"gateway cut from leader": {func(w *largeWorld, gateway, leader *machine) func() {
			return w.network.cutLinks([]*machine{gateway}, []*machine{leader}, false)
		}, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runLargeWorld(t, 2, 24, func(w *largeWorld) {
				var gateway *machine
				const recordSegment = 3
				w.network.onFrame = func(from, to *machine, class transport.Class, frame []byte) {
					if from.region < to.region && class == transport.ClassLive && frame[0] == recordSegment {
						gateway = to
					}
				}
				w.beginBuy(buyer, seller, nil)
				w.awaitRecovery()
				leader := w.findLeader(seller)
				if gateway == nil || gateway == leader {
					w.failRun("the purchase did not pass through a gateway")
				}
				heal, startedAt, latency := failure.inject(w, gateway, leader), w.now, never
				w.beginBuy(buyer, seller, func(*sunreachv1.WriteResponse) { latency = w.now - startedAt })
				if w.runFor(3 * time.Second); latency > failure.maxLatency {
					t.Errorf("the purchase took %v, expected at most %v", latency, failure.maxLatency)
				}
				heal()
			})
		})
	}
}

func TestTopologyThatEveryNodePublishesReachesEachOnlyAFewTimes(t *testing.T) {
	t.Parallel()
	runLargeWorld(t, 1, 27, func(w *largeWorld) {
		const maxCopyCount = 5
		next, lagging := w.world.Clone(), w.machines[len(w.machines)-3:]
		next.Version++
		w.world = next
		for _, member := range w.machines[:len(w.machines)-len(lagging)] {
			member.process.post(func() { member.process.engine.PublishWorld(next) })
		}
		w.runFor(100 * time.Millisecond)
		if lagging[0].process.engine.GetWorld().Version != next.Version {
			t.Errorf("node=%d, whose cell has not published version=%d, lacks it after 100 ms", lagging[0].id, next.Version)
		}
		if copyCount := w.sumReceivedCounts()["topology"] / float64(len(w.machines)); copyCount > maxCopyCount {
			t.Errorf("a node received %.1f copies of the topology, expected at most %d", copyCount, maxCopyCount)
		}
	})
}
