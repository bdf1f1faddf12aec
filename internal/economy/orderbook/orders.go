package orderbook

import (
	"fmt"
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// The ledger reasons of a fee, and of the refund of a resting order.
var (
	reasonSaleFee = []byte("sale_fee")
	refundReasons = map[State][]byte{StateCancelled: []byte("order_cancelled"), StateExpired: []byte("order_expired")}
)

// orderRow is keyed by the order's ID.
type orderRow = records.Row[Order]

// Orders has the steps that run on the shard of an order's player.
type Orders struct {
	module.Services
	rows records.Table[Order]
	// pendingCounts has the number of pending orders of each book, by getMarketKey.
	pendingCounts flat.Map[uint64, int]
	buffer        []byte
}

func getMarketKey(market prices.Market) uint64 {
	return uint64(market.Asset)<<32 | uint64(market.Currency)
}

func (o *Orders) changePendingCount(market prices.Market, change int) {
	if count, _ := o.pendingCounts.Get(getMarketKey(market)); count+change == 0 {
		o.pendingCounts.Delete(getMarketKey(market))
	} else {
		o.pendingCounts.Set(getMarketKey(market), count+change)
	}
}

func (o *Orders) getBookID(market prices.Market) uint64 {
	return o.Shards.GetBookID(o.Catalog.GetAssetName(market.Asset), o.Catalog.GetAssetName(market.Currency))
}

func (o *Orders) getBookShard(market prices.Market) topology.ShardID {
	return o.Shards.GetObjectShard(o.getBookID(market))
}

func (o *Orders) checkTerms(terms *Terms) command.Result {
	if asset := o.Catalog.GetAsset(terms.Asset); asset == nil || asset.Kind == catalog.KindUnique {
		return command.Result{Code: command.CodeUnknownAsset, Asset: terms.Asset}
	}
	if result := o.CheckAssetKind(terms.Currency, catalog.KindCurrency); result.Code != 0 {
		return result
	}
	if result := terms.checkTradable(o.Holdings); result.Code != 0 {
		return result
	}
	if terms.UnitPrice > math.MaxInt64/terms.Quantity {
		return command.NewResult(command.CodeAmountOverflow)
	}
	return o.CheckDuration(terms.DurationMilliseconds)
}

func (o *Orders) reserveCreate(request *command.Command, owner *holdings.Player) command.Result {
	terms := Terms{
		Market: prices.Market{Asset: request.Order.Asset, Currency: request.Currency}, UnitPrice: request.Price, Quantity: request.Quantity,
		DurationMilliseconds: request.DurationMilliseconds, IsSell: request.Order.IsSell, IsAllOrNone: request.Order.IsAllOrNone,
	}
	if result := o.checkTerms(&terms); result.Code != 0 {
		return result
	}
	request.Debits = append(request.Debits[:0], terms.GetEscrow(terms.Quantity))
	if result := o.Holdings.CheckDebits(owner, request.Debits, true); result.Code != 0 {
		return result
	}
	decider := o.getBookShard(terms.Market)
	pendingCount, _ := o.pendingCounts.Get(getMarketKey(terms.Market))
	if result := o.Holds.CheckDeciderLoad(decider, pendingCount); result.Code != 0 {
		return result
	}
	if result := o.CheckIDs(objectid.Order, 1); result.Code != 0 {
		return result
	}
	created := o.rows.Insert(o.AllocateIDs(objectid.Order, 1))
	created.Value = Order{Account: owner.Key, Terms: terms, saleFee: o.Catalog.GetRules().SaleFee}
	o.indexOrder(owner, created)

	// Admission has used the book's ID. The hold, the request and the ledger name the order.
	sending := *request
	sending.Target, o.buffer = created.Key, terms.append(o.buffer[:0])
	return o.Holds.SendRequest(&sending, owner, decider, message.Arguments{Details: o.buffer})
}

func (o *Orders) settleCreate(hold *holds.Hold, settlement *message.Settlement) {
	owner, target, result := o.Holds.BeginSettlement(hold), o.rows.Find(hold.Value.Target), &settlement.Result
	order := o.rows.Edit(target)
	o.changePendingCount(order.Market, -1)
	result.Operation, order.CreatedAt = command.OperationCreateOrder, result.Timestamp
	switch {
	case result.Code != command.CodeOK:
		order.State = StateRejected
	case result.IsOrderResting():
		order.State, order.ExpiresAt = StateOpen, apply.AddMilliseconds(result.Timestamp-result.TimestampLead, order.DurationMilliseconds)
	default:
		order.State = StateCancelled
	}
	if quantity := result.GetFilledQuantity(); quantity > 0 {
		o.creditFill(owner, target, quantity, result.GetPrice(), holdings.Cause{})
	}
	o.archiveIfEnded(owner, target)
	o.Holds.ReleaseHold(hold, owner, settlement)
}

// creditFill takes the income of a fill out of the current message. cause may have a counterparty.
func (o *Orders) creditFill(owner *holdings.Player, target *orderRow, quantity, price int64, cause holdings.Cause) {
	order, from := &target.Value, holdings.InMessage(o.GetPlayerID(owner.Key))
	earlierFee := order.GetFee()
	// A book's ID has the form of a listing's. The tokens of the player's reads then cover the fill in the price history.
	o.Holdings.RecordListingActivity(owner, o.getBookID(order.Market))
	if order.FilledQuantity, order.TotalPrice = order.FilledQuantity+quantity, order.TotalPrice+price; order.FilledQuantity == order.Quantity {
		order.State = StateFilled
	}
	income, fee := order.getIncome(quantity, price), command.Amount{Asset: order.Currency, Quantity: order.GetFee() - earlierFee}
	o.buffer = records.AppendIntegers(o.buffer[:0], uint64(quantity), uint64(price), uint64(order.GetRestingQuantity()))
	cause.Kind, cause.Reference, cause.Details = ledger.KindFilled, target.Key, o.buffer
	if income.Quantity -= fee.Quantity; income.Quantity == 0 {
		o.Holdings.LogEmptyCredit(owner, order.Currency, &cause)
	}
	o.Holdings.Move(from, holdings.InInventory(owner), &income, &cause)
	if order.IsSell {
		o.Holdings.Move(from, holdings.InSupply(owner), &fee, &holdings.Cause{Kind: ledger.KindSink, Reference: target.Key, Reason: reasonSaleFee})
		o.Holdings.AddSales(owner, order.Currency, price)
	}
}

// applyCredit applies a fill of a resting order, or its cancellation or expiry. The credit's Details are the order's State.
func (o *Orders) applyCredit(credit *message.Credit) error {
	target := o.rows.Find(credit.TradeID)
	if target == nil || len(credit.Amounts) != 1 {
		return fmt.Errorf("order_id=%d is not open; the shard has lost committed entries", credit.TradeID)
	}
	order, amount := o.rows.Edit(target), &credit.Amounts[0]
	owner := o.Holdings.ChangePlayer(o.Holdings.FindPlayer(order.Account))
	if credit.LedgerKind == ledger.KindFilled {
		quantity := amount.Quantity
		if order.IsSell {
			quantity /= order.UnitPrice // A resting order fills at its own price.
		}
		o.creditFill(owner, target, quantity, quantity*order.UnitPrice, holdings.Cause{HasCounterparty: true, Counterparty: credit.Counterparty})
	} else {
		order.State = State(credit.Details[0])
		cause := holdings.Cause{Kind: credit.LedgerKind, Reference: target.Key, Reason: refundReasons[order.State]}
		o.Holdings.Move(holdings.InMessage(credit.Recipient), holdings.InInventory(owner), amount, &cause)
	}
	o.archiveIfEnded(owner, target)
	return nil
}

func (o *Orders) reserveCancel(request *command.Command, owner *holdings.Player) command.Result {
	order := o.Find(request.Target)
	switch {
	case order == nil && o.IDs.HasAllocated(objectid.Order, request.Target):
		return command.NewResult(command.CodeOrderClosed)
	case order == nil || order.Account != owner.Key:
		return command.NewResult(command.CodeOrderNotFound)
	}
	decider := o.getBookShard(order.Market)
	if result := o.Holds.CheckDecider(decider, request.Target); result.Code != 0 {
		return result
	}
	if order.State == StatePending { // It may wait in the book's queue, where a cancellation would not find it.
		return command.NewResult(command.CodeOrderPending)
	}
	return o.Holds.SendRequest(request, owner, decider, message.Arguments{})
}
