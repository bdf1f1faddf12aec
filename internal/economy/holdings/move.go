package holdings

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// Cause is why value moves, for the ledger.
type Cause struct {
	Kind            ledger.Kind
	HasCounterparty bool
	Counterparty    topology.PlayerID
	// Reference is a listing, drop or trade.
	Reference uint64
	// Corrects is ledger.Entry.Corrects.
	Corrects uint64
	Reason   []byte
	// HasOperatorReason says that an operator has supplied Reason.
	HasOperatorReason bool
	// Details is ledger.Entry.Details.
	Details []byte
}

// Move moves amount, which from must have. It cannot fail. What reaches an inventory repays its player's debt of that asset.
//
// The change of each Player in from and to must have begun, and each gets a
// ledger entry. cause may be nil if there is none. Taking amount out of a record
// sets its Attributes, which are valid until the next entry. A module keeps its
// own record of escrow, and a message's amounts, equal to what it has moved.
func (h *Holdings) Move(from, to Position, amount *command.Amount, cause *Cause) {
	if amount.Quantity == 0 {
		return
	}
	switch from.location {
	case LocationAvailable:
		h.appendLedgerEntry(from.player, cause, ledger.HoldingAvailable, amount, -1, h.takeAvailable(from.player, amount))
	case LocationClaimable:
		h.takeClaimable(from.player, amount)
		h.appendLedgerEntry(from.player, cause, ledger.HoldingClaimable, amount, -1, 0)
	case LocationListing, LocationDeposit, LocationBid, LocationWaitlist, LocationTrade, LocationDraw, LocationOrder, LocationMail:
		h.takeEscrow(from, amount)
	case locationSupply:
		h.editTotals(amount.Asset).Minted.Add(amount.Quantity)
		h.getSupplyCount(amount.Asset, cause.Reason).Minted += float64(amount.Quantity)
	case locationDebt:
		h.appendLedgerEntry(from.player, cause, ledger.HoldingDebt, amount, -1, h.changeDebt(from.player, amount.Asset, amount.Quantity))
	case LocationMessage:
	default:
		panic(fmt.Sprintf("holdings: cannot move from location=%s", from.location))
	}
	switch to.location {
	case LocationAvailable:
		if to.player.Value.hasDebts && !to.ignoresLimits {
			h.creditDebtor(to.player, *amount, cause)
		} else {
			h.creditInventory(to.player, amount, cause, to.ignoresLimits)
		}
	case locationDebt:
		h.appendLedgerEntry(to.player, cause, ledger.HoldingDebt, amount, 1, h.changeDebt(to.player, amount.Asset, -amount.Quantity))
	case LocationListing, LocationDeposit, LocationBid, LocationWaitlist, LocationTrade, LocationDraw, LocationOrder, LocationMail:
		h.putEscrow(to, amount)
	case locationSupply:
		h.getSupplyCount(amount.Asset, cause.Reason).Sunk += float64(amount.Quantity)
		if h.editTotals(amount.Asset).Sunk.Add(amount.Quantity); from.player == nil {
			h.appendLedgerEntry(to.player, cause, ledger.HoldingEscrow, amount, -1, 0)
		}
	case LocationMessage:
	default:
		panic(fmt.Sprintf("holdings: cannot move to location=%s", to.location))
	}
}

func (h *Holdings) creditInventory(owner *Player, amount *command.Amount, cause *Cause, ignoresLimits bool) {
	holding, balance := h.putAvailable(owner, amount, ignoresLimits)
	if h.appendLedgerEntry(owner, cause, holding, amount, 1, balance); owner.Value.hasDebts {
		h.repayDebt(owner, amount.Asset, balance)
	}
}

// MoveAll is Move for each of amounts, in order.
func (h *Holdings) MoveAll(from, to Position, amounts []command.Amount, cause *Cause) {
	for index := range amounts {
		h.Move(from, to, &amounts[index], cause)
	}
}

// LogEmptyCredit appends the ledger entry of an event that has credited owner with nothing, for which Move appends none.
// The change of owner must have begun. currency is zero if the event has no asset.
func (h *Holdings) LogEmptyCredit(owner *Player, currency catalog.AssetID, cause *Cause) {
	switch {
	case h.context.Superseded.OmitsEmptyCredits:
	case currency == 0:
		h.appendLedgerEntry(owner, cause, ledger.HoldingEscrow, &command.Amount{}, 1, 0)
	default:
		h.appendLedgerEntry(owner, cause, ledger.HoldingAvailable, &command.Amount{Asset: currency}, 1, h.GetBalance(owner, currency))
	}
}

