package drop_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestDrawHoldsOneFundedEntryPerPlayerUntilItsClose(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, firstComeID := w.CreateDrop("stock_count: 5 player_limit: 3 "+economytest.DrawTerms), w.CreateDrop("stock_count: 1")
	players := append(w.EnterDraw(id, 1, 150), w.EnterDraw(id, topology.NewShardID(2, 0), 3)...)
	w.RequireAssets(players[0], "held:gold=100")
	escrow := w.GetPlayer(players[0]).GetEscrow()[0]
	economytest.RequireEqual(t, "escrow", fmt.Sprint(escrow.GetLocation(), escrow.GetObjectId(), economytest.FormatAmounts("", escrow.GetAmounts())), fmt.Sprint("draw", id, []string{"gold=100"}))
	w.RequireWrite("player_limit", players[0], economytest.EnterDrawFormat, id)
	w.RequireWrite("wrong_drop_mode", players[0], economytest.BuyDropFormat, id)
	w.RequireWrite("wrong_drop_mode", players[0], economytest.EnterDrawFormat, firstComeID)
	w.RequireWrite("insufficient_funds", w.AddPlayer(0, 99), economytest.EnterDrawFormat, id)
	w.AdvanceTime(10*time.Second - time.Microsecond)
	w.RestartLeaders()
	w.CheckInvariants()
	players = append(players, w.EnterDraw(id, 0, 1)...)
	economytest.RequireEqual(t, "seed before the close", len(w.GetDrop(id).GetDraw().GetSeed()), 0)
	economytest.RequireEqual(t, "error before the close", w.SendQuery("list_draw_entries {drop_id: %d}", id).GetError().GetCode(), "draw_not_decided")

	w.AdvanceTime(time.Microsecond)
	w.RequireWrite("drop_closed", w.AddPlayer(0, 100), economytest.EnterDrawFormat, id)
	economytest.RequireEqual(t, "state while the refunds are paced", w.GetDrop(id).GetState(), "drawing")
	w.RestartLeaders()
	w.CheckInvariants()
	w.AdvanceTime(10 * time.Millisecond)
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "sold_out")
	w.CheckDraw(id, players)

	w.AdvanceTime(29 * 24 * time.Hour)
	w.CheckDraw(id, players)
	w.AdvanceTime(25 * time.Hour)
	w.RestartLeaders()
	economytest.RequireEqual(t, "error after the retention", w.SendQuery("list_draw_entries {drop_id: %d}", id).GetError().GetCode(), "cursor_expired")
}

func TestRetryOfADrawKeepsItsFirstSeed(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	var hashes []string
	for attempt := range byte(2) {
		request, _ := w.TranslateWrite(economytest.Operator, "draw", fmt.Sprintf(economytest.CreateDropFormat, "stock_count: 1 "+economytest.DrawTerms))
		request.DrawSeed[0] = 30 + attempt
		w.QueueCommand(request)
		w.RunUntilIdle()
		w.RequireCode(request.Key, "ok")
		hashes = append(hashes, string(w.GetDrop(w.Results[request.Key].Reference).GetDraw().GetSeedHash()))
	}
	economytest.RequireEqual(t, "seed_hash", hashes[1], hashes[0])
}

func TestCutDelaysADrawAndKeepsItsEntries(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 3 " + economytest.DrawTerms)
	w.IsolateRegion(2, true)
	players := append(w.EnterDraw(id, 0, 1), w.EnterDraw(id, topology.NewShardID(2, 0), 9)...)
	w.AdvanceTime(time.Hour)
	drop := w.GetDrop(id)
	economytest.RequireEqual(t, "view during the cut", fmt.Sprint(drop.GetState(), drop.GetDraw().GetAwaitedRegions(), len(drop.GetDraw().GetSeed())), "drawing[south] 0")
	w.RestartLeaders()
	w.HealNetwork()
	w.CheckDraw(id, players)
}

