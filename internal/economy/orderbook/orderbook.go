// Package orderbook trades stackable items and currencies on one book for each asset and currency.
//
// An order has two records. Its player's shard numbers it, and keeps the Order that reads show. The book's
// shard, which alone decides every fill, cancellation and expiry, has its escrow. All that the book decides
// reaches the player's shard in one channel, and so in order: the settlement of the request, and then a
// credit for each later fill and for the end.
package orderbook

import (
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

const (
	recordOrder   = 'u'
	recordResting = 'g'
	recordWaiting = 'a'
)

// Module has the orders of a shard's players, and the books that the shard owns.
type Module struct {
	Orders Orders
	Books  Books
}

// Hooks is what the books need from other modules.
type Hooks struct {
	// IsRequestBlocked reports whether a switch of the shard disables an operation.
	IsRequestBlocked func(command.Operation) bool
	// RecordSale adds a fill to the price history.
	RecordSale func(market prices.Market, quantity, price int64)
}

// NewModule returns a module without orders, and registers its records.
func NewModule(services module.Services, hooks Hooks) *Module {
	m := &Module{Orders: Orders{Services: services}, Books: Books{Services: services, hooks: hooks}}
	m.Orders.registerRecords()
	m.Books.registerRecords()
	services.Holdings.OnFreezeChange = m.Books.setFrozen
	return m
}

// ListHandlers implements module.Module.
func (m *Module) ListHandlers() module.Handlers {
	return module.Handlers{
		Operations: map[command.Operation]module.Operation{
			command.OperationCreateOrder: {Reserve: m.Orders.reserveCreate, Decide: m.Books.decideCreate, Settle: m.Orders.settleCreate},
			command.OperationCancelOrder: {Reserve: m.Orders.reserveCancel, Decide: m.Books.decideCancel, Settle: m.Orders.Holds.Settle},
		},
		Credits: map[message.CreditKind]func(*message.Credit) error{message.CreditOrder: m.Orders.applyCredit},
		Timers:  map[uint8]func(uint64){apply.TimerOrderExpiry: m.Books.expireEarliest},
	}
}

// VisitEscrow implements module.EscrowHolder.
func (m *Module) VisitEscrow(visit func(holdings.Holding)) {
	for source := range m.Books.resting.All {
		visit(source.Value.getHolding(source.Value.remaining))
	}
	for source := range m.Books.queue.rows.All {
		visit(source.Value.getHolding(source.Value.Quantity))
	}
}
