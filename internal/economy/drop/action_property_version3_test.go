package drop_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/market"
)

const syncStepCount = int(market.SyncTimeout / economytest.OutageStepDuration)

var actionNamesByPhase = [...]string{drop.PhaseActive: "RESUME", drop.PhasePaused: "PAUSE", drop.PhaseClosed: "CLOSE", drop.PhaseCancelled: "CANCEL"}

type modelAction struct {
	origin    topology.RegionID
	phase     drop.Phase
	stepIndex int
	// DeliveredTo has the regions that must have the action, and exposedTo those that may have it.
	deliveredTo, exposedTo topology.RegionSet
	// deliveryIndexes has the step at whose end each region of DeliveredTo had the action.
	deliveryIndexes [economytest.OutageRegionCount]int
	// precedesIn has, for each earlier action, the regions that cannot get that one without this one.
	precedesIn map[*modelAction]topology.RegionSet
}

// actionModel records the actions on one drop. It uses only the faults of OutageModel.
type actionModel struct {
	*economytest.OutageModel
	dropID     uint64
	auctionIDs []uint64
	createdAt  hlc.Timestamp
	// openingIndexes has the step of each opening that the drop has had.
	openingIndexes    []int
	durationStepCount int
	actions           []*modelAction
	// pausedShards has, for each step, the shards that refused requests as paused.
	pausedShards []map[topology.ShardID]bool
}

func (m *actionModel) getLocalDrop(shard topology.ShardID) *drop.Drop {
	return m.ByID[shard].Leader.State.GetView().Drops.Find(m.dropID)
}

func (m *actionModel) decideAction(origin topology.RegionID, phase drop.Phase) {
	if known := m.getLocalDrop(m.Layout.GetShardMap().GetPlayerShard(topology.PlayerID{Region: origin})).Phase; known >= drop.PhaseClosed && phase <= known {
		return
	}
	regions := topology.RegionSet(0).With(origin)
	action := &modelAction{origin: origin, phase: phase, stepIndex: len(m.pausedShards), deliveredTo: regions, exposedTo: regions, precedesIn: map[*modelAction]topology.RegionSet{}}
	for _, earlier := range m.actions {
		if action.precedesIn[earlier] = regions &^ earlier.exposedTo; earlier.exposedTo == regions {
			action.precedesIn[earlier] = 1<<economytest.OutageRegionCount - 1 // Both are in the same queues.
		}
	}
	m.actions = append(m.actions, action)
	m.T.Logf("step_index=%d origin=%d action=%s", action.stepIndex, origin, actionNamesByPhase[phase])
	m.QueueWrite(m.Layout[origin].Name+":0", m.NewKey(), economytest.ControlDropFormat, m.dropID, actionNamesByPhase[phase])
	m.RunUntilIdle()
}

// isBlocked reports whether the deadlines on shard must include a step, and whether they may.
func (m *actionModel) isBlocked(shard topology.ShardID, stepIndex int) (isRequired, isAllowed bool) {
	region, prevailing := shard.Region(), &modelAction{}
	actions := slices.DeleteFunc(slices.Clone(m.actions), func(action *modelAction) bool { return action.stepIndex > stepIndex })
	for _, action := range actions {
		if prevailing.phase < drop.PhaseClosed || action.phase > prevailing.phase {
			prevailing = action
		}
		isAllowed = isAllowed || action.phase == drop.PhaseCancelled || action.phase == drop.PhasePaused &&
			!slices.ContainsFunc(actions, func(later *modelAction) bool {
				isKnown := later.stepIndex > action.stepIndex && later.deliveredTo.Contains(region) && later.deliveryIndexes[region] < stepIndex
				return isKnown || later.precedesIn[action].Contains(region)
			})
	}
	isPaused := stepIndex < len(m.pausedShards) && m.pausedShards[stepIndex][shard]
	isRequired = (prevailing.phase == drop.PhasePaused || prevailing.phase == drop.PhaseCancelled) && prevailing.deliveredTo.Contains(region)
	return isRequired || isPaused, isAllowed || isPaused
}