// The creator cancels between the close and the last report.
func TestLateReportDoesNotDecideACancelledDraw(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 1 " + economytest.DrawTerms)
	players := append(w.EnterDraw(id, 0, 1), w.EnterDraw(id, topology.NewShardID(2, 0), 1)...)
	w.IsolateRegion(2, true)
	w.AdvanceTime(time.Minute)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CANCEL")
	w.RestartLeaders()
	w.HealNetwork()
	economytest.RequireEqual(t, "sold count", w.GetDrop(id).GetSoldCount(), 0)
	for _, player := range players {
		w.RequireAssets(player, "gold=100")
	}
}

func TestClosedDrawIsDrawnAtOnceAndSettledInSteps(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.HasFollowers = false
	id := w.CreateDrop("stock_count: 1 " + economytest.DrawTerms)
	players := w.EnterDraw(id, w.Layout.GetShardMap().GetObjectShard(id), 600)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CLOSE")
	economytest.RequireEqual(t, "closes_at", w.GetDrop(id).GetDraw().GetClosesAt(), int64(w.Now))
	economytest.RequireEqual(t, "demand", w.SendQuery("list_drop_winners {drop_id: %d}", id).GetDropWinnerPage().GetDemand()[0].GetRequestCount(), 600)
	for range 100 {
		w.AdvanceTime(100 * time.Microsecond)
	}
	heldCount := 0
	for _, player := range players {
		heldCount += len(w.GetPlayer(player).GetHeld())
	}
	economytest.RequireEqual(t, "entries that wait after 10 ms at 40,000 a second, in steps of 64", heldCount, 600-7*64)
	w.AdvanceTime(10 * time.Millisecond)
	w.CheckDraw(id, players)
}

func TestPauseInOneRegionHoldsUpADraw(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 1 " + economytest.DrawTerms)
	w.IsolateRegion(2, true)
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceTime(time.Minute)
	w.HealNetwork()
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "paused")
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
	players := w.EnterDraw(id, topology.NewShardID(2, 0), 2)
	w.AdvanceTime(10 * time.Second)
	w.CheckDraw(id, players)
}

// The south cancels after it has reported, while the creator is deciding, or before, so that the creator never can.
func TestCancellationOfADrawIsAllOrNothing(t *testing.T) {
	t.Parallel()
	for _, isAfterReport := range []bool{false, true} {
		w := economytest.NewCheckedWorld(t)
		id := w.CreateDrop("stock_count: 2 " + economytest.DrawTerms)
		players := append(w.EnterDraw(id, 0, 3), w.EnterDraw(id, topology.NewShardID(2, 0), 3)...)
		w.GetDelay = func(_, destination topology.ShardID) time.Duration {
			return time.Duration(destination.Region()/2) * time.Second
		}
		if isAfterReport {
			w.AdvanceWithEntries(10 * time.Second)
			w.AdvanceTime(time.Second) // The south gets the seed, and reports its tickets.
		}
		w.IsolateRegion(2, true)
		w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "CANCEL")
		w.AdvanceTime(time.Minute)
		w.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
		w.HealNetwork()
		if economytest.RequireEqual(t, "has winners", w.GetDrop(id).GetSoldCount() > 0, isAfterReport); isAfterReport {
			w.CheckDraw(id, players)
			continue
		}
		for _, player := range players {
			w.RequireAssets(player, "gold=100")
		}
	}
}

