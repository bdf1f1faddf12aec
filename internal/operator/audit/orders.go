package audit

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/orderbook"
)

// orderEscrow is what one shard says about the escrow of an order: its player's, or its book's.
type orderEscrow struct {
	ID                               uint64
	RecordedQuantity, QuantityOnBook int64
	// IsChanging says that the order is pending, or that a credit for it is in transit.
	IsChanging bool
}

func (s *replicaAudit) addOrders(part *economy.State) {
	orders := part.GetView().Orders
	for id := range orders.OpenIDs {
		order := orders.Find(id)
		s.Orders = append(s.Orders, orderEscrow{
			ID: id, RecordedQuantity: order.GetEscrow(order.GetRestingQuantity()).Quantity, IsChanging: order.State == orderbook.StatePending,
		})
	}
}

// checkOrders verifies that each book holds what the players' records of their orders show. It follows checkChannels.
func (r *Report) checkOrders(summaries []*ShardSummary) {
	var parts []orderEscrow
	for _, summary := range summaries {
		parts = append(parts, summary.Orders...)
	}
	for _, message := range r.InTransit {
		parts = append(parts, orderEscrow{ID: message.ObjectID, IsChanging: true})
	}
	slices.SortFunc(parts, func(a, b orderEscrow) int { return cmp.Compare(a.ID, b.ID) })
	var sum orderEscrow
	for index, part := range parts {
		sum = orderEscrow{part.ID, sum.RecordedQuantity + part.RecordedQuantity, sum.QuantityOnBook + part.QuantityOnBook, sum.IsChanging || part.IsChanging}
		if index+1 < len(parts) && parts[index+1].ID == part.ID {
			continue
		}
		if !sum.IsChanging && sum.RecordedQuantity != sum.QuantityOnBook {
			r.addViolation("order_id=%d: its book holds quantity=%d, but its player's record shows %d", sum.ID, sum.QuantityOnBook, sum.RecordedQuantity)
		}
		sum = orderEscrow{}
	}
}
