package holdings

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// Move cannot fail, so the checks of this file precede it.

// CheckDebits passes if owner, who may be nil, has all of debits together. An asset may repeat.
func (h *Holdings) CheckDebits(owner *Player, debits []command.Amount, mustBeTradable bool) command.Result {
	for index := range debits {
		debit := &debits[index]
		asset := h.context.Catalog.GetAsset(debit.Asset)
		switch {
		case asset == nil || (asset.Kind == catalog.KindUnique) != (debit.Serial != 0):
			return command.Result{Code: command.CodeUnknownAsset, Asset: debit.Asset}
		case mustBeTradable && asset.IsSoulbound:
			return newNotTradableResult(debit.Asset)
		case debit.Serial != 0:
			if !h.hasItem(owner, debit, LocationAvailable) || command.ContainsSerial(debits[:index], debit.Serial) {
				return command.NewMissingItemResult(debit)
			}
			if mustBeTradable && h.isItemSoulbound(debit.Serial) {
				return command.NewItemResult(command.CodeNotTradable, debit, 0)
			}
		default:
			if balance := h.GetBalance(owner, debit.Asset); debit.Quantity > balance-sumQuantities(debits[:index], debit.Asset) {
				result := command.Result{Code: command.CodeInsufficientItems, Asset: debit.Asset, Value: balance}
				if asset.Kind == catalog.KindCurrency {
					result.Code = command.CodeInsufficientFunds
				}
				return result
			}
		}
	}
	return command.Passed
}

// CheckPayment sets request.Debits to the payment, and passes if buyer has it.
func (h *Holdings) CheckPayment(request *command.Command, buyer *Player, currency catalog.AssetID, price int64) command.Result {
	if result := h.context.CheckAssetKind(currency, catalog.KindCurrency); result.Code != 0 {
		return result
	}
	request.Debits = append(request.Debits[:0], command.Amount{Asset: currency, Quantity: price})
	return h.CheckDebits(buyer, request.Debits, false)
}

// CheckMints passes if, after debits, credits would take no balance of owner
// over its limit. Unlike a delivery, a mint can still be declined, so it does
// not become claimable for that reason.
func (h *Holdings) CheckMints(owner *Player, debits, credits []command.Amount) command.Result {
	var uniqueCount int64
	for index := range credits {
		credit := &credits[index]
		asset := h.context.Catalog.GetAsset(credit.Asset)
		switch {
		case asset == nil || credit.Serial != 0:
			return command.Result{Code: command.CodeUnknownAsset, Asset: credit.Asset}
		case asset.Kind == catalog.KindUnique:
			if credit.Quantity > command.MaxUniqueMintCount-uniqueCount {
				return command.NewResult(command.CodeInvalidArgument)
			}
			uniqueCount += credit.Quantity
		default:
			earlierQuantity := sumQuantities(credits[:index], credit.Asset)
			balance, totalQuantity := h.GetBalance(owner, credit.Asset)-sumQuantities(debits, credit.Asset), earlierQuantity+credit.Quantity
			if credit.Quantity > math.MaxInt64-earlierQuantity || totalQuantity-h.getRepayment(owner, credit.Asset, totalQuantity) > asset.BalanceLimit-balance {
				return command.Result{Code: command.CodeBalanceLimit, Asset: credit.Asset, Value: asset.BalanceLimit}
			}
		}
	}
	return h.context.CheckIDs(objectid.Serial, uint64(uniqueCount))
}

// sumQuantities returns the total of asset in amounts, which must not overflow.
func sumQuantities(amounts []command.Amount, asset catalog.AssetID) (total int64) {
	for index := range amounts {
		if amounts[index].Asset == asset {
			total += amounts[index].Quantity
		}
	}
	return total
}

func (h *Holdings) hasItem(owner *Player, amount *command.Amount, location Location) bool {
	stored := h.items.Find(amount.Serial)
	return stored != nil && stored.Value.isAt(owner, location) && stored.Value.asset == amount.Asset
}
