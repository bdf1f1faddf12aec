package economy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// createSouthPlayerAuction creates an auction of a minute in the south that has a bid of 10.
func (w *world) createSouthPlayerAuction() (auction uint64, bidder string) {
	auction, bidder = w.listOre(w.addPlayer(southShard, 1000), 1, "auction {starting_bid: 10}"), w.addPlayer(southShard, 1000)
	w.requireWrite("ok", bidder, bidFormat, auction, 10)
	return auction, bidder
}

// Trading is off from 50 s to 90 s, or until after the south has restarted at 120 s and reconnected.
func TestTradingOutageDuringDowntimeStopsAuctionOfPlayer(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isOver         bool
		reconnectDelay time.Duration
	}{{false, 0}, {false, 3 * time.Second}, {true, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			w := newVersion3World(t)
			auction, _ := w.createSouthPlayerAuction()
			_, dropAuction, _ := w.createSouthAuction(operator)
			closesAt, restart := w.now.Add(time.Minute), w.stopRegion(2)
			w.advanceWithEntries(50 * time.Second)
			w.requireWrite("ok", operator, switchFormat, false)
			extension := 40 * time.Second
			if w.advanceWithEntries(extension); test.isOver {
				w.requireWrite("ok", operator, switchFormat, true)
			} else {
				extension = 70*time.Second + test.reconnectDelay + time.Minute
			}
			w.advanceWithEntries(30 * time.Second)
			restart()
			w.advanceWithEntries(test.reconnectDelay)
			w.healNetwork()
			if w.requireReload(); !test.isOver {
				w.advanceWithEntries(time.Minute)
				w.requireWrite("ok", operator, switchFormat, true)
				w.requireWrite("ok", w.addPlayer(westShard, 1000), bidFormat, auction, 900)
			}
			for _, id := range []uint64{auction, dropAuction} {
				// An outage that starts and ends within one entry counts as a microsecond.
				requireEqual(t, "extension", hlc.Timestamp(w.getListing(id).GetClosesAt()).Sub(closesAt).Truncate(time.Millisecond), extension)
			}
			w.advanceWithEntries(10*time.Second + time.Millisecond)
			requireEqual(t, "state", w.getListing(auction).GetState().String(), "LISTING_STATE_SOLD")
		})
	}
}

func TestAuctionOfPlayerThatWasDueBeforeMissedOutageCloses(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	_, bidder := w.createSouthPlayerAuction()
	restart := w.stopRegion(2)
	w.advanceWithEntries(61 * time.Second)
	w.requireWrite("ok", operator, switchFormat, false)
	w.advanceWithEntries(time.Minute)
	restart()
	w.healNetwork()
	w.requireAssets(bidder, "gold=990 ore=1")
}

func TestIsolatedRegionServesAndClosesAuctionsAfterDowntime(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	auction, bidder := w.createSouthPlayerAuction()
	fixedPrice, rival := w.listOre(w.addPlayer(southShard, 1000), 1, "unit_price: 10"), w.addPlayer(southShard, 1000)
	restart := w.stopRegion(2)
	w.advanceWithEntries(time.Minute)
	restart()
	w.requireWrite("listing_suspended", rival, bidFormat, auction, 900)
	w.requireWrite("listing_closed", rival, buyFormat, fixedPrice, 1, 10)
	w.createSouthPlayerAuction()
	w.advanceWithEntries(10 * time.Second)
	w.requireAssets(bidder, "gold=990 ore=1")
	w.requireWrite("listing_closed", rival, bidFormat, auction, 900)
	w.requireAssets(rival, "gold=1000")
	w.healNetwork()
}

// The leader keeps the sweep's cache, and the follower reloads.
func TestSweepOfDeferredAuctionsIsDeterministic(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	w.createDrop("regions: 'south' auction_count: 300 auction {starting_bid: 10} auction_duration_ms: 60000")
	w.requireWrite("ok", operator, switchFormat, false)
	restart := w.stopRegion(2)
	w.advanceWithEntries(2 * time.Second)
	restart()
	w.queueWrite("south:0", w.newKey(), switchFormat, true)
	for cycleCount := 0; w.runCycle(); cycleCount++ {
		if w.requireReload(); cycleCount > 100 {
			t.Fatalf("the sweep has not ended after cycle_count=%d", cycleCount)
		}
	}
	w.healNetwork()
}

