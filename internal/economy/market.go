package economy

import (
	"math"
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// The ledger reasons of the sinks and mints that the rules themselves make.
var (
	reasonSaleFee        = []byte("sale_fee")
	reasonListingDeposit = []byte("listing_deposit")
	reasonDrop           = []byte("drop")
)

// multiplyPrice multiplies two positive integers and reports whether the product fits.
func multiplyPrice(unitPrice, quantity int64) (int64, bool) {
	high, low := bits.Mul64(uint64(unitPrice), uint64(quantity))
	return int64(low), high == 0 && low <= math.MaxInt64
}

func (s *State) checkDuration(milliseconds uint64) command.Result {
	if limit := s.catalog.GetRules().MaxListingDuration.Milliseconds(); milliseconds > uint64(limit) {
		return command.Result{Code: command.CodeInvalidDuration, Value: limit}
	}
	return passed
}

func (s *State) executeCreateListing(request *command.Command, seller *playerRow) command.Result {
	if result := s.checkAssetKind(request.Currency, catalog.KindCurrency); result.Code != 0 {
		return result
	}
	if s.catalog.GetAsset(request.Currency).IsSoulbound {
		return command.Result{Code: command.CodeNotTradable, Asset: request.Currency}
	}
	if result := s.checkDuration(request.DurationMilliseconds); result.Code != 0 {
		return result
	}
	askingPrice, isRepresentable := multiplyPrice(request.Price, request.Debits[0].Quantity)
	if !isRepresentable {
		return newResult(command.CodeAmountOverflow)
	}
	rules := s.catalog.GetRules()
	deposit := rules.ListingDeposit.ApplyTo(max(askingPrice, request.Auction.StartingBid))
	if deposit > 0 {
		request.Debits = append(request.Debits, command.Amount{Asset: request.Currency, Quantity: deposit})
	}
	if result := s.checkDebits(seller, request.Debits, true); result.Code != 0 {
		return result
	}

	id, goods := s.allocateObjectIDs(objectListing, 1), &request.Debits[0]
	s.debitAmounts(s.changePlayer(seller), request.Debits[:1], &cause{kind: ledger.KindListed, reference: id})
	s.debitAmounts(seller, request.Debits[1:], &cause{kind: ledger.KindHeld, reference: id, reason: reasonListingDeposit})
	s.storeItem(goods, LocationListing, request.Player, id)
	s.idSets.Put(&s.editExtension(&seller.value).listingIDs, id)
	created := s.listings.insert(id)
	created.value = listing{deposit: deposit, saleFee: rules.SaleFee, Listing: Listing{
		Seller: request.Player, Asset: goods.Asset, Quantity: goods.Quantity, Serial: goods.Serial,
		Currency: request.Currency, UnitPrice: request.Price, Auction: request.Auction,
	}}
	s.openListing(created, addMilliseconds(s.clock.Now, request.DurationMilliseconds))
	return command.Result{Code: command.CodeOK, Reference: id, Value: deposit}
}

// findOpenListing returns a listing of this shard, or the rejection. It closes
// a listing whose timer is due but has not fired, so that the number of timers
// per entry does not influence any result.
func (s *State) findOpenListing(id uint64) (*listingRow, command.Result) {
	target := s.listings.find(id)
	if target != nil && s.clock.Now >= target.value.ClosesAt {
		s.expireListing(target)
		target = s.listings.find(id)
	}
	switch {
	case target != nil:
		return target, passed
	case s.hasCreatedListing(id):
		return nil, newResult(command.CodeListingClosed)
	}
	return nil, newResult(command.CodeListingNotFound)
}

func (s *State) hasCreatedListing(id uint64) bool {
	return s.hasAllocated(objectListing, id) || s.drops.byListingID[id] != nil
}

func (s *State) executeCancelListing(request *command.Command, seller *playerRow) command.Result {
	if decider := topology.GetObjectShard(request.Target); s.layout.HasShard(decider) && (decider != s.shard || IsDropAuctionID(request.Target)) {
		return newResult(command.CodeNotSeller) // A listing lives on its seller's shard, and a drop's auction has no seller.
	}
	target, result := s.findOpenListing(request.Target)
	switch {
	case target == nil:
		return result
	case target.value.Seller.Account != seller.key:
		return newResult(command.CodeNotSeller)
	case target.value.HighestBid > 0:
		return newResult(command.CodeListingHasBids)
	}
	s.endUnsoldListing(target, ListingCancelled, false)
	return succeeded
}

func (s *State) decideRemoveListing(request *message) command.Result {
	target, result := s.findOpenListing(request.target)
	if target == nil {
		return result
	}
	s.endUnsoldListing(target, ListingCancelled, true)
	s.sendDecision(request, succeeded)
	return passed
}

// endUnsoldListing refunds the highest bidder and returns the remaining goods.
func (s *State) endUnsoldListing(target *listingRow, state ListingState, isDepositRefunded bool) {
	value := s.listings.edit(target)
	s.refundHighestBid(value, ledger.KindRefunded, closedFloor)
	if value.DropID != 0 {
		s.closeListing(target, state, nil)
		return
	}
	seller := s.changePlayer(s.findPlayer(value.Seller.Account))
	goods := command.Amount{Asset: value.Asset, Quantity: value.Quantity, Serial: value.Serial}
	s.takeItem(&goods)
	s.creditAmount(seller, &goods, &cause{kind: ledger.KindUnlisted, reference: value.ID})
	if isDepositRefunded {
		s.refundDeposit(seller, value)
	} else {
		s.sinkEscrow(seller, value.Currency, value.deposit, value.ID, reasonListingDeposit)
	}
	s.closeListing(target, state, goods.Attributes)
}

func (s *State) refundDeposit(seller *playerRow, value *listing) {
	why := cause{kind: ledger.KindRefunded, reference: value.ID, reason: reasonListingDeposit}
	s.creditAmount(seller, &command.Amount{Asset: value.Currency, Quantity: value.deposit}, &why)
}

// checkPayment sets request.Debits to the payment, and passes if buyer has it.
func (s *State) checkPayment(request *command.Command, buyer *playerRow, currency catalog.AssetID, price int64) command.Result {
	if result := s.checkAssetKind(currency, catalog.KindCurrency); result.Code != 0 {
		return result
	}
	request.Debits = append(request.Debits[:0], command.Amount{Asset: currency, Quantity: price})
	return s.checkDebits(buyer, request.Debits, false)
}

// checkListingDecider passes if a buy or bid can be sent to its listing's shard.
func (s *State) checkListingDecider(request *command.Command) command.Result {
	decider := topology.GetObjectShard(request.Target)
	if kind := getObjectKind(request.Target); !s.layout.HasShard(decider) || kind != objectListing && kind != objectDropAuction {
		return newResult(command.CodeListingNotFound)
	}
	if result := s.checkFacts(request); result.Code != 0 {
		return result
	}
	return s.checkDecider(decider, request.Target)
}

func (s *State) executeBuy(request *command.Command, buyer *playerRow) command.Result {
	maxPrice, isRepresentable := multiplyPrice(request.Price, request.Quantity)
	if !isRepresentable {
		return newResult(command.CodeAmountOverflow)
	}
	if IsDropAuctionID(request.Target) {
		return newResult(command.CodeWrongListingKind)
	}
	if result := s.checkPayment(request, buyer, request.Currency, maxPrice); result.Code != 0 {
		return result
	}
	if result := s.checkListingDecider(request); result.Code != 0 {
		return result
	}
	return s.sendRequest(request, buyer, topology.GetObjectShard(request.Target), uint64(request.Quantity), request.Price)
}

// findListingForRequest applies the checks that buys and bids share.
func (s *State) findListingForRequest(request *message) (*listingRow, command.Result) {
	target, result := s.findOpenListing(request.target)
	switch {
	case target == nil:
		return nil, result
	case target.value.IsAuction() != (request.operation == command.OperationBid):
		return nil, newResult(command.CodeWrongListingKind)
	case target.value.DropID == 0 && target.value.Seller == request.player:
		return nil, newResult(command.CodeOwnListing)
	case target.value.Currency != request.amounts[0].Asset:
		return nil, command.Result{Code: command.CodeCurrencyMismatch, Asset: target.value.Currency}
	}
	return target, passed
}

func (s *State) decideBuy(request *message) command.Result {
	target, result := s.findListingForRequest(request)
	quantity := int64(request.argument)
	switch {
	case target == nil:
		return result
	case target.value.UnitPrice > request.value:
		return command.Result{Code: command.CodePriceTooHigh, Value: target.value.UnitPrice}
	case target.value.Quantity < quantity:
		return command.Result{Code: command.CodeInsufficientQuantity, Value: target.value.Quantity}
	}
	s.settleSale(target, sale{request.player, request.holdID, quantity, quantity * target.value.UnitPrice, request.amounts[0].Quantity})
	return passed
}

// sale is an accepted buy, buyout or winning bid.
type sale struct {
	buyer    topology.PlayerID
	holdID   uint64
	quantity int64
	// price is for the whole quantity, and at most heldQuantity.
	price, heldQuantity int64
}

// settleSale is the one path of every sale from a listing. It pays the seller,
// sinks the fee, and sends the buyer the goods and the unspent funds.
func (s *State) settleSale(target *listingRow, sold sale) {
	value := s.listings.edit(target)
	value.Quantity -= sold.quantity
	s.recordListingEvent(value, listingEvent{s.clock.Now, sold.buyer, sold.quantity, sold.price, true})
	s.recordSalePrice(value, sold)

	goods := [1]command.Amount{{Asset: value.Asset, Quantity: sold.quantity, Serial: value.Serial}}
	refund := [1]command.Amount{{Asset: value.Currency, Quantity: sold.heldQuantity}}
	settlement := message{
		player: sold.buyer, holdID: sold.holdID, counterparty: value.Seller, amounts: refund[:],
		result: command.Result{Code: command.CodeOK, Reference: value.Serial, Value: sold.price},
	}
	if value.DropID == 0 { // Otherwise deliverDropCopy takes the price and mints the copy.
		s.takeItem(&goods[0])
		s.paySeller(value, sold)
		settlement.goods = goods[:]
		if refund[0].Quantity -= sold.price; refund[0].Quantity == 0 {
			settlement.amounts = nil
		}
	}
	s.sendSettlement(&settlement)
	if value.Quantity == 0 {
		s.closeListing(target, ListingSold, goods[0].Attributes)
	} else {
		s.publishListing(value, nil)
	}
}

func (s *State) paySeller(value *listing, sold sale) {
	seller := s.changePlayer(s.findPlayer(value.Seller.Account))
	fee := value.saleFee.ApplyTo(sold.price)
	why := cause{kind: ledger.KindSold, reference: value.ID, hasCounterparty: true, counterparty: sold.buyer}
	s.creditAmount(seller, &command.Amount{Asset: value.Currency, Quantity: sold.price - fee}, &why)
	s.sinkEscrow(seller, value.Currency, fee, value.ID, reasonSaleFee)
	if value.Quantity == 0 {
		s.refundDeposit(seller, value)
	}

	stored := s.stacks.Put(&s.editExtension(&seller.value).sales, value.Currency)
	previous := s.quantities.unpack(stored)
	total := previous + min(sold.price, math.MaxInt64-previous)
	s.quantities.pack(stored, total)
	s.output.ScoreChanges = append(s.output.ScoreChanges, ScoreChange{seller.key, value.Currency, ScoreSales, previous, total})
}
