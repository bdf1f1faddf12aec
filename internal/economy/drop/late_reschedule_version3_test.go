package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// An auction and a draw of 60 s open in the south, which has missed their reschedules. It blocks them
// from 10 s to 80 s after that opening, and hears of the reschedules at 80 s, before or after the block ends.
func TestLateRescheduleKeepsBlockedTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		openingOffsets      []time.Duration
		expectedCloseOffset time.Duration
	}{
		{[]time.Duration{-time.Second}, 130 * time.Second},
		{[]time.Duration{-time.Second, -2 * time.Second}, 130 * time.Second},
		{[]time.Duration{5 * time.Second}, 135 * time.Second},
		{[]time.Duration{30 * time.Second}, 140 * time.Second},
		{[]time.Duration{100 * time.Second}, 160 * time.Second},
	} {
		for _, block := range []struct{ isPause, isOutage bool }{{true, false}, {false, true}, {true, true}} {
			for _, healsFirst := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v/%+v/heals_first=%t", test.openingOffsets, block, healsFirst), func(t *testing.T) {
					t.Parallel()
					w := economytest.NewVersion3World(t)
					opensAt := w.Now.Add(10 * time.Second)
					auctionDropID := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", opensAt, southAuctionTerms))
					drawID := w.CreateDrop(fmt.Sprintf("opens_at: %d stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000", opensAt))
					auction := w.GetDrop(auctionDropID).GetAuctionListingIds()[0]
					applyControl := func(action string) {
						if block.isOutage {
							w.RequireWrite("ok", "south:0", economytest.SwitchFormat, action == "RESUME")
						}
						if block.isPause {
							w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, auctionDropID, action)
							w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, drawID, action)
						}
					}
					w.IsolateRegion(2, true)
					for _, offset := range test.openingOffsets {
						w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, auctionDropID, opensAt.Add(offset))
						w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, drawID, opensAt.Add(offset))
					}
					w.AdvanceWithEntries(20 * time.Second)
					applyControl("PAUSE")
					w.AdvanceWithEntries(70 * time.Second)
					if w.RequireReload(); healsFirst {
						w.HealNetwork()
					}
					applyControl("RESUME")
					w.HealNetwork()
					economytest.RequireEqual(t, "close of the auction", hlc.Timestamp(w.GetListing(auction).GetClosesAt()).Sub(opensAt), test.expectedCloseOffset)
					economytest.RequireEqual(t, "close of the draw", hlc.Timestamp(w.GetShardView(economytest.SouthShard, drawID).GetDraw().GetClosesAt()).Sub(opensAt), test.expectedCloseOffset)
					w.AdvanceWithEntries(opensAt.Add(test.expectedCloseOffset).Sub(w.Now) - time.Microsecond)
					w.RequireWrite("ok", w.AddPlayer(economytest.SouthShard, 10), economytest.BidFormat, auction, 10)
					players := w.EnterDraw(drawID, economytest.SouthShard, 2)
					w.AdvanceWithEntries(time.Minute)
					w.CheckDraw(drawID, players)
				})
			}
		}
	}
}