// Regions other than the operator's stop at random. No auction closes before it has had its duration with trading on,
// and each closes once trading has stayed on for that duration.
func TestRandomDowntimeLeavesAuctionsOfPlayersTheirDuration(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		const duration = time.Minute
		for seed := range getSeedCount() {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				random, w := rand.New(rand.NewPCG(seed, 7)), newWorldAt(t, seed, version)
				var ids []uint64
				for _, shard := range w.shards {
					ids = append(ids, w.listOre(w.addPlayer(shard.id, 1000), 1, "auction {starting_bid: 10}"))
				}
				var enabledDuration time.Duration
				for enabledDuration < duration {
					for _, id := range ids {
						requireEqual(t, fmt.Sprint("state after ", enabledDuration), w.getListing(id).GetState().String(), "LISTING_STATE_OPEN")
					}
					restart := w.stopRegion(topology.RegionID(1 + random.IntN(2)))
					for range 1 + random.IntN(4) {
						isEnabled := random.IntN(2) == 0
						w.requireWrite("ok", operator, switchFormat, isEnabled)
						step := time.Duration(1000+random.IntN(15000)) * time.Millisecond
						if w.advanceWithEntries(step); isEnabled {
							enabledDuration += step
						}
					}
					restart()
					w.healNetwork()
				}
				w.requireWrite("ok", operator, switchFormat, true)
				w.advanceWithEntries(duration + time.Millisecond)
				for _, id := range ids {
					requireEqual(t, "final state", w.getListing(id).GetState().String(), "LISTING_STATE_EXPIRED")
				}
				w.checkInvariants()
				w.checkDrained()
			})
		}
	})
}

// The auction closes at 60 s, and the action is at 70 s. Trading is off from outageStart to 65 s.
func TestActionAfterMissedOutageAffectsAuctionThatHadTimeLeft(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		action         string
		outageStart    time.Duration
		expectedAssets string
	}{
		{"CANCEL", 54 * time.Second, "gold=10"}, {"PAUSE", 54 * time.Second, "held:gold=10"}, {"CLOSE", 30 * time.Second, "held:gold=10"},
		{"CANCEL", 56 * time.Second, "sword=1"}, {"PAUSE", 56 * time.Second, "sword=1"}, {"CANCEL", 61 * time.Second, "sword=1"},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			w := newVersion3World(t)
			id, auction, bidder := w.createSouthAuction(operator)
			restart := w.stopRegion(2)
			w.advanceWithEntries(test.outageStart)
			w.requireWrite("ok", operator, switchFormat, false)
			w.advanceWithEntries(65*time.Second - test.outageStart)
			w.requireWrite("ok", operator, switchFormat, true)
			w.advanceWithEntries(5 * time.Second)
			w.requireWrite("ok", operator, controlDropFormat, id, test.action)
			w.advanceWithEntries(10 * time.Second)
			restart()
			w.healNetwork()
			w.requireReload()
			if w.requireAssets(bidder, test.expectedAssets); test.action == "PAUSE" && test.expectedAssets != "sword=1" {
				w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
				requireEqual(t, "remaining time", hlc.Timestamp(w.getListing(auction).GetClosesAt()).Sub(w.now).Truncate(time.Millisecond), time.Second)
			}
		})
	}
}

// The south hears of the pause, which starts after its deadlines, before it hears of the earlier outage.
func TestMissedPauseAfterMissedOutageIsAdded(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		drawID, control, requireClosingTime := w.createTimedDrops(operator)
		restart := w.stopRegion(2)
		w.requireWrite("ok", operator, switchFormat, false)
		w.advanceWithEntries(70 * time.Second)
		w.requireWrite("ok", operator, switchFormat, true)
		control("PAUSE")
		w.advanceWithEntries(80 * time.Second)
		control("RESUME")
		restart()
		w.healNetwork()
		requireClosingTime(150 * time.Second)
		players := w.enterDraw(drawID, southShard, 2)
		w.advanceWithEntries(time.Minute + time.Millisecond)
		w.checkDraw(drawID, players)
	})
}

func TestDrawOfOneRegionWaitsForMissedOutage(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id := w.requireWrite("ok", "south:0", createDropFormat, "regions: 'south' stock_count: 1 "+drawTerms).Reference
	player, restart := w.addPlayer(southShard, 100), w.stopRegion(2)
	w.requireWrite("ok", operator, switchFormat, false)
	w.advanceWithEntries(time.Minute)
	w.requireWrite("ok", operator, switchFormat, true)
	restart()
	w.requireKeyedWrite("unavailable", player, "entry", enterDrawFormat, id)
	w.healNetwork()
	w.requireKeyedWrite("ok", player, "entry", enterDrawFormat, id)
	w.advanceWithEntries(11 * time.Second)
	w.checkDraw(id, []string{player})
}

