package harness

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/sulvane/sunreach/api/sunreach/v1"
)

var (
	sendMail        = NewOperation("write", "send_mail")
	acceptMail      = NewOperation("write", "accept_mail")
	returnMail      = NewOperation("write", "return_mail")
	redeemReceipt   = NewOperation("write", "redeem_receipt")
	repeatReceipt   = NewOperation("write", "redeem_receipt duplicate")
	reverseReceipt  = NewOperation("write", "reverse_receipt")
	openTrade       = NewOperation("write", "open_trade")
	offerTrade      = NewOperation("write", "offer_trade")
	confirmTrade    = NewOperation("write", "confirm_trade")
	cancelTrade     = NewOperation("write", "cancel_trade")
	cancelOrder     = NewOperation("write", "cancel_order")
	createListing   = NewOperation("write", "create_listing")
	cancelListing   = NewOperation("write", "cancel_listing")
	buyListing      = NewOperation("write", "buy")
	bidListing      = NewOperation("write", "bid")
	listMail        = NewOperation("read", "list_player_mail")
	listInvitations = NewOperation("read", "list_trade_invitations")
	getTrade        = NewOperation("read", "get_trade")
	receiptCount    atomic.Int64
)

// NewGold returns an amount of gold.
func NewGold(quantity int64) *pb.Amount { return &pb.Amount{Asset: "gold", Quantity: quantity} }

// ExchangeStacks sinks and mints currencies or stackable items. Without sinks it sends a mint.
func (p *Player) ExchangeStacks(operation *Operation, at time.Time, reason string, sink, mint []*pb.Amount) {
	request := &pb.WriteRequest{Operation: &pb.WriteRequest_Exchange{Exchange: &pb.Exchange{Reason: reason, Sink: sink, Mint: mint}}}
	if sink == nil {
		request.Operation = &pb.WriteRequest_Mint{Mint: &pb.Mint{Reason: reason, Amounts: mint}}
	}
	p.Write(operation, at, request, func(_ *pb.WriteResponse, ok bool) {
		if ok {
			p.AddAmounts(-1, sink...)
			p.AddAmounts(1, mint...)
		}
	})
}

// Transfer sends currencies or stackable items to recipient.
func (p *Player) Transfer(operation *Operation, at time.Time, recipient *Player, amounts ...*pb.Amount) {
	p.Write(operation, at, &pb.WriteRequest{Operation: &pb.WriteRequest_Transfer{Transfer: &pb.Transfer{Recipient: recipient.ID, Amounts: amounts}}}, func(_ *pb.WriteResponse, ok bool) {
		if ok {
			p.AddAmounts(-1, amounts...)
			recipient.AddAmounts(1, amounts...)
		}
	})
}

// ReadMailbox reads the first page of the player's mail.
func (p *Player) ReadMailbox(at time.Time, done func(*pb.ReadResponse)) {
	p.Read(listMail, at, &pb.ReadRequest{Query: &pb.ReadRequest_ListPlayerMail{ListPlayerMail: &pb.ListPlayerMailRequest{Player: p.ID}}}, done)
}

// SendMail sends goods. After 1 to 4 s the recipient accepts 80% of mail and returns 5%; the rest stays unread.
func (p *Player) SendMail(at time.Time, recipient *Player, goods Goods, price int64, text string) {
	mail := &pb.SendMail{Recipient: recipient.ID, Attachments: goods.toAmounts(), Text: text, DurationMs: 30 * 86_400_000}
	if price > 0 {
		mail.Currency, mail.Price = "gold", price
	}
	p.Write(sendMail, at, &pb.WriteRequest{Operation: &pb.WriteRequest_SendMail{SendMail: mail}}, func(response *pb.WriteResponse, ok bool) {
		if !ok {
			p.AddItems(0, goods.Items...)
			return
		}
		p.AddAmounts(-1, goods.Stacks...)
		id, choice := response.Id, rand.Float64()
		if choice > 0.85 {
			return
		}
		ScheduleStep(1000, 3000, func(at time.Time) { recipient.ReadMailbox(at, nil) })
		ScheduleStep(3000, 4000, func(at time.Time) {
			if choice > 0.8 {
				recipient.Write(returnMail, at, &pb.WriteRequest{Operation: &pb.WriteRequest_ReturnMail{ReturnMail: &pb.ReturnMail{MailId: id}}}, func(_ *pb.WriteResponse, ok bool) {
					if ok {
						p.creditGoods(goods)
					}
				})
				return
			}
			recipient.Write(acceptMail, at, &pb.WriteRequest{Operation: &pb.WriteRequest_AcceptMail{AcceptMail: &pb.AcceptMail{MailId: id}}}, func(_ *pb.WriteResponse, ok bool) {
				if ok {
					recipient.creditGoods(goods)
					recipient.AddQuantity("gold", -price)
					p.AddQuantity("gold", price)
				}
			})
		})
	})
}

