package simulator

import (
	"slices"
	"strings"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// requestKind is a kind of write, with its relative frequency.
type requestKind struct {
	weight int
	issue  func(*workload, *player)
}

var requestKinds = slices.Concat(marketKinds, dropAndTradeKinds, otherKinds)

var marketKinds = []requestKind{
	{20, (*workload).issueExchange}, {25, (*workload).issueTransfer}, {3, (*workload).issueClaim}, {2, (*workload).issueConflict},
	{8, (*workload).issueListing}, {30, (*workload).issueOffer}, {2, (*workload).issueCancellation},
}

var dropAndTradeKinds = []requestKind{
	{1, (*workload).issueDrop}, {15, (*workload).issueDropPurchase}, {1, (*workload).issueDropControl}, {2, (*workload).issueReversal},
	{2, (*workload).issueTrade}, {12, (*workload).issueTradeStep},
}

var otherKinds = []requestKind{
	{2, (*workload).issueLease}, {1, (*workload).issueFreeze}, {1, (*workload).issueSetting}, {2, (*workload).issueCompensation},
	{8, (*workload).issueItemUpdate}, {25, (*workload).issueOrder}, {5, (*workload).issueOrderCancellation},
	{8, (*workload).issueRedemption}, {4, (*workload).issueChargeback}, {12, (*workload).issueMail}, {3, (*workload).issueClosure},
}

type knownListing struct {
	id        uint64
	seller    *player
	currency  string
	isAuction bool
	// price rises with the workload's own bids.
	price *int64
}

type knownTrade struct {
	id, offerVersion uint64
	parties          [2]*player
}

func (w *workload) drawQuantity(upper int64) int64 { return 1 + w.random.Int64N(upper) }

func (w *workload) drawMilliseconds(lower, upper time.Duration) uint64 {
	return uint64(w.random.drawDuration(lower, upper).Milliseconds())
}

// drawAmount returns something that owner may have.
func (w *workload) drawAmount(owner *player) *sunreachv1.Amount {
	if len(owner.items) > 0 && w.random.drawBool(0.25) {
		return drawElement(w.random, owner.items)
	}
	if w.random.drawBool(0.6) {
		return &sunreachv1.Amount{Asset: drawElement(w.random, []string{"gold", "gold", "gems"}), Quantity: w.drawQuantity(250)}
	}
	return &sunreachv1.Amount{Asset: drawElement(w.random, []string{"ore", "ore", "wood"}), Quantity: w.drawQuantity(15)}
}

func (w *workload) issueExchange(actor *player) {
	exchange := &sunreachv1.Exchange{Reason: "vendor", Mint: []*sunreachv1.Amount{w.drawAmount(&player{})}}
	if w.random.drawBool(0.15) {
		exchange.Mint = append(exchange.Mint, &sunreachv1.Amount{Asset: "sword", Quantity: w.drawQuantity(2), Attributes: "sharp"})
	}
	if w.random.drawBool(0.5) {
		exchange.Sink = append(exchange.Sink, w.drawAmount(actor))
	}
	request := &sunreachv1.WriteRequest{LeaseEpoch: actor.leaseEpoch, Operation: &sunreachv1.WriteRequest_Exchange{Exchange: exchange}}
	if w.random.drawBool(0.2) {
		request.ExpectedVersion = new(actor.version)
	}
	w.issueWrite(actor, request, nil)
}

// drawKnownRegion leaves out a region that is being added, whose name is invalid until every shard has logged it.
func (w *workload) drawKnownRegion() topology.RegionID {
	if drawn := drawElement(w.random, w.machines); !drawn.lacksDirectory {
		return drawn.region
	}
	return 0
}

func (w *workload) drawUnknownPlayer() string {
	return w.world.Regions.FormatPlayer(topology.PlayerID{Region: w.drawKnownRegion(), Account: unknownAccount})
}

func (w *workload) issueTransfer(actor *player) {
	transfer := &sunreachv1.Transfer{Recipient: w.drawPlayer().id, Amounts: []*sunreachv1.Amount{w.drawAmount(actor)}}
	if w.random.drawBool(0.05) {
		transfer.Recipient = w.drawUnknownPlayer()
	}
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Transfer{Transfer: transfer}}, nil)
}

func (w *workload) issueClaim(actor *player) {
	claim := new(sunreachv1.ClaimDeliveries)
	request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ClaimDeliveries{ClaimDeliveries: claim}}
	if len(actor.claimable) > 0 && w.random.drawBool(0.7) {
		if claim.Amounts = []*sunreachv1.Amount{drawElement(w.random, actor.claimable)}; w.random.drawBool(0.4) {
			request.Operation = &sunreachv1.WriteRequest_DiscardDeliveries{DiscardDeliveries: &sunreachv1.DiscardDeliveries{Amounts: claim.Amounts}}
		}
	}
	w.issueWrite(actor, request, nil)
}

