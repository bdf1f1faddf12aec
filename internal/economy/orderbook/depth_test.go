package orderbook_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
)

func TestDepthOmitsOrdersOfFrozenPlayers(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w bookWorld, ana, kai string) {
		var orders []uint64
		for unitPrice := range int64(6) {
			orders = append(orders, w.addRestingOrder(ana, sell, 5, 10+unitPrice))
		}
		w.addRestingOrder(kai, sell, 2, 11)
		w.SetFrozen(ana, true)
		w.requireDepth("[] [2@11/1]")
		best := w.SendQuery("get_order_book {asset: 'ore' currency: 'gold' level_count: 1}").GetOrderBook().GetAsks()
		if len(best) != 1 || best[0].GetUnitPrice() != 11 {
			w.T.Errorf("level_count=1 returns asks=%v, expected unit_price=11", best)
		}
		w.RequireWrite("ok", ana, cancelFormat, orders[3])
		w.RequireWrite("ok", ana, cancelFormat, orders[5])
		w.RestartLeaders()
		w.requireDepth("[] [2@11/1]")
		w.SetFrozen(ana, false)
		w.requireDepth("[] [5@10/1 7@11/2 5@12/1 5@14/1]")

		// The purchase cancels the two orders that it passes.
		w.SetFrozen(ana, true)
		w.requireOrder("1 for 11 resting=false", w.addTrader(0), formatOrder(buy, 1, 11, ""))
		w.requireDepth("[] [1@11/1]")
		w.SetFrozen(ana, false)
		w.requireDepth("[] [1@11/1 5@12/1 5@14/1]")
		w.SetFrozen(ana, true)
		w.AdvanceWithEntries(61 * time.Second)
		w.SetFrozen(ana, false)
		w.addRestingOrder(ana, sell, 3, 12)
		w.requireDepth("[] [3@12/1]")
	})
}

func TestDepthOmitsDueOrdersDuringAMassExpiry(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	book := w.ByID[w.getBookShard("ore")]
	w.addUnitOrders(book.ID, 3000, "duration_ms: 5000")
	w.Now = w.Now.Add(5500 * time.Millisecond)
	w.CommitEntry(book)
	var failure error
	if depth := w.describeDepth(); depth != "[] []" {
		failure = fmt.Errorf("depth=%s after the deadline of every order, expected no level", depth)
	}
	expectedfailure.Require(t, "U37", failure)
}
