package orderbook

import "github.com/sulvane/sunreach/internal/base/topology"

// A frozen player's orders stay on their books, but not in the sums of their levels.
// A freeze finds them through a list for each player, so that a read of the depth visits no order.

func (b *Books) linkToPlayer(target *restingRow) {
	order := &target.Value
	if order.previousOfPlayer, _ = b.latestByPlayer.Get(order.player); order.previousOfPlayer != 0 {
		b.resting.GetRow(order.previousOfPlayer).Value.nextOfPlayer = target.GetHandle()
	}
	b.latestByPlayer.Set(order.player, target.GetHandle())
}

func (b *Books) unlinkFromPlayer(order *restingOrder) {
	if order.previousOfPlayer != 0 {
		b.resting.GetRow(order.previousOfPlayer).Value.nextOfPlayer = order.nextOfPlayer
	}
	switch {
	case order.nextOfPlayer != 0:
		b.resting.GetRow(order.nextOfPlayer).Value.previousOfPlayer = order.previousOfPlayer
	case order.previousOfPlayer != 0:
		b.latestByPlayer.Set(order.player, order.previousOfPlayer)
	default:
		b.latestByPlayer.Delete(order.player)
	}
}

// setFrozen removes the resting orders of player from the sums of their levels, or adds them again. It changes no record.
func (b *Books) setFrozen(player topology.PlayerID, isFrozen bool) {
	for handle, _ := b.latestByPlayer.Get(player); handle != 0; {
		order := &b.resting.GetRow(handle).Value
		if handle = order.previousOfPlayer; order.isFrozen == isFrozen {
			continue
		}
		own := side{order.Market, order.IsSell}
		levels, _ := b.sides.Get(own)
		level := b.levels.Get(levels, own.getRank(order.UnitPrice))
		if order.isFrozen = isFrozen; isFrozen {
			level.Quantity, level.OrderCount = level.Quantity-order.remaining, level.OrderCount-1
		} else {
			level.Quantity, level.OrderCount = level.Quantity+order.remaining, level.OrderCount+1
		}
	}
}

// FinishLoad follows the loading of all records, the freezes included.
func (b *Books) FinishLoad() {
	for source := range b.resting.All {
		if order := &source.Value; order.nextOfPlayer == 0 {
			b.setFrozen(order.player, b.Holdings.CheckRelease(order.player).Code != 0)
		}
	}
	b.ScheduleExpiry()
}
