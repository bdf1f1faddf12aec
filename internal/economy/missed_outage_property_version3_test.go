package economy_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/market"
)

const (
	outageStepDuration = 500 * time.Millisecond
	maxDelayStepCount  = 2
	// A message is sent at the end of a step.
	deliveryStepCount = maxDelayStepCount + 1
	// Downtime during a sync causes a second one.
	maxSyncStepCount  = int(2*market.SyncTimeout/outageStepDuration) + 1
	outageRegionCount = 3
)

type modelSwitchChange struct {
	origin      topology.RegionID
	isEnabled   bool
	stepIndex   int
	deliveredTo topology.RegionSet
	// uncertainIn has the regions that may first get a later change, whose origin lacked this one.
	uncertainIn topology.RegionSet
}

type modelStep struct {
	period market.Period
	// change is the latest one, so it has the true value of the switch.
	change           *modelSwitchChange
	stopped, syncing topology.RegionSet
}

// outageModel records the true value of the trading switch and the faults of a world.
type outageModel struct {
	*world
	allShards []*testShard
	stopped   topology.RegionSet
	changes   []*modelSwitchChange
	steps     []modelStep
	// connectedStepCounts says for how long each link has been up. A region's link to itself is up while it runs.
	connectedStepCounts [outageRegionCount][outageRegionCount]int
	initialDeadlines    map[uint64]hlc.Timestamp
	failure             error
}

func newOutageModel(w *world) *outageModel {
	m := &outageModel{world: w, allShards: w.shards, initialDeadlines: map[uint64]hlc.Timestamp{}}
	m.changes = []*modelSwitchChange{{isEnabled: true, deliveredTo: 1<<outageRegionCount - 1}}
	ids := w.getDrop(w.createDrop("auction_count: 6 auction {starting_bid: 10} auction_duration_ms: 3600000")).GetAuctionListingIds()
	for _, shard := range w.shards {
		seller := w.addPlayer(shard.id, 1000)
		w.mintAsset(seller, "ore", 1)
		ids = append(ids, w.requireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 3600000 auction {starting_bid: 10}}").Reference)
	}
	for _, id := range ids {
		m.initialDeadlines[id] = hlc.Timestamp(w.getListing(id).GetClosesAt())
	}
	for region := range outageRegionCount {
		m.connectedStepCounts[region][region] = maxSyncStepCount
	}
	return m
}

func (m *outageModel) setFaults(stopped, partitioned topology.RegionSet) {
	m.restoreLinks()
	m.stopped, m.isolated, m.isPartitionDetected = stopped, stopped|partitioned, true
	m.shards = slices.DeleteFunc(slices.Clone(m.allShards), func(shard *testShard) bool { return stopped.Contains(shard.id.Region()) })
	for _, shard := range m.shards {
		m.commitEntry(shard)
	}
}

func (m *outageModel) setSwitch(origin topology.RegionID, isEnabled bool) {
	for _, change := range m.changes {
		if !change.deliveredTo.Contains(origin) {
			change.uncertainIn |= ^change.deliveredTo // The history of origin has a gap.
		}
	}
	m.changes = append(m.changes, &modelSwitchChange{origin: origin, isEnabled: isEnabled, stepIndex: len(m.steps), deliveredTo: topology.RegionSet(0).With(origin)})
	m.queueWrite(m.layout[origin].Name+":0", m.newKey(), switchFormat, isEnabled)
	m.runUntilIdle()
}

func (m *outageModel) runStep() {
	step := modelStep{period: market.Period{Start: m.now, End: m.now.Add(outageStepDuration)}, change: m.changes[len(m.changes)-1], stopped: m.stopped}
	m.advanceWithEntries(outageStepDuration)
	for region := range topology.RegionID(outageRegionCount) {
		counts := &m.connectedStepCounts[region]
		for peer := range topology.RegionID(outageRegionCount) {
			if counts[peer]++; m.stopped.Contains(region) || m.isLinkCut(region, peer) {
				counts[peer] = 0
			}
		}
		if counts[region] <= maxSyncStepCount {
			step.syncing = step.syncing.With(region)
		}
		for _, change := range m.changes {
			if min(counts[change.origin], len(m.steps)+1-change.stepIndex) >= deliveryStepCount {
				change.deliveredTo = change.deliveredTo.With(region)
			}
		}
	}
	m.steps = append(m.steps, step)
	m.checkExtensions()
}