// Both pauses reach the south in one definition, from the east or the west.
func TestMissedPausesAroundMissedOutageAreAddedExactly(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, actors := range [][]string{{operator, "west:0"}, {"west:0", operator}} {
			w := newCheckedWorldAt(t, version)
			id, auction, _ := w.createSouthAuction(operator)
			closesAt, restart := w.now.Add(time.Minute), w.stopRegion(2)
			w.requireWrite("ok", actors[0], controlDropFormat, id, "PAUSE")
			w.advanceWithEntries(time.Second)
			w.requireWrite("ok", actors[1], controlDropFormat, id, "RESUME")
			w.requireWrite("ok", operator, switchFormat, false)
			w.advanceWithEntries(12 * time.Second)
			w.requireWrite("ok", operator, switchFormat, true)
			w.requireWrite("ok", actors[1], controlDropFormat, id, "PAUSE")
			w.advanceWithEntries(12 * time.Second)
			w.requireWrite("ok", actors[0], controlDropFormat, id, "RESUME")
			restart()
			w.healNetwork()
			w.requireReload()
			requireEqual(t, "extension", hlc.Timestamp(w.getListing(auction).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), 25*time.Second)
		}
	})
}

// The west has missed "trading on", and answers the south before the east does.
func TestRegionThatMissedTradingOnExtendsNoAuction(t *testing.T) {
	t.Parallel()
	for _, isOffDuringDowntime := range []bool{false, true} {
		t.Run(fmt.Sprint("is_off_during_downtime=", isOffDuringDowntime), func(t *testing.T) {
			w := newVersion3World(t)
			auction, _ := w.createSouthPlayerAuction()
			_, dropAuction, _ := w.createSouthAuction(operator)
			closesAt, restart := w.now.Add(time.Minute), func() {}
			if isOffDuringDowntime {
				restart = w.stopRegion(2)
			}
			w.requireWrite("ok", operator, switchFormat, false)
			w.isolateRegion(1, true)
			w.advanceWithEntries(2 * time.Second)
			if w.requireWrite("ok", operator, switchFormat, true); !isOffDuringDowntime {
				restart = w.stopRegion(2)
			}
			w.advanceWithEntries(30 * time.Second)
			restart()
			w.restoreLinks()
			w.isolateRegion(0, true)
			w.runUntilIdle()
			w.advanceWithEntries(time.Second)
			w.healNetwork()
			for _, id := range []uint64{auction, dropAuction} {
				expected := 2 * time.Second
				if isOffDuringDowntime {
					expected = 3 * time.Second // The west relays "off" a second before "on" arrives.
				}
				requireEqual(t, "extension", hlc.Timestamp(w.getListing(id).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), expected)
			}
		})
	}
}

// The west was down too, and hears of the outage only after the auction's close.
func TestRegionThatHeardOfOutageLateShortensNoAuction(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	auction, _ := w.createSouthPlayerAuction()
	closesAt, restart := w.now.Add(time.Minute), w.stopRegion(2)
	w.isolateRegion(1, true)
	w.advanceWithEntries(50 * time.Second)
	w.requireWrite("ok", operator, switchFormat, false)
	w.advanceWithEntries(11 * time.Second)
	w.restoreLinks()
	w.isolateRegion(2, true)
	w.advanceWithEntries(18 * time.Second)
	restart()
	w.restoreLinks()
	w.isolateRegion(0, true)
	w.runUntilIdle()
	w.healNetwork()
	w.requireWrite("ok", operator, switchFormat, true)
	requireEqual(t, "extension", hlc.Timestamp(w.getListing(auction).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), 29*time.Second)
}

// Trading is off for 10 s, before the auction's creation or during the downtime.
func TestFastClocksOfAnotherRegionMoveNoDeadline(t *testing.T) {
	t.Parallel()
	for _, expected := range []time.Duration{0, 10 * time.Second} {
		w := newVersion3World(t)
		w.eastClockOffset = 40 * time.Second
		switchOff := func(duration time.Duration) {
			w.requireWrite("ok", operator, switchFormat, false)
			w.advanceWithEntries(duration)
			w.requireWrite("ok", operator, switchFormat, true)
			w.advanceWithEntries(time.Second)
		}
		switchOff(10*time.Second - expected)
		auction, _ := w.createSouthPlayerAuction()
		closesAt, restart := w.now.Add(time.Minute), w.stopRegion(2)
		w.advanceWithEntries(25 * time.Second)
		switchOff(expected)
		w.advanceWithEntries(10 * time.Second)
		restart()
		w.healNetwork()
		requireEqual(t, "extension", hlc.Timestamp(w.getListing(auction).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), expected)
	}
}

