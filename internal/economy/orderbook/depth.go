package orderbook

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

// maxOmissionsPerEntry bounds the due orders that one entry takes out of the depth. An entry creates no more orders than that.
const maxOmissionsPerEntry = 2048

// DepthLevel sums the orders of one side and price that can fill.
type DepthLevel struct {
	Quantity   int64
	OrderCount int32
}

// depthIndex serves only reads, and is not stored. An order that is due, or whose player is frozen, stays on its book
// until it is removed, but leaves this index at once. So a read visits no order, and no level that it does not return.
type depthIndex struct {
	// sides lacks a side without levels, and levels a level without orders.
	sides  flat.Map[side, flat.Vector]
	levels flat.Pool[int64, DepthLevel]
	// latestByPlayer starts the list in which a freeze finds a player's orders.
	latestByPlayer flat.Map[topology.PlayerID, flat.Handle]
}

// depthState is the part of a resting order that belongs to the depthIndex.
type depthState struct {
	previousOfPlayer, nextOfPlayer flat.Handle
	// Either of these omits the order.
	isFrozen, isDue bool
}

// changeLevel does nothing if order is omitted.
func (d *depthIndex) changeLevel(order *restingOrder, quantityChange int64, countChange int32) {
	if order.isFrozen || order.isDue {
		return
	}
	own := side{order.Market, order.IsSell}
	previous, _ := d.sides.Get(own)
	levels, rank := previous, own.getRank(order.UnitPrice)
	sums := d.levels.Put(&levels, rank)
	if sums.Quantity, sums.OrderCount = sums.Quantity+quantityChange, sums.OrderCount+countChange; sums.OrderCount == 0 {
		d.levels.Delete(&levels, rank)
	}
	if levels.Len() == 0 {
		d.sides.Delete(own)
	} else if levels != previous {
		d.sides.Set(own, levels)
	}
}

func (d *depthIndex) setOmissions(order *restingOrder, isFrozen, isDue bool) {
	if order.isFrozen != isFrozen || order.isDue != isDue {
		d.changeLevel(order, -order.remaining, -1)
		order.isFrozen, order.isDue = isFrozen, isDue
		d.changeLevel(order, order.remaining, 1)
	}
}

func (b *Books) addToDepth(target *restingRow) {
	order := &target.Value
	b.depth.changeLevel(order, order.remaining, 1)
	if order.previousOfPlayer, _ = b.depth.latestByPlayer.Get(order.player); order.previousOfPlayer != 0 {
		b.resting.GetRow(order.previousOfPlayer).Value.nextOfPlayer = target.GetHandle()
	}
	b.depth.latestByPlayer.Set(order.player, target.GetHandle())
}

func (b *Books) removeFromDepth(order *restingOrder) {
	b.depth.changeLevel(order, -order.remaining, -1)
	if order.previousOfPlayer != 0 {
		b.resting.GetRow(order.previousOfPlayer).Value.nextOfPlayer = order.nextOfPlayer
	}
	switch {
	case order.nextOfPlayer != 0:
		b.resting.GetRow(order.nextOfPlayer).Value.previousOfPlayer = order.previousOfPlayer
	case order.previousOfPlayer != 0:
		b.depth.latestByPlayer.Set(order.player, order.previousOfPlayer)
	default:
		b.depth.latestByPlayer.Delete(order.player)
	}
}

// setFrozen omits the resting orders of player, or counts them again.
func (b *Books) setFrozen(player topology.PlayerID, isFrozen bool) {
	for handle, _ := b.depth.latestByPlayer.Get(player); handle != 0; {
		order := &b.resting.GetRow(handle).Value
		b.depth.setOmissions(order, isFrozen, order.isDue)
		handle = order.previousOfPlayer
	}
}

// omitDueOrders omits up to maxCount due orders, which takes a fraction of the work of their expiry.
func (b *Books) omitDueOrders(maxCount int) {
	for ; maxCount > 0 && !b.IsDepthCurrent(); maxCount-- {
		timer, handle := b.deadlines.Peek()
		order := &b.findResting(timer.ID).Value
		b.deadlines.Remove(handle)
		order.timer = b.dueDeadlines.Add(timer)
		b.depth.setOmissions(order, order.isFrozen, true)
	}
}

// IsDepthCurrent reports whether the depth of the shard's books omits every due order.
func (b *Books) IsDepthCurrent() bool {
	earliest, handle := b.deadlines.Peek()
	return handle == 0 || !b.OpenClock.IsDue(opentime.Time(earliest.Deadline))
}

// VisitDepth visits the levels of a book's buy or sell orders that can fill, the best price first, until visit returns false.
func (b *Books) VisitDepth(market prices.Market, isSell bool, visit func(unitPrice int64, level *DepthLevel) bool) {
	visited := side{market, isSell}
	levels, _ := b.depth.sides.Get(visited)
	for rank, level := range b.depth.levels.All(levels) {
		if !visit(visited.getRank(rank), level) {
			return
		}
	}
}

// CountDepthLevels returns the number of levels that VisitDepth has.
func (b *Books) CountDepthLevels(market prices.Market, isSell bool) int {
	levels, _ := b.depth.sides.Get(side{market, isSell})
	return levels.Len()
}
