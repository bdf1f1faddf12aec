package drop_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestClosingTimeOfDrawIncludesTradingOutage(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, closesAt := w.CreateDrop("stock_count: 1 "+economytest.DrawTerms), w.Now.Add(14*time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceTime(4 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	economytest.RequireEqual(t, "closes_at", w.GetDrop(id).GetDraw().GetClosesAt(), int64(closesAt))
}

func TestUnannouncedDropAnswersLikeUnusedIDDuringCut(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player, opensAt := w.AddPlayer(economytest.SouthShard, 1000), w.Now.Add(time.Hour)
	terms := fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d %s", opensAt, economytest.DropAuctionTerms)
	id, cancelledID := w.CreateDrop(terms), w.CreateDrop(terms)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, cancelledID, "CANCEL")
	auction := w.GetDrop(id).GetAuctionListingIds()[2]
	economytest.RequireEqual(t, "get_listing asks the creator", w.ByID[economytest.SouthShard].Leader.Reader.PrepareDropLookup(auction) != nil, true)
	w.IsolateRegion(2, true)
	for _, target := range []uint64{id, cancelledID, cancelledID + 1} {
		w.RequireWrite("region_unreachable", player, economytest.BuyDropFormat, target)
		w.RequireWrite("region_unreachable", player, economytest.EnterDrawFormat, target)
	}
	w.RequireWrite("region_unreachable", player, economytest.BidFormat, auction, 10)
	w.RequireWrite("region_unreachable", player, economytest.BidFormat, auction+100, 10)
}

func TestRegionWithoutCreatorKnowsResultOfDraw(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 2 regions: ['east', 'south'] " + economytest.DrawTerms)
	w.EnterDraw(id, 0, 3)
	w.AdvanceTime(10 * time.Second)
	w.RequireReload()
	view := w.GetShardView(economytest.SouthShard, id)
	economytest.RequireEqual(t, "view of the south", fmt.Sprint(view.GetState(), " ", view.GetSoldCount(), view.GetDraw().GetEntryCount()), "sold_out 2 3")
	economytest.RequireEqual(t, "state in a region that takes no part", w.GetShardView(topology.NewShardID(1, 0), id).GetState(), "drawing")
}

// TestRandomOutagesLeaveNoDropUnfinished overlaps controls and the trading switch with downtime, cuts and an upgrade.
// Once nothing is blocked, no deadline is further away than the duration.
func TestRandomOutagesLeaveNoDropUnfinished(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	seeds := []uint64{153, 1181} // These have blocked time from before the upgrade, and a pause that spans it.
	for seed := range economytest.GetSeedCount() * 5 {
		seeds = append(seeds, seed)
	}
	for index, seed := range slices.Concat(seeds, seeds) {
		finalVersion, addedDuration := format.Version3, time.Duration(0)
		if index >= len(seeds) {
			// The upgrade adds what a pending request could have, and an announcement and a close each wait for a grace period.
			finalVersion, addedDuration = format.Latest, 2*time.Minute
		}
		t.Run(fmt.Sprintf("version=%d/seed=%d", finalVersion, seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 6)), economytest.NewWorld(t, economytest.DefaultLayout, seed)
			w.SetVersion(economytest.ChooseValue(random, format.Version2, finalVersion))
			chooseOperator := func() string { return economytest.ChooseValue(random, w.Layout...).Name + ":0" }
			chooseRegion := func() topology.RegionID { return topology.RegionID(random.IntN(len(w.Layout))) }
			if random.IntN(2) == 0 {
				w.IsolateRegion(chooseRegion(), true)
			}
			var ids []uint64
			for _, terms := range []string{"stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: %d", "auction_count: 3 auction {starting_bid: 1} auction_duration_ms: %d"} {
				opensAt := w.Now.Add(2 * time.Second)
				terms = fmt.Sprintf(terms+" opens_at: %d announces_at: %d", duration.Milliseconds(), opensAt, economytest.ChooseValue(random, 0, opensAt))
				key := w.QueueWrite(chooseOperator(), w.NewKey(), economytest.CreateDropFormat, terms)
				w.AdvanceWithEntries(time.Millisecond)
				if result := w.Results[key]; result.Code == command.CodeOK {
					ids = append(ids, result.Reference)
				}
			}
			restart, upgradeStep := func() {}, random.IntN(60)
			for step := range 60 {
				if step == upgradeStep {
					w.SetVersion(finalVersion)
				}
				actor := chooseOperator()
				switch roll := random.IntN(20); {
				case roll < 2:
					restart()
					restart = w.StopRegion(chooseRegion())
				case roll < 3:
					w.IsolateRegion(chooseRegion(), true)
				case roll < 6:
					restart()
					restart = func() {}
					w.RestoreLinks()
				case len(ids) == 0 || !slices.ContainsFunc(w.Shards, func(shard *economytest.Shard) bool { return w.Layout[shard.ID.Region()].Name+":0" == actor }):
				case roll < 9:
					w.QueueWrite(actor, w.NewKey(), economytest.SwitchFormat, random.IntN(2) == 0)
				case roll < 11:
					w.QueueWrite(actor, w.NewKey(), economytest.RescheduleFormat, economytest.ChooseValue(random, ids...), w.Now.Add(time.Duration(random.IntN(3000))*time.Millisecond))
				default:
					w.QueueWrite(actor, w.NewKey(), economytest.ControlDropFormat, economytest.ChooseValue(random, ids...), economytest.ChooseValue(random, "PAUSE", "PAUSE", "RESUME"))
				}
				w.AdvanceWithEntries(time.Duration(1+random.IntN(1500)) * time.Millisecond)
			}
			restart()
			w.HealNetwork()
			w.RequireReload()
			w.AdvanceWithEntries(3 * time.Second) // Every opening has passed.
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			for _, id := range ids {
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
			}
			w.AdvanceWithEntries(duration + 200*time.Millisecond)
			for end := w.Now.Add(addedDuration); w.Now < end && slices.ContainsFunc(ids, func(id uint64) bool { return w.GetDrop(id).GetState() != "closed" }); {
				w.AdvanceWithEntries(time.Second)
			}
			for _, id := range ids {
				economytest.RequireEqual(t, fmt.Sprint("state of ", w.GetDrop(id)), w.GetDrop(id).GetState(), "closed")
			}
			w.CheckInvariants()
			w.CheckDrained()
		})
	}
}

func TestControlThatWaitsForItsControlShardUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, forwarder := w.CreateDrop("stock_count: 1"), topology.NewShardID(1, 1)
	pauser := w.AddPlayer(forwarder, 0)
	w.GetDelay = func(source, _ topology.ShardID) time.Duration {
		if source == forwarder {
			return 3 * time.Second
		}
		return 0
	}
	pause := w.QueueWrite(pauser, w.NewKey(), economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceWithEntries(time.Second)
	economytest.RequireEqual(t, "state on the shard that forwards the pause", w.GetShardView(forwarder, id).GetState(), "open")
	w.QueueWrite(economytest.Operator, w.NewKey(), economytest.ControlDropFormat, id, "RESUME")
	w.AdvanceWithEntries(10 * time.Second)
	result := w.Results[pause]
	economytest.RequireEqual(t, "superseded_by", int64(result.GetSupersededBy()), w.GetDrop(id).GetControlVersion())
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "open")
}

func TestControlsWithOneControlVersionEachIncreaseTheVersion(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 1")
	for _, action := range []string{"RESUME", "PAUSE", "CLOSE", "CANCEL"} {
		previous := w.GetDrop(id).GetVersion()
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat+" control_version: %d", id, action, w.Now)
		economytest.RequireEqual(t, "the version has increased with "+action, w.GetDrop(id).GetVersion() > previous, true)
	}
}
