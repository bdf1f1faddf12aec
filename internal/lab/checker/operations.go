package checker

import (
	"cmp"
	"slices"
	"sync/atomic"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// operation is a key with a final result.
type operation struct {
	*history.Write
	player topology.PlayerID
	isOK   bool
}

// parsePlayer returns account 0 of the first region for an operator's empty
// player. A malformed one gets an error response, so it has no effect.
func (c *checker) parsePlayer(text string) topology.PlayerID {
	player, _ := c.layout.ParsePlayer(text)
	return player
}

// applyOperation adds the effects of one key to the expected state.
func (c *checker) applyOperation(write *history.Write) {
	atomic.AddInt64(&c.coverage.WriteCount, 1)
	decided := operation{write, c.parsePlayer(write.Request.Player), write.Response.Outcome == sunreachv1.Outcome_OUTCOME_OK}
	c.addExternalReference(decided)
	switch write.Response.Outcome {
	case sunreachv1.Outcome_OUTCOME_OK, sunreachv1.Outcome_OUTCOME_REJECTED:
		c.applyToObjects(decided)
		c.addItemWrite(decided)
		c.addControl(decided)
		c.checkClosedWrite(decided)
		changes := c.listOwnChanges(decided)
		c.applyToAccount(decided, changes)
		c.addPlayerWrite(decided, changes)
	case sunreachv1.Outcome_OUTCOME_REFUSED:
		// A refusal adds nothing to the expected state, so any effect is a mismatch.
		atomic.AddInt64(&c.coverage.RefusedCount, 1)
		c.accounts.update(decided.player, func(target *account) { target.hasRefusal = true })
		failure := write.Response.Error
		if _, isNamed := c.layout.FindRegion(failure.GetRegion()); hasCode(failure, command.CodeRegionUnreachable) && !isNamed {
			c.addViolation(NoFork, "region_unreachable names no region: %s", describeWrite(write))
		}
	case sunreachv1.Outcome_OUTCOME_ERROR:
		c.checkBlockedReceipt(write)
	default:
		c.addViolation(Delivery, "a request has no final result at the end of the run: %s", describeWrite(write))
		c.markUndetermined(decided.player)
		if recipient := write.Request.GetTransfer().GetRecipient(); recipient != "" {
			c.markUndetermined(c.parsePlayer(recipient))
		}
	}
}

// listOwnChanges returns what an operation does to its player's inventory in
// the entry that executes it, if no other shard takes part in the decision.
func (c *checker) listOwnChanges(decided operation) (changes []amount) {
	var debits, credits []*sunreachv1.Amount
	switch request := decided.Request.Operation.(type) {
	case *sunreachv1.WriteRequest_Mint:
		credits = request.Mint.GetAmounts()
	case *sunreachv1.WriteRequest_Sink:
		debits = request.Sink.GetAmounts()
	case *sunreachv1.WriteRequest_DiscardDeliveries:
		debits = request.DiscardDeliveries.GetAmounts()
	case *sunreachv1.WriteRequest_Exchange:
		debits, credits = request.Exchange.GetSink(), request.Exchange.GetMint()
	case *sunreachv1.WriteRequest_Compensate:
		debits, credits = request.Compensate.GetSink(), request.Compensate.GetMint()
	case *sunreachv1.WriteRequest_ClawBack:
		debits = request.ClawBack.GetAmounts()
	case *sunreachv1.WriteRequest_Transfer:
		debits = request.Transfer.GetAmounts()
	case *sunreachv1.WriteRequest_SendMail:
		debits = request.SendMail.GetAttachments()
	case *sunreachv1.WriteRequest_OpenTrade:
		debits = request.OpenTrade.GetAmounts()
	case *sunreachv1.WriteRequest_CreateListing:
		debits = []*sunreachv1.Amount{request.CreateListing.GetItem(), {Asset: request.CreateListing.GetCurrency(), Quantity: decided.Response.Deposit}}
	}
	for _, debit := range debits {
		changes = append(changes, c.parseAmount(debit).negate())
	}
	return c.appendMints(changes, credits, decided.Response.Serial)
}

// appendMints appends credits to changes, with one amount for each unique item.
func (c *checker) appendMints(changes []amount, credits []*sunreachv1.Amount, nextSerial uint64) []amount {
	for _, credit := range credits {
		minted := c.parseAmount(credit)
		if asset := c.catalog.GetAsset(minted.asset); asset == nil || asset.Kind != catalog.KindUnique {
			changes = append(changes, minted)
			continue
		}
		for range min(minted.quantity, command.MaxUniqueMintCount) {
			changes = append(changes, amount{minted.asset, nextSerial, 1})
			nextSerial++
		}
	}
	return changes
}

func (c *checker) applyToAccount(decided operation, changes []amount) {
	c.accounts.update(decided.player, func(target *account) {
		target.acknowledgedVersion = max(target.acknowledgedVersion, decided.Response.Version)
		if decided.Response.Version > 0 && (target.existsSince == 0 || decided.Completed < target.existsSince) {
			target.existsSince = decided.Completed
		}
		if decided.isOK {
			c.addToAccount(decided.player, target, changes...)
			c.addGrants(decided.player, changes, true)
		}
	})
	if !decided.isOK {
		return
	}
	atomic.AddInt64(&c.coverage.OKCount, 1)
	if policy := cmp.Or(decided.Request.GetCompensate().GetShortfallPolicy(), decided.Request.GetClawBack().GetShortfallPolicy()); policy != 0 {
		c.applyShortfall(decided, policy, slices.DeleteFunc(slices.Clone(changes), func(change amount) bool { return change.quantity > 0 }))
	}
	if move := decided.Request.GetMovePlayer(); move != nil {
		c.accounts.update(c.parsePlayer(move.NewPlayer), func(target *account) {
			target.existsSince = min(cmp.Or(target.existsSince, decided.Completed), decided.Completed)
		})
	}
	if request := decided.Request.GetTransfer(); request != nil {
		c.addPossibleReturn(decided.Call, c.layout.GetShardMap().GetPlayerShard(decided.player), decided.player, c.parsePlayer(request.Recipient), changes)
		for _, debit := range changes {
			c.addTransfer(transfer{decided.player, c.parsePlayer(request.Recipient), debit.negate(), decided.Call})
		}
	}
}

func (c *checker) applyToObjects(decided operation) {
	switch request := decided.Request.Operation.(type) {
	case *sunreachv1.WriteRequest_CreateListing:
		c.addListingCreation(decided, request.CreateListing)
	case *sunreachv1.WriteRequest_Buy:
		c.addListingRequest(decided, request.Buy.GetListingId(), listingRequest{kind: requestBuy, quantity: request.Buy.GetQuantity(), price: request.Buy.GetMaxUnitPrice()})
	case *sunreachv1.WriteRequest_Bid:
		c.addListingRequest(decided, request.Bid.GetListingId(), listingRequest{kind: requestBid, price: request.Bid.GetAmount()})
	case *sunreachv1.WriteRequest_CancelListing:
		c.addListingRequest(decided, request.CancelListing.GetListingId(), listingRequest{kind: requestCancel})
	case *sunreachv1.WriteRequest_RemoveListing:
		c.addListingRequest(decided, request.RemoveListing.GetListingId(), listingRequest{kind: requestRemove})
	case *sunreachv1.WriteRequest_CreateDrop, *sunreachv1.WriteRequest_BuyDrop, *sunreachv1.WriteRequest_ControlDrop:
		c.addDropWrite(decided)
	case *sunreachv1.WriteRequest_EnterDraw, *sunreachv1.WriteRequest_ReverseDropSale:
		c.addEntryOrReversal(decided)
	case *sunreachv1.WriteRequest_OpenTrade, *sunreachv1.WriteRequest_OfferTrade, *sunreachv1.WriteRequest_ConfirmTrade, *sunreachv1.WriteRequest_CancelTrade:
		c.addTradeWrite(decided)
	case *sunreachv1.WriteRequest_CreateOrder, *sunreachv1.WriteRequest_CancelOrder:
		c.addOrderWrite(decided)
	case *sunreachv1.WriteRequest_RedeemReceipt, *sunreachv1.WriteRequest_ReverseReceipt:
		c.addReceiptWrite(decided)
	case *sunreachv1.WriteRequest_SendMail, *sunreachv1.WriteRequest_AcceptMail, *sunreachv1.WriteRequest_ReturnMail:
		c.addMailWrite(decided)
	case *sunreachv1.WriteRequest_MovePlayer, *sunreachv1.WriteRequest_ErasePlayer:
		c.addClosure(decided)
	case *sunreachv1.WriteRequest_UpdateCatalog:
		c.addCatalogUpdate(decided, request.UpdateCatalog.GetCatalogToml(), request.UpdateCatalog.GetMergedSha256() != "")
	case *sunreachv1.WriteRequest_FreezePlayer:
		c.addFreeze(decided, request.FreezePlayer.GetFrozen())
	}
}