// RedeemReceipt buys gems. The store delivers 3% of receipts again for otherPlayer, and reverses 1%.
func (p *Player) RedeemReceipt(at time.Time, otherPlayer *Player) {
	id := fmt.Sprintf("google:GPA.%04d-%04d-%09d", rand.IntN(10000), rand.IntN(10000), receiptCount.Add(1))
	gems := &pb.Amount{Asset: "gems", Quantity: 100 << rand.IntN(6)}
	operation := &pb.WriteRequest_RedeemReceipt{RedeemReceipt: &pb.RedeemReceipt{ReceiptId: id, Reason: "store", Amounts: []*pb.Amount{gems}}}
	p.Write(redeemReceipt, at, &pb.WriteRequest{IdempotencyKey: id, ExternalReference: id, Operation: operation}, func(_ *pb.WriteResponse, ok bool) {
		if !ok {
			return
		}
		p.AddAmounts(1, gems)
		if choice := rand.Float64(); choice < 0.03 {
			ScheduleStep(100, 2000, func(at time.Time) {
				otherPlayer.Write(repeatReceipt, at, &pb.WriteRequest{Operation: operation}, func(_ *pb.WriteResponse, ok bool) {
					if ok {
						ReportViolation("receipt %s was redeemed twice", id)
					}
				})
			})
		} else if choice < 0.04 {
			ScheduleStep(1000, 3000, func(at time.Time) {
				reversal := &pb.ReverseReceipt{ReceiptId: id, Reason: "refund", ShortfallPolicy: pb.ShortfallPolicy_SHORTFALL_POLICY_PARTIAL}
				p.Write(reverseReceipt, at, &pb.WriteRequest{Operation: &pb.WriteRequest_ReverseReceipt{ReverseReceipt: reversal}}, func(response *pb.WriteResponse, ok bool) {
					if ok {
						p.AddQuantity("gems", response.Shortfall-gems.Quantity)
					}
				})
			})
		}
	})
}

// Trade swaps goods for the counterparty's payment. The counterparty cancels 10% of trades instead of confirming.
func (p *Player) Trade(at time.Time, counterparty *Player, goods, payment Goods) {
	opening := &pb.OpenTrade{Counterparty: counterparty.ID, Amounts: goods.toAmounts(), DurationMs: 600_000}
	p.Write(openTrade, at, &pb.WriteRequest{Operation: &pb.WriteRequest_OpenTrade{OpenTrade: opening}}, func(response *pb.WriteResponse, ok bool) {
		if !ok {
			p.AddItems(0, goods.Items...)
			counterparty.AddItems(0, payment.Items...)
			return
		}
		id := response.Id
		p.AddAmounts(-1, goods.Stacks...)
		cancel := func(at time.Time, offered Goods) {
			counterparty.Write(cancelTrade, at, &pb.WriteRequest{Operation: &pb.WriteRequest_CancelTrade{CancelTrade: &pb.CancelTrade{TradeId: id}}}, func(_ *pb.WriteResponse, ok bool) {
				if ok {
					p.creditGoods(goods)
					counterparty.creditGoods(offered)
				}
			})
		}
		confirm := func(player *Player, at time.Time, version uint64, done func()) {
			player.Write(confirmTrade, at, &pb.WriteRequest{Operation: &pb.WriteRequest_ConfirmTrade{ConfirmTrade: &pb.ConfirmTrade{TradeId: id, OfferVersion: version}}}, func(_ *pb.WriteResponse, ok bool) {
				if ok {
					done()
				}
			})
		}
		ScheduleStep(300, 500, func(at time.Time) {
			counterparty.Read(listInvitations, at, &pb.ReadRequest{Query: &pb.ReadRequest_ListTradeInvitations{ListTradeInvitations: &pb.ListTradeInvitationsRequest{Player: counterparty.ID}}}, nil)
		})
		ScheduleStep(500, 1500, func(at time.Time) {
			counterparty.Write(offerTrade, at, &pb.WriteRequest{Operation: &pb.WriteRequest_OfferTrade{OfferTrade: &pb.OfferTrade{TradeId: id, Amounts: payment.toAmounts()}}}, func(response *pb.WriteResponse, ok bool) {
				if !ok {
					counterparty.AddItems(0, payment.Items...)
					cancel(time.Now(), Goods{})
					return
				}
				counterparty.AddAmounts(-1, payment.Stacks...)
				version := response.OfferVersion
				p.Read(getTrade, time.Now(), &pb.ReadRequest{Query: &pb.ReadRequest_GetTrade{GetTrade: &pb.GetTradeRequest{TradeId: id}}}, func(response *pb.ReadResponse) {
					if trade := response.GetTrade(); trade != nil && trade.OfferVersion != version {
						ReportViolation("trade %d has offer_version %d, expected %d", id, trade.OfferVersion, version)
					}
				})
				ScheduleStep(500, 1500, func(at time.Time) {
					confirm(p, at, version, func() {
						ScheduleStep(200, 800, func(at time.Time) {
							if rand.Float64() < 0.1 {
								cancel(at, payment)
								return
							}
							confirm(counterparty, at, version, func() {
								p.creditGoods(payment)
								counterparty.creditGoods(goods)
							})
						})
					})
				})
			})
		})
	})
}

