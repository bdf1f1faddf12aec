package main

import (
	"cmp"
	"maps"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// receiptModel has the successful writes of one receipt.
type receiptModel struct{ redemptions, reversals []decision }

// getRedeemer returns the owner that has redeemed the receipt, or the empty string.
func (r receiptModel) getRedeemer() string {
	if len(r.redemptions) == 0 {
		return ""
	}
	return getOwner(r.redemptions[0].request.Player)
}

func getReceiptID(request *sunreachv1.WriteRequest) string {
	return cmp.Or(request.GetRedeemReceipt().GetReceiptId(), request.GetReverseReceipt().GetReceiptId())
}

func hasStartedBefore(decisions []decision, time int64) bool {
	return slices.ContainsFunc(decisions, func(decided decision) bool { return decided.start < time })
}

func hasEndedBefore(decisions []decision, time int64) bool {
	return slices.ContainsFunc(decisions, func(decided decision) bool { return decided.end < time })
}

// checkReceipts checks the rules of docs/payments.md, and applies redemptions, reversals and claw-backs to the expected inventories.
func (c *checker) checkReceipts() {
	receipts := map[string]receiptModel{}
	for _, decided := range c.decisions {
		id := getReceiptID(decided.request)
		switch receipt := receipts[id]; {
		case decided.result.Outcome != outcomeOK:
		case decided.request.GetRedeemReceipt() != nil:
			receipts[id] = receiptModel{append(receipt.redemptions, decided), receipt.reversals}
			c.moveAmounts("", decided.request.Player, decided.request.GetRedeemReceipt().Amounts...)
		case decided.request.GetReverseReceipt() != nil:
			receipts[id] = receiptModel{receipt.redemptions, append(receipt.reversals, decided)}
		case decided.request.GetClawBack() != nil:
			c.sinkWithShortfall(decided, decided.request.GetClawBack().Amounts[0], decided.request.GetClawBack().ShortfallPolicy)
		}
	}
	for _, receipt := range receipts {
		c.expect("PA a receipt is redeemed at most once", len(receipt.redemptions) <= 1, receipt.redemptions)
		for _, reversal := range receipt.reversals {
			c.expect("PA a receipt is reversed at most once", len(receipt.reversals) == 1, receipt.reversals)
			if reversal.result.Unredeemed {
				c.expect("PA a receipt that was reversed first is never redeemed", len(receipt.redemptions) == 0, reversal, receipt.redemptions)
				continue
			}
			isRedeemed := receipt.getRedeemer() == getOwner(reversal.request.Player) && hasStartedBefore(receipt.redemptions, reversal.end)
			if c.expect("PA only the redeemer's receipt is reversed", isRedeemed, reversal, receipt.redemptions); isRedeemed {
				c.sinkWithShortfall(reversal, receipt.redemptions[0].request.GetRedeemReceipt().Amounts[0], reversal.request.GetReverseReceipt().ShortfallPolicy)
			}
		}
	}
	for _, decided := range c.decisions {
		switch receipt, failure := receipts[getReceiptID(decided.request)], decided.result.Error; decided.getCode() {
		case "receipt_redeemed":
			isOwn := receipt.getRedeemer() == getOwner(decided.request.Player)
			c.expect("PA receipt_redeemed is true, and names the redeemer", hasStartedBefore(receipt.redemptions, decided.end) &&
				getOwner(failure.Player) == receipt.getRedeemer() && (failure.Value == 1) == isOwn && (!isOwn || decided.request.GetRedeemReceipt() != nil),
				decided, receipt.redemptions)
			for _, sent := range decided.attempts {
				if sent.response.GetError().GetCode() == "receipt_redeemed" && !sent.isPartial() {
					c.checkRedeemerID(receipt, sent.response.Error.Player, sent.end, decided)
				}
			}
		case "receipt_reversed":
			c.expect("PA receipt_reversed is true", hasStartedBefore(receipt.reversals, decided.end), decided)
		}
	}
	for _, current := range slices.Concat(c.reads, c.failedReads) {
		if query := current.request.GetGetReceipt(); query != nil {
			c.checkReceiptRead(current, receipts[query.ReceiptId])
		} else if player := current.response.GetPlayer(); len(player.GetDebts()) > 0 {
			c.expect("PA a player who owes an asset has none available", inventory{}.addAmounts(1, player.Available...)[assetKey{asset: player.Debts[0].Asset}] == 0, current, player)
		}
	}
}

// checkRedeemerID checks the ID that an answer, which arrived at end, names as the redeemer of receipt.
func (c *checker) checkRedeemerID(receipt receiptModel, id string, end int64, details any) {
	if len(receipt.redemptions) > 0 {
		redeemer := receipt.redemptions[0].request.Player
		c.expect("PA an answer names the ID that redeemed a receipt, or one that a move has reached from it",
			id == redeemer || slices.Contains(c.listLaterIDs(redeemer, end), id), id, details, receipt.redemptions)
	}
}

// sinkWithShortfall applies a write that takes amount. A debt counts as sunk.
func (c *checker) sinkWithShortfall(decided decision, amount *sunreachv1.Amount, policy sunreachv1.ShortfallPolicy) {
	quantity := amount.Quantity
	if policy == policyPartial {
		quantity -= decided.result.Shortfall
	}
	c.moveAmounts(decided.request.Player, "", newAmount(amount.Asset, quantity))
}

func (c *checker) checkReceiptRead(current *read, receipt receiptModel) {
	const rule = "PA get_receipt includes completed writes, and no later ones"
	shown := current.response.GetReceipt()
	switch {
	case current.response.GetError().GetCode() == "receipt_not_found":
		c.expect(rule, !hasEndedBefore(slices.Concat(receipt.redemptions, receipt.reversals), current.start), current, "finds nothing")
		return
	case shown == nil:
		return
	case shown.State == "reversed":
		c.expect(rule, hasStartedBefore(receipt.reversals, current.end), current, shown)
	default:
		c.expect(rule, hasStartedBefore(receipt.redemptions, current.end) && !hasEndedBefore(receipt.reversals, current.start), current, shown)
	}
	c.checkRedeemerID(receipt, shown.Player, current.end, current)
	granted := inventory{}
	for _, redemption := range receipt.redemptions {
		granted.addAmounts(1, redemption.request.GetRedeemReceipt().Amounts...)
	}
	c.expect("PA get_receipt has the redeemer and the grant",
		getOwner(shown.Player) == receipt.getRedeemer() && maps.Equal(granted, inventory{}.addAmounts(1, shown.Amounts...)), current, shown)
}
