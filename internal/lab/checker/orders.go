package checker

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// The history does not show in which order one entry has decided its requests, so a book cannot be replayed.
// Instead, each order's final state must agree with its results, and a book's orders with each other.

// order is everything that the history says about one order.
type order struct {
	// creation and cancellations have the results that are ok.
	creation      *history.Write
	cancellations []*sunreachv1.WriteResponse
	// initial and final are those of the dumps.
	initial, final *sunreachv1.Order
	reads          []observation
	// isReportedClosed says that a cancellation got order_closed, and hasCreditInTransit that final lacks a decision of the book.
	isReportedClosed, hasCreditInTransit bool
}

// bookKey has the names of an asset and a currency.
type bookKey struct{ asset, currency string }

func isSell(terms *sunreachv1.CreateOrder) bool {
	return terms.GetSide() == sunreachv1.OrderSide_ORDER_SIDE_SELL
}

func (c *checker) addOrderWrite(decided operation) {
	switch id := decided.Request.GetCancelOrder().GetOrderId(); {
	case decided.isOK && id == 0:
		c.orders.update(decided.Response.Id, func(target *order) {
			if target.creation != nil {
				c.addViolation(Idempotency, "two keys have created order=%d", decided.Response.Id)
			}
			target.creation = decided.Write
		})
	case decided.isOK:
		c.orders.update(id, func(target *order) { target.cancellations = append(target.cancellations, decided.Response) })
	case hasCode(decided.Response.Error, command.CodeOrderClosed):
		c.orders.update(id, func(target *order) { target.isReportedClosed = true })
	}
}

func (c *checker) addOrderRead(read history.Read) {
	if view := read.Response.GetOrder(); view != nil {
		position := view.FilledQuantity
		if view.State != "open" && view.State != "pending" {
			position = unbounded
		}
		c.orders.update(view.OrderId, func(target *order) { target.reads = append(target.reads, observation{read.Call, position, position}) })
	}
}

// checkDepth requires the prices to ascend from the worst bid to the worst ask.
func (c *checker) checkDepth(book *sunreachv1.OrderBook) {
	levels := slices.Clone(book.GetBids())
	slices.Reverse(levels)
	var previousPrice int64
	for _, level := range append(levels, book.GetAsks()...) {
		if level.UnitPrice <= previousPrice || level.OrderCount == 0 || level.Quantity < int64(level.OrderCount) {
			c.addViolation(Rules, "the depth {%v} is crossed, out of order, or has an empty level", book)
			return
		}
		previousPrice = level.UnitPrice
	}
}

// listOrderChanges returns what an order in state, which may be nil, has done to its player's inventory.
func (c *checker) listOrderChanges(state *sunreachv1.Order) []amount {
	terms := state.GetTerms()
	var restingQuantity int64
	if state.GetState() == "open" {
		restingQuantity = terms.Quantity - state.FilledQuantity
	}
	goods, funds := state.GetFilledQuantity(), -state.GetFilledPrice()-restingQuantity*terms.GetLimitUnitPrice()
	if isSell(terms) {
		goods, funds = -state.FilledQuantity-restingQuantity, state.FilledPrice-state.Fee
	}
	return []amount{{c.findAssetID(terms.GetAsset()), 0, goods}, {c.findAssetID(terms.GetCurrency()), 0, funds}}
}

// settleOrders applies every order to its player's account, and checks each book.
func (c *checker) settleOrders() {
	for _, delivery := range c.final.InTransit {
		if target := c.orders.find(delivery.ObjectID); target != nil {
			target.hasCreditInTransit = true
		}
	}
	var books table[bookKey, []*order]
	c.orders.visitAll(c.workerCount, func(id uint64, target *order) {
		if c.settleOrder(id, target) {
			books.update(bookKey{target.final.Terms.GetAsset(), target.final.Terms.GetCurrency()}, func(orders *[]*order) { *orders = append(*orders, target) })
		}
	})
	books.visitAll(c.workerCount, func(book bookKey, orders *[]*order) {
		c.checkBookBalance(book, *orders)
		c.checkPriority(*orders)
	})
}

// settleOrder reports whether the order belongs in the checks of its book.
func (c *checker) settleOrder(id uint64, target *order) bool {
	final, isKnown := target.final, target.creation != nil || target.initial != nil
	switch {
	case final == nil && target.creation == nil && target.initial.GetState() != "open":
		return false
	case final == nil:
		c.addViolation(Durability, "order=%d is not in the final state", id)
		return false
	case !isKnown && (final.State != "rejected" || final.FilledQuantity != 0):
		c.addViolation(Conservation, "order=%d has the final state {%v}, but no request created it", id, final)
		return false
	}
	player := c.parsePlayer(final.Player)
	c.creditPlayer(player, c.listOrderChanges(final)...)
	for _, change := range c.listOrderChanges(target.initial) {
		c.creditPlayer(player, change.negate())
	}
	if target.creation != nil {
		if problem := cmp.Or(c.findFillProblem(target), c.findEndProblem(target)); problem != "" {
			c.addViolation(Rules, "order=%d %s: final state {%v} after %s", id, problem, final, describeWrite(target.creation))
		}
		c.checkHandover(target.creation.Call, id, player, c.findAssetID(final.Terms.GetAsset()), c.findAssetID(final.Terms.GetCurrency()))
		filledQuantity := target.creation.Response.FilledQuantity
		target.reads = append(target.reads, observation{target.creation.Call, filledQuantity, unbounded})
	}
	c.checkOrder("filled_quantity of order", id, target.reads)
	return isKnown
}

