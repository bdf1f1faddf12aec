package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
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
					w := newVersion3World(t)
					opensAt := w.now.Add(10 * time.Second)
					auctionDropID := w.createDrop(fmt.Sprintf("opens_at: %d %s", opensAt, southAuctionTerms))
					drawID := w.createDrop(fmt.Sprintf("opens_at: %d stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000", opensAt))
					auction := w.getDrop(auctionDropID).GetAuctionListingIds()[0]
					applyControl := func(action string) {
						if block.isOutage {
							w.requireWrite("ok", "south:0", switchFormat, action == "RESUME")
						}
						if block.isPause {
							w.requireWrite("ok", "south:0", controlDropFormat, auctionDropID, action)
							w.requireWrite("ok", "south:0", controlDropFormat, drawID, action)
						}
					}
					w.isolateRegion(2, true)
					for _, offset := range test.openingOffsets {
						w.requireWrite("ok", operator, rescheduleFormat, auctionDropID, opensAt.Add(offset))
						w.requireWrite("ok", operator, rescheduleFormat, drawID, opensAt.Add(offset))
					}
					w.advanceWithEntries(20 * time.Second)
					applyControl("PAUSE")
					w.advanceWithEntries(70 * time.Second)
					if w.requireReload(); healsFirst {
						w.healNetwork()
					}
					applyControl("RESUME")
					w.healNetwork()
					requireEqual(t, "close of the auction", hlc.Timestamp(w.getListing(auction).GetClosesAt()).Sub(opensAt), test.expectedCloseOffset)
					requireEqual(t, "close of the draw", hlc.Timestamp(w.getShardView(southShard, drawID).GetDraw().GetClosesAt()).Sub(opensAt), test.expectedCloseOffset)
					w.advanceWithEntries(opensAt.Add(test.expectedCloseOffset).Sub(w.now) - time.Microsecond)
					w.requireWrite("ok", w.addPlayer(southShard, 10), bidFormat, auction, 10)
					players := w.enterDraw(drawID, southShard, 2)
					w.advanceWithEntries(time.Minute)
					w.checkDraw(drawID, players)
				})
			}
		}
	}
}
