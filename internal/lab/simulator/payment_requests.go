package simulator

import (
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// knownReceipt is a receipt that has been sent for redemption.
type knownReceipt struct {
	id string
	// redeemer is the first claimant, until one has succeeded.
	redeemer *player
}

func (w *workload) drawShortfallPolicy() sunreachv1.ShortfallPolicy {
	return drawElement(w.random, []sunreachv1.ShortfallPolicy{sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_PARTIAL, sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT})
}

// issueRedemption redeems a new receipt, or races with an earlier claimant.
func (w *workload) issueRedemption(actor *player) {
	if !w.isLatestVersionKnown() {
		return
	}
	if len(w.receipts) == 0 || w.random.drawBool(0.5) {
		w.receipts = append(w.receipts, &knownReceipt{fmt.Sprint("store:", len(w.receipts)), actor})
	}
	target, grant := drawRecent(w.random, w.receipts), w.drawAmount(&player{})
	if w.random.drawBool(0.15) {
		grant = &sunreachv1.Amount{Asset: "sword", Quantity: w.drawQuantity(2), Attributes: "premium"}
	}
	redemption := &sunreachv1.RedeemReceipt{ReceiptId: target.id, Reason: "store", Amounts: []*sunreachv1.Amount{grant}}
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_RedeemReceipt{RedeemReceipt: redemption}}, func(*sunreachv1.WriteResponse) {
		target.redeemer = actor
		w.result.EventCounts["receipt_redeemed"]++
	})
	w.startRead(nil, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetReceipt{GetReceipt: &sunreachv1.GetReceiptRequest{ReceiptId: target.id}}}, nil)
}

// issueChargeback reverses a recent receipt, or claws back more than most players have.
func (w *workload) issueChargeback(actor *player) {
	if len(w.receipts) == 0 {
		return
	}
	request, policy := new(sunreachv1.WriteRequest), w.drawShortfallPolicy()
	if target := drawRecent(w.random, w.receipts); w.random.drawBool(0.7) {
		actor = target.redeemer
		request.Operation = &sunreachv1.WriteRequest_ReverseReceipt{ReverseReceipt: &sunreachv1.ReverseReceipt{ReceiptId: target.id, Reason: "chargeback", ShortfallPolicy: policy}}
	} else {
		debit := w.drawAmount(actor)
		if debit.Serial == 0 {
			debit.Quantity *= 4
		}
		request.Operation = &sunreachv1.WriteRequest_ClawBack{ClawBack: &sunreachv1.ClawBack{Amounts: []*sunreachv1.Amount{debit}, Reason: "exploit", ShortfallPolicy: policy}}
	}
	w.issueWrite(actor, request, func(response *sunreachv1.WriteResponse) {
		if response.Shortfall > 0 && policy == sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT {
			w.result.EventCounts["debt"]++
		}
	})
}
