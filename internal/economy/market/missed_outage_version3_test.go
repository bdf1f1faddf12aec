package market_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// createSouthPlayerAuction creates an auction of a minute in the south that has a bid of 10.
func createSouthPlayerAuction(w *economytest.World) (auction uint64, bidder string) {
	auction, bidder = w.ListOre(w.AddPlayer(economytest.SouthShard, 1000), 1, "auction {starting_bid: 10}"), w.AddPlayer(economytest.SouthShard, 1000)
	w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 10)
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
			w := economytest.NewVersion3World(t)
			auction, _ := createSouthPlayerAuction(w)
			_, dropAuction, _ := w.CreateSouthAuction(economytest.Operator)
			closesAt, restart := w.Now.Add(time.Minute), w.StopRegion(2)
			w.AdvanceWithEntries(50 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			extension := 40 * time.Second
			if w.AdvanceWithEntries(extension); test.isOver {
				w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			} else {
				extension = 70*time.Second + test.reconnectDelay + time.Minute
			}
			w.AdvanceWithEntries(30 * time.Second)
			restart()
			w.AdvanceWithEntries(test.reconnectDelay)
			w.HealNetwork()
			if w.RequireReload(); !test.isOver {
				w.AdvanceWithEntries(time.Minute)
				w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
				w.RequireWrite("ok", w.AddPlayer(economytest.WestShard, 1000), economytest.BidFormat, auction, 900)
			}
			for _, id := range []uint64{auction, dropAuction} {
				// An outage that starts and ends within one entry counts as a microsecond.
				economytest.RequireEqual(t, "extension", hlc.Timestamp(w.GetListing(id).GetClosesAt()).Sub(closesAt).Truncate(time.Millisecond), extension)
			}
			w.AdvanceWithEntries(10*time.Second + time.Millisecond)
			economytest.RequireEqual(t, "state", w.GetListing(auction).GetState().String(), "LISTING_STATE_SOLD")
		})
	}
}

func TestAuctionOfPlayerThatWasDueBeforeMissedOutageCloses(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	_, bidder := createSouthPlayerAuction(w)
	restart := w.StopRegion(2)
	w.AdvanceWithEntries(61 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceWithEntries(time.Minute)
	restart()
	w.HealNetwork()
	w.RequireAssets(bidder, "gold=990 ore=1")
}

func TestIsolatedRegionServesAndClosesAuctionsAfterDowntime(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	auction, bidder := createSouthPlayerAuction(w)
	fixedPrice, rival := w.ListOre(w.AddPlayer(economytest.SouthShard, 1000), 1, "unit_price: 10"), w.AddPlayer(economytest.SouthShard, 1000)
	restart := w.StopRegion(2)
	w.AdvanceWithEntries(time.Minute)
	restart()
	w.RequireWrite("listing_suspended", rival, economytest.BidFormat, auction, 900)
	w.RequireWrite("listing_closed", rival, economytest.BuyFormat, fixedPrice, 1, 10)
	createSouthPlayerAuction(w)
	w.AdvanceWithEntries(10 * time.Second)
	w.RequireAssets(bidder, "gold=990 ore=1")
	w.RequireWrite("listing_closed", rival, economytest.BidFormat, auction, 900)
	w.RequireAssets(rival, "gold=1000")
	w.HealNetwork()
}

// The leader keeps the sweep's cache, and the follower reloads.
func TestSweepOfDeferredAuctionsIsDeterministic(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	w.CreateDrop("regions: 'south' auction_count: 300 auction {starting_bid: 10} auction_duration_ms: 60000")
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	restart := w.StopRegion(2)
	w.AdvanceWithEntries(2 * time.Second)
	restart()
	w.QueueWrite("south:0", w.NewKey(), economytest.SwitchFormat, true)
	for cycleCount := 0; w.RunCycle(); cycleCount++ {
		if w.RequireReload(); cycleCount > 100 {
			t.Fatalf("the sweep has not ended after cycle_count=%d", cycleCount)
		}
	}
	w.HealNetwork()
}

// Regions other than the operator's stop at random. No auction closes before it has had its duration with trading on,
// and each closes once trading has stayed on for that duration.
func TestRandomDowntimeLeavesAuctionsOfPlayersTheirDuration(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		const duration = time.Minute
		for seed := range economytest.GetSeedCount() {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				random, w := rand.New(rand.NewPCG(seed, 7)), economytest.NewWorldAt(t, seed, version)
				var ids []uint64
				for _, shard := range w.Shards {
					ids = append(ids, w.ListOre(w.AddPlayer(shard.ID, 1000), 1, "auction {starting_bid: 10}"))
				}
				var enabledDuration time.Duration
				for enabledDuration < duration {
					for _, id := range ids {
						economytest.RequireEqual(t, fmt.Sprint("state after ", enabledDuration), w.GetListing(id).GetState().String(), "LISTING_STATE_OPEN")
					}
					restart := w.StopRegion(topology.RegionID(1 + random.IntN(2)))
					for range 1 + random.IntN(4) {
						isEnabled := random.IntN(2) == 0
						w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, isEnabled)
						step := time.Duration(1000+random.IntN(15000)) * time.Millisecond
						if w.AdvanceWithEntries(step); isEnabled {
							enabledDuration += step
						}
					}
					restart()
					w.HealNetwork()
				}
				w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
				w.AdvanceWithEntries(duration + time.Millisecond)
				for _, id := range ids {
					economytest.RequireEqual(t, "final state", w.GetListing(id).GetState().String(), "LISTING_STATE_EXPIRED")
				}
				w.CheckInvariants()
				w.CheckDrained()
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
			w := economytest.NewVersion3World(t)
			id, auction, bidder := w.CreateSouthAuction(economytest.Operator)
			restart := w.StopRegion(2)
			w.AdvanceWithEntries(test.outageStart)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.AdvanceWithEntries(65*time.Second - test.outageStart)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			w.AdvanceWithEntries(5 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, test.action)
			w.AdvanceWithEntries(10 * time.Second)
			restart()
			w.HealNetwork()
			w.RequireReload()
			if w.RequireAssets(bidder, test.expectedAssets); test.action == "PAUSE" && test.expectedAssets != "sword=1" {
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
				economytest.RequireEqual(t, "remaining time", hlc.Timestamp(w.GetListing(auction).GetClosesAt()).Sub(w.Now).Truncate(time.Millisecond), time.Second)
			}
		})
	}
}

