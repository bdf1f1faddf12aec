package orderbook_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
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
	seller, _ := w.addUnitOrders(book.ID, 3000, "duration_ms: 5000")
	w.addRestingOrder(w.addTrader(0), sell, 2, 1)
	w.Now = w.Now.Add(4999 * time.Millisecond)
	w.CommitEntry(book)
	w.requireDepth("[] [3002@1/3001]")
	w.Now = w.Now.Add(2 * time.Millisecond)
	w.CommitEntry(book)
	code := w.SendQuery("get_order_book {asset: 'ore' currency: 'gold'}").GetError().GetCode()
	economytest.RequireEqual(t, "code while the depth has due orders", code, "unavailable")
	w.CommitEntry(book)
	w.requireDepth("[] [2@1/1]")
	w.RestartLeaders()
	w.requireDepth("[] [2@1/1]")
	economytest.RequireEqual(t, "has orders that await their expiry", len(w.SendQuery("list_player_orders {player: %q}", seller).GetOrderPage().GetOrders()) > 0, true)
	w.AdvanceWithEntries(10 * time.Second)
	w.requireDepth("[] [2@1/1]")
	economytest.RequireEqual(t, "order count", len(w.SendQuery("list_player_orders {player: %q}", seller).GetOrderPage().GetOrders()), 0)
}
