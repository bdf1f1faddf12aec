package inventory

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
)

func (r *Rules) executeTransfer(request *command.Command, sender *holdings.Player) command.Result {
	if request.Counterparty == request.Player {
		return command.NewResult(command.CodeSelfTransfer)
	}
	if result := r.Holdings.CheckDebits(sender, request.Debits, true); result.Code != 0 {
		return result
	}
	if result := r.Messages.CheckCapacity(request.Counterparty.Region); result.Code != 0 {
		return result
	}
	cause := holdings.Cause{Kind: ledger.KindSent, HasCounterparty: true, Counterparty: request.Counterparty}
	r.Holdings.MoveAll(holdings.InInventory(r.Holdings.ChangePlayer(sender)), holdings.InMessage(request.Counterparty), request.Debits, &cause)
	r.Messages.SendTransfer(&message.Credit{
		Envelope: message.NewCommandEnvelope(request), LedgerKind: ledger.KindReceived,
		Recipient: request.Counterparty, Counterparty: request.Player, Amounts: request.Debits,
	})
	return command.Succeeded
}

// ApplyCredit delivers value. It returns a transfer whose recipient is unknown, and a transfer
// or unpaid offer that has become soulbound.
func (r *Rules) ApplyCredit(credit *message.Credit) {
	recipient := r.Holdings.FindPlayer(credit.Recipient.Account)
	if holdings.HasAccount(recipient) && r.RedirectCredit(credit, recipient) {
		return
	}
	if recipient == nil || credit.LedgerKind == ledger.KindReceived && r.Holdings.CheckTradable(credit.Amounts...).Code != 0 {
		r.Messages.ReturnTransfer(credit)
		return
	}
	if credit.IsUnpaid && r.Holdings.CheckTradable(credit.Amounts...).Code != 0 {
		r.Messages.ReturnUnpaidOffer(credit)
		return
	}
	cause := holdings.Cause{Kind: credit.LedgerKind, HasCounterparty: true, Counterparty: credit.Counterparty, Reference: credit.TradeID}
	r.Holdings.MoveAll(holdings.InMessage(credit.Recipient), holdings.InInventory(r.Holdings.ChangePlayer(recipient)), credit.Amounts, &cause)
	if len(credit.Amounts) == 0 {
		r.Holdings.LogEmptyCredit(recipient, 0, &cause)
	}
}
