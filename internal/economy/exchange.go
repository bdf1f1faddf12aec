package economy

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// executeExchange sinks the debits and mints the credits. owner may be nil if
// there are no debits. corrects is a ledger sequence number, or zero.
func (s *State) executeExchange(request *command.Command, owner *playerRow, corrects uint64) command.Result {
	if result := s.checkDebits(owner, request.Debits, false); result.Code != 0 {
		return result
	}
	if result := s.checkMints(request, owner); result.Code != 0 {
		return result
	}
	owner = s.beginPlayerChange(owner, request.Player.Account)
	why := cause{kind: ledger.KindSink, reason: request.Reason, corrects: corrects}
	s.debitAmounts(owner, request.Debits, &why)

	why.kind = ledger.KindMint
	result := succeeded
	for _, credit := range request.Credits {
		if s.catalog.GetAsset(credit.Asset).Kind != catalog.KindUnique {
			s.creditAmount(owner, &credit, &why)
			continue
		}
		for range credit.Quantity {
			minted := command.Amount{Asset: credit.Asset, Quantity: 1, Serial: s.allocateObjectIDs(objectSerial, 1), Attributes: credit.Attributes}
			s.creditAmount(owner, &minted, &why)
			if result.Reference == 0 {
				result.Reference = minted.Serial
			}
		}
	}
	return result
}

// checkMints passes if no balance would exceed its limit. Unlike a delivery, a
// mint can still be declined, so it is not parked for that reason.
func (s *State) checkMints(request *command.Command, owner *playerRow) command.Result {
	var uniqueCount int64
	for index := range request.Credits {
		credit := &request.Credits[index]
		asset := s.catalog.GetAsset(credit.Asset)
		switch {
		case asset == nil || credit.Serial != 0:
			return command.Result{Code: command.CodeUnknownAsset, Asset: credit.Asset}
		case asset.Kind == catalog.KindUnique:
			if credit.Quantity > command.MaxUniqueMintCount-uniqueCount {
				return newResult(command.CodeInvalidArgument)
			}
			uniqueCount += credit.Quantity
		default:
			balance := s.getBalance(owner, credit.Asset) - sumQuantities(request.Debits, credit.Asset) +
				sumQuantities(request.Credits[:index], credit.Asset)
			if credit.Quantity > asset.BalanceLimit-balance {
				return command.Result{Code: command.CodeBalanceLimit, Asset: credit.Asset, Value: asset.BalanceLimit}
			}
		}
	}
	return passed
}
