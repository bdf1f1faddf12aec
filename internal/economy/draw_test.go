package economy_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	drawTerms       = "mode: DROP_MODE_DRAW entry_duration_ms: 10000"
	enterDrawFormat = "enter_draw {drop_id: %d}"
	switchFormat    = "set_switch {feature: FEATURE_TRADING enabled: %t}"
)

func (w *world) listDrawEntries(id uint64, pageSize int) (entries []*sunreachv1.DrawEntry) {
	w.t.Helper()
	for token := ""; ; {
		response := w.sendQuery("list_draw_entries {drop_id: %d page_size: %d page_token: %q}", id, pageSize, token)
		requireEqual(w.t, "error of list_draw_entries", response.GetError().GetMessage(), "")
		entries = append(entries, response.GetDrawEntryPage().GetEntries()...)
		if token = response.GetDrawEntryPage().GetNextPageToken(); token == "" {
			return entries
		}
	}
}

// enterDraw enters count new players of a shard, who have 100 gold each.
func (w *world) enterDraw(id uint64, shard topology.ShardID, count int) (players []string) {
	for range count {
		players = append(players, w.addPlayer(shard, 100))
		w.requireWrite("ok", players[len(players)-1], enterDrawFormat, id)
	}
	return players
}

// checkDraw verifies a decided draw among exactly players, and that each has a copy or a refund.
func (w *world) checkDraw(id uint64, players []string) {
	w.t.Helper()
	drop, entries, serials := w.getDrop(id), w.listDrawEntries(id, 7), map[string]uint64{}
	requireNoError(w.t, client.VerifyDraw(drop, entries))
	requireEqual(w.t, "entry count", len(entries), len(players))
	requireEqual(w.t, "sold count", int(drop.GetSoldCount()), min(len(players), int(drop.GetTerms().GetStockCount())))
	for _, entry := range entries {
		serials[entry.GetPlayer()] = entry.GetSerial()
	}
	for _, player := range players {
		requireEqual(w.t, "escrow entries", len(w.getPlayer(player).GetEscrow()), 0)
		serial, isListed := serials[player]
		if requireEqual(w.t, player+" is listed", isListed, true); serial == 0 {
			w.requireAssets(player, "gold=100")
		} else {
			w.requireAssets(player, "sword=1")
			requireEqual(w.t, "serial", w.getPlayer(player).GetAvailable()[0].GetSerial(), serial)
		}
	}
}

func TestDrawHoldsOneFundedEntryPerPlayerUntilItsClose(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, firstComeID := w.createDrop("stock_count: 5 player_limit: 3 "+drawTerms), w.createDrop("stock_count: 1")
	players := append(w.enterDraw(id, 1, 150), w.enterDraw(id, topology.NewShardID(2, 0), 3)...)
	w.requireAssets(players[0], "held:gold=100")
	escrow := w.getPlayer(players[0]).GetEscrow()[0]
	requireEqual(t, "escrow", fmt.Sprint(escrow.GetLocation(), escrow.GetObjectId(), formatAmounts("", escrow.GetAmounts())), fmt.Sprint("draw", id, []string{"gold=100"}))
	w.requireWrite("player_limit", players[0], enterDrawFormat, id)
	w.requireWrite("wrong_drop_mode", players[0], buyDropFormat, id)
	w.requireWrite("wrong_drop_mode", players[0], enterDrawFormat, firstComeID)
	w.requireWrite("insufficient_funds", w.addPlayer(0, 99), enterDrawFormat, id)
	w.advanceTime(10*time.Second - time.Microsecond)
	w.restartLeaders()
	w.checkInvariants()
	players = append(players, w.enterDraw(id, 0, 1)...)
	requireEqual(t, "seed before the close", len(w.getDrop(id).GetDraw().GetSeed()), 0)
	requireEqual(t, "error before the close", w.sendQuery("list_draw_entries {drop_id: %d}", id).GetError().GetCode(), "draw_not_decided")

	w.advanceTime(time.Microsecond)
	w.requireWrite("drop_closed", w.addPlayer(0, 100), enterDrawFormat, id)
	requireEqual(t, "state while the refunds are paced", w.getDrop(id).GetState(), "drawing")
	w.restartLeaders()
	w.checkInvariants()
	w.advanceTime(10 * time.Millisecond)
	requireEqual(t, "state", w.getDrop(id).GetState(), "sold_out")
	w.checkDraw(id, players)

	w.advanceTime(29 * 24 * time.Hour)
	w.checkDraw(id, players)
	w.advanceTime(25 * time.Hour)
	w.restartLeaders()
	requireEqual(t, "error after the retention", w.sendQuery("list_draw_entries {drop_id: %d}", id).GetError().GetCode(), "cursor_expired")
}