// MoveAllOrLog is MoveAll for an event that needs an entry in the ledger of owner even if amounts is empty.
func (h *Holdings) MoveAllOrLog(owner *Player, from, to Position, amounts []command.Amount, cause *Cause) {
	if h.MoveAll(from, to, amounts, cause); len(amounts) == 0 {
		h.LogEmptyCredit(owner, 0, cause)
	}
}

// Notify begins a change of owner, and appends an entry of ledger.KindNotified.
func (h *Holdings) Notify(owner *Player, event string, objectID uint64, counterparty topology.PlayerID) {
	cause := Cause{Kind: ledger.KindNotified, Reason: []byte(event), Reference: objectID, HasCounterparty: true, Counterparty: counterparty}
	h.LogEmptyCredit(h.ChangePlayer(owner), 0, &cause)
}

// isInListing reports whether CountListed, instead of Move, counts the value at location as held.
func (l Location) isInListing() bool {
	return l == LocationListing || l == LocationDeposit || l == LocationBid
}

// CountListed counts a change of what a listing's record holds. That is independent of what
// was moved, so the totals are unbalanced if the two differ.
func (h *Holdings) CountListed(asset catalog.AssetID, change int64) {
	if change != 0 {
		h.changeHeld(asset, change)
	}
}

func (h *Holdings) takeEscrow(from Position, amount *command.Amount) {
	if h.takeItem(amount); amount.Serial == 0 && !from.location.isInListing() {
		h.changeHeld(amount.Asset, -amount.Quantity)
	}
}

func (h *Holdings) putEscrow(to Position, amount *command.Amount) {
	if amount.Serial != 0 {
		h.putItem(amount, to.location, to.getOwner(), to.objectID)
	} else if !to.location.isInListing() {
		h.changeHeld(amount.Asset, amount.Quantity)
	}
}

// LoadEscrow counts a holding of a module's record that is being loaded. A
// unique item has a record of its own.
func (h *Holdings) LoadEscrow(holding Holding) {
	if holding.Serial == 0 {
		h.changeHeld(holding.Asset, holding.Quantity)
	}
}

// appendLedgerEntry takes a sign of 1 for a credit and -1 for a debit.
func (h *Holdings) appendLedgerEntry(owner *Player, cause *Cause, holding ledger.Holding, amount *command.Amount, sign, balance int64) {
	entry := &h.ledgerEntry
	entry.Kind, entry.Holding, entry.Account, entry.Version = cause.Kind, holding, owner.Key, owner.Value.Version
	entry.Asset, entry.Amount, entry.Balance, entry.Serial = uint32(amount.Asset), sign*amount.Quantity, balance, amount.Serial
	entry.HasCounterparty, entry.Counterparty = cause.HasCounterparty, cause.Counterparty
	entry.Reference, entry.Corrects, entry.Reason, entry.Service = cause.Reference, cause.Corrects, cause.Reason, h.context.Caller
	entry.HasOperatorReason, entry.Details, entry.ExternalReference = cause.HasOperatorReason, cause.Details, h.context.ExternalReference
	h.Ledger.Append(entry, &owner.Value.LedgerHead)
	// A debit for another region's listing only holds funds.
	if cause.Reference != 0 && (sign > 0 || topology.GetObjectRegion(cause.Reference) == h.context.Shard.Region()) {
		h.RecordListingActivity(owner, cause.Reference)
	}
}

// LogOperatorAction begins a change of the request's player, whom it creates if
// owner is nil. It appends a ledger entry that moves nothing and names the
// action, its parameters, if any, and its caller.
func (h *Holdings) LogOperatorAction(request *command.Command, owner *Player, reference uint64, parameters string) *Player {
	cause := Cause{Kind: ledger.KindOperator, Reference: reference, Reason: []byte(request.Operation.String())}
	if parameters != "" {
		cause.Reason = append(append(cause.Reason, ' '), parameters...)
	}
	owner = h.CreateOrChangePlayer(owner, request.Player.Account)
	h.appendLedgerEntry(owner, &cause, ledger.HoldingEscrow, &command.Amount{}, 0, 0)
	return owner
}
