package load

import (
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// buildReceipt redeems a new receipt, which a second player sometimes claims too. Some are reversed after the gold is spent.
func buildReceipt(w *worker, r *request) {
	const rivalShare, chargebackShare = 0.2, 0.3
	receiptID, amounts := fmt.Sprintf("store:%x%x", w.random.Uint64(), w.clock.GetTimestamp(r.scheduled)), newAmounts(currency, w.drawGoldAmount())
	prepareClaim := func(claim *request) {
		claim.operation, claim.write = "redeem_receipt", &sunreachv1.WriteRequest{ExternalReference: receiptID, Operation: &sunreachv1.WriteRequest_RedeemReceipt{
			RedeemReceipt: &sunreachv1.RedeemReceipt{ReceiptId: receiptID, Amounts: amounts, Reason: "store"},
		}}
		// The target selects the request's route.
		claim.target = topology.NewObjectID(w.layout.GetShardMap().GetReceiptShard(topology.NewReceiptKey(receiptID)), 1)
		claim.continueIfOK(func(*sunreachv1.WriteResponse) {
			if w.drawChance(chargebackShare) {
				w.sendWrite(w.newFollowUp("vendor", claim.player, newExchange("shop", amounts, nil)))
				reversal := w.newFollowUp("reverse_receipt", claim.player, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ReverseReceipt{
					ReverseReceipt: &sunreachv1.ReverseReceipt{ReceiptId: receiptID, Reason: "chargeback", ShortfallPolicy: sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT},
				}})
				reversal.target = claim.target
				w.sendWrite(reversal)
			}
		})
	}
	if prepareClaim(r); w.drawChance(rivalShare) {
		rival := &request{scheduled: r.scheduled, player: w.drawCounterparty(r.player)}
		prepareClaim(rival)
		w.sendWrite(rival)
	}
}
