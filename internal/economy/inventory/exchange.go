package inventory

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

func (r *Rules) executeExchange(request *command.Command, owner *holdings.Player) command.Result {
	return r.exchangeAmounts(request, owner, 0)
}

// exchangeAmounts sinks the debits, applies the updates and mints the credits. owner may be nil if
// there are only credits. corrects is a ledger sequence number, or zero.
func (r *Rules) exchangeAmounts(request *command.Command, owner *holdings.Player, corrects uint64) command.Result {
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
	available, supply := holdings.InInventory(owner), holdings.InSupply(owner)
	cause := holdings.Cause{Kind: ledger.KindSink, Reason: request.Reason, Corrects: corrects}
	cause.HasOperatorReason = len(request.OperatorRequest) > 0 && !r.Superseded.OmitsOperatorReasonMarks
	r.Holdings.MoveAll(available, supply, debits, &cause)
	r.Holdings.MoveAll(holdings.InClaimable(owner), supply, claimableDebits, &cause)

	for index := range request.Updates {
		r.Holdings.UpdateItem(owner, &request.Updates[index], itemVersion, cause)
	}
	cause.Kind = ledger.KindMint
	firstSerial := r.allocateSerials(request.Credits)
	nextSerial := firstSerial
	for index := range request.Credits {
		credit := &request.Credits[index]
		if r.Catalog.GetAsset(credit.Asset).Kind != catalog.KindUnique {
			r.Holdings.Move(supply, available, credit, &cause)
			continue
		}
		for range credit.Quantity {
			minted := command.Amount{Asset: credit.Asset, Quantity: 1, Serial: nextSerial, Attributes: credit.Attributes}
			r.Holdings.Move(supply, available, &minted, &cause)
			nextSerial++
		}
	}
	return command.NewExchangeResult(firstSerial, itemVersion)
}

// allocateSerials returns the first serial of the unique items among credits, or zero if there are none.
func (r *Rules) allocateSerials(credits []command.Amount) uint64 {
	var count uint64
	for index := range credits {
		if r.Catalog.GetAsset(credits[index].Asset).Kind == catalog.KindUnique {
			count += uint64(credits[index].Quantity)
		}
	}
	if count == 0 {
		return 0
	}
	return r.AllocateIDs(objectid.Serial, count)
}
