package market

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// buyArguments are those of the request of a buy.
type buyArguments struct{ quantity, maxUnitPrice int64 }

func (a buyArguments) encode() message.Arguments {
	return message.Arguments{Unsigned: uint64(a.quantity), Signed: a.maxUnitPrice}
}

func decodeBuyArguments(encoded message.Arguments) buyArguments {
	return buyArguments{int64(encoded.Unsigned), encoded.Signed}
}

// sendListingRequest sends a buy or bid, whose payment is checked, to its listing's shard.
func (l *Listings) sendListingRequest(request *command.Command, buyer *holdings.Player, arguments message.Arguments) command.Result {
	decider, exists := l.Shards.FindObjectShard(request.Target)
	if kind := objectid.GetKind(request.Target); !exists || kind != objectid.Listing && kind != objectid.DropAuction {
		return command.NewResult(command.CodeListingNotFound)
	}
	if result := l.checkFacts(request, buyer, decider); result.Code != 0 {
		return result
	}
	if result := l.Holds.CheckDecider(decider, request.Target); result.Code != 0 {
		if result.Code == command.CodeOverloaded && request.Operation == command.OperationBid {
			l.reportRefusedBidOnce(request.Target)
		}
		return result
	}
	return l.Holds.SendRequest(request, buyer, decider, arguments)
}

func (l *Listings) reserveBuy(request *command.Command, buyer *holdings.Player) command.Result {
	maxPrice, isRepresentable := multiplyPrice(request.Price, request.Quantity)
	if !isRepresentable {
		return command.NewResult(command.CodeAmountOverflow)
	}
	if objectid.IsDropAuction(request.Target) {
		return command.NewResult(command.CodeWrongListingKind)
	}
	if result := l.Holdings.CheckPayment(request, buyer, request.Currency, maxPrice); result.Code != 0 {
		return result
	}
	return l.sendListingRequest(request, buyer, buyArguments{request.Quantity, request.Price}.encode())
}

// findListingForRequest applies the checks that buys and bids share.
func (l *Listings) findListingForRequest(request *message.Request, needsAuction bool) (*Row, command.Result) {
	target, result := l.findOpenListing(request.Target, request.Operation)
	switch {
	case target == nil:
		return nil, result
	case target.Value.IsAuction() != needsAuction:
		return nil, command.NewResult(command.CodeWrongListingKind)
	case isSharedRequest(request): // Its answer must not depend on the player or the currency of one bid.
	case target.Value.DropID == 0 && target.Value.Seller == request.Player:
		return nil, command.NewResult(command.CodeOwnListing)
	case target.Value.Currency != request.Amounts[0].Asset:
		return nil, command.Result{Code: command.CodeCurrencyMismatch, Asset: target.Value.Currency}
	}
	if result := l.checkSeller(&target.Value); result.Code != 0 {
		return nil, result
	}
	return target, command.Passed
}

func (l *Listings) decideBuy(request *message.Request) command.Result {
	target, result := l.findListingForRequest(request, false)
	arguments := decodeBuyArguments(request.Arguments)
	switch {
	case target == nil:
		return result
	case target.Value.UnitPrice > arguments.maxUnitPrice:
		return command.Result{Code: command.CodePriceTooHigh, Value: target.Value.UnitPrice}
	case target.Value.Quantity < arguments.quantity:
		return command.Result{Code: command.CodeInsufficientQuantity, Value: target.Value.Quantity}
	}
	l.completeSale(target, newRequestSale(request, arguments.quantity, arguments.quantity*target.Value.UnitPrice))
	return command.Passed
}

// sale is an accepted buy, buyout or winning bid.
type sale struct {
	buyer    topology.PlayerID
	holdID   uint64
	quantity int64
	// price is for the whole quantity, and at most the heldQuantity at payment.
	price, heldQuantity int64
	payment             holdings.Position
}

// newRequestSale returns a sale whose payment is in request.
func newRequestSale(request *message.Request, quantity, price int64) *sale {
	return &sale{request.Player, request.HoldID, quantity, price, request.Amounts[0].Quantity, holdings.InMessage(request.Player)}
}

