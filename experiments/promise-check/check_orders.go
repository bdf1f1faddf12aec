package main

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// bookAccount is the other party of every fill in the expected inventories. It must end empty.
const bookAccount = "order-book"

// orderModel is a create_order with outcome ok, and what the record has about it.
type orderModel struct {
	*sunreachv1.CreateOrder
	created decision
	player  string
	// final is the last get_order.
	final *sunreachv1.Order
	// entries are the ledger's with the order as reference_id, and laterFills those of the fills while it rested.
	entries, laterFills []*sunreachv1.LedgerEntry
	// cancellations are the order's cancel_order requests.
	cancellations []decision
	// certainRest is the open interval of the book's timestamps in which the order has certainly rested.
	certainRest interval
}

// crosses reports whether an order with the terms taker can fill from this resting one.
func (o *orderModel) crosses(taker *sunreachv1.CreateOrder) bool {
	return o.Side != taker.Side && isWithinLimit(taker, 1, o.LimitUnitPrice)
}

// isWithinLimit reports whether price for quantity units is acceptable to terms.
func isWithinLimit(terms *sunreachv1.CreateOrder, quantity, price int64) bool {
	if terms.Side == sideBuy {
		return price <= quantity*terms.LimitUnitPrice
	}
	return price >= quantity*terms.LimitUnitPrice
}

// precedes reports whether this order has priority over other, which is on the same side.
func (o *orderModel) precedes(other *orderModel) bool {
	if o.LimitUnitPrice == other.LimitUnitPrice {
		return o.created.result.Timestamp < other.created.result.Timestamp
	}
	return isWithinLimit(o.CreateOrder, 1, other.LimitUnitPrice)
}

func (o *orderModel) restsThroughout(during interval) bool {
	return o.certainRest.start < during.start && during.end < o.certainRest.end
}

// checkOrders checks the rules of docs/order-book.md, and applies the fills to the expected inventories.
func (c *checker) checkOrders() {
	orders, books := map[uint64]*orderModel{}, map[string][]*orderModel{}
	for _, decided := range c.decisions {
		if terms := decided.request.GetCreateOrder(); terms != nil && decided.result.Outcome == outcomeOK {
			orders[decided.result.Id] = &orderModel{CreateOrder: terms, created: decided, player: decided.request.Player}
			books[terms.Asset] = append(books[terms.Asset], orders[decided.result.Id])
		}
	}
	for _, decided := range c.decisions {
		if order := orders[decided.request.GetCancelOrder().GetOrderId()]; order != nil {
			order.cancellations = append(order.cancellations, decided)
		}
	}
	for _, entry := range c.ledger {
		if order := orders[entry.ReferenceId]; order != nil {
			order.entries = append(order.entries, entry)
		}
	}
	observations := map[uint64][]observation{}
	for _, current := range c.reads {
		if shown := current.response.GetOrder(); orders[shown.GetOrderId()] != nil {
			orders[shown.OrderId].final = shown
			observations[shown.OrderId] = append(observations[shown.OrderId], observation{start: current.start, end: current.end, version: uint64(shown.FilledQuantity), source: current})
		} else if depth := current.response.GetOrderBook(); depth != nil {
			c.bookRegions[current.request.GetGetOrderBook().Asset] = getRegion(depth.Region)
		}
	}
	for id, order := range orders {
		c.checkVersionOrder(observations[id])
		c.checkOrderFills(order)
		c.checkOrderValue(order)
		c.checkOrderEnd(order)
	}
	for asset, book := range books {
		c.checkBook(asset, book)
	}
	c.expect("OB buyers get and pay what sellers give and get", len(c.expected[bookAccount]) == 0, c.expected[bookAccount])
}

