package main

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// unknownPlayer never exists, so transfers to it return.
const unknownPlayer = "oceania:999999"

func newAmount(asset string, quantity int64) *sunreachv1.Amount {
	return &sunreachv1.Amount{Asset: asset, Quantity: quantity}
}

func newMint(amounts ...*sunreachv1.Amount) *sunreachv1.WriteRequest_Mint {
	return &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "loot", Amounts: amounts}}
}

type weightedOperation struct {
	weight int
	run    func()
}

func (s *session) runOperation() {
	s.runWeightedOperation([]weightedOperation{
		{12, s.mintAssets}, {6, s.sinkAssets}, {16, s.transferAssets}, {3, s.createListing}, {7, s.buyListing}, {8, s.placeBid},
		{4, s.buyDrop}, {2, s.runTrade}, {2, s.changePlayer}, {14, s.replayWrite}, {19, s.readPlayer}, {6, s.readObject},
		{1, s.removeListing}, {2, s.enterDraw}, {3, s.chooseDelivery}, {2, s.readDropAsPlayer}, {12, s.createOrder}, {6, s.updateItems},
		{22, s.runCustomerOperation}, {2, s.listSwordWithProperties},
	})
}

func (s *session) runWeightedOperation(operations []weightedOperation) {
	totalWeight := 0
	for _, operation := range operations {
		totalWeight += operation.weight
	}
	choice := s.IntN(totalWeight)
	for _, operation := range operations {
		if choice -= operation.weight; choice < 0 {
			operation.run()
			return
		}
	}
}

func (s *session) getSnapshot() *sunreachv1.Player {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshots[s.player]
}

// selectGoods returns a stack or a unique item that the player may have.
func (s *session) selectGoods() *sunreachv1.Amount {
	if held := selectRecent(s.Rand, s.getSnapshot().GetAvailable(), 20); held.GetSerial() != 0 {
		return &sunreachv1.Amount{Asset: held.Asset, Quantity: 1, Serial: held.Serial}
	}
	return newAmount(stackNames[s.IntN(len(stackNames))], 1+s.Int64N(8))
}

func (s *session) selectAmounts() []*sunreachv1.Amount {
	return []*sunreachv1.Amount{newAmount("gold", 1+s.Int64N(400)), s.selectGoods()}[:1+s.IntN(2)]
}

func (s *session) selectPlayer() string { return s.players[s.IntN(1+s.IntN(len(s.players)))] }

func (s *session) selectDuration() uint64 { return 500 + s.Uint64N(6000) }

func (s *session) mintAssets() {
	goods := newAmount(stackNames[s.IntN(len(stackNames))], 1+s.Int64N(10))
	if s.IntN(5) == 0 {
		goods = s.newSword()
	}
	if serial := s.sendWrite(&sunreachv1.WriteRequest{Operation: newMint(newAmount("gold", 1+s.Int64N(200)), goods)}).GetSerial(); serial != 0 {
		appendShared(s, &s.itemSerials, serial)
	}
	s.readPlayer()
}

func (s *session) sinkAssets() {
	request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Sink{Sink: &sunreachv1.Sink{Reason: "vendor", Amounts: s.selectAmounts()}}}
	if snapshot := s.getSnapshot(); snapshot != nil && s.IntN(3) == 0 {
		request.ExpectedVersion = &snapshot.Version
	} else {
		request.LeaseEpoch = snapshot.GetLeaseEpoch()
	}
	s.sendWrite(request)
}

func (s *session) changePlayer() {
	if s.IntN(2) == 0 {
		s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_AcquireLease{AcquireLease: &sunreachv1.AcquireLease{}}})
	} else {
		s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ClaimDeliveries{ClaimDeliveries: &sunreachv1.ClaimDeliveries{}}})
	}
}