// completeSale is the one path of every sale from a listing. It pays the seller,
// sinks the fee, and sends the buyer the goods and the unspent funds.
func (l *Listings) completeSale(target *Row, sold *sale) {
	value := l.rows.Edit(target)
	value.Quantity -= sold.quantity
	l.recordEvent(value, Event{l.Clock.Now, sold.buyer, sold.quantity, sold.price, true})
	l.RecordSale(value.getMarket(), sold.quantity, sold.price)

	goods, refund := [1]command.Amount{value.getGoods(sold.quantity)}, [1]command.Amount{value.getFunds(sold.heldQuantity)}
	settlement := message.Settlement{Player: sold.buyer, HoldID: sold.holdID, Seller: value.Seller, Result: command.NewGoodsResult(value.Serial, sold.price)}
	if value.DropID == 0 { // Otherwise Drops.DeliverCopy takes the price and mints the copy.
		l.Holdings.Move(value.getGoodsPosition(), holdings.InMessage(sold.buyer), &goods[0], nil)
		l.paySeller(value, sold)
		settlement.Goods, refund[0].Quantity = goods[:], sold.heldQuantity-sold.price
	}
	if refund[0].Quantity > 0 {
		l.Holdings.Move(sold.payment, holdings.InMessage(sold.buyer), &refund[0], nil)
		settlement.Refund = refund[:]
	}
	if value.IsAuction() && !l.Superseded.KeepsFloorOfClosedAuction {
		settlement.BidFloor = closedFloor
	}
	l.Messages.SendSettlement(&settlement)
	if value.Quantity == 0 {
		l.closeListing(target, StateSold, goods[0].Attributes)
	} else {
		l.publishListing(value, nil)
	}
}

// getSaleFee returns the fee of a sale that value.Quantity already reflects. The fees of a listing
// sum to its rate of all its sales, rounded up, so neither smaller purchases nor smaller listings pay less.
func (l *Listings) getSaleFee(value *record, sold *sale) int64 {
	if l.Superseded.RoundsEachFeeDown {
		return value.saleFee.ApplyTo(sold.price)
	}
	earlierSales := (value.initialQuantity - value.Quantity - sold.quantity) * value.UnitPrice
	return value.saleFee.ApplyRoundedUp(earlierSales+sold.price) - value.saleFee.ApplyRoundedUp(earlierSales)
}

func (l *Listings) paySeller(value *record, sold *sale) {
	seller := l.Holdings.ChangePlayer(l.Holdings.FindPlayer(value.Seller.Account))
	fee := value.getFunds(l.getSaleFee(value, sold))
	proceeds := value.getFunds(sold.price - fee.Quantity)
	cause := holdings.Cause{Kind: ledger.KindSold, Reference: value.ID, HasCounterparty: true, Counterparty: sold.buyer}
	if l.Holdings.Move(sold.payment, holdings.InInventory(seller), &proceeds, &cause); proceeds.Quantity == 0 {
		l.Holdings.LogEmptyCredit(seller, value.Currency, &cause)
	}
	l.Holdings.Move(sold.payment, holdings.InSupply(seller), &fee, &holdings.Cause{Kind: ledger.KindSink, Reference: value.ID, Reason: reasonSaleFee})
	if value.Quantity == 0 {
		l.releaseDeposit(value, holdings.InInventory(seller), ledger.KindRefunded)
	}
	l.Holdings.AddSales(seller, value.Currency, sold.price)
}

func (l *Listings) settleBuy(hold *holds.Hold, settlement *message.Settlement) {
	buyer := l.Holds.BeginSettlement(hold)
	l.facts.learnFromSettlement(hold, settlement)
	l.deliverGoods(buyer, hold.Value.Target, settlement, ledger.KindBought)
	l.Holds.ReleaseHold(hold, buyer, settlement)
}

func (l *Listings) deliverGoods(buyer *holdings.Player, listingID uint64, settlement *message.Settlement, kind ledger.Kind) {
	cause := holdings.Cause{Kind: kind, Reference: listingID, HasCounterparty: true, Counterparty: settlement.Seller}
	l.Holdings.MoveAll(holdings.InMessage(settlement.Player), holdings.InInventory(buyer), settlement.Goods, &cause)
}
