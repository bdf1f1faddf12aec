package market_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/market"
)

func newOutageModel(w *economytest.World) *economytest.OutageModel {
	m := &economytest.OutageModel{World: w, AllShards: w.Shards, InitialDeadlines: map[uint64]hlc.Timestamp{}}
	m.Changes = []*economytest.ModelSwitchChange{{IsEnabled: true, DeliveredTo: 1<<economytest.OutageRegionCount - 1}}
	ids := w.GetDrop(w.CreateDrop("auction_count: 6 auction {starting_bid: 10} auction_duration_ms: 3600000")).GetAuctionListingIds()
	for _, shard := range w.Shards {
		seller := w.AddPlayer(shard.ID, 1000)
		w.MintAsset(seller, "ore", 1)
		ids = append(ids, w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 3600000 auction {starting_bid: 10}}").Reference)
	}
	for _, id := range ids {
		m.InitialDeadlines[id] = hlc.Timestamp(w.GetListing(id).GetClosesAt())
	}
	for region := range economytest.OutageRegionCount {
		m.ConnectedStepCounts[region][region] = economytest.MaxSyncStepCount
	}
	return m
}

func setSwitch(m *economytest.OutageModel, origin topology.RegionID, isEnabled bool) {
	for _, change := range m.Changes {
		if !change.DeliveredTo.Contains(origin) {
			change.UncertainIn |= ^change.DeliveredTo // The history of origin has a gap.
		}
	}
	m.Changes = append(m.Changes, &economytest.ModelSwitchChange{Origin: origin, IsEnabled: isEnabled, StepIndex: len(m.Steps), DeliveredTo: topology.RegionSet(0).With(origin)})
	m.QueueWrite(m.Layout[origin].Name+":0", m.NewKey(), economytest.SwitchFormat, isEnabled)
	m.RunUntilIdle()
}

func runStep(m *economytest.OutageModel) {
	step := economytest.ModelStep{Period: market.Period{Start: m.Now, End: m.Now.Add(economytest.OutageStepDuration)}, Change: m.Changes[len(m.Changes)-1], Stopped: m.Stopped}
	m.AdvanceWithEntries(economytest.OutageStepDuration)
	for region := range topology.RegionID(economytest.OutageRegionCount) {
		counts := &m.ConnectedStepCounts[region]
		for peer := range topology.RegionID(economytest.OutageRegionCount) {
			if counts[peer]++; m.Stopped.Contains(region) || m.IsLinkCut(region, peer) {
				counts[peer] = 0
			}
		}
		if counts[region] <= economytest.MaxSyncStepCount {
			step.Syncing = step.Syncing.With(region)
		}
		for _, change := range m.Changes {
			if min(counts[change.Origin], len(m.Steps)+1-change.StepIndex) >= economytest.DeliveryStepCount {
				change.DeliveredTo = change.DeliveredTo.With(region)
			}
		}
	}
	m.Steps = append(m.Steps, step)
	checkExtensions(m)
}

// isInformed reports whether trading is on, and region has every change and the response of another region.
// That takes up to three messages, because the request may follow the response to an earlier one.
func isInformed(m *economytest.OutageModel, region topology.RegionID) bool {
	counts := m.ConnectedStepCounts[region]
	counts[region] = 0
	return m.Changes[len(m.Changes)-1].IsEnabled && slices.Max(counts[:]) >= 3*economytest.DeliveryStepCount &&
		!slices.ContainsFunc(m.Changes, func(change *economytest.ModelSwitchChange) bool { return !change.DeliveredTo.Contains(region) })
}

