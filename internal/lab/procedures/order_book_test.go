package procedures

import (
	"context"
	"fmt"
	"sync"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const orderFormat = `create_order {side: ORDER_SIDE_%s asset: "copper_ore" currency: "gold" quantity: %d limit_unit_price: %d %s}`

// executeWrites sends count writes at once, and calls meanwhile, which may be nil, while they run. Each must succeed.
func (w *marketWorld) executeWrites(count int, build func(index int) *sunreachv1.WriteRequest, meanwhile func()) []*sunreachv1.WriteResponse {
	w.t.Helper()
	responses := make([]*sunreachv1.WriteResponse, count)
	var group sync.WaitGroup
	for index := range count {
		request := build(index)
		group.Go(func() { responses[index] = w.executeWrite(request) })
	}
	if meanwhile != nil {
		meanwhile()
	}
	group.Wait()
	for _, response := range responses {
		w.requireEqual("error", response.GetError().GetMessage(), "")
	}
	return responses
}

func (w *marketWorld) waitForOrder(id uint64, expected string) {
	w.t.Helper()
	w.waitForRead(topology.GetObjectRegion(id), fmt.Sprintf("get_order {order_id: %d}", id), func(response *sunreachv1.ReadResponse) string {
		order := response.GetOrder()
		return fmt.Sprintf("%s %d for %d", order.GetState(), order.GetFilledQuantity(), order.GetFilledPrice())
	}, expected)
}

func describeDepth(response *sunreachv1.ReadResponse) (depth string) {
	for _, level := range append(response.GetOrderBook().GetBids(), response.GetOrderBook().GetAsks()...) {
		depth += fmt.Sprintf("%d@%d ", level.GetQuantity(), level.GetUnitPrice())
	}
	return depth
}

func TestOrderBook(t *testing.T) {
	t.Parallel()
	const sellerCount, buyerCount, rest = 600, 51, "duration_ms: 3600000"
	const depthQuery = `get_order_book {asset: "copper_ore" currency: "gold"}`
	w := startMarketWorld(t)
	layout := w.running.GetWorld().Regions
	book := layout.GetShardMap().GetObjectShard(layout.GetShardMap().GetBookID("copper_ore", "gold"))
	getPlayer := func(index int) string {
		return layout.FormatPlayer(topology.PlayerID{Region: (book.Region() + topology.RegionID(index%2)) % 2, Account: uint64(1 + index)})
	}
	w.executeWrites(sellerCount+buyerCount+3, func(index int) *sunreachv1.WriteRequest {
		return w.buildWrite(getPlayer(index), `mint {reason: "test" amounts {asset: "gold" quantity: 10000} amounts {asset: "copper_ore" quantity: 100}}`)
	}, nil)

	// Each buyer needs one write for 500 units from many sellers, although the book's leader fails.
	w.executeWrites(sellerCount, func(index int) *sunreachv1.WriteRequest {
		return w.buildWrite(getPlayer(index), orderFormat, "SELL", 50, 10+index/100, rest)
	}, nil)
	leader := w.findLeader(book)
	var totalPrice int64
	for _, response := range w.executeWrites(buyerCount, func(index int) *sunreachv1.WriteRequest {
		return w.buildWrite(getPlayer(sellerCount+index), orderFormat, "BUY", 500, 20, "all_or_none: true")
	}, func() { w.requireNoError(w.running.Kill(leader)) }) {
		w.requireEqual("filled_quantity", response.GetFilledQuantity(), "500")
		totalPrice += response.GetPrice()
	}
	w.requireEqual("total price", totalPrice, fmt.Sprint(5000*(10+11+12+13+14)+500*15))
	w.waitForRead(1-book.Region(), depthQuery, describeDepth, "4500@15 ")
	w.waitForAssets(getPlayer(1), "gold=10475 copper_ore=50")
	w.waitForRead(0, `get_price_history {asset: "copper_ore" currency: "gold"}`, func(response *sunreachv1.ReadResponse) string {
		var quantity int64
		for _, point := range response.GetPriceHistory().GetPoints() {
			quantity += point.GetQuantity()
		}
		return fmt.Sprint(quantity)
	}, "25500")
	w.requireNoError(w.running.Restart(leader))

	// During a cut, the book's region fills a remote player's order, and that player is refused.
	remote, local := getPlayer(sellerCount+buyerCount), getPlayer(sellerCount+buyerCount+1)
	bid := w.requireWrite("", remote, orderFormat, "BUY", 100, 10, rest)
	w.requireWrite("self_trade", remote, orderFormat, "SELL", 1, 10, rest)
	w.setCut(true)
	w.requireEqual("price", w.requireWrite("", local, orderFormat, "SELL", 40, 8, "").GetPrice(), "400")
	w.waitForRefusal(remote, orderFormat, "BUY", 1, 1, "")
	w.waitForOrder(bid.GetId(), "open 0 for 0")
	w.setCut(false)
	w.requireEqual("filled_quantity", w.requireWrite("", remote, "cancel_order {order_id: %d}", bid.GetId()).GetFilledQuantity(), "40")
	w.requireWrite("order_closed", remote, "cancel_order {order_id: %d}", bid.GetId())
	w.waitForOrder(bid.GetId(), "cancelled 40 for 400")
	w.waitForAssets(remote, "gold=9600 copper_ore=140")

	var events []string
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	request := &sunreachv1.StreamEventsRequest{Players: []string{remote}, AfterVersions: map[string]uint64{remote: bid.GetVersion()}}
	_ = w.clients[1-book.Region()].StreamEvents(ctx, request, func(batch *sunreachv1.LedgerBatch) error { // It ends with the cancellation.
		for _, entry := range batch.GetEntries() {
			if entry.GetReferenceId() == bid.GetId() {
				events = append(events, fmt.Sprintf("%s %d %d%s", entry.GetKind(), entry.GetQuantity(), entry.GetFill().GetRestingQuantity(), entry.GetReason()))
			}
		}
		if len(events) >= 2 {
			cancel()
		}
		return nil
	})
	w.requireEqual("events", events, "[filled 40 60 refunded 600 0order_cancelled]")

	w.waitForOrder(w.requireWrite("", local, orderFormat, "BUY", 5, 10, "duration_ms: 1").GetId(), "expired 0 for 0")
	w.waitForAssets(local, "gold=10380 copper_ore=60")
	w.waitForRead(book.Region(), depthQuery, describeDepth, "4500@15 ")
}