// chooseDelivery claims or discards all or part of one claimable amount.
func (s *session) chooseDelivery() {
	claimable := selectRecent(s.Rand, s.getSnapshot().GetClaimable(), 20)
	if claimable == nil {
		return
	}
	amounts := []*sunreachv1.Amount{{Asset: claimable.Asset, Serial: claimable.Serial, Quantity: 1 + s.Int64N(claimable.Quantity)}}
	request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ClaimDeliveries{ClaimDeliveries: &sunreachv1.ClaimDeliveries{Amounts: amounts}}}
	if s.IntN(3) == 0 {
		request.Operation = &sunreachv1.WriteRequest_DiscardDeliveries{DiscardDeliveries: &sunreachv1.DiscardDeliveries{Amounts: amounts}}
	}
	s.sendWrite(request)
}

// freezePlayer freezes player for up to 5 s.
func (s *session) freezePlayer(player string) {
	setFrozen := func(isFrozen bool) bool {
		action := &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{Frozen: isFrozen}}
		return s.retryWrite(s.ctx, s.addWrite(&sunreachv1.WriteRequest{Player: player, IdempotencyKey: client.NewKey(), Operation: action}), 20).Outcome == outcomeOK
	}
	if setFrozen(true) {
		time.Sleep(time.Duration(s.IntN(5000)) * time.Millisecond)
		setFrozen(false)
	}
}

func (s *session) transferAssets() {
	transfer := &sunreachv1.Transfer{Recipient: s.selectPlayer(), Amounts: s.selectAmounts()}
	if s.IntN(30) == 0 {
		transfer.Recipient = unknownPlayer
	}
	s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Transfer{Transfer: transfer}})
}

func (s *session) createListing() {
	terms, pool := &sunreachv1.CreateListing{Item: s.selectGoods(), Currency: "gold", DurationMs: s.selectDuration()}, &s.offers
	if s.IntN(3) > 0 {
		terms.UnitPrice = 1 + s.Int64N(60)
	} else {
		pool, terms.Auction = &s.auctions, &sunreachv1.AuctionTerms{
			StartingBid: 1 + s.Int64N(120), MinIncrement: 1 + s.Int64N(5), BuyoutPrice: s.Int64N(2) * 280, ReservePrice: s.Int64N(2) * 220,
			ExtensionMs: 1000, MaxExtensionMs: 2000,
		}
	}
	created := s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: terms}})
	if created == nil {
		return
	}
	listing := &sunreachv1.Listing{ListingId: created.Id, Item: terms.Item, UnitPrice: terms.UnitPrice}
	appendShared(s, pool, listing)
	if s.searchListings(listing); s.IntN(4) == 0 {
		s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CancelListing{CancelListing: &sunreachv1.CancelListing{ListingId: created.Id}}})
		s.searchListings(listing)
	}
}

func (s *session) buyListing() {
	if listing := selectShared(s, &s.offers, 30); listing != nil {
		buy := &sunreachv1.Buy{ListingId: listing.ListingId, Quantity: 1 + s.Int64N(2), Currency: "gold", MaxUnitPrice: listing.UnitPrice + s.Int64N(3)}
		if s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Buy{Buy: buy}}) != nil {
			s.searchListings(listing)
		}
	}
}

func (s *session) placeBid() {
	listing := selectShared(s, &s.auctions, 25)
	if s.IntN(4) == 0 {
		listing = selectShared(s, &s.dropAuctions, 12)
	}
	if listing != nil {
		bid := &sunreachv1.Bid{ListingId: listing.ListingId, Currency: "gold", Amount: 10 + 10*s.Int64N(29)}
		if s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Bid{Bid: bid}}) != nil {
			s.searchListings(listing)
		}
	}
}

func (s *session) removeListing() {
	if listing := selectShared(s, []*[]*sunreachv1.Listing{&s.offers, &s.auctions}[s.IntN(2)], 60); listing != nil {
		s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_RemoveListing{RemoveListing: &sunreachv1.RemoveListing{ListingId: listing.ListingId}}})
		s.searchListings(listing)
	}
}