// isInformed reports whether trading is on, and region has every change and the response of another region.
// That takes up to three messages, because the request may follow the response to an earlier one.
func (m *outageModel) isInformed(region topology.RegionID) bool {
	counts := m.connectedStepCounts[region]
	counts[region] = 0
	return m.changes[len(m.changes)-1].isEnabled && slices.Max(counts[:]) >= 3*deliveryStepCount &&
		!slices.ContainsFunc(m.changes, func(change *modelSwitchChange) bool { return !change.deliveredTo.Contains(region) })
}

// getExtensionBounds counts the time for which trading was off on shard, or truly off during its downtime.
// The maximum also has the true outage during a sync, and the time after an "on" that the shard could not know of.
func (m *outageModel) getExtensionBounds(shard *testShard) (minimum, maximum time.Duration) {
	region, localOutages := shard.id.Region(), shard.leader.state.GetView().Listings.ListOutages(0)
	for index, step := range m.steps {
		isUncertain := step.change.uncertainIn.Contains(region) || index < step.change.stepIndex+maxDelayStepCount
		switch {
		case localOutages.GetUncoveredDuration(step.period) == 0, !step.change.isEnabled && step.stopped.Contains(region):
			minimum, maximum = minimum+outageStepDuration, maximum+outageStepDuration
		case step.syncing.Contains(region) && (!step.change.isEnabled || isUncertain):
			maximum += outageStepDuration
		}
	}
	return minimum, maximum
}

func (m *outageModel) checkExtensions() {
	for _, shard := range m.shards {
		minimum, maximum := m.getExtensionBounds(shard)
		if !m.isInformed(shard.id.Region()) {
			minimum = 0
		}
		for id, initial := range m.initialDeadlines {
			if m.layout.GetShardMap().GetObjectShard(id) != shard.id {
				continue
			}
			if extension := m.getExtension(id, initial); m.failure == nil && (extension < minimum || extension > maximum) {
				m.failure = fmt.Errorf("step_count=%d shard=%s drop_id=%d: extension = %s, expected %s to %s", len(m.steps), shard.id, m.getListing(id).GetDropId(), extension, minimum, maximum)
			}
		}
	}
}

// runOutageModel returns the first extension that is out of bounds.
func runOutageModel(t *testing.T, seed uint64) error {
	random, m := rand.New(rand.NewPCG(seed, 8)), newOutageModel(newUncheckedVersion3World(t, seed))
	var delays [outageRegionCount][outageRegionCount]time.Duration
	for source := range delays {
		for destination := range delays {
			if source != destination {
				delays[source][destination] = time.Duration(random.IntN(maxDelayStepCount+1)) * outageStepDuration
			}
		}
	}
	m.getDelay = func(source, destination topology.ShardID) time.Duration {
		return delays[source.Region()][destination.Region()]
	}
	var stopped, partitioned topology.RegionSet
	for range 30 {
		region := topology.RegionID(random.IntN(outageRegionCount))
		switch roll, member := random.IntN(10), topology.RegionSet(0).With(region); {
		case stopped.Contains(region):
			stopped &^= member
		case roll < 2:
			stopped |= member
		case roll < 3, roll < 7 && partitioned.Contains(region):
			partitioned ^= member
		default:
			m.setSwitch(region, m.changes[len(m.changes)-1].isEnabled == (random.IntN(4) == 0))
		}
		m.setFaults(stopped, partitioned)
		t.Logf("step_count=%d stopped=%03b partitioned=%03b change=%+v", len(m.steps), stopped, partitioned, *m.changes[len(m.changes)-1])
		for range 2 + random.IntN(choose(random, 4, 12, 30)) {
			m.runStep()
		}
	}
	m.setFaults(0, 0)
	m.requireReload()
	m.setSwitch(0, true)
	for range maxSyncStepCount {
		m.runStep()
	}
	m.checkInvariants()
	return m.failure
}

func TestRandomSwitchesAndFaultsExtendAuctionsByTheOutage(t *testing.T) {
	t.Parallel()
	// In the first three a peer that was down too answers first. In the fourth the last response precedes a second downtime.
	seeds := []uint64{659, 1254, 2565, 1619}
	for seed := range getSeedCount() * 5 {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			requireNoError(t, runOutageModel(t, seed))
		})
	}
}

// The west goes down again while it awaits the south. It then gets the east's "off", "off" and "on" before the south's "on" between them.
func TestSecondDowntimeDuringSyncMergesNoOutages(t *testing.T) {
	t.Parallel()
	requireNoError(t, runOutageModel(t, 321))
}
