package load

import (
	"fmt"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// Orders rest within priceSpread of middlePrice, and seeded ones up to seededPriceSpread beyond that.
	middlePrice, priceSpread, seededPriceSpread = 1000, 10, 900
	maxOrderQuantity                            = 20
	// A hot book's requests are cancellations, immediate orders and, for the rest, orders that may rest.
	cancellationShare, immediateShare = 0.25, 0.25
	// tradersPerRequestRate gives a hot book one trader for every 2 requests/s.
	tradersPerRequestRate = 0.5
)

// ownOrder is an order that its player may cancel.
type ownOrder struct {
	player topology.PlayerID
	id     uint64
}

// drawOrder returns an order of either side whose price is distance worse than middlePrice for its counterparty.
func (w *worker) drawOrder(item string, distance int64, duration time.Duration) *sunreachv1.WriteRequest {
	order := &sunreachv1.CreateOrder{
		Side: sunreachv1.OrderSide_ORDER_SIDE_BUY, Asset: item, Currency: currency, Quantity: 1 + w.random.Int64N(maxOrderQuantity),
		LimitUnitPrice: middlePrice - distance, DurationMs: uint64(duration.Milliseconds()),
	}
	if w.drawChance(0.5) {
		order.Side, order.LimitUnitPrice = sunreachv1.OrderSide_ORDER_SIDE_SELL, middlePrice+distance
	}
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateOrder{CreateOrder: order}}
}

// drawRestingDistance sometimes passes middlePrice, so that the order fills in part.
func (w *worker) drawRestingDistance() int64 { return w.random.Int64N(priceSpread+2) - 1 }

func newCancelOrder(id uint64) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CancelOrder{CancelOrder: &sunreachv1.CancelOrder{OrderId: id}}}
}

// buildOrder trades one of the player's item types. The order fills, expires or is cancelled.
func buildOrder(w *worker, r *request) {
	item := w.drawOwnedItem(r.player)
	r.operation, r.target = "create_order", w.layout.GetShardMap().GetBookID(item, currency)
	r.write = w.drawOrder(item, w.random.Int64N(2*priceSpread)-priceSpread, w.drawShortDuration(r.scheduled))
	r.continueIfOK(func(created *sunreachv1.WriteResponse) {
		if created.GetResting() && w.drawChance(cancellationShare) {
			cancellation := w.newFollowUp("cancel_order", r.player, newCancelOrder(created.GetId()))
			cancellation.target = r.target
			w.sendWrite(cancellation)
		}
	})
}

func (p *plan) planHotOrderBook(key *hotKeyPlan) error {
	shards := p.layout.GetShardMap()
	itemIndex := slices.IndexFunc(p.itemNames, func(item string) bool { return shards.GetObjectShard(shards.GetBookID(item, currency)) == key.shard })
	if itemIndex < 0 {
		return fmt.Errorf("none of the catalog's %d item types has its order book on shard %s", len(p.itemNames), p.layout.FormatShard(key.shard))
	}
	item, traders := p.itemNames[itemIndex], make([]accountRange, len(p.regions))
	for _, region := range p.regions {
		traders[region.id] = p.addAccountRange(region.id, 1+int(key.RequestsPerSecond*tradersPerRequestRate*region.share), func() *sunreachv1.WriteRequest {
			return newMint("import", append(newAmounts(currency, hotBalance), newAmounts(item, hotBalance/middlePrice)...))
		})
	}
	drawTrader := func(w *worker) topology.PlayerID {
		return traders[w.region].getPlayer(w.random.IntN(traders[w.region].count))
	}
	p.listingTraffics = append(p.listingTraffics, p.newSetup(key.home.id, key.RestingOrderCount, func(w *worker, _ int) {
		w.sendRequired(&request{player: drawTrader(w), write: w.drawOrder(item, priceSpread+1+w.random.Int64N(seededPriceSpread), w.drawLongDuration())}, nil)
	}))
	p.addHotLoadFromAllRegions(key, key.arrivals, func(w *worker, r *request) {
		r.player, r.target = drawTrader(w), shards.GetBookID(item, currency)
		w.buildHotBookRequest(r, item)
	})
	return nil
}

func (w *worker) buildHotBookRequest(r *request, item string) {
	if w.ownOrders == nil {
		w.ownOrders = map[int][]ownOrder{}
	}
	switch choice, orders := w.random.Float64(), w.ownOrders[r.hotKeyIndex]; {
	case choice < cancellationShare && len(orders) > 0:
		index := w.random.IntN(len(orders))
		r.operation, r.player, r.write = "hot_cancel_order", orders[index].player, newCancelOrder(orders[index].id)
		orders[index], w.ownOrders[r.hotKeyIndex] = orders[len(orders)-1], orders[:len(orders)-1]
	case choice >= 1-immediateShare:
		r.operation, r.write = "hot_immediate_order", w.drawOrder(item, -priceSpread, 0)
	default:
		r.operation, r.write = "hot_resting_order", w.drawOrder(item, w.drawRestingDistance(), w.drawLongDuration())
		countAnswer := r.onDecided
		r.onDecided = func(response *sunreachv1.WriteResponse) {
			if countAnswer(response); response.GetResting() {
				w.addOwnOrder(r.hotKeyIndex, ownOrder{r.player, response.GetId()})
			}
		}
	}
}

func (w *worker) addOwnOrder(hotKeyIndex int, created ownOrder) {
	if orders := w.ownOrders[hotKeyIndex]; len(orders) < recentListingCount {
		w.ownOrders[hotKeyIndex] = append(orders, created)
	} else {
		orders[w.random.IntN(len(orders))] = created
	}
}