// searchListings may get or watch listing, and then searches on any node, with the session's token.
func (s *session) searchListings(listing *sunreachv1.Listing) {
	request := newGetListing(listing.ListingId)
	if s.IntN(2) == 0 {
		request.Query = &sunreachv1.ReadRequest_WatchListing{WatchListing: &sunreachv1.WatchRequest{Id: listing.ListingId, ConsistencyToken: s.token.String()}}
	}
	if s.IntN(3) > 0 {
		s.mergeToken(s.sendRead(s.ctx, s.IntN(len(regionNames)), request).GetConsistencyToken())
	}
	for range 1 + s.IntN(2) {
		search := &sunreachv1.SearchListingsRequest{Assets: []string{listing.Item.Asset}, PageSize: 200, ConsistencyToken: s.token.String()}
		if s.isFinalized() && (s.IntN(3) == 0 || len(listing.Item.Properties) > 0) {
			search.Filters = s.selectFilters(listing.Item)
		}
		response := s.sendRead(s.ctx, s.IntN(len(regionNames)), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: search}})
		s.mergeToken(response.GetConsistencyToken())
	}
}

func (s *session) buyDrop() {
	if id := selectShared(s, &s.dropIDs, 3); id != 0 {
		s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: id}}})
	}
}

func (s *session) enterDraw() {
	if id := selectShared(s, &s.drawIDs, 2); id != 0 {
		s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_EnterDraw{EnterDraw: &sunreachv1.EnterDraw{DropId: id}}})
	}
}

// runTrade does not wait for pending requests, so offers, confirmations and cancellations race.
func (s *session) runTrade() {
	other := s.selectPlayer()
	open := &sunreachv1.OpenTrade{Counterparty: other, Amounts: s.selectAmounts(), DurationMs: s.selectDuration()}
	id, version := s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_OpenTrade{OpenTrade: open}}).GetId(), uint64(1)
	if id == 0 {
		return
	}
	appendShared(s, &s.tradeIDs, id)
	for step := range 5 {
		s.player, other = other, s.player
		request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ConfirmTrade{ConfirmTrade: &sunreachv1.ConfirmTrade{TradeId: id, OfferVersion: version}}}
		if choice := s.IntN(15); step == 0 || choice < 3 {
			request.Operation = &sunreachv1.WriteRequest_OfferTrade{OfferTrade: &sunreachv1.OfferTrade{TradeId: id, Amounts: s.selectAmounts()}}
		} else if choice == 3 {
			request.Operation = &sunreachv1.WriteRequest_CancelTrade{CancelTrade: &sunreachv1.CancelTrade{TradeId: id}}
		}
		version = max(version, s.sendWrite(request).GetOfferVersion())
	}
}

func (s *session) readPlayer() { s.sendRead(s.ctx, getRegion(s.player), newGetPlayer(s.player)) }

func (s *session) readObject() {
	requests := []*sunreachv1.ReadRequest{
		newGetListing(selectShared(s, &s.offers, 30).GetListingId()), newGetListing(selectShared(s, &s.auctions, 25).GetListingId()),
		newGetDrop(selectShared(s, &s.dropIDs, 3)), newGetDrop(selectShared(s, &s.drawIDs, 2)), newGetTrade(selectShared(s, &s.tradeIDs, 30)), newGetLeaderboard(),
		newGetListing(selectShared(s, &s.dropAuctions, 12).GetListingId()),
		{Query: &sunreachv1.ReadRequest_GetSwitches{GetSwitches: &sunreachv1.GetSwitchesRequest{}}},
		{Query: &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: s.player, PageSize: 20}}},
	}
	s.sendRead(s.ctx, getRegion(s.player), requests[s.IntN(len(requests))])
}

func (s *session) readDropAsPlayer() {
	if id := selectShared(s, []*[]uint64{&s.dropIDs, &s.drawIDs}[s.IntN(2)], 2); id != 0 {
		s.addRead(s.nodes.getDropAsPlayer(s.ctx, getRegion(s.player), id))
	}
}

func newGetPlayer(player string) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: player, IncludeListings: true}}}
}

func newGetListing(id uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: id}}}
}

func newGetDrop(id uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}
}

func newGetTrade(id uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetTrade{GetTrade: &sunreachv1.GetTradeRequest{TradeId: id}}}
}

func newGetLeaderboard() *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetLeaderboard{GetLeaderboard: &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: "gold"}}}
}
