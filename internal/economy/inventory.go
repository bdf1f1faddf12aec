package economy

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// maxClaimCount bounds the stacks, and the unique items, that one claim moves.
const maxClaimCount = 1000

// unknownAsset stands for an asset that a message names before this shard has
// received the catalog that defines it.
var unknownAsset = catalog.Asset{Kind: catalog.KindStackable, BalanceLimit: math.MaxInt64}

// cause is why value moves, for the ledger.
type cause struct {
	kind            ledger.Kind
	hasCounterparty bool
	counterparty    topology.PlayerID
	// reference is a listing, drop or trade.
	reference uint64
	// corrects is the sequence number of a ledger entry.
	corrects uint64
	reason   []byte
}

// recordMovement appends a ledger entry, and counts it if it is a mint or a
// sink. sign is 1 for a credit and -1 for a debit.
func (s *State) recordMovement(owner *playerRow, why *cause, holding ledger.Holding, amount *command.Amount, sign, balance int64) {
	switch why.kind {
	case ledger.KindMint:
		s.editTotals(amount.Asset).Minted.Add(amount.Quantity)
	case ledger.KindSink:
		s.editTotals(amount.Asset).Sunk.Add(amount.Quantity)
	}
	entry := &s.ledgerEntry
	entry.Kind, entry.Holding, entry.Account, entry.Version = why.kind, holding, owner.key, owner.value.version
	entry.Asset, entry.Amount, entry.Balance, entry.Serial = uint32(amount.Asset), sign*amount.Quantity, balance, amount.Serial
	entry.HasCounterparty, entry.Counterparty = why.hasCounterparty, why.counterparty
	entry.Reference, entry.Corrects, entry.Reason, entry.Service = why.reference, why.corrects, why.reason, s.caller
	s.ledger.Append(entry, &owner.value.ledgerHead)
}

// sinkEscrow destroys a quantity that is in escrow, and logs it under owner.
func (s *State) sinkEscrow(owner *playerRow, asset catalog.AssetID, quantity int64, reference uint64, reason []byte) {
	if quantity > 0 {
		why := cause{kind: ledger.KindSink, reference: reference, reason: reason}
		s.recordMovement(owner, &why, ledger.HoldingEscrow, &command.Amount{Asset: asset, Quantity: quantity}, -1, 0)
	}
}

func (s *State) getAsset(id catalog.AssetID) *catalog.Asset {
	if asset := s.catalog.GetAsset(id); asset != nil {
		return asset
	}
	return &unknownAsset
}

func (s *State) checkAssetKind(id catalog.AssetID, kind catalog.Kind) command.Result {
	if asset := s.catalog.GetAsset(id); asset == nil || asset.Kind != kind {
		return command.Result{Code: command.CodeUnknownAsset, Asset: id}
	}
	return passed
}

