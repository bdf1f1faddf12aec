package protocol

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// maxReceiptIDSizeBytes exceeds the stores' purchase tokens, which have a few hundred bytes.
const maxReceiptIDSizeBytes = 1024

func (t *Translator) translateReceiptID(receiptID string) topology.ReceiptKey {
	textSizeBytes := len(t.text)
	t.copyLabel("receipt_id", receiptID, maxReceiptIDSizeBytes)
	t.text = t.text[:textSizeBytes]
	return topology.NewReceiptKey(receiptID)
}

func (t *Translator) translateShortfallPolicy(policy sunreachv1.ShortfallPolicy) command.ShortfallPolicy {
	if policy != sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_PARTIAL && policy != sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT {
		t.failField("shortfall_policy", "=%v must be SHORTFALL_POLICY_PARTIAL or SHORTFALL_POLICY_DEBT", policy)
	}
	return command.ShortfallPolicy(policy)
}

func (t *Translator) translatePaymentOperation(request *sunreachv1.WriteRequest) bool {
	switch operation := request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_RedeemReceipt:
		c := t.beginOperation(command.OperationRedeemReceipt)
		c.Receipt = t.translateReceiptID(operation.RedeemReceipt.GetReceiptId())
		t.addAmounts("amounts", operation.RedeemReceipt.GetAmounts(), directionCredit, 1)
		c.Reason = t.copyReason(operation.RedeemReceipt.GetReason())
	case *sunreachv1.WriteRequest_ReverseReceipt:
		c := t.beginOperation(command.OperationReverseReceipt)
		c.Receipt = t.translateReceiptID(operation.ReverseReceipt.GetReceiptId())
		c.Shortfall, c.Reason = t.translateShortfallPolicy(operation.ReverseReceipt.GetShortfallPolicy()), t.copyReason(operation.ReverseReceipt.GetReason())
	case *sunreachv1.WriteRequest_ClawBack:
		c := t.beginOperation(command.OperationClawBack)
		t.addAmounts("amounts", operation.ClawBack.GetAmounts(), directionDebit, 1)
		c.Shortfall, c.Reason = t.translateShortfallPolicy(operation.ClawBack.GetShortfallPolicy()), t.copyReason(operation.ClawBack.GetReason())
		c.SetRunID(operation.ClawBack.GetRunId(), t.Version)
	default:
		return false
	}
	return true
}