func TestRetryOfADrawKeepsItsFirstSeed(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	var hashes []string
	for attempt := range byte(2) {
		request, _ := w.translateWrite(operator, "draw", fmt.Sprintf(createDropFormat, "stock_count: 1 "+drawTerms))
		request.DrawSeed[0] = 30 + attempt
		w.queueCommand(request)
		w.runUntilIdle()
		w.requireCode(request.Key, "ok")
		hashes = append(hashes, string(w.getDrop(w.results[request.Key].Reference).GetDraw().GetSeedHash()))
	}
	requireEqual(t, "seed_hash", hashes[1], hashes[0])
}

func TestCutDelaysADrawAndKeepsItsEntries(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 3 " + drawTerms)
	w.isolateRegion(2, true)
	players := append(w.enterDraw(id, 0, 1), w.enterDraw(id, topology.NewShardID(2, 0), 9)...)
	w.advanceTime(time.Hour)
	drop := w.getDrop(id)
	requireEqual(t, "view during the cut", fmt.Sprint(drop.GetState(), drop.GetDraw().GetAwaitedRegions(), len(drop.GetDraw().GetSeed())), "drawing[south] 0")
	w.restartLeaders()
	w.healNetwork()
	w.checkDraw(id, players)
}

// The creator cancels between the close and the last report.
func TestLateReportDoesNotDecideACancelledDraw(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 1 " + drawTerms)
	players := append(w.enterDraw(id, 0, 1), w.enterDraw(id, topology.NewShardID(2, 0), 1)...)
	w.isolateRegion(2, true)
	w.advanceTime(time.Minute)
	w.requireWrite("ok", operator, controlDropFormat, id, "CANCEL")
	w.restartLeaders()
	w.healNetwork()
	requireEqual(t, "sold count", w.getDrop(id).GetSoldCount(), 0)
	for _, player := range players {
		w.requireAssets(player, "gold=100")
	}
}

func TestClosedDrawIsDrawnAtOnceAndSettledInSteps(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.hasFollowers = false
	id := w.createDrop("stock_count: 1 " + drawTerms)
	players := w.enterDraw(id, w.layout.GetShardMap().GetObjectShard(id), 600)
	w.requireWrite("ok", operator, controlDropFormat, id, "CLOSE")
	requireEqual(t, "closes_at", w.getDrop(id).GetDraw().GetClosesAt(), int64(w.now))
	requireEqual(t, "demand", w.sendQuery("list_drop_winners {drop_id: %d}", id).GetDropWinnerPage().GetDemand()[0].GetRequestCount(), 600)
	for range 100 {
		w.advanceTime(100 * time.Microsecond)
	}
	heldCount := 0
	for _, player := range players {
		heldCount += len(w.getPlayer(player).GetHeld())
	}
	requireEqual(t, "entries that wait after 10 ms at 40,000 a second, in steps of 64", heldCount, 600-7*64)
	w.advanceTime(10 * time.Millisecond)
	w.checkDraw(id, players)
}

func TestPauseInOneRegionHoldsUpADraw(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 1 " + drawTerms)
	w.isolateRegion(2, true)
	w.requireWrite("ok", "south:0", controlDropFormat, id, "PAUSE")
	w.advanceTime(time.Minute)
	w.healNetwork()
	requireEqual(t, "state", w.getDrop(id).GetState(), "paused")
	w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
	players := w.enterDraw(id, topology.NewShardID(2, 0), 2)
	w.advanceTime(10 * time.Second)
	w.checkDraw(id, players)
}

// The south cancels after it has reported, while the creator is deciding, or before, so that the creator never can.
func TestCancellationOfADrawIsAllOrNothing(t *testing.T) {
	t.Parallel()
	for _, isAfterReport := range []bool{false, true} {
		w := newCheckedWorld(t)
		id := w.createDrop("stock_count: 2 " + drawTerms)
		players := append(w.enterDraw(id, 0, 3), w.enterDraw(id, topology.NewShardID(2, 0), 3)...)
		w.getDelay = func(_, destination topology.ShardID) time.Duration {
			return time.Duration(destination.Region()/2) * time.Second
		}
		if isAfterReport {
			w.advanceWithEntries(10 * time.Second)
			w.advanceTime(time.Second) // The south gets the seed, and reports its tickets.
		}
		w.isolateRegion(2, true)
		w.requireWrite("ok", "south:0", controlDropFormat, id, "CANCEL")
		w.advanceTime(time.Minute)
		w.getDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
		w.healNetwork()
		if requireEqual(t, "has winners", w.getDrop(id).GetSoldCount() > 0, isAfterReport); isAfterReport {
			w.checkDraw(id, players)
			continue
		}
		for _, player := range players {
			w.requireAssets(player, "gold=100")
		}
	}
}