// order is an order that has rested. Its fills are read at the end.
type order struct {
	player            *Player
	id                uint64
	terms             *pb.CreateOrder
	expires           bool
	cancelledQuantity int64 // The filled_quantity of a successful cancel_order, or -1.
}

var (
	marketMutex   sync.Mutex
	restingOrders []*order
	bookTotals    = map[string][2]int64{} // By asset: bought minus sold units, and their price.
	listings      = map[uint64]*listing{}
)

// CreateOrder sends terms, and cancels a resting remainder after about cancelAfterMs unless that is zero.
func (p *Player) CreateOrder(operation *Operation, at time.Time, terms *pb.CreateOrder, cancelAfterMs int) {
	p.Write(operation, at, &pb.WriteRequest{Operation: &pb.WriteRequest_CreateOrder{CreateOrder: terms}}, func(response *pb.WriteResponse, ok bool) {
		if !ok {
			return
		}
		if terms.Side == pb.OrderSide_ORDER_SIDE_BUY {
			p.AddQuantity("gold", -terms.Quantity*terms.LimitUnitPrice)
		} else {
			p.AddQuantity(terms.Asset, -terms.Quantity)
		}
		if !response.Resting {
			p.applyFills(terms, response.FilledQuantity, response.Price, false)
			return
		}
		o := &order{player: p, id: response.Id, terms: terms, expires: noteExpiry(response.Timestamp, terms.DurationMs), cancelledQuantity: -1}
		marketMutex.Lock()
		restingOrders = append(restingOrders, o)
		marketMutex.Unlock()
		if cancelAfterMs > 0 {
			ScheduleStep(cancelAfterMs/2, cancelAfterMs*3/2, func(at time.Time) {
				p.Write(cancelOrder, at, &pb.WriteRequest{Operation: &pb.WriteRequest_CancelOrder{CancelOrder: &pb.CancelOrder{OrderId: o.id}}}, func(response *pb.WriteResponse, ok bool) {
					if ok {
						o.cancelledQuantity = response.FilledQuantity
					}
				})
			})
		}
	})
}

// applyFills credits an order's fills, and its remaining escrow unless isOpen.
func (p *Player) applyFills(terms *pb.CreateOrder, quantity, price int64, isOpen bool) {
	sign, returned := int64(1), terms.Quantity-quantity
	if isOpen {
		returned = 0
	}
	if terms.Side == pb.OrderSide_ORDER_SIDE_BUY {
		p.AddQuantity(terms.Asset, quantity)
		p.AddQuantity("gold", (quantity+returned)*terms.LimitUnitPrice-price)
	} else {
		sign = -1
		p.AddQuantity(terms.Asset, returned)
		p.AddQuantity("gold", price-computeFee(price))
	}
	if sign*(quantity*terms.LimitUnitPrice-price) < 0 || quantity > terms.Quantity || terms.AllOrNone && quantity != terms.Quantity {
		ReportViolation("%v filled %d units for %d", terms, quantity, price)
	}
	marketMutex.Lock()
	totals := bookTotals[terms.Asset]
	bookTotals[terms.Asset] = [2]int64{totals[0] + sign*quantity, totals[1] + sign*price}
	marketMutex.Unlock()
}