func (w *workload) drawAuctionTerms(startingBid int64) *sunreachv1.AuctionTerms {
	terms := &sunreachv1.AuctionTerms{StartingBid: startingBid, MinIncrement: w.random.Int64N(4)}
	if w.random.drawBool(0.3) {
		terms.ReservePrice = startingBid + w.drawQuantity(10)
	}
	if w.random.drawBool(0.3) {
		terms.BuyoutPrice = startingBid + 10 + w.drawQuantity(20)
	}
	if w.random.drawBool(0.3) {
		terms.ExtensionMs, terms.MaxExtensionMs = 500, 1200
	}
	return terms
}

func (w *workload) issueListing(actor *player) {
	price := w.drawQuantity(60)
	listing := &sunreachv1.CreateListing{
		Item: w.drawAmount(actor), Currency: drawElement(w.random, []string{"gold", "gold", "gems"}), UnitPrice: price,
		DurationMs: w.drawMilliseconds(time.Second, drawElement(w.random, []time.Duration{2 * time.Second, 20 * time.Second})),
	}
	if listing.Item.Asset == "gold" || listing.Item.Asset == "gems" {
		listing.Item = &sunreachv1.Amount{Asset: "ore", Quantity: w.drawQuantity(6)}
	}
	if w.random.drawBool(0.5) {
		listing.UnitPrice, listing.Auction = 0, w.drawAuctionTerms(price)
	}
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: listing}}, func(response *sunreachv1.WriteResponse) {
		w.listings = append(w.listings, knownListing{response.Id, actor, listing.Currency, listing.Auction != nil, &price})
	})
}

// issueOffer buys from or bids on a listing.
func (w *workload) issueOffer(actor *player) {
	if len(w.listings) == 0 {
		w.issueListing(actor)
		return
	}
	target, request := drawRecent(w.random, w.listings), new(sunreachv1.WriteRequest)
	price := max(1, *target.price-2+w.drawQuantity(6))
	if target.isAuction {
		if leader := w.lastBidders[target.id]; leader != nil && w.random.drawBool(0.15) {
			// The leader may need the previous bid to afford this one.
			actor, price = leader, max(price, leader.balances[target.currency]+1)
		}
		*target.price, w.lastBidders[target.id] = price, actor
		request.Operation = &sunreachv1.WriteRequest_Bid{Bid: &sunreachv1.Bid{ListingId: target.id, Currency: target.currency, Amount: price}}
	} else {
		request.Operation = &sunreachv1.WriteRequest_Buy{Buy: &sunreachv1.Buy{
			ListingId: target.id, Currency: target.currency, Quantity: w.drawQuantity(2), MaxUnitPrice: price,
		}}
	}
	w.issueWrite(actor, request, nil)
}

func (w *workload) issueCancellation(*player) {
	if len(w.listings) == 0 {
		return
	}
	if target := drawRecent(w.random, w.listings); target.seller == nil || w.random.drawBool(0.3) {
		w.issueWrite(nil, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_RemoveListing{RemoveListing: &sunreachv1.RemoveListing{ListingId: target.id}}}, nil)
	} else {
		w.issueWrite(target.seller, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CancelListing{CancelListing: &sunreachv1.CancelListing{ListingId: target.id}}}, nil)
	}
}

func (w *workload) issueTrade(actor *player) {
	counterparty := w.drawPlayer()
	opening := &sunreachv1.OpenTrade{
		Counterparty: counterparty.id, Amounts: []*sunreachv1.Amount{w.drawAmount(actor)}, DurationMs: w.drawMilliseconds(time.Second, 10*time.Second),
	}
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_OpenTrade{OpenTrade: opening}}, func(response *sunreachv1.WriteResponse) {
		w.trades = append(w.trades, &knownTrade{response.Id, 1, [2]*player{actor, counterparty}})
	})
}

func (w *workload) issueTradeStep(actor *player) {
	if len(w.trades) == 0 {
		w.issueTrade(actor)
		return
	}
	target, request := drawRecent(w.random, w.trades), new(sunreachv1.WriteRequest)
	party := drawElement(w.random, target.parties[:])
	switch choice := w.random.IntN(10); {
	case choice < 4:
		offer := &sunreachv1.OfferTrade{TradeId: target.id, Amounts: []*sunreachv1.Amount{w.drawAmount(party)}}
		if w.random.drawBool(0.5) {
			offer.Amounts = append(offer.Amounts, party.offers[target.id]...)
		}
		request.Operation = &sunreachv1.WriteRequest_OfferTrade{OfferTrade: offer}
	case choice < 9:
		request.Operation = &sunreachv1.WriteRequest_ConfirmTrade{ConfirmTrade: &sunreachv1.ConfirmTrade{TradeId: target.id, OfferVersion: target.offerVersion}}
	default:
		request.Operation = &sunreachv1.WriteRequest_CancelTrade{CancelTrade: &sunreachv1.CancelTrade{TradeId: target.id}}
	}
	w.issueWrite(party, request, func(response *sunreachv1.WriteResponse) {
		target.offerVersion = max(target.offerVersion, response.OfferVersion)
		query := &sunreachv1.ListTradeInvitationsRequest{Player: target.parties[1].id}
		w.startRead(nil, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListTradeInvitations{ListTradeInvitations: query}}, nil)
	})
}