func TestBlockedTimeIsAddedToADraw(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	opensAt := w.now.Add(time.Hour)
	id := w.createDrop(fmt.Sprintf("stock_count: 1 opens_at: %d %s", opensAt, drawTerms))
	block := func(duration time.Duration, pauses, stopsTrading bool) {
		for _, isBlocked := range []bool{true, false} {
			if pauses {
				w.requireWrite("ok", operator, controlDropFormat, id, map[bool]string{true: "PAUSE", false: "RESUME"}[isBlocked])
			}
			if stopsTrading {
				w.requireWrite("ok", operator, switchFormat, !isBlocked)
			}
			if w.restartLeaders(); isBlocked {
				w.advanceTime(duration)
			}
		}
	}
	block(time.Minute, false, true)
	w.advanceTime(opensAt.Sub(w.now))
	w.advanceTime(time.Second)
	block(time.Minute, true, false)
	block(time.Minute, false, true)
	block(time.Minute, true, true)
	w.advanceTime(9*time.Second - time.Millisecond)
	players := w.enterDraw(id, 1, 2)
	w.advanceTime(time.Millisecond)
	w.requireWrite("drop_closed", w.addPlayer(1, 100), enterDrawFormat, id)
	w.advanceTime(time.Second)
	requireEqual(t, "closes_at", w.getDrop(id).GetDraw().GetClosesAt(), int64(opensAt.Add(3*time.Minute+10*time.Second)))
	w.checkDraw(id, players)
}

// TestRandomDrawsSellToTheLowestTickets overlaps entries and the close with cuts, reordering, restarts and any region's actions.
func TestRandomDrawsSellToTheLowestTickets(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 3)), newWorld(t, fiveRegionLayout, seed)
			var players []string
			for range 40 {
				players = append(players, w.addPlayer(choose(random, w.shards...).id, 100))
			}
			chooseOperator := func() string { return choose(random, w.layout...).Name + ":0" }
			terms := fmt.Sprintf("stock_count: %d mode: DROP_MODE_DRAW entry_duration_ms: 1500 %s", choose(random, 1, 5, 30), choose(random, "", "", "regions: ['west', 'asia']"))
			id := w.requireWrite("ok", chooseOperator(), createDropFormat, terms).Reference
			w.getDelay = func(_, _ topology.ShardID) time.Duration { return time.Duration(random.IntN(200)) * time.Millisecond }
			entrants, version, mayControl := map[command.KeyID]string{}, uint64(0), random.IntN(2) == 0
			for step := range 400 {
				switch fault := random.IntN(60); {
				case step == 100:
					w.restoreLinks()
				case step == 150:
					w.queueWrite(chooseOperator(), w.newKey(), controlDropFormat, id, "RESUME")
				case step > 100:
				case fault < 3:
					w.isolateRegion(topology.RegionID(random.IntN(len(w.layout))), random.IntN(2) == 0)
				case fault < 7:
					w.restoreLinks()
				case fault < 9:
					w.restartLeaders()
					w.checkInvariants()
				case fault < 12 && mayControl && step > 25:
					w.queueWrite(chooseOperator(), w.newKey(), controlDropFormat, id, choose(random, "PAUSE", "RESUME", "CLOSE", "CANCEL"))
				default:
					player := choose(random, players...)
					entrants[w.queueWrite(player, w.newKey(), enterDrawFormat, id)] = player
				}
				w.now = w.now.Add(time.Duration(random.IntN(60)) * time.Millisecond)
				if w.runCycle(); random.IntN(6) == 0 {
					clear(w.sent)
				}
				requireEqual(t, "version does not decrease", w.getDrop(id).GetVersion() >= version, true)
				version = w.getDrop(id).GetVersion()
			}
			w.checkInvariants()
			w.checkDrained()
			var accepted []string
			for key, player := range entrants {
				if w.results[key].Code == command.CodeOK {
					accepted = append(accepted, player)
					isIncluded := !strings.Contains(terms, "regions") || strings.HasPrefix(player, "west") || strings.HasPrefix(player, "asia")
					requireEqual(t, "the region of "+player+" takes part", isIncluded, true)
				}
			}
			if drop := w.getDrop(id); drop.GetState() != "cancelled" || len(drop.GetDraw().GetSeed()) > 0 {
				w.checkDraw(id, accepted)
				return
			}
			for _, player := range players {
				w.requireAssets(player, "gold=100")
			}
		})
	}
}
