package main

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	sideBuy  = sunreachv1.OrderSide_ORDER_SIDE_BUY
	sideSell = sunreachv1.OrderSide_ORDER_SIDE_SELL
)

// bookAssets have an order book against gold.
var bookAssets = []string{"copper", "tin", "iron"}

// createOrder uses few prices, so that orders tie and cross. The busiest player often meets its own orders.
func (s *session) createOrder() {
	if !s.isFinalized() {
		return
	}
	terms := &sunreachv1.CreateOrder{
		Side: sideSell, Asset: bookAssets[s.IntN(1+s.IntN(len(bookAssets)))], Quantity: 1 + s.Int64N(8), Currency: "gold", LimitUnitPrice: 10 + s.Int64N(5),
	}
	if s.IntN(2) == 0 {
		terms.Side, terms.LimitUnitPrice = sideBuy, terms.LimitUnitPrice-2
	}
	if choice := s.IntN(8); choice > 1 {
		terms.DurationMs = s.selectDuration()
	} else {
		terms.AllOrNone = choice == 0
	}
	if s.IntN(6) == 0 {
		s.player = s.players[0]
	}
	created := s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateOrder{CreateOrder: terms}})
	if !created.GetResting() {
		return
	}
	s.sendRead(s.ctx, getRegion(s.player), newGetOrderBook(terms.Asset))
	time.Sleep(time.Duration(s.IntN(1000)) * time.Millisecond)
	if s.IntN(3) == 0 {
		s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CancelOrder{CancelOrder: &sunreachv1.CancelOrder{OrderId: created.Id}}})
	}
	s.sendRead(s.ctx, getRegion(s.player), newGetOrder(created.Id))
}

func newGetOrder(id uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetOrder{GetOrder: &sunreachv1.GetOrderRequest{OrderId: id}}}
}

func newGetOrderBook(asset string) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetOrderBook{GetOrderBook: &sunreachv1.GetOrderBookRequest{Asset: asset, Currency: "gold"}}}
}
