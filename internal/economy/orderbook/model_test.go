package orderbook_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

type modelOrder struct {
	id                          uint64
	player, side                string
	unitPrice, quantity, filled int64
	totalPrice                  int64
	isResting                   bool
}

// modelBook is the rules of docs/order-book.md on one list, in the order of arrival.
type modelBook []*modelOrder

// listSide returns the resting orders of side by price, and then time.
func (m modelBook) listSide(side string) []*modelOrder {
	orders := slices.DeleteFunc(slices.Clone(m), func(order *modelOrder) bool { return !order.isResting || order.side != side })
	slices.SortStableFunc(orders, func(a, b *modelOrder) int {
		if side == buy {
			a, b = b, a
		}
		return cmp.Compare(a.unitPrice, b.unitPrice)
	})
	return orders
}

// executeOrder returns the result in the format of describeResult.
func (m *modelBook) executeOrder(incoming *modelOrder, options string) string {
	fills, remaining, reachesOwn := map[*modelOrder]int64{}, incoming.quantity, false
	for _, resting := range m.listSide(map[string]string{buy: sell, sell: buy}[incoming.side]) {
		switch {
		case remaining == 0, incoming.side == buy && resting.unitPrice > incoming.unitPrice, incoming.side == sell && resting.unitPrice < incoming.unitPrice:
		case resting.player == incoming.player:
			reachesOwn = true
		default:
			fills[resting] = min(remaining, resting.quantity-resting.filled)
			remaining -= fills[resting]
		}
	}
	switch {
	case remaining > 0 && options == rest && reachesOwn:
		return "self_trade 0"
	case remaining > 0 && options == "all_or_none: true", remaining == incoming.quantity && options == "":
		return fmt.Sprint("insufficient_quantity ", incoming.quantity-remaining)
	}
	for resting, quantity := range fills {
		for _, order := range []*modelOrder{resting, incoming} {
			order.filled, order.totalPrice = order.filled+quantity, order.totalPrice+quantity*resting.unitPrice
		}
		resting.isResting = resting.filled < resting.quantity
	}
	incoming.isResting, *m = remaining > 0 && options == rest, append(*m, incoming)
	return fmt.Sprintf("%d for %d resting=%t", incoming.filled, incoming.totalPrice, incoming.isResting)
}

func (m modelBook) describeDepth() string {
	var sides [2][]string
	for index, side := range []string{buy, sell} {
		var quantity, count int64
		orders := m.listSide(side)
		for position, order := range orders {
			if quantity, count = quantity+order.quantity-order.filled, count+1; position == len(orders)-1 || orders[position+1].unitPrice != order.unitPrice {
				sides[index], quantity, count = append(sides[index], fmt.Sprintf("%d@%d/%d", quantity, order.unitPrice, count)), 0, 0
			}
		}
	}
	return fmt.Sprint(sides[0], sides[1])
}

func TestBookMatchesModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w, random := newBookWorld(t), rand.New(rand.NewPCG(seed, 1))
			var players []string
			for _, shard := range w.Shards {
				players = append(players, w.AddPlayer(shard.ID, 500_000))
				w.MintAsset(players[len(players)-1], "ore", 10_000)
			}
			var model modelBook
			for range 600 {
				if random.IntN(100) == 0 {
					w.RestartLeaders()
				}
				runModelStep(w, &model, random, players[random.IntN(len(players))], []int64{4, 200}[seed%2])
				w.requireDepth(model.describeDepth())
			}
			for _, order := range model {
				actual := w.SendQuery("get_order {order_id: %d}", order.id).GetOrder()
				economytest.RequireEqual(t, "order", fmt.Sprint(actual.GetFilledQuantity(), actual.GetFilledPrice(), actual.GetState() == "open"),
					fmt.Sprint(order.filled, order.totalPrice, order.isResting))
			}
			w.CheckVisibility(players...)
		})
	}
}

// runModelStep sends one request to both books. A wide priceRange gives a side more levels than fit in one block.
func runModelStep(w bookWorld, model *modelBook, random *rand.Rand, player string, priceRange int64) {
	if len(*model) > 0 && random.IntN(6) == 0 {
		target := (*model)[random.IntN(len(*model))]
		w.RequireWrite(map[bool]string{true: "ok", false: "order_closed"}[target.isResting], target.player, cancelFormat, target.id)
		target.isResting = false
		return
	}
	order := &modelOrder{player: player, side: buy, quantity: 1 + random.Int64N(12), unitPrice: 1 + random.Int64N(priceRange)}
	if random.IntN(2) == 0 {
		order.side, order.unitPrice = sell, order.unitPrice+priceRange/2
	}
	options := []string{rest, rest, rest, rest, "", "all_or_none: true"}[random.IntN(6)]
	order.id = w.requireOrder(model.executeOrder(order, options), player, formatOrder(order.side, order.quantity, order.unitPrice, options))
}
