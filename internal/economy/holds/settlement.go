package holds

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// Settle applies a settlement that delivers no goods, and removes hold.
func (t *Table) Settle(hold *Hold, settlement *message.Settlement) {
	t.ReleaseHold(hold, t.BeginSettlement(hold), settlement)
}

// BeginSettlement begins the change of hold and of its player, whom it returns.
// The caller delivers any goods, and then calls ReleaseHold or KeepLeadingBid.
func (t *Table) BeginSettlement(hold *Hold) *holdings.Player {
	owner := t.holdings.ChangePlayer(t.holdings.FindPlayer(t.rows.Edit(hold).Account))
	t.holdings.RecordListingActivity(owner, hold.Value.Target)
	return owner
}

// ReleaseHold credits the refund, completes the request if it is pending, and removes hold.
func (t *Table) ReleaseHold(hold *Hold, owner *holdings.Player, settlement *message.Settlement) {
	value := &hold.Value
	cause := holdings.Cause{Kind: settlement.RefundKind, Reference: value.Target}
	for index := range settlement.Refund {
		amount := &settlement.Refund[index]
		t.holdings.Move(holdings.InMessage(settlement.Player), t.getRefundPosition(hold, owner, settlement, amount), amount, &cause)
	}
	if value.IsPending {
		t.completeRequest(hold, owner, &settlement.Result)
	} else {
		t.unindexLeadingBid(hold, owner)
	}
	t.holdings.ChangeHeldFunds(owner, value.Currency, -value.Quantity)
	t.removeHold(hold)
}

func (t *Table) removeHold(hold *Hold) {
	id := hold.Key
	t.rows.Remove(hold) // A running checkpoint encodes the hold with its offeredStacks and its annotation.
	delete(t.offeredStacks, id)
	delete(t.annotations, id)
}

// KeepLeadingBid completes the request, and keeps hold for a second settlement.
func (t *Table) KeepLeadingBid(hold *Hold, owner *holdings.Player, settlement *message.Settlement) {
	t.completeRequest(hold, owner, &settlement.Result)
	t.indexLeadingBid(hold, owner)
}

func (t *Table) completeRequest(hold *Hold, owner *holdings.Player, decision *command.Result) {
	value, result := &hold.Value, *decision
	value.IsPending = false
	t.setRefundLimits(value, holdings.Limits{})
	t.holdings.RemoveFromIndex(owner, holdings.IndexPendingHolds, hold.Key)
	if !value.IsSharing() {
		t.changePendingCount(value.Target, -1)
	}
	if result.Code != command.CodeOK && value.Operation.IsOperator() && !t.context.Superseded.OmitsOperatorLog {
		// The ledger has had the action since it was sent.
		t.holdings.LogOperatorAction(&command.Command{Operation: value.Operation}, owner, value.Target, "rejected="+result.Code.String())
	}
	result.Operation, result.Version = value.Operation, owner.Value.Version
	result.SetSettlement(t.context.Clock.Timestamp)
	if hold.Key == t.commandHoldID {
		t.commandResult = result
		return
	}
	t.context.Keys.Complete(value.Key, result)
	t.Completions = append(t.Completions, Completion{value.Key, result})
}
