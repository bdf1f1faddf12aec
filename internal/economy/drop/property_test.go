package drop_test

import (
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

var dropSeedCount = flag.Int("drop-seed-count", 96, "the number of schedules of TestRandomControlsAndFaultsKeepDropInvariants")

const (
	// dropTick is the time between two entries of a running shard, and the resolution of the observer.
	dropTick           = 500 * time.Millisecond
	randomDropDuration = 20 * time.Second
	faultTickCount     = 140
	// gracePeriod is the most time that one gap can add to a deadline.
	gracePeriod = 10 * time.Second
)

// TestRandomControlsAndFaultsKeepDropInvariants runs an auction or a draw under random controls, cuts, stops, delays and
// clock steps. In half of the schedules each region leaves format.Version3 at a random moment. No rule reads the observer.
func TestRandomControlsAndFaultsKeepDropInvariants(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*dropSeedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			newDropSchedule(t, seed).run()
		})
	}
}

// dropSchedule makes the random events of one drop.
type dropSchedule struct {
	*economytest.FaultyWorld
	events   *rand.Rand
	observer *dropObserver
	// operators has an account of each shard.
	operators map[topology.ShardID]string
	bidAmount int64
	// upgradeAt is when the regions may start to leave format.Version3.
	upgradeAt hlc.Timestamp
}

func newDropSchedule(t *testing.T, seed uint64) *dropSchedule {
	s := &dropSchedule{FaultyWorld: economytest.NewFaultyWorld(t, seed), events: rand.New(rand.NewPCG(seed, 1)), operators: map[topology.ShardID]string{}}
	isDraw, isUpgraded := seed%2 == 1, seed%4 >= 2
	if isUpgraded {
		s.SetVersion(format.Version3)
	}
	for _, shard := range s.Shards {
		s.operators[shard.ID] = s.AddPlayer(shard.ID, 0)
	}
	terms := fmt.Sprintf("auction_count: 3 player_limit: 3 auction {starting_bid: 1} auction_duration_ms: %d", randomDropDuration.Milliseconds())
	if isDraw {
		terms = fmt.Sprintf("stock_count: 2 mode: DROP_MODE_DRAW entry_duration_ms: %d", randomDropDuration.Milliseconds())
	}
	opensAt := s.Now.Add(time.Duration(s.events.IntN(25)) * time.Second)
	if terms += fmt.Sprintf(" opens_at: %d", opensAt); s.events.IntN(3) > 0 {
		terms += fmt.Sprintf(" announces_at: %d", max(s.Now, opensAt.Add(-time.Duration(s.events.IntN(3))*4*time.Second)))
	}
	if s.events.IntN(6) == 0 {
		s.SetFaults(s.pickRegionSet(), 0)
	}
	id := s.RequireWrite("ok", s.operators[s.pickShard()], economytest.CreateDropFormat, terms).Reference
	s.upgradeAt = s.Now.Add(time.Duration(s.events.IntN(faultTickCount)) * dropTick)
	if s.SetRegionDelay(time.Duration(s.events.IntN(4)) * dropTick); s.events.IntN(3) == 0 {
		s.GetDelay = func(_, _ topology.ShardID) time.Duration { return 2 * dropTick } // Within a region too.
	}
	s.observer = newDropObserver(s.FaultyWorld, id, isUpgraded)
	return s
}

func (s *dropSchedule) pickShard() topology.ShardID { return s.Shards[s.events.IntN(len(s.Shards))].ID }

func (s *dropSchedule) pickRegion() topology.RegionID {
	return topology.RegionID(s.events.IntN(len(s.Layout)))
}

func (s *dropSchedule) pickRegionSet() topology.RegionSet {
	return topology.RegionSet(0).With(s.pickRegion())
}

func (s *dropSchedule) run() {
	for range faultTickCount {
		s.injectEvent()
		s.sendPlayerRequest()
		s.runTickOrRead()
	}
	s.SetFaults(0, 0)
	s.observer.observeShards()
	s.SetVersion(format.Latest)
	s.runTicks(15 * time.Second)
	s.sendControl("RESUME", 0)
	s.QueueWrite(economytest.Operator, s.NewKey(), economytest.SwitchFormat, true)
	for tickCount := 0; !s.observer.hasEnded(); tickCount++ {
		if tickCount > 1000 {
			s.T.Fatalf("no-convergence: the drop has not ended: %v", s.observer.views)
		}
		s.sendPlayerRequest()
		s.runTickOrRead()
	}
	s.runTicks(12 * time.Second)
	s.observer.checkEnd()
	s.EndFaults()
}

