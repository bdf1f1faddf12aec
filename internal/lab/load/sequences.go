package load

import (
	"strconv"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// continueIfOK makes next run when r succeeds.
func (r *request) continueIfOK(next func(response *sunreachv1.WriteResponse)) {
	r.onDecided = func(response *sunreachv1.WriteResponse) {
		if isOK(response) {
			next(response)
		}
	}
}

// newFollowUp returns a request that is scheduled now, as a reaction to a response.
func (w *worker) newFollowUp(operation string, player topology.PlayerID, write *sunreachv1.WriteRequest) *request {
	return &request{operation: operation, scheduled: w.lastCompleted, player: player, write: write}
}

// buildTrade opens a trade, in which the counterparty then offers an item and both
// confirm. Some trades race a changed offer or a cancellation against the
// confirmations, and some are left to expire.
func buildTrade(w *worker, r *request) {
	const changeShare, cancelShare, abandonShare = 0.15, 0.1, 0.05
	// The counterparty's offer is the second version.
	const offerVersion = 2
	counterparty := w.drawCounterparty(r.player)
	r.operation, r.write = "open_trade", &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_OpenTrade{OpenTrade: &sunreachv1.OpenTrade{
		Counterparty: w.layout.FormatPlayer(counterparty), Amounts: newAmounts(currency, w.drawGoldAmount()),
		DurationMs: uint64(min(w.drawShortDuration(r.scheduled), time.Hour).Milliseconds()),
	}}}
	r.continueIfOK(func(opened *sunreachv1.WriteResponse) {
		tradeID := opened.GetId()
		newStep := func(operation string, player topology.PlayerID, write *sunreachv1.WriteRequest) *request {
			step := w.newFollowUp(operation, player, write)
			step.target = tradeID
			return step
		}
		newOffer := func() *request {
			return newStep("offer_trade", counterparty, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_OfferTrade{
				OfferTrade: &sunreachv1.OfferTrade{TradeId: tradeID, Amounts: newAmounts(w.drawOwnedItem(counterparty), 1)},
			}})
		}
		confirm := func(player topology.PlayerID) {
			w.sendWrite(newStep("confirm_trade", player, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ConfirmTrade{
				ConfirmTrade: &sunreachv1.ConfirmTrade{TradeId: tradeID, OfferVersion: offerVersion},
			}}))
		}
		offer := newOffer()
		offer.continueIfOK(func(*sunreachv1.WriteResponse) {
			confirm(counterparty)
			switch {
			case w.drawChance(abandonShare):
				return
			case w.drawChance(changeShare):
				w.sendWrite(newOffer())
			case w.drawChance(cancelShare):
				w.sendWrite(newStep("cancel_trade", counterparty, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CancelTrade{
					CancelTrade: &sunreachv1.CancelTrade{TradeId: tradeID},
				}}))
			}
			confirm(r.player)
		})
		w.sendWrite(offer)
	})
}

// buildUniqueItem mints a unique item, and then races its transfer against its
// listing, of which only one can succeed. An auction of it has a reserve, a
// buyout and an extension.
func buildUniqueItem(w *worker, r *request) {
	item := w.uniqueItems[w.random.IntN(len(w.uniqueItems))].Name
	attributes := `{"level":` + strconv.Itoa(w.random.IntN(100)) + "}"
	r.operation, r.write = "mint_unique", newMint("loot", []*sunreachv1.Amount{{Asset: item, Quantity: 1, Attributes: attributes}})
	r.continueIfOK(func(minted *sunreachv1.WriteResponse) {
		transfer := w.newFollowUp("transfer_unique", r.player, newTransfer(w.layout.FormatPlayer(w.drawCounterparty(r.player)), item, 1))
		transfer.write.GetTransfer().Amounts[0].Serial = minted.GetSerial()
		listing := w.newFollowUp("", r.player, nil)
		terms := w.drawListingTerms(r.player, 1, w.drawShortDuration(listing.scheduled))
		terms.item, terms.serial = item, minted.GetSerial()
		if w.setListing(listing, terms); terms.isAuction {
			auction := listing.write.GetCreateListing().GetAuction()
			auction.ReservePrice = maxListingPrice + w.random.Int64N(maxGoldAmount)
			auction.BuyoutPrice = auction.ReservePrice + w.random.Int64N(maxGoldAmount)
			auction.ExtensionMs, auction.MaxExtensionMs = 2000, 4000
		}
		if w.drawChance(0.5) {
			transfer, listing = listing, transfer
		}
		w.sendWrite(transfer)
		w.sendWrite(listing)
	})
}

// buildLease takes a player over. The new holder and, if there is one, the previous holder then write.
func buildLease(w *worker, r *request) {
	r.operation = "acquire_lease"
	r.write = &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_AcquireLease{AcquireLease: &sunreachv1.AcquireLease{}}}
	r.continueIfOK(func(acquired *sunreachv1.WriteResponse) {
		for epoch := max(acquired.GetLeaseEpoch()-1, 1); epoch <= acquired.GetLeaseEpoch(); epoch++ {
			loot := w.newFollowUp("", r.player, nil)
			buildLoot(w, loot)
			loot.operation, loot.write.LeaseEpoch = "leased_loot", epoch
			w.sendWrite(loot)
		}
	})
}