// The south hears of the pause, which starts after its deadlines, before it hears of the earlier outage.
func TestMissedPauseAfterMissedOutageIsAdded(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		drawID, control, requireClosingTime := w.CreateTimedDrops(economytest.Operator)
		restart := w.StopRegion(2)
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
		w.AdvanceWithEntries(70 * time.Second)
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
		control("PAUSE")
		w.AdvanceWithEntries(80 * time.Second)
		control("RESUME")
		restart()
		w.HealNetwork()
		requireClosingTime(150 * time.Second)
		players := w.EnterDraw(drawID, economytest.SouthShard, 2)
		w.AdvanceWithEntries(time.Minute + time.Millisecond)
		w.CheckDraw(drawID, players)
	})
}

func TestDrawOfOneRegionWaitsForMissedOutage(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id := w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, "regions: 'south' stock_count: 1 "+economytest.DrawTerms).Reference
	player, restart := w.AddPlayer(economytest.SouthShard, 100), w.StopRegion(2)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceWithEntries(time.Minute)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	restart()
	w.RequireKeyedWrite("unavailable", player, "entry", economytest.EnterDrawFormat, id)
	w.HealNetwork()
	w.RequireKeyedWrite("ok", player, "entry", economytest.EnterDrawFormat, id)
	w.AdvanceWithEntries(11 * time.Second)
	w.CheckDraw(id, []string{player})
}

// Both pauses reach the south in one definition, from the east or the west.
func TestMissedPausesAroundMissedOutageAreAddedExactly(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, actors := range [][]string{{economytest.Operator, "west:0"}, {"west:0", economytest.Operator}} {
			w := economytest.NewCheckedWorldAt(t, version)
			id, auction, _ := w.CreateSouthAuction(economytest.Operator)
			closesAt, restart := w.Now.Add(time.Minute), w.StopRegion(2)
			w.RequireWrite("ok", actors[0], economytest.ControlDropFormat, id, "PAUSE")
			w.AdvanceWithEntries(time.Second)
			w.RequireWrite("ok", actors[1], economytest.ControlDropFormat, id, "RESUME")
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.AdvanceWithEntries(12 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			w.RequireWrite("ok", actors[1], economytest.ControlDropFormat, id, "PAUSE")
			w.AdvanceWithEntries(12 * time.Second)
			w.RequireWrite("ok", actors[0], economytest.ControlDropFormat, id, "RESUME")
			restart()
			w.HealNetwork()
			w.RequireReload()
			economytest.RequireEqual(t, "extension", hlc.Timestamp(w.GetListing(auction).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), 25*time.Second)
		}
	})
}

// The west has missed "trading on", and answers the south before the east does.
func TestRegionThatMissedTradingOnExtendsNoAuction(t *testing.T) {
	t.Parallel()
	for _, isOffDuringDowntime := range []bool{false, true} {
		t.Run(fmt.Sprint("is_off_during_downtime=", isOffDuringDowntime), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			auction, _ := createSouthPlayerAuction(w)
			_, dropAuction, _ := w.CreateSouthAuction(economytest.Operator)
			closesAt, restart := w.Now.Add(time.Minute), func() {}
			if isOffDuringDowntime {
				restart = w.StopRegion(2)
			}
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.IsolateRegion(1, true)
			w.AdvanceWithEntries(2 * time.Second)
			if w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true); !isOffDuringDowntime {
				restart = w.StopRegion(2)
			}
			w.AdvanceWithEntries(30 * time.Second)
			restart()
			w.RestoreLinks()
			w.IsolateRegion(0, true)
			w.RunUntilIdle()
			w.AdvanceWithEntries(time.Second)
			w.HealNetwork()
			for _, id := range []uint64{auction, dropAuction} {
				expected := 2 * time.Second
				if isOffDuringDowntime {
					expected = 3 * time.Second // The west relays "off" a second before "on" arrives.
				}
				economytest.RequireEqual(t, "extension", hlc.Timestamp(w.GetListing(id).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), expected)
			}
		})
	}
}