func (s *dropSchedule) runTicks(duration time.Duration) {
	for range duration / dropTick {
		s.runTick()
	}
}

func (s *dropSchedule) runTick() {
	s.RunUntilIdle()
	s.observer.observeShards()
	s.AdvanceWithEntries(dropTick)
	s.observer.observeTick()
}

// runTickOrRead sometimes runs the tick within a get_drop.
func (s *dropSchedule) runTickOrRead() {
	if s.events.IntN(3) == 0 {
		s.observer.checkRead(s.pickShard().Region(), s.runTick)
	} else {
		s.runTick()
	}
}

func (s *dropSchedule) injectEvent() {
	untilOpening := s.observer.getCreatorView().opensAt.Sub(s.Now)
	switch choice := s.events.IntN(200); {
	case choice >= 160 && untilOpening > 0 && untilOpening < 3*time.Second:
		s.sendControl("RESCHEDULE", s.Now.Add(time.Duration(4+s.events.IntN(10))*time.Second))
	case choice < 6:
		s.sendControl("PAUSE", 0)
	case choice < 18:
		s.sendControl("RESUME", 0)
	case choice < 23:
		s.sendControl("RESCHEDULE", s.Now.Add(time.Duration(s.events.IntN(20))*time.Second))
	case choice < 24:
		s.sendControl([]string{"CLOSE", "CANCEL"}[s.events.IntN(2)], 0)
	case choice < 33:
		s.QueueWrite(s.operators[s.pickShard()], s.NewKey(), economytest.SwitchFormat, s.events.IntN(4) > 0)
	case choice < 38:
		s.SetFaults(s.CutRegions|s.pickRegionSet(), s.StoppedRegions)
	case choice < 42:
		if stopped := s.StoppedRegions | s.pickRegionSet(); bits.OnesCount16(uint16(stopped)) < len(s.Layout) {
			s.SetFaults(s.CutRegions, stopped)
		}
	case choice < 58:
		s.SetFaults(s.CutRegions&^s.pickRegionSet(), s.StoppedRegions)
	case choice < 74:
		s.SetFaults(s.CutRegions, s.StoppedRegions&^s.pickRegionSet())
	case choice < 76:
		region, step := s.pickRegion(), []time.Duration{-3 * time.Second, 2 * time.Second, 7 * time.Second}[s.events.IntN(3)]
		s.CellTimeOffsets[region] += step
		s.observer.observeClockStep(region, step)
	case choice < 96 && s.Now >= s.upgradeAt:
		s.SetRegionVersion(s.pickRegion(), format.Latest)
	}
	s.observer.observeShards()
}

func (s *dropSchedule) sendControl(action string, opensAt hlc.Timestamp) {
	shard := s.pickShard()
	key := s.QueueWrite(s.operators[shard], s.NewKey(), "control_drop {drop_id: %d action: DROP_ACTION_%s opens_at: %d}", s.observer.dropID, action, opensAt)
	s.observer.addControl(key, action, shard)
}

func (s *dropSchedule) sendPlayerRequest() {
	if s.events.IntN(2) == 0 {
		return
	}
	shard, request := s.pickShard(), observedRequest{}
	if len(s.observer.auctions) == 0 {
		request.player = s.AddPlayer(shard, 100)
		request.key = s.QueueWrite(request.player, s.NewKey(), economytest.EnterDrawFormat, s.observer.dropID)
	} else {
		s.bidAmount++
		request.player, request.amount = s.AddPlayer(shard, s.bidAmount), s.bidAmount
		request.auction = s.observer.auctions[s.events.IntN(len(s.observer.auctions))]
		request.key = s.QueueWrite(request.player, s.NewKey(), economytest.BidFormat, request.auction, request.amount)
	}
	s.observer.addRequest(request)
}
