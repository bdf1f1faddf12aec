package simulator

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

type knownOrder struct {
	id    uint64
	owner *player
}

// issueOrder buys or sells at one of a few prices, so that most orders meet others, their player's own included.
func (w *workload) issueOrder(actor *player) {
	if !w.isLatestVersionKnown() {
		return
	}
	terms := &sunreachv1.CreateOrder{
		Side:  drawElement(w.random, []sunreachv1.OrderSide{sunreachv1.OrderSide_ORDER_SIDE_BUY, sunreachv1.OrderSide_ORDER_SIDE_SELL}),
		Asset: drawElement(w.random, []string{"ore", "ore", "ore", "wood", "gems"}), Currency: "gold", Quantity: w.drawQuantity(8), LimitUnitPrice: 5 + w.drawQuantity(6),
	}
	if w.random.drawBool(0.7) {
		terms.DurationMs = w.drawMilliseconds(time.Second, drawElement(w.random, []time.Duration{2 * time.Second, 20 * time.Second, time.Hour}))
	} else {
		terms.AllOrNone = w.random.drawBool(0.3)
	}
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateOrder{CreateOrder: terms}}, func(response *sunreachv1.WriteResponse) {
		if w.orders = append(w.orders, knownOrder{response.Id, actor}); response.FilledQuantity > 0 {
			w.result.EventCounts["order_filled"]++
		}
		w.startRead(nil, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetOrder{GetOrder: &sunreachv1.GetOrderRequest{OrderId: drawRecent(w.random, w.orders).id}}}, nil)
		query := &sunreachv1.GetOrderBookRequest{Asset: terms.Asset, Currency: terms.Currency}
		w.startRead(nil, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetOrderBook{GetOrderBook: query}}, nil)
	})
}

func (w *workload) issueOrderCancellation(*player) {
	if len(w.orders) == 0 {
		return
	}
	target := drawRecent(w.random, w.orders)
	request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CancelOrder{CancelOrder: &sunreachv1.CancelOrder{OrderId: target.id}}}
	w.issueWrite(target.owner, request, func(*sunreachv1.WriteResponse) { w.result.EventCounts["order_cancelled"]++ })
}