// getDeadlineBounds returns the earliest and the latest step at which the duration can end on shard.
// After a pause or a cancellation with time left, that is later than every step of a run.
func (m *actionModel) getDeadlineBounds(shard topology.ShardID) (earliest, latest int) {
	findDeadline := func(stepIndex int, isLatest bool) int {
		for remainingCount := m.durationStepCount; remainingCount > 0 && stepIndex < 2000; stepIndex++ {
			if isRequired, isAllowed := m.isBlocked(shard, stepIndex); !isRequired && (!isLatest || !isAllowed) {
				remainingCount--
			}
		}
		return stepIndex
	}
	return findDeadline(slices.Min(m.openingIndexes), false), findDeadline(slices.Max(m.openingIndexes), true)
}

func (m *actionModel) recordDeliveries() {
	for region := range topology.RegionID(economytest.OutageRegionCount) {
		counts := &m.ConnectedStepCounts[region]
		for peer := range topology.RegionID(economytest.OutageRegionCount) {
			if counts[peer]++; m.Stopped.Contains(region) || m.IsLinkCut(region, peer) {
				counts[peer] = 0
			}
			delayStepCount := int(m.GetDelay(topology.NewShardID(peer, 0), topology.NewShardID(region, 0)) / economytest.OutageStepDuration)
			for _, action := range m.actions {
				if counts[peer] > 0 && action.exposedTo.Contains(peer) {
					action.exposedTo = action.exposedTo.With(region)
				}
				if peer == action.origin && !action.deliveredTo.Contains(region) && min(counts[peer], len(m.pausedShards)+1-action.stepIndex) > delayStepCount {
					action.deliveredTo, action.deliveryIndexes[region] = action.deliveredTo.With(region), len(m.pausedShards)
				}
			}
		}
	}
	for _, action := range m.actions {
		for earlier := range action.precedesIn {
			action.precedesIn[earlier] |= action.deliveredTo &^ earlier.exposedTo
		}
	}
}

// runSteps checks each auction when it ends, against the actions that its region has by then.
func (m *actionModel) runSteps(stepCount int) {
	for range stepCount {
		m.RunUntilIdle()
		m.recordDeliveries()
		pausedShards := map[topology.ShardID]bool{}
		for _, shard := range m.AllShards {
			pausedShards[shard.ID] = m.getLocalDrop(shard.ID).Phase == drop.PhasePaused
		}
		m.pausedShards = append(m.pausedShards, pausedShards)
		m.AdvanceWithEntries(economytest.OutageStepDuration)
		m.auctionIDs = slices.DeleteFunc(m.auctionIDs, func(id uint64) bool {
			listing, shard := m.GetListing(id), m.Layout.GetShardMap().GetObjectShard(id)
			if listing.GetState() == sunreachv1.ListingState_LISTING_STATE_OPEN {
				return false
			}
			earliest, latest := m.getDeadlineBounds(shard)
			isCancelled, stepIndex := listing.GetState() == sunreachv1.ListingState_LISTING_STATE_CANCELLED, len(m.pausedShards)
			if isCancelled && latest < stepIndex || !isCancelled && earliest > stepIndex {
				m.T.Fatalf("step_index=%d shard=%s: state = %s, but the deadline is at step %d to %d", stepIndex, shard, listing.GetState(), earliest, latest)
			}
			return true
		})
	}
}

func (m *actionModel) checkDeadline(shard topology.ShardID, closesAt int64) {
	earliest, latest := m.getDeadlineBounds(shard)
	if actual := int(hlc.Timestamp(closesAt).Sub(m.createdAt).Round(economytest.OutageStepDuration) / economytest.OutageStepDuration); actual < earliest || actual > latest {
		m.T.Fatalf("shard=%s: the deadline is at step %d, expected %d to %d", shard, actual, earliest, latest)
	}
}

