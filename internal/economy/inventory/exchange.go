package inventory

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

func (r *Rules) executeExchange(request *command.Command, owner *holdings.Player) command.Result {
	result := r.exchangeAmounts(request, owner, 0)
	if request.RunID != 0 {
		result.SetRunID(request.Operation, request.RunID)
	}
	return result
}

// exchangeAmounts sinks the debits, applies the updates and mints the credits. owner may be nil if
// there are only credits. corrects is ledger.Entry.Corrects.
func (r *Rules) exchangeAmounts(request *command.Command, owner *holdings.Player, corrects uint64) command.Result {
	if request.Shortfall != command.ShortfallRejects {
		return r.exchangePresentAmounts(request, owner, corrects)
	}
	debits, claimableDebits := request.Debits, []command.Amount(nil)
	if result := r.Holdings.CheckDebits(owner, debits, false); result.Code != 0 {
		if corrects == 0 || r.Superseded.OmitsCorrectionRecords {
			return result
		}
		// An operator takes what is not available from the claimable deliveries.
		debits, claimableDebits = r.Holdings.SplitDebits(owner, debits)
		if r.Holdings.CheckDebits(owner, debits, false).Code != 0 || r.Holdings.CheckClaimable(owner, claimableDebits).Code != 0 {
			return result
		}
	}
	itemVersion, result := r.Holdings.CheckUpdates(owner, request.Updates)
	if result.Code != 0 {
		return result
	}
	if result := r.Holdings.CheckMints(owner, debits, request.Credits); result.Code != 0 {
		return result
	}
	owner = r.Holdings.CreateOrChangePlayer(owner, request.Player.Account)
	supply := holdings.InSupply(owner)
	cause := holdings.Cause{Kind: ledger.KindSink, Reason: request.Reason, Corrects: corrects}
	cause.HasOperatorReason = len(request.OperatorRequest) > 0 && !r.Superseded.OmitsOperatorReasonMarks
	r.Holdings.MoveAll(holdings.InInventory(owner), supply, debits, &cause)
	r.Holdings.MoveAll(holdings.InClaimable(owner), supply, claimableDebits, &cause)
	for index := range request.Updates {
		r.Holdings.UpdateItem(owner, &request.Updates[index], itemVersion, cause)
	}
	cause.Kind = ledger.KindMint
	firstSerial := r.Holdings.AllocateSerials(request.Credits)
	r.Holdings.MintAll(owner, request.Credits, firstSerial, &cause)
	return command.NewExchangeResult(firstSerial, itemVersion)
}

// exchangePresentAmounts is exchangeAmounts for an operator's action with a shortfall policy.
func (r *Rules) exchangePresentAmounts(request *command.Command, owner *holdings.Player, corrects uint64) command.Result {
	if result := r.Holdings.CheckAssets(request.Debits); result.Code != 0 {
		return result
	}
	availableDebits, _ := r.Holdings.SplitDebits(owner, request.Debits)
	if result := r.Holdings.CheckMints(owner, availableDebits, request.Credits); result.Code != 0 {
		return result
	}
	cause := holdings.Cause{Kind: ledger.KindSink, Reason: request.Reason, Corrects: corrects, HasOperatorReason: true}
	shortfall := r.Holdings.SinkPresent(r.Holdings.ChangePlayer(owner), request.Debits, request.Shortfall, &cause)
	cause.Kind = ledger.KindMint
	firstSerial := r.Holdings.AllocateSerials(request.Credits)
	r.Holdings.MintAll(owner, request.Credits, firstSerial, &cause)
	return command.NewShortfallResult(firstSerial, shortfall)
}