func (c *checker) findFillProblem(target *order) string {
	terms, response, final := target.creation.Request.GetCreateOrder(), target.creation.Response, target.final
	limit, laterQuantity := response.FilledQuantity*terms.LimitUnitPrice, final.FilledQuantity-response.FilledQuantity
	switch {
	case !proto.Equal(terms, final.Terms) || c.parsePlayer(final.Player) != c.parsePlayer(target.creation.Request.Player):
		return "has other terms"
	case isSell(terms) && response.Price < limit, !isSell(terms) && response.Price > limit:
		return "was filled beyond its limit"
	case response.Resting && terms.DurationMs == 0, terms.AllOrNone && response.FilledQuantity != terms.Quantity:
		return "has a remainder that its terms forbid"
	case laterQuantity < 0, laterQuantity > 0 && !response.Resting, final.FilledQuantity > terms.Quantity:
		return "has an impossible filled_quantity"
	case final.FilledPrice-response.Price != laterQuantity*terms.LimitUnitPrice:
		return "was not filled at its own price while it rested"
	case !slices.ContainsFunc(c.rules, func(rules catalog.Rules) bool {
		return isSell(terms) && final.Fee == rules.SaleFee.ApplyRoundedUp(final.FilledPrice) || !isSell(terms) && final.Fee == 0
	}):
		return "has a wrong fee"
	}
	return ""
}

func (c *checker) findEndProblem(target *order) string {
	terms, response, final := target.creation.Request.GetCreateOrder(), target.creation.Response, target.final
	var isPossible bool
	switch {
	case final.FilledQuantity == terms.Quantity:
		isPossible = final.State == "filled" && len(target.cancellations) == 0
	case len(target.cancellations) > 0:
		isPossible = final.State == "cancelled" && response.Resting && len(target.cancellations) == 1 && target.cancellations[0].FilledQuantity == final.FilledQuantity
	case !response.Resting:
		isPossible = final.State == "cancelled"
	case final.State == "cancelled":
		isPossible = len(c.listFreezes(c.parsePlayer(final.Player))) > 0
	case final.State == "expired":
		isPossible = getCellTime(response)+hlc.Timestamp(terms.DurationMs*1000) <= c.final.Cut
	default:
		isPossible = final.State == "open" && !target.isReportedClosed
	}
	if !isPossible {
		return "is in a state that its requests do not explain"
	}
	return ""
}

// checkBookBalance requires every unit that was bought to have been sold, at the same total price.
func (c *checker) checkBookBalance(book bookKey, orders []*order) {
	var quantity, price int64
	for _, target := range orders {
		if target.hasCreditInTransit {
			return
		}
		sign := int64(1)
		if isSell(target.final.Terms) {
			sign = -1
		}
		quantity += sign * (target.final.FilledQuantity - target.initial.GetFilledQuantity())
		price += sign * (target.final.FilledPrice - target.initial.GetFilledPrice())
	}
	if quantity != 0 || price != 0 {
		c.addViolation(Conservation, "the purchases of book=%v exceed its sales by quantity=%d and price=%d", book, quantity, price)
	}
}

// getSideAndRank returns the index of the order's side, and a number that is lower for a better price.
func (o *order) getSideAndRank() (side int, rank int64) {
	if isSell(o.final.Terms) {
		return 1, o.final.Terms.GetLimitUnitPrice()
	}
	return 0, -o.final.Terms.GetLimitUnitPrice()
}

// checkPriority compares each order with the earlier ones that are still open at the end, and so have rested all its life.
// It must not rest across one, nor be filled behind one, unless that one's player may have skipped it.
func (c *checker) checkPriority(orders []*order) {
	takers := [2]map[string]bool{{}, {}}
	for _, target := range orders {
		if side, _ := target.getSideAndRank(); target.creation != nil && target.creation.Response.FilledQuantity > 0 {
			takers[side][target.final.Player] = true
		}
	}
	slices.SortFunc(orders, func(a, b *order) int { return cmp.Compare(a.final.CreatedAt, b.final.CreatedAt) })
	// These have the best rank of each side among orders[:earlierCount].
	bestOpen, bestUnskipped, earlierCount := [2]int64{math.MaxInt64, math.MaxInt64}, [2]int64{math.MaxInt64, math.MaxInt64}, 0
	for _, target := range orders {
		for ; orders[earlierCount].final.CreatedAt < target.final.CreatedAt; earlierCount++ {
			if earlier := orders[earlierCount]; earlier.final.State == "open" && !earlier.hasCreditInTransit {
				side, rank := earlier.getSideAndRank()
				if bestOpen[side] = min(bestOpen[side], rank); !takers[1-side][earlier.final.Player] {
					bestUnskipped[side] = min(bestUnskipped[side], rank)
				}
			}
		}
		switch side, rank := target.getSideAndRank(); {
		case target.creation == nil || !target.creation.Response.Resting:
		case bestOpen[1-side] <= -rank:
			c.addViolation(Rules, "order {%v} has rested across an earlier order that is still open", target.final)
		case bestUnskipped[side] <= rank && target.final.FilledQuantity > target.creation.Response.FilledQuantity:
			c.addViolation(Rules, "order {%v} was filled before an earlier order with as good a price", target.final)
		}
	}
}