// checkOrderFills compares the filled entries with the terms, the result and the final get_order.
func (c *checker) checkOrderFills(order *orderModel) {
	result := order.created.result
	quantity, price := result.FilledQuantity, result.Price
	isWhole := quantity == order.Quantity
	c.expect("OB an order fills at once within its quantity and limit", quantity <= order.Quantity && isWithinLimit(order.CreateOrder, quantity, price), order.created)
	c.expect("OB an order rests, returns or fills whole as its terms say",
		result.Resting == (order.DurationMs > 0 && !isWhole) && (isWhole || !order.AllOrNone) && (quantity > 0 || result.Resting), order.created)
	order.laterFills = slices.DeleteFunc(slices.Clone(order.entries), func(entry *sunreachv1.LedgerEntry) bool { return entry.Kind != "filled" })
	if quantity > 0 {
		var first *sunreachv1.Fill
		if len(order.laterFills) > 0 {
			first, order.laterFills = order.laterFills[0].Fill, order.laterFills[1:]
		}
		c.expect("OB the first filled entry is the result's", first.GetQuantity() == quantity && first.GetPrice() == price, order.created, first)
	}
	for _, entry := range order.laterFills {
		quantity, price = quantity+entry.Fill.GetQuantity(), price+entry.Fill.GetPrice()
		c.expect("OB a resting order fills at its price, within its quantity", result.Resting && quantity <= order.Quantity &&
			entry.Fill.GetPrice() == entry.Fill.GetQuantity()*order.LimitUnitPrice && entry.Fill.GetRestingQuantity() == order.Quantity-quantity, order.created, entry)
		c.expect("OB no player trades with itself", entry.Counterparty != order.player, entry)
	}
	c.expect("OB get_order has the order's terms and fills", proto.Equal(order.final.GetTerms(), order.CreateOrder) &&
		order.final.GetFilledQuantity() == quantity && order.final.GetFilledPrice() == price, order.final, quantity, price)
}

// checkOrderValue expects the order's entries to add up to its fills and fee, so that all other escrow has returned.
func (c *checker) checkOrderValue(order *orderModel) {
	given, obtained, fee := newAmount("gold", order.final.GetFilledPrice()), newAmount(order.Asset, order.final.GetFilledQuantity()), newAmount("gold", 0)
	if order.Side == sideSell {
		given, obtained, fee.Quantity = obtained, given, computeSaleFee(given.Quantity)
	}
	c.moveAmounts(order.player, bookAccount, given)
	c.moveAmounts(bookAccount, order.player, obtained)
	c.moveAmounts(order.player, "", fee)
	c.expect("OB a seller's fee is rounded up on the order's total", order.final.GetFee() == fee.Quantity, order.final)
	change := inventory{}
	for _, entry := range order.entries {
		if entry.Holding != "escrow" {
			change.addAmounts(1, getEntryAmount(entry))
		}
	}
	c.expect("OB an order's unused escrow returns", maps.Equal(change, inventory{}.addAmounts(1, obtained).addAmounts(-1, given, fee)), order.final, change)
}

// checkOrderEnd finds the cause of the order's final state, and sets certainRest unless that is a last fill.
func (c *checker) checkOrderEnd(order *orderModel) {
	state, createdAt := order.final.GetState(), order.created.result.Timestamp
	var cancellation *decision
	for _, decided := range order.cancellations {
		switch decided.getCode() {
		case "":
			c.expect("OB one cancellation ends an order, and reports all its fills",
				cancellation == nil && state == "cancelled" && decided.result.FilledQuantity == order.final.GetFilledQuantity(), decided, order.final)
			cancellation = &decided
		case "order_not_found":
			c.expect("G1 an acknowledged order exists", false, decided)
		}
	}
	var endedAt int64
	if len(order.entries) > 0 {
		endedAt = order.entries[len(order.entries)-1].Timestamp
	}
	const rule = "OB an order ends by its last fill, a cancellation, a freeze or its duration"
	switch isWhole := order.final.GetFilledQuantity() == order.Quantity; {
	case isWhole || state == "filled":
		c.expect(rule, isWhole && state == "filled", order.final)
	case !order.created.result.Resting:
		c.expect(rule, state == "cancelled", order.final)
	case cancellation != nil:
		order.certainRest = interval{createdAt, cancellation.result.Timestamp}
	case state == "expired":
		order.certainRest = interval{createdAt, order.created.getShardTime() + 1000*int64(order.DurationMs)}
		c.expect("OB no order expires early", endedAt+c.clockError >= order.certainRest.end, order.final, endedAt)
	default:
		c.expect(rule, state == "cancelled" && c.mayBeFrozen(order.created.start, endedAt+clockSlack+c.clockError, order.player), order.final)
	}
}

