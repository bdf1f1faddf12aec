package economy_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestClosingTimeOfDrawIncludesTradingOutage(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, closesAt := w.createDrop("stock_count: 1 "+drawTerms), w.now.Add(14*time.Second)
	w.requireWrite("ok", operator, switchFormat, false)
	w.advanceTime(4 * time.Second)
	w.requireWrite("ok", operator, switchFormat, true)
	requireEqual(t, "closes_at", w.getDrop(id).GetDraw().GetClosesAt(), int64(closesAt))
}

func TestUnannouncedDropAnswersLikeUnusedIDDuringCut(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	player, opensAt := w.addPlayer(southShard, 1000), w.now.Add(time.Hour)
	terms := fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d %s", opensAt, dropAuctionTerms)
	id, cancelledID := w.createDrop(terms), w.createDrop(terms)
	w.requireWrite("ok", operator, controlDropFormat, cancelledID, "CANCEL")
	auction := w.getDrop(id).GetAuctionListingIds()[2]
	requireEqual(t, "get_listing asks the creator", w.byID[southShard].leader.reader.PrepareDropLookup(auction) != nil, true)
	w.isolateRegion(2, true)
	for _, target := range []uint64{id, cancelledID, cancelledID + 1} {
		w.requireWrite("region_unreachable", player, buyDropFormat, target)
		w.requireWrite("region_unreachable", player, enterDrawFormat, target)
	}
	w.requireWrite("region_unreachable", player, bidFormat, auction, 10)
	w.requireWrite("region_unreachable", player, bidFormat, auction+100, 10)
}

func TestRegionWithoutCreatorKnowsResultOfDraw(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 2 regions: ['east', 'south'] " + drawTerms)
	w.enterDraw(id, 0, 3)
	w.advanceTime(10 * time.Second)
	w.requireReload()
	view := w.getShardView(southShard, id)
	requireEqual(t, "view of the south", fmt.Sprint(view.GetState(), " ", view.GetSoldCount(), view.GetDraw().GetEntryCount()), "sold_out 2 3")
	requireEqual(t, "state in a region that takes no part", w.getShardView(topology.NewShardID(1, 0), id).GetState(), "drawing")
}

// TestRandomOutagesLeaveNoDropUnfinished overlaps controls and the trading switch with downtime, cuts and an upgrade.
// Once nothing is blocked, no deadline is further away than the duration.
func TestRandomOutagesLeaveNoDropUnfinished(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	seeds := []uint64{153, 1181} // These have blocked time from before the upgrade, and a pause that spans it.
	for seed := range getSeedCount() * 5 {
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
			random, w := rand.New(rand.NewPCG(seed, 6)), newWorld(t, testLayout, seed)
			w.setVersion(choose(random, format.Version2, finalVersion))
			chooseOperator := func() string { return choose(random, w.layout...).Name + ":0" }
			chooseRegion := func() topology.RegionID { return topology.RegionID(random.IntN(len(w.layout))) }
			if random.IntN(2) == 0 {
				w.isolateRegion(chooseRegion(), true)
			}
			var ids []uint64
			for _, terms := range []string{"stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: %d", "auction_count: 3 auction {starting_bid: 1} auction_duration_ms: %d"} {
				opensAt := w.now.Add(2 * time.Second)
				terms = fmt.Sprintf(terms+" opens_at: %d announces_at: %d", duration.Milliseconds(), opensAt, choose(random, 0, opensAt))
				key := w.queueWrite(chooseOperator(), w.newKey(), createDropFormat, terms)
				w.advanceWithEntries(time.Millisecond)
				if result := w.results[key]; result.Code == command.CodeOK {
					ids = append(ids, result.Reference)
				}
			}
			restart, upgradeStep := func() {}, random.IntN(60)
			for step := range 60 {
				if step == upgradeStep {
					w.setVersion(finalVersion)
				}
				actor := chooseOperator()
				switch roll := random.IntN(20); {
				case roll < 2:
					restart()
					restart = w.stopRegion(chooseRegion())
				case roll < 3:
					w.isolateRegion(chooseRegion(), true)
				case roll < 6:
					restart()
					restart = func() {}
					w.restoreLinks()
				case len(ids) == 0 || !slices.ContainsFunc(w.shards, func(shard *testShard) bool { return w.layout[shard.id.Region()].Name+":0" == actor }):
				case roll < 9:
					w.queueWrite(actor, w.newKey(), switchFormat, random.IntN(2) == 0)
				case roll < 11:
					w.queueWrite(actor, w.newKey(), rescheduleFormat, choose(random, ids...), w.now.Add(time.Duration(random.IntN(3000))*time.Millisecond))
				default:
					w.queueWrite(actor, w.newKey(), controlDropFormat, choose(random, ids...), choose(random, "PAUSE", "PAUSE", "RESUME"))
				}
				w.advanceWithEntries(time.Duration(1+random.IntN(1500)) * time.Millisecond)
			}
			restart()
			w.healNetwork()
			w.requireReload()
			w.advanceWithEntries(3 * time.Second) // Every opening has passed.
			w.requireWrite("ok", operator, switchFormat, true)
			for _, id := range ids {
				w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
			}
			w.advanceWithEntries(duration + 200*time.Millisecond)
			for end := w.now.Add(addedDuration); w.now < end && slices.ContainsFunc(ids, func(id uint64) bool { return w.getDrop(id).GetState() != "closed" }); {
				w.advanceWithEntries(time.Second)
			}
			for _, id := range ids {
				requireEqual(t, fmt.Sprint("state of ", w.getDrop(id)), w.getDrop(id).GetState(), "closed")
			}
			w.checkInvariants()
			w.checkDrained()
		})
	}
}

func TestControlThatWaitsForItsControlShardUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, forwarder := w.createDrop("stock_count: 1"), topology.NewShardID(1, 1)
	pauser := w.addPlayer(forwarder, 0)
	w.getDelay = func(source, _ topology.ShardID) time.Duration {
		if source == forwarder {
			return 3 * time.Second
		}
		return 0
	}
	pause := w.queueWrite(pauser, w.newKey(), controlDropFormat, id, "PAUSE")
	w.advanceWithEntries(time.Second)
	requireEqual(t, "state on the shard that forwards the pause", w.getShardView(forwarder, id).GetState(), "open")
	w.queueWrite(operator, w.newKey(), controlDropFormat, id, "RESUME")
	w.advanceWithEntries(10 * time.Second)
	result := w.results[pause]
	requireEqual(t, "superseded_by", int64(result.GetSupersededBy()), w.getDrop(id).GetControlVersion())
	requireEqual(t, "state", w.getDrop(id).GetState(), "open")
}

func TestControlsWithOneControlVersionEachIncreaseTheVersion(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 1")
	for _, action := range []string{"RESUME", "PAUSE", "CLOSE", "CANCEL"} {
		previous := w.getDrop(id).GetVersion()
		w.requireWrite("ok", operator, controlDropFormat+" control_version: %d", id, action, w.now)
		requireEqual(t, "the version has increased with "+action, w.getDrop(id).GetVersion() > previous, true)
	}
}
