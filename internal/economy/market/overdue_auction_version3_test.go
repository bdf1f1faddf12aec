package market_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// overdueWorld has two auctions and a draw in the south that close at second 60.
type overdueWorld struct {
	*economytest.World
	createdAt                                      hlc.Timestamp
	playerAuctionID, dropAuctionID, dropID, drawID uint64
}

func newOverdueWorld(t *testing.T) *overdueWorld {
	w := &overdueWorld{World: economytest.NewVersion3World(t)}
	w.createdAt = w.Now
	w.playerAuctionID, _ = createSouthPlayerAuction(w.World)
	w.dropID, w.dropAuctionID, _ = w.CreateSouthAuction(economytest.Operator)
	w.drawID = w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, "regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000").Reference
	return w
}

func (w *overdueWorld) advanceToSecond(second int) {
	w.AdvanceWithEntries(w.createdAt.Add(time.Duration(second) * time.Second).Sub(w.Now))
}

// setBlocked pauses or resumes both drops if isPause, and otherwise sets the trading switch.
func (w *overdueWorld) setBlocked(isPause, isBlocked bool) {
	if !isPause {
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, !isBlocked)
		return
	}
	for _, id := range []uint64{w.dropID, w.drawID} {
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, map[bool]string{true: "PAUSE", false: "RESUME"}[isBlocked])
	}
}

func (w *overdueWorld) requireCloseSecond(name string, closesAt int64, expectedSecond int) {
	w.T.Helper()
	economytest.RequireEqual(w.T, "closes_at of the "+name, hlc.Timestamp(closesAt).Sub(w.createdAt).Round(time.Millisecond), time.Duration(expectedSecond)*time.Second)
}

func (w *overdueWorld) requireAuctionCloses(state string, playerSecond, dropSecond int) {
	w.T.Helper()
	for id, second := range map[uint64]int{w.playerAuctionID: playerSecond, w.dropAuctionID: dropSecond} {
		listing := w.GetListing(id)
		economytest.RequireEqual(w.T, "state", listing.GetState().String(), state)
		w.requireCloseSecond(fmt.Sprint("auction of drop_id=", listing.GetDropId()), listing.GetClosesAt(), second)
	}
}

// The block lasts from 62 s to 64 s. The south either misses it, or applies it while it defers its closes.
func TestBlockAfterDeadlineDoesNotMoveClosesAt(t *testing.T) {
	t.Parallel()
	for _, isPause := range []bool{false, true} {
		for _, isMissed := range []bool{false, true} {
			t.Run(fmt.Sprintf("is_pause=%t/is_missed=%t", isPause, isMissed), func(t *testing.T) {
				w, restart := newOverdueWorld(t), func() {}
				if w.advanceToSecond(55); isMissed {
					restart = w.StopRegion(2)
				} else {
					startDeferral(w.World)
				}
				w.advanceToSecond(62)
				w.setBlocked(isPause, true)
				w.advanceToSecond(64)
				w.setBlocked(isPause, false)
				restart()
				w.RestoreLinks()
				w.IsolateRegion(1, true)
				w.advanceToSecond(65)
				w.RequireReload()
				w.requireAuctionCloses("LISTING_STATE_OPEN", 60, 60)
				w.HealNetwork()
				w.advanceToSecond(80)
				w.requireAuctionCloses("LISTING_STATE_SOLD", 60, 60)
				w.requireCloseSecond("draw", w.GetDrop(w.drawID).GetDraw().GetClosesAt(), 60)
			})
		}
	}
}

// The south pauses the drop from 62 s to 64 s while its auctions seem overdue, and then hears of an outage from 50 s to 55 s.
func TestLateEarlierOutageMakesBlockAfterDeadlineCount(t *testing.T) {
	t.Parallel()
	w := newOverdueWorld(t)
	w.advanceToSecond(45)
	restart := w.StopRegion(2)
	w.advanceToSecond(50)
	w.setBlocked(false, true)
	w.advanceToSecond(55)
	w.setBlocked(false, false)
	w.advanceToSecond(61)
	restart()
	for index, action := range []string{"PAUSE", "RESUME"} {
		w.advanceToSecond(62 + 2*index)
		w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, w.dropID, action)
	}
	w.advanceToSecond(69)
	w.requireAuctionCloses("LISTING_STATE_OPEN", 60, 60)
	w.HealNetwork()
	w.advanceToSecond(80)
	w.requireAuctionCloses("LISTING_STATE_SOLD", 65, 67)
}

// Outages and pauses overlap at random, before, during and after the south's downtime.
func TestRandomBlocksMoveClosesAtOnlyWhileTimeIsLeft(t *testing.T) {
	t.Parallel()
	for seed := range economytest.GetSeedCount() * 5 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 11)), newOverdueWorld(t)
			stopSecond, restartSecond, isWestCut := 50+random.IntN(8), 60+random.IntN(20), random.IntN(2) == 0
			playerSecond, dropSecond := 60, 60
			// A block that the south has applied lasts there until its end arrives.
			var isOff, isPaused, isOffUntilRestart, isPausedUntilRestart bool
			var restart func()
			for second := 48; second <= 85; second++ {
				w.advanceToSecond(second)
				w.AdvanceWithEntries(500 * time.Millisecond) // No block begins exactly at a deadline.
				switch second {
				case stopSecond:
					restart, isOffUntilRestart, isPausedUntilRestart = w.StopRegion(2), isOff, isPaused
				case restartSecond:
					isOffUntilRestart, isPausedUntilRestart = false, false
					restart()
					if w.RestoreLinks(); isWestCut {
						w.IsolateRegion(1, true)
					}
					w.RunUntilIdle()
				}
				if second < 85 && random.IntN(6) == 0 || second == 85 && isOff {
					isOff = !isOff
					w.setBlocked(false, isOff)
				}
				if second < 85 && random.IntN(6) == 0 || second == 85 && isPaused {
					isPaused = !isPaused
					w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, w.dropID, map[bool]string{true: "PAUSE", false: "RESUME"}[isPaused])
				}
				if (isOff || isOffUntilRestart) && second < playerSecond {
					playerSecond++
				}
				if (isOff || isOffUntilRestart || isPaused || isPausedUntilRestart) && second < dropSecond {
					dropSecond++
				}
			}
			w.RequireReload()
			w.HealNetwork()
			w.advanceToSecond(110)
			w.requireAuctionCloses("LISTING_STATE_SOLD", playerSecond, dropSecond)
		})
	}
}