// findFillTime bounds the book's timestamp of a later fill, by the orders of its counterparty that can have caused it.
func (c *checker) findFillTime(maker *orderModel, fill *sunreachv1.LedgerEntry, takers []*orderModel) (bounds interval, isFound bool) {
	bounds = interval{never, 0}
	for _, taker := range takers {
		result := taker.created.result
		if maker.crosses(taker.CreateOrder) && result.FilledQuantity >= fill.Fill.GetQuantity() &&
			maker.created.result.Timestamp <= result.Timestamp && result.Timestamp <= fill.Timestamp+c.clockError {
			bounds = interval{min(bounds.start, result.Timestamp), max(bounds.end, result.Timestamp)}
		}
	}
	return bounds, bounds.start != never
}

// listMakers returns the orders that have certainly rested during an interval of the book's timestamps, except those whose player may have been frozen.
func (c *checker) listMakers(book []*orderModel, during interval) (makers []*orderModel) {
	margin := during.widen(clockSlack + c.clockError)
	for _, order := range book {
		if order.restsThroughout(during) && !c.mayBeFrozen(margin.start, margin.end, order.player) {
			makers = append(makers, order)
		}
	}
	return makers
}

// checkBook checks the matching of one asset's orders. Orders that share a timestamp have no observable order.
func (c *checker) checkBook(asset string, book []*orderModel) {
	type taker struct {
		player string
		side   sunreachv1.OrderSide
	}
	// unmatched has the units and the price that each taker's results report, minus those of the makers' entries.
	unmatched, byPlayer := map[taker][2]int64{}, map[string][]*orderModel{}
	addFill := func(key taker, quantity, price int64) {
		unmatched[key] = [2]int64{unmatched[key][0] + quantity, unmatched[key][1] + price}
	}
	for _, order := range book {
		byPlayer[order.player] = append(byPlayer[order.player], order)
		addFill(taker{order.player, order.Side}, order.created.result.FilledQuantity, order.created.result.Price)
	}
	fillTimes := map[*sunreachv1.LedgerEntry]interval{}
	for _, order := range book {
		for _, fill := range order.laterFills {
			addFill(taker{fill.Counterparty, sideBuy + sideSell - order.Side}, -fill.Fill.GetQuantity(), -fill.Fill.GetPrice())
			bounds, isFound := c.findFillTime(order, fill, byPlayer[fill.Counterparty])
			if c.expect("OB a later fill comes from a crossing order of its counterparty", isFound, order.created, fill); isFound {
				fillTimes[fill] = bounds
				order.certainRest = interval{order.created.result.Timestamp, max(order.certainRest.end, bounds.start)}
			}
		}
	}
	for key, difference := range unmatched {
		c.expect("OB a player's immediate fills are its makers' later ones", difference == [2]int64{}, asset, key, difference)
	}
	for _, order := range book {
		for _, fill := range order.laterFills {
			for _, other := range c.listMakers(book, fillTimes[fill]) {
				if other != order && other.Side == order.Side && other.player != fill.Counterparty {
					c.expect("OB orders fill by price, and then by time", !other.precedes(order), fill, order.created, "overtakes", other.created, other.final)
				}
			}
		}
	}
	for _, decided := range c.decisions {
		if decided.request.GetCreateOrder().GetAsset() == asset {
			c.checkTaker(decided, book, byPlayer[decided.request.Player])
		}
	}
	for _, current := range c.reads {
		if current.request.GetGetOrderBook().GetAsset() == asset {
			c.checkDepth(current, book)
		}
	}
}