func settleOrders() {
	RunJob("read orders", len(restingOrders), func(index int) {
		o := restingOrders[index]
		o.player.readUntilOK(&pb.ReadRequest{Query: &pb.ReadRequest_GetOrder{GetOrder: &pb.GetOrderRequest{OrderId: o.id}}}, 5, func(response *pb.ReadResponse) {
			state := response.GetOrder()
			isOpen := state.State == "open"
			if isOpen && o.expires || (state.State == "cancelled") != (o.cancelledQuantity >= 0) || o.cancelledQuantity >= 0 && o.cancelledQuantity != state.FilledQuantity {
				ReportViolation("order %v: expires=%t, cancel_order's filled_quantity=%d", state, o.expires, o.cancelledQuantity)
			}
			o.player.applyFills(o.terms, state.FilledQuantity, state.FilledPrice, isOpen)
		})
	})
	for asset, totals := range bookTotals {
		if totals != [2]int64{} {
			ReportViolation("book %s: bought minus sold is %d units and %d gold", asset, totals[0], totals[1])
		}
	}
}

// listing has the acknowledged writes on one listing of a unique item.
type listing struct {
	seller, winner               *Player
	item                         Item
	deposit, price               int64
	expires, isSold, isCancelled bool
}

// updateListing creates the record if necessary, because a purchase can be acknowledged before its listing.
func updateListing(id uint64, update func(*listing)) {
	marketMutex.Lock()
	defer marketMutex.Unlock()
	if listings[id] == nil {
		listings[id] = &listing{}
	}
	update(listings[id])
}

// CreateListing lists item, and cancels it after about cancelAfterMs unless that is zero. A zero at is untimed.
func (p *Player) CreateListing(at time.Time, item Item, terms *pb.CreateListing, cancelAfterMs int) {
	terms.Item, terms.Currency = item.ToAmount(), "gold"
	deposit := max(terms.UnitPrice, terms.Auction.GetStartingBid()) * depositBasisPoints / 10000
	p.Write(createListing, at, &pb.WriteRequest{Operation: &pb.WriteRequest_CreateListing{CreateListing: terms}}, func(response *pb.WriteResponse, ok bool) {
		if !ok {
			p.AddItems(0, item)
			return
		}
		id := response.Id
		p.AddQuantity("gold", -deposit)
		expires := noteExpiry(response.Timestamp, terms.DurationMs+terms.Auction.GetMaxExtensionMs())
		updateListing(id, func(l *listing) { l.seller, l.item, l.deposit, l.expires = p, item, deposit, expires })
		if cancelAfterMs > 0 {
			ScheduleStep(cancelAfterMs/2, cancelAfterMs*3/2, func(at time.Time) {
				p.Write(cancelListing, at, &pb.WriteRequest{Operation: &pb.WriteRequest_CancelListing{CancelListing: &pb.CancelListing{ListingId: id}}}, func(_ *pb.WriteResponse, ok bool) {
					if ok {
						updateListing(id, func(l *listing) { l.isCancelled = true })
					}
				})
			})
		}
	})
}

// BuyOrBid buys a fixed-price search result, or outbids an auction's leader.
func (p *Player) BuyOrBid(at time.Time, target *pb.Listing) {
	id, price := target.ListingId, target.UnitPrice
	if target.Auction == nil {
		p.Write(buyListing, at, &pb.WriteRequest{Operation: &pb.WriteRequest_Buy{Buy: &pb.Buy{ListingId: id, Quantity: 1, Currency: "gold", MaxUnitPrice: price}}}, func(_ *pb.WriteResponse, ok bool) {
			if ok {
				updateListing(id, func(l *listing) {
					if l.isSold {
						ReportViolation("listing %d was sold twice", id)
					}
					l.isSold, l.winner, l.price = true, p, price
				})
			}
		})
		return
	}
	price = max(target.HighestBid, target.Auction.StartingBid) + 1 + rand.Int64N(200)
	p.Write(bidListing, at, &pb.WriteRequest{Operation: &pb.WriteRequest_Bid{Bid: &pb.Bid{ListingId: id, Currency: "gold", Amount: price}}}, func(_ *pb.WriteResponse, ok bool) {
		if ok {
			updateListing(id, func(l *listing) {
				if price == l.price {
					ReportViolation("auction %d accepted two bids of %d", id, price)
				} else if price > l.price {
					l.winner, l.price = p, price
				}
			})
		}
	})
}

// settleListings applies the rules of docs/listings.md to the model, without reading any listing.
func settleListings() {
	for id, l := range listings {
		if l.seller == nil || l.isCancelled && l.winner != nil {
			ReportViolation("listing %d has no creation, or was both sold and cancelled", id)
			continue
		}
		if l.winner != nil {
			l.winner.AddQuantity("gold", -l.price)
		}
		if l.winner != nil && (l.isSold || l.expires) {
			l.winner.AddItems(0, l.item)
			l.seller.AddQuantity("gold", l.price-computeFee(l.price)+l.deposit)
		} else if l.isCancelled || l.expires {
			l.seller.AddItems(0, l.item)
		}
	}
}