// The south restarts behind a cut that outlasts its request. The west, which has missed any "trading on", then answers first.
func TestResponsesAfterTimeoutAddOnlyTheOutage(t *testing.T) {
	t.Parallel()
	for _, isOver := range []bool{true, false} {
		t.Run(fmt.Sprint("is_over=", isOver), func(t *testing.T) {
			w := newVersion3World(t)
			auction, _ := w.createSouthPlayerAuction()
			_, dropAuction, _ := w.createSouthAuction(operator)
			closesAt, restart, expected := w.now.Add(time.Minute), w.stopRegion(2), 30*time.Second
			w.requireWrite("ok", operator, switchFormat, false)
			w.isolateRegion(1, true)
			if w.advanceWithEntries(2 * time.Second); isOver {
				w.requireWrite("ok", operator, switchFormat, true)
				expected = 2 * time.Second
			}
			w.advanceWithEntries(28 * time.Second)
			restart()
			w.advanceWithEntries(11 * time.Second)
			w.restoreLinks()
			w.isolateRegion(0, true)
			w.runUntilIdle()
			w.requireReload()
			w.healNetwork()
			w.requireWrite("ok", operator, switchFormat, true)
			for _, id := range []uint64{auction, dropAuction} {
				requireEqual(t, "extension", hlc.Timestamp(w.getListing(id).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), expected)
			}
		})
	}
}

// The south applies the east's "on" before the upgrade, and the west's earlier "off" after it.
func TestSwitchSupersededBeforeUpgradeExtendsNoAuction(t *testing.T) {
	t.Parallel()
	w := newUncheckedVersion3World(t, 1)
	w.setVersion(format.Version2)
	w.isolateRegion(1, true)
	w.requireWrite("ok", "west:0", switchFormat, false)
	w.advanceWithEntries(time.Second)
	w.requireWrite("ok", operator, switchFormat, true)
	w.setVersion(format.Version3)
	auction, _ := w.createSouthPlayerAuction()
	closesAt := w.getListing(auction).GetClosesAt()
	w.advanceWithEntries(time.Second)
	restart := w.stopRegion(2)
	w.advanceWithEntries(20 * time.Second)
	restart()
	w.restoreLinks()
	w.isolateRegion(0, true)
	w.advanceWithEntries(11 * time.Second)
	requireEqual(t, "closes_at", w.getListing(auction).GetClosesAt(), closesAt)
}

// checkExtension returns an error unless auction closes expected after closesAt.
func (w *world) checkExtension(auction uint64, closesAt hlc.Timestamp, expected time.Duration) error {
	if actual := hlc.Timestamp(w.getListing(auction).GetClosesAt()).Sub(closesAt).Round(time.Millisecond); actual != expected {
		return fmt.Errorf("extension=%v, expected %v", actual, expected)
	}
	return nil
}

// missEndOfOutage has trading off for 2 s of the south's 30 s of downtime. The west then relays "off", and the east's "on" is cut off for 11 s.
func (w *world) missEndOfOutage() (auction uint64, closesAt hlc.Timestamp) {
	auction, _ = w.createSouthPlayerAuction()
	closesAt, restart := w.now.Add(time.Minute), w.stopRegion(2)
	w.requireWrite("ok", operator, switchFormat, false)
	w.isolateRegion(1, true)
	w.advanceWithEntries(2 * time.Second)
	w.requireWrite("ok", operator, switchFormat, true)
	w.advanceWithEntries(28 * time.Second)
	restart()
	w.restoreLinks()
	w.isolateRegion(0, true)
	w.runUntilIdle()
	w.advanceWithEntries(11 * time.Second)
	return auction, closesAt
}

func TestOutageWhoseEndArrivesAfterTimeoutAddsOnlyBlockedTime(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	auction, closesAt := w.missEndOfOutage()
	w.healNetwork()
	requireNoError(t, w.checkExtension(auction, closesAt, 13*time.Second))
}