// getBalance returns zero if owner is nil.
func (s *State) getBalance(owner *playerRow, asset catalog.AssetID) int64 {
	if owner == nil {
		return 0
	}
	return s.quantities.unpack(s.stacks.Get(owner.value.stacks, asset))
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

// checkDebits passes if owner has all of debits together. An asset may repeat.
func (s *State) checkDebits(owner *playerRow, debits []command.Amount, mustBeTradable bool) command.Result {
	for index := range debits {
		debit := &debits[index]
		asset := s.catalog.GetAsset(debit.Asset)
		switch {
		case asset == nil || (asset.Kind == catalog.KindUnique) != (debit.Serial != 0):
			return command.Result{Code: command.CodeUnknownAsset, Asset: debit.Asset}
		case mustBeTradable && asset.IsSoulbound:
			return command.Result{Code: command.CodeNotTradable, Asset: debit.Asset}
		case debit.Serial != 0:
			if !s.hasItem(owner, debit) || containsSerial(debits[:index], debit.Serial) {
				return command.Result{Code: command.CodeInsufficientItems, Asset: debit.Asset, Reference: debit.Serial}
			}
		default:
			if balance := s.getBalance(owner, debit.Asset); debit.Quantity > balance-sumQuantities(debits[:index], debit.Asset) {
				result := command.Result{Code: command.CodeInsufficientItems, Asset: debit.Asset, Value: balance}
				if asset.Kind == catalog.KindCurrency {
					result.Code = command.CodeInsufficientFunds
				}
				return result
			}
		}
	}
	return passed
}

func (s *State) hasItem(owner *playerRow, amount *command.Amount) bool {
	stored := s.items.find(amount.Serial)
	return stored != nil && stored.value.location == LocationAvailable &&
		stored.value.owner.Account == owner.key && stored.value.asset == amount.Asset
}

func containsSerial(amounts []command.Amount, serial uint64) bool {
	for index := range amounts {
		if amounts[index].Serial == serial {
			return true
		}
	}
	return false
}

// debitAmounts removes amounts that checkDebits has passed, and sets their Attributes.
func (s *State) debitAmounts(owner *playerRow, amounts []command.Amount, why *cause) {
	for index := range amounts {
		amount := &amounts[index]
		s.takeItem(amount)
		var remaining int64
		if amount.Serial != 0 {
			s.idSets.Delete(&owner.value.serials, amount.Serial)
		} else {
			balance := s.stacks.Get(owner.value.stacks, amount.Asset)
			if remaining = s.changeBalance(owner, amount.Asset, balance, -amount.Quantity); remaining == 0 {
				s.stacks.Delete(&owner.value.stacks, amount.Asset)
			}
		}
		s.recordMovement(owner, why, ledger.HoldingAvailable, amount, -1, remaining)
	}
}

func (s *State) creditAmounts(owner *playerRow, amounts []command.Amount, why *cause) {
	for index := range amounts {
		s.creditAmount(owner, &amounts[index], why)
	}
}

// creditAmount cannot fail. An amount that exceeds the balance limit or needs a
// slot in a full inventory becomes, as a whole, a claimable delivery.
func (s *State) creditAmount(owner *playerRow, amount *command.Amount, why *cause) {
	if amount.Quantity == 0 {
		return
	}
	value := &owner.value
	if amount.Serial != 0 {
		location, holding, serials := LocationAvailable, ledger.HoldingAvailable, &value.serials
		if !s.hasFreeSlot(value) {
			location, holding, serials = LocationClaimable, ledger.HoldingClaimable, &s.editExtension(value).claimableSerials
		}
		s.storeItem(amount, location, s.getPlayerID(owner.key), 0)
		s.idSets.Put(serials, amount.Serial)
		s.recordMovement(owner, why, holding, amount, 1, 0)
		return
	}
	asset, balance := s.getAsset(amount.Asset), s.stacks.Get(value.stacks, amount.Asset)
	if amount.Quantity > s.getHeadroom(value, asset, balance) {
		s.changeClaimable(value, amount.Asset, amount.Quantity)
		s.recordMovement(owner, why, ledger.HoldingClaimable, amount, 1, 0)
		return
	}
	if balance == nil {
		balance = s.stacks.Put(&value.stacks, amount.Asset)
	}
	s.recordMovement(owner, why, ledger.HoldingAvailable, amount, 1, s.changeBalance(owner, amount.Asset, balance, amount.Quantity))
}

// getHeadroom returns the greatest credit that fits. balance is nil if the
// player has none of asset.
func (s *State) getHeadroom(owner *player, asset *catalog.Asset, balance *packedQuantity) int64 {
	switch {
	case balance != nil:
		return asset.BalanceLimit - s.quantities.unpack(balance)
	case asset.Kind == catalog.KindCurrency || s.hasFreeSlot(owner):
		return asset.BalanceLimit
	}
	return 0
}

func (s *State) hasFreeSlot(owner *player) bool {
	freeCount := s.catalog.GetRules().InventoryCapacity - owner.stacks.Len() - owner.serials.Len()
	for index := 0; freeCount <= 0 && index < len(s.currencies); index++ {
		if s.stacks.Get(owner.stacks, s.currencies[index]) != nil {
			freeCount++ // A currency is in stacks, but uses no slot.
		}
	}
	return freeCount > 0
}

// changeBalance returns the new balance.
func (s *State) changeBalance(owner *playerRow, asset catalog.AssetID, stored *packedQuantity, change int64) int64 {
	balance := s.quantities.unpack(stored) + change
	s.quantities.pack(stored, balance)
	s.held.addQuantity(asset, change)
	if s.getAsset(asset).Kind == catalog.KindCurrency {
		s.output.ScoreChanges = append(s.output.ScoreChanges, ScoreChange{owner.key, asset, ScoreBalance, balance - change, balance})
	}
	return balance
}

func (s *State) changeClaimable(owner *player, asset catalog.AssetID, change int64) {
	s.addToSum(&s.editExtension(owner).claimableStacks, asset, change)
	s.held.addQuantity(asset, change)
}

// executeClaimDeliveries moves as much as fits: stacks by asset ID, then unique items by serial.
func (s *State) executeClaimDeliveries(owner *playerRow) command.Result {
	value, why := &s.changePlayer(owner).value, cause{kind: ledger.KindClaimed}
	var candidates []command.Amount
	for asset, sum := range s.sums.All(s.getExtension(value).claimableStacks) {
		if s.getHeadroom(value, s.getAsset(asset), s.stacks.Get(value.stacks, asset)) <= 0 {
			continue
		}
		if candidates = append(candidates, command.Amount{Asset: asset, Quantity: sum.getPortion()}); len(candidates) == maxClaimCount {
			break
		}
	}
	stackCount := len(candidates)
	for serial := range s.idSets.All(s.getExtension(value).claimableSerials) {
		amount := command.Amount{Asset: s.items.find(serial).value.asset, Quantity: 1, Serial: serial}
		if candidates = append(candidates, amount); len(candidates) == stackCount+maxClaimCount {
			break
		}
	}
	for _, amount := range candidates {
		if amount.Serial == 0 {
			headroom := s.getHeadroom(value, s.getAsset(amount.Asset), s.stacks.Get(value.stacks, amount.Asset))
			if amount.Quantity = min(amount.Quantity, headroom); amount.Quantity <= 0 {
				continue
			}
			s.changeClaimable(value, amount.Asset, -amount.Quantity)
		} else {
			if !s.hasFreeSlot(value) {
				break
			}
			s.takeItem(&amount)
			s.idSets.Delete(&s.editExtension(value).claimableSerials, amount.Serial)
		}
		s.recordMovement(owner, &why, ledger.HoldingClaimable, &amount, -1, 0)
		s.creditAmount(owner, &amount, &why)
	}
	return succeeded
}