// issueLease hands a player over. Its exchanges use the previous epoch for a while longer.
func (w *workload) issueLease(actor *player) {
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_AcquireLease{AcquireLease: &sunreachv1.AcquireLease{}}}, func(response *sunreachv1.WriteResponse) {
		w.scheduleAfter(w.network.drawLongDelay(), func() { actor.leaseEpoch = max(actor.leaseEpoch, response.LeaseEpoch) })
	})
}

// issueToggle sends the request that imposes a restriction and, once that has
// succeeded, the one that lifts it.
func (w *workload) issueToggle(actor *player, build func(isRestricted bool) *sunreachv1.WriteRequest) {
	w.issueWrite(actor, build(true), func(*sunreachv1.WriteResponse) {
		w.scheduleRequest(w.random.drawDuration(0, drawElement(w.random, []time.Duration{300 * time.Millisecond, 2 * time.Second})), func() {
			w.issueUntilExecuted(actor, func() *sunreachv1.WriteRequest { return build(false) })
		})
	})
}

// issueUntilExecuted sends a request under a new key whenever issueConflict has used its key first.
// A switch whose actor has moved or been erased is sent as the default operator account.
func (w *workload) issueUntilExecuted(actor *player, build func() *sunreachv1.WriteRequest) {
	request := w.newRequest(actor, build())
	w.startReplaceableWrite(write{request: request, done: func(response *sunreachv1.WriteResponse) {
		if code := response.GetError().GetCode(); code == "key_conflict" {
			w.issueUntilExecuted(actor, build)
		} else if request.GetSetSwitch() != nil && (code == "player_moved" || code == "player_erased") {
			w.issueUntilExecuted(nil, build)
		}
	}})
}

func (w *workload) issueFreeze(actor *player) {
	w.issueToggle(actor, func(isRestricted bool) *sunreachv1.WriteRequest {
		return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{Frozen: isRestricted}}}
	})
}

// issueCompensation corrects one of a player's recent ledger entries, which may be pruned meanwhile.
func (w *workload) issueCompensation(actor *player) {
	query := &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: actor.id}}
	w.readBeforeWrite(&sunreachv1.ReadRequest{Query: query}, func(response *sunreachv1.ReadResponse) {
		if entries := response.GetLedgerEntryPage().GetEntries(); len(entries) > 0 {
			w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Compensate{Compensate: &sunreachv1.Compensate{
				CorrectedEntryId: entries[(len(entries)-1)*w.random.IntN(2)].Id, Reason: "support",
				Additional: w.random.drawBool(0.3),
				Sink:       []*sunreachv1.Amount{w.drawAmount(actor)}, Mint: []*sunreachv1.Amount{w.drawAmount(&player{})},
			}}}, func(*sunreachv1.WriteResponse) { w.result.EventCounts["compensation"]++ })
		}
	})
}

// drawBinding sometimes makes an item type of catalogFile soulbound, until the next update.
func (w *workload) drawBinding(catalogFile string) string {
	name := drawElement(w.random, []string{`"wood"`, `"sword"`, "none", "none"})
	return strings.Replace(catalogFile, name+", soulbound = false", name+", soulbound = true", 1)
}

// issueSetting changes the catalog or a switch.
func (w *workload) issueSetting(*player) {
	if w.random.drawBool(0.3) {
		update := &sunreachv1.UpdateCatalog{CatalogToml: w.drawBinding(w.drawCatalogFile()), ConfirmPruning: true}
		w.issueWrite(nil, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_UpdateCatalog{UpdateCatalog: update}}, nil)
		return
	}
	feature := drawElement(w.random, []sunreachv1.Feature{sunreachv1.Feature_FEATURE_TRADING, sunreachv1.Feature_FEATURE_TRANSFERS})
	w.issueToggle(w.drawPlayer(), func(isRestricted bool) *sunreachv1.WriteRequest {
		setting := &sunreachv1.SetSwitch{Feature: feature, Enabled: !isRestricted}
		return w.chooseControlVersion(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SetSwitch{SetSwitch: setting}})
	})
}