func runActionModel(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 9))
	w := economytest.NewUncheckedVersion3World(t, seed)
	w.AdvanceWithEntries(economytest.OutageStepDuration)
	m := &actionModel{
		OutageModel: &economytest.OutageModel{World: w, AllShards: w.Shards}, createdAt: w.Now,
		openingIndexes: []int{economytest.ChooseValue(random, 0, 0, 20)}, durationStepCount: economytest.ChooseValue(random, 15, 40, 1000),
	}
	getStepTime := func(index int) hlc.Timestamp {
		return m.createdAt.Add(time.Duration(index) * economytest.OutageStepDuration)
	}
	terms := "auction_count: 6 auction {starting_bid: 10} auction_duration_ms"
	if m.durationStepCount == 1000 {
		terms = economytest.ChooseValue(random, terms, "stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms")
	}
	m.dropID = w.CreateDrop(fmt.Sprintf("opens_at: %d %s: %d", getStepTime(m.openingIndexes[0]), terms, int64(m.durationStepCount)*economytest.OutageStepDuration.Milliseconds()))
	m.auctionIDs = w.GetDrop(m.dropID).GetAuctionListingIds()
	var delays [economytest.OutageRegionCount][economytest.OutageRegionCount]time.Duration
	for source := range delays {
		for destination := range delays {
			if source != destination {
				delays[source][destination] = time.Duration(random.IntN(economytest.MaxDelayStepCount+1)) * economytest.OutageStepDuration
			}
		}
	}
	w.GetDelay = func(source, destination topology.ShardID) time.Duration {
		return delays[source.Region()][destination.Region()]
	}
	t.Logf("terms=%q opening_index=%d duration_step_count=%d delays=%v", terms, m.openingIndexes[0], m.durationStepCount, delays)
	var stopped, partitioned topology.RegionSet
	for range 6 + random.IntN(20) {
		region, stepIndex := topology.RegionID(random.IntN(economytest.OutageRegionCount)), len(m.pausedShards)
		switch roll, member := random.IntN(10), topology.RegionSet(0).With(region); {
		case stopped.Contains(region), roll < 3 && stopped|member != 1<<economytest.OutageRegionCount-1:
			stopped ^= member
		case roll < 6:
			partitioned ^= member
		case roll < 7:
			w.RequireReload()
		}
		m.SetFaults(stopped, partitioned)
		t.Logf("step_index=%d stopped=%03b partitioned=%03b", stepIndex, stopped, partitioned)
		switch roll := random.IntN(30); {
		case stopped.Contains(region):
		case region == 0 && roll%2 == 0 && stepIndex < slices.Min(m.openingIndexes):
			openingIndex := stepIndex + random.IntN(30)
			m.openingIndexes = append(m.openingIndexes, openingIndex)
			t.Logf("step_index=%d opening_index=%d", stepIndex, openingIndex)
			w.QueueWrite(economytest.Operator, w.NewKey(), economytest.RescheduleFormat, m.dropID, getStepTime(openingIndex))
		case roll < 2:
			m.decideAction(region, economytest.ChooseValue(random, drop.PhaseClosed, drop.PhaseCancelled))
		case roll < 27:
			m.decideAction(region, economytest.ChooseValue(random, drop.PhasePaused, drop.PhaseActive))
		}
		m.runSteps(1 + random.IntN(economytest.ChooseValue(random, 3, 10, syncStepCount+10)))
	}
	m.SetFaults(0, 0)
	m.runSteps(1 + random.IntN(2*economytest.DeliveryStepCount))
	m.decideAction(0, economytest.ChooseValue(random, drop.PhaseActive, drop.PhaseActive, drop.PhaseClosed, drop.PhaseCancelled))
	m.runSteps(syncStepCount)
	w.RequireReload()
	for _, id := range m.auctionIDs {
		m.checkDeadline(w.Layout.GetShardMap().GetObjectShard(id), w.GetListing(id).GetClosesAt())
	}
	for _, shard := range w.Shards {
		local := m.getLocalDrop(shard.ID)
		if economytest.RequireEqual(t, "phase", local.Phase, m.getLocalDrop(0).Phase); local.Draw != nil && local.Phase == drop.PhaseActive {
			m.checkDeadline(shard.ID, w.GetShardView(shard.ID, m.dropID).GetDraw().GetClosesAt())
		}
	}
	w.CheckInvariants()
}

func TestRandomActionsAndFaultsExtendDeadlinesByThePauses(t *testing.T) {
	t.Parallel()
	for seed := range economytest.GetSeedCount() * 10 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runActionModel(t, seed)
		})
	}
}