// checkTaker compares the result of a create_order with the orders that rested both before and after it.
func (c *checker) checkTaker(decided decision, book, ownOrders []*orderModel) {
	terms, result, code := decided.request.GetCreateOrder(), decided.result, decided.getCode()
	switch code {
	case "party_frozen":
		c.expect("G3 party_frozen is true", c.mayBeFrozen(decided.start, decided.end, decided.request.Player), decided)
	case "self_trade":
		c.expect("OB self_trade is true", terms.DurationMs > 0 && slices.ContainsFunc(ownOrders, func(own *orderModel) bool {
			return own.crosses(terms) && c.mayRest(own, decided.getInterval())
		}), decided)
	case "", "insufficient_quantity":
		var offeredQuantity int64
		for _, maker := range c.listMakers(book, interval{result.Timestamp, result.Timestamp}) {
			if maker.player == decided.request.Player && result.Resting {
				c.expect("OB no order rests across its player's own", !maker.crosses(terms), decided, maker.created)
			} else if maker.player != decided.request.Player && maker.crosses(terms) {
				offeredQuantity += max(maker.Quantity-maker.final.GetFilledQuantity(), 1)
			}
		}
		if code != "" {
			value := result.Error.Value
			c.expect("OB insufficient_quantity is true", terms.DurationMs == 0 && offeredQuantity <= value && value < terms.Quantity && (terms.AllOrNone || value == 0), decided, offeredQuantity)
		} else if result.FilledQuantity < terms.Quantity {
			c.expect("OB an order with a remainder has taken all that crosses it", offeredQuantity == 0, decided, offeredQuantity)
		}
	}
}

// mayRest reports whether order may have been on the book at some recorded time in during.
func (c *checker) mayRest(order *orderModel, during interval) bool {
	return order.created.result.Resting && order.created.start < during.end && len(order.entries) > 0 &&
		order.entries[len(order.entries)-1].Timestamp > during.start-clockSlack-c.clockError
}

// checkDepth bounds each level's order_count. The workload has fewer prices than a read returns.
func (c *checker) checkDepth(current *read, book []*orderModel) {
	type level struct {
		side  sunreachv1.OrderSide
		price int64
	}
	depth, shown, minCounts, maxCounts := current.response.GetOrderBook(), map[level]uint32{}, map[level]uint32{}, map[level]uint32{}
	for side, levels := range map[sunreachv1.OrderSide][]*sunreachv1.PriceLevel{sideBuy: depth.Bids, sideSell: depth.Asks} {
		c.expect("OB the depth has the best price first", slices.IsSortedFunc(levels, func(a, b *sunreachv1.PriceLevel) int {
			if side == sideBuy {
				a, b = b, a
			}
			return cmp.Compare(a.UnitPrice, b.UnitPrice)
		}), depth)
		for _, shownLevel := range levels {
			shown[level{side, shownLevel.UnitPrice}] = shownLevel.OrderCount
		}
	}
	for _, order := range book {
		key := level{order.Side, order.LimitUnitPrice}
		if order.created.end < current.start && order.certainRest.end > current.end+clockSlack+c.clockError &&
			!c.mayBeFrozen(current.start, current.end, order.player) {
			minCounts[key]++
		}
		isExcluded := c.excludesFrozenOrders && current.start > c.finalization.end && c.isFrozen(current.start, current.end, order.player)
		if c.mayRest(order, current.getInterval()) && !isExcluded {
			maxCounts[key]++
		}
	}
	for key, count := range minCounts {
		c.expect("OB the depth has every resting order", shown[key] >= count, current, depth, key, count)
	}
	for key, count := range shown {
		c.expect("OB the depth has no ended order, and none of a frozen player", count <= maxCounts[key], current, depth, key, maxCounts[key])
	}
}