func TestBlockedTimeIsAddedToADraw(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	opensAt := w.Now.Add(time.Hour)
	id := w.CreateDrop(fmt.Sprintf("stock_count: 1 opens_at: %d %s", opensAt, economytest.DrawTerms))
	block := func(duration time.Duration, pauses, stopsTrading bool) {
		for _, isBlocked := range []bool{true, false} {
			if pauses {
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, map[bool]string{true: "PAUSE", false: "RESUME"}[isBlocked])
			}
			if stopsTrading {
				w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, !isBlocked)
			}
			if w.RestartLeaders(); isBlocked {
				w.AdvanceTime(duration)
			}
		}
	}
	block(time.Minute, false, true)
	w.AdvanceTime(opensAt.Sub(w.Now))
	w.AdvanceTime(time.Second)
	block(time.Minute, true, false)
	block(time.Minute, false, true)
	block(time.Minute, true, true)
	w.AdvanceTime(9*time.Second - time.Millisecond)
	players := w.EnterDraw(id, 1, 2)
	w.AdvanceTime(time.Millisecond)
	w.RequireWrite("drop_closed", w.AddPlayer(1, 100), economytest.EnterDrawFormat, id)
	w.AdvanceTime(time.Second)
	economytest.RequireEqual(t, "closes_at", w.GetDrop(id).GetDraw().GetClosesAt(), int64(opensAt.Add(3*time.Minute+10*time.Second)))
	w.CheckDraw(id, players)
}

// TestRandomDrawsSellToTheLowestTickets overlaps entries and the close with cuts, reordering, restarts and any region's actions.
func TestRandomDrawsSellToTheLowestTickets(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 3)), economytest.NewWorld(t, economytest.FiveRegionLayout, seed)
			var players []string
			for range 40 {
				players = append(players, w.AddPlayer(economytest.ChooseValue(random, w.Shards...).ID, 100))
			}
			chooseOperator := func() string { return economytest.ChooseValue(random, w.Layout...).Name + ":0" }
			terms := fmt.Sprintf("stock_count: %d mode: DROP_MODE_DRAW entry_duration_ms: 1500 %s", economytest.ChooseValue(random, 1, 5, 30), economytest.ChooseValue(random, "", "", "regions: ['west', 'asia']"))
			id := w.RequireWrite("ok", chooseOperator(), economytest.CreateDropFormat, terms).Reference
			w.GetDelay = func(_, _ topology.ShardID) time.Duration { return time.Duration(random.IntN(200)) * time.Millisecond }
			entrants, version, mayControl := map[command.KeyID]string{}, uint64(0), random.IntN(2) == 0
			for step := range 400 {
				switch fault := random.IntN(60); {
				case step == 100:
					w.RestoreLinks()
				case step == 150:
					w.QueueWrite(chooseOperator(), w.NewKey(), economytest.ControlDropFormat, id, "RESUME")
				case step > 100:
				case fault < 3:
					w.IsolateRegion(topology.RegionID(random.IntN(len(w.Layout))), random.IntN(2) == 0)
				case fault < 7:
					w.RestoreLinks()
				case fault < 9:
					w.RestartLeaders()
					w.CheckInvariants()
				case fault < 12 && mayControl && step > 25:
					w.QueueWrite(chooseOperator(), w.NewKey(), economytest.ControlDropFormat, id, economytest.ChooseValue(random, "PAUSE", "RESUME", "CLOSE", "CANCEL"))
				default:
					player := economytest.ChooseValue(random, players...)
					entrants[w.QueueWrite(player, w.NewKey(), economytest.EnterDrawFormat, id)] = player
				}
				w.Now = w.Now.Add(time.Duration(random.IntN(60)) * time.Millisecond)
				if w.RunCycle(); random.IntN(6) == 0 {
					clear(w.Sent)
				}
				economytest.RequireEqual(t, "version does not decrease", w.GetDrop(id).GetVersion() >= version, true)
				version = w.GetDrop(id).GetVersion()
			}
			w.CheckInvariants()
			w.CheckDrained()
			var accepted []string
			for key, player := range entrants {
				if w.Results[key].Code == command.CodeOK {
					accepted = append(accepted, player)
					isIncluded := !strings.Contains(terms, "regions") || strings.HasPrefix(player, "west") || strings.HasPrefix(player, "asia")
					economytest.RequireEqual(t, "the region of "+player+" takes part", isIncluded, true)
				}
			}
			if drop := w.GetDrop(id); drop.GetState() != "cancelled" || len(drop.GetDraw().GetSeed()) > 0 {
				w.CheckDraw(id, accepted)
				return
			}
			for _, player := range players {
				w.RequireAssets(player, "gold=100")
			}
		})
	}
}