// getExtensionBounds counts the time for which trading was off on shard, or truly off during its downtime.
// The maximum also has the true outage during a sync, and the time after an "on" that the shard could not know of.
func getExtensionBounds(m *economytest.OutageModel, shard *economytest.Shard) (minimum, maximum time.Duration) {
	region, localOutages := shard.ID.Region(), shard.Leader.State.GetView().Listings.ListOutages(0)
	for index, step := range m.Steps {
		isUncertain := step.Change.UncertainIn.Contains(region) || index < step.Change.StepIndex+economytest.MaxDelayStepCount
		switch {
		case localOutages.GetUncoveredDuration(step.Period) == 0, !step.Change.IsEnabled && step.Stopped.Contains(region):
			minimum, maximum = minimum+economytest.OutageStepDuration, maximum+economytest.OutageStepDuration
		case step.Syncing.Contains(region) && (!step.Change.IsEnabled || isUncertain):
			maximum += economytest.OutageStepDuration
		}
	}
	return minimum, maximum
}

func checkExtensions(m *economytest.OutageModel) {
	for _, shard := range m.Shards {
		minimum, maximum := getExtensionBounds(m, shard)
		if !isInformed(m, shard.ID.Region()) {
			minimum = 0
		}
		for id, initial := range m.InitialDeadlines {
			if m.Layout.GetShardMap().GetObjectShard(id) != shard.ID {
				continue
			}
			if extension := m.GetExtension(id, initial); m.Failure == nil && (extension < minimum || extension > maximum) {
				m.Failure = fmt.Errorf("step_count=%d shard=%s drop_id=%d: extension = %s, expected %s to %s", len(m.Steps), shard.ID, m.GetListing(id).GetDropId(), extension, minimum, maximum)
			}
		}
	}
}

// runOutageModel returns the first extension that is out of bounds.
func runOutageModel(t *testing.T, seed uint64) error {
	random, m := rand.New(rand.NewPCG(seed, 8)), newOutageModel(economytest.NewUncheckedVersion3World(t, seed))
	var delays [economytest.OutageRegionCount][economytest.OutageRegionCount]time.Duration
	for source := range delays {
		for destination := range delays {
			if source != destination {
				delays[source][destination] = time.Duration(random.IntN(economytest.MaxDelayStepCount+1)) * economytest.OutageStepDuration
			}
		}
	}
	m.GetDelay = func(source, destination topology.ShardID) time.Duration {
		return delays[source.Region()][destination.Region()]
	}
	var stopped, partitioned topology.RegionSet
	for range 30 {
		region := topology.RegionID(random.IntN(economytest.OutageRegionCount))
		switch roll, member := random.IntN(10), topology.RegionSet(0).With(region); {
		case stopped.Contains(region):
			stopped &^= member
		case roll < 2:
			stopped |= member
		case roll < 3, roll < 7 && partitioned.Contains(region):
			partitioned ^= member
		default:
			setSwitch(m, region, m.Changes[len(m.Changes)-1].IsEnabled == (random.IntN(4) == 0))
		}
		m.SetFaults(stopped, partitioned)
		t.Logf("step_count=%d stopped=%03b partitioned=%03b change=%+v", len(m.Steps), stopped, partitioned, *m.Changes[len(m.Changes)-1])
		for range 2 + random.IntN(economytest.ChooseValue(random, 4, 12, 30)) {
			runStep(m)
		}
	}
	m.SetFaults(0, 0)
	m.RequireReload()
	setSwitch(m, 0, true)
	for range economytest.MaxSyncStepCount {
		runStep(m)
	}
	m.CheckInvariants()
	return m.Failure
}

func TestRandomSwitchesAndFaultsExtendAuctionsByTheOutage(t *testing.T) {
	t.Parallel()
	// In the first three a peer that was down too answers first. In the fourth the last response precedes a second downtime.
	seeds := []uint64{659, 1254, 2565, 1619}
	for seed := range economytest.GetSeedCount() * 5 {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			economytest.RequireNoError(t, runOutageModel(t, seed))
		})
	}
}

// The west goes down again while it awaits the south. It then gets the east's "off", "off" and "on" before the south's "on" between them.
func TestSecondDowntimeDuringSyncMergesNoOutages(t *testing.T) {
	t.Parallel()
	economytest.RequireNoError(t, runOutageModel(t, 321))
}