// The west was down too, and hears of the outage only after the auction's close.
func TestRegionThatHeardOfOutageLateShortensNoAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	auction, _ := createSouthPlayerAuction(w)
	closesAt, restart := w.Now.Add(time.Minute), w.StopRegion(2)
	w.IsolateRegion(1, true)
	w.AdvanceWithEntries(50 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceWithEntries(11 * time.Second)
	w.RestoreLinks()
	w.IsolateRegion(2, true)
	w.AdvanceWithEntries(18 * time.Second)
	restart()
	w.RestoreLinks()
	w.IsolateRegion(0, true)
	w.RunUntilIdle()
	w.HealNetwork()
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	economytest.RequireEqual(t, "extension", hlc.Timestamp(w.GetListing(auction).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), 29*time.Second)
}

// Trading is off for 10 s, before the auction's creation or during the downtime.
func TestFastClocksOfAnotherRegionMoveNoDeadline(t *testing.T) {
	t.Parallel()
	for _, expected := range []time.Duration{0, 10 * time.Second} {
		w := economytest.NewVersion3World(t)
		w.EastClockOffset = 40 * time.Second
		switchOff := func(duration time.Duration) {
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.AdvanceWithEntries(duration)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			w.AdvanceWithEntries(time.Second)
		}
		switchOff(10*time.Second - expected)
		auction, _ := createSouthPlayerAuction(w)
		closesAt, restart := w.Now.Add(time.Minute), w.StopRegion(2)
		w.AdvanceWithEntries(25 * time.Second)
		switchOff(expected)
		w.AdvanceWithEntries(10 * time.Second)
		restart()
		w.HealNetwork()
		economytest.RequireEqual(t, "extension", hlc.Timestamp(w.GetListing(auction).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), expected)
	}
}

// The south restarts behind a cut that outlasts its request. The west, which has missed any "trading on", then answers first.
func TestResponsesAfterTimeoutAddOnlyTheOutage(t *testing.T) {
	t.Parallel()
	for _, isOver := range []bool{true, false} {
		t.Run(fmt.Sprint("is_over=", isOver), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			auction, _ := createSouthPlayerAuction(w)
			_, dropAuction, _ := w.CreateSouthAuction(economytest.Operator)
			closesAt, restart, expected := w.Now.Add(time.Minute), w.StopRegion(2), 30*time.Second
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.IsolateRegion(1, true)
			if w.AdvanceWithEntries(2 * time.Second); isOver {
				w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
				expected = 2 * time.Second
			}
			w.AdvanceWithEntries(28 * time.Second)
			restart()
			w.AdvanceWithEntries(11 * time.Second)
			w.RestoreLinks()
			w.IsolateRegion(0, true)
			w.RunUntilIdle()
			w.RequireReload()
			w.HealNetwork()
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			for _, id := range []uint64{auction, dropAuction} {
				economytest.RequireEqual(t, "extension", hlc.Timestamp(w.GetListing(id).GetClosesAt()).Sub(closesAt).Round(time.Millisecond), expected)
			}
		})
	}
}

// The south applies the east's "on" before the upgrade, and the west's earlier "off" after it.
func TestSwitchSupersededBeforeUpgradeExtendsNoAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewUncheckedVersion3World(t, 1)
	w.SetVersion(format.Version2)
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", "west:0", economytest.SwitchFormat, false)
	w.AdvanceWithEntries(time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	w.SetVersion(format.Version3)
	auction, _ := createSouthPlayerAuction(w)
	closesAt := w.GetListing(auction).GetClosesAt()
	w.AdvanceWithEntries(time.Second)
	restart := w.StopRegion(2)
	w.AdvanceWithEntries(20 * time.Second)
	restart()
	w.RestoreLinks()
	w.IsolateRegion(0, true)
	w.AdvanceWithEntries(11 * time.Second)
	economytest.RequireEqual(t, "closes_at", w.GetListing(auction).GetClosesAt(), closesAt)
}

// missEndOfOutage has trading off for 2 s of the south's 30 s of downtime. The west then relays "off", and the east's "on" is cut off for 11 s.
func missEndOfOutage(w *economytest.World) (auction uint64, closesAt hlc.Timestamp) {
	auction, _ = createSouthPlayerAuction(w)
	closesAt, restart := w.Now.Add(time.Minute), w.StopRegion(2)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.IsolateRegion(1, true)
	w.AdvanceWithEntries(2 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	w.AdvanceWithEntries(28 * time.Second)
	restart()
	w.RestoreLinks()
	w.IsolateRegion(0, true)
	w.RunUntilIdle()
	w.AdvanceWithEntries(11 * time.Second)
	return auction, closesAt
}

func TestOutageWhoseEndArrivesAfterTimeoutAddsOnlyBlockedTime(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	auction, closesAt := missEndOfOutage(w)
	w.HealNetwork()
	economytest.RequireNoError(t, w.CheckExtension(auction, closesAt, 13*time.Second))
}
