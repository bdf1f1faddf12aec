package inventory

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// maxClaimCount bounds the stacks, and the unique items, that one claim moves.
const maxClaimCount = 1000

var reasonDiscarded = []byte(ledger.ReasonDiscarded)

func (r *Rules) executeDiscardDeliveries(request *command.Command, owner *holdings.Player) command.Result {
	if result := r.Holdings.CheckClaimable(owner, request.Debits); result.Code != 0 {
		return result
	}
	cause := holdings.Cause{Kind: ledger.KindSink, Reason: reasonDiscarded}
	r.Holdings.MoveAll(holdings.InClaimable(r.Holdings.ChangePlayer(owner)), holdings.InSupply(owner), request.Debits, &cause)
	return command.Succeeded
}

func (r *Rules) executeClaimDeliveries(request *command.Command, owner *holdings.Player) command.Result {
	if len(request.Debits) == 0 {
		return r.claimWhatFits(owner)
	}
	if result := r.Holdings.CheckClaimable(owner, request.Debits); result.Code != 0 {
		return result
	}
	if result := r.Holdings.CheckRoom(owner, request.Debits); result.Code != 0 {
		return result
	}
	cause := holdings.Cause{Kind: ledger.KindClaimed}
	r.Holdings.MoveAll(holdings.InClaimable(r.Holdings.ChangePlayer(owner)), holdings.InInventory(owner), request.Debits, &cause)
	return command.Succeeded
}

// EstimateClaimWork returns the most amounts that a claim of owner without amounts moves, and the most that it examines.
func (r *Rules) EstimateClaimWork(owner *holdings.Player) (movedCount, examinedCount int) {
	freeSlotCount := r.Holdings.CountFreeSlots(owner)
	stackCount, examinedCount := r.Holdings.EstimateStackClaim(owner, freeSlotCount)
	itemCount := 0
	if freeSlotCount > 0 {
		itemCount = min(r.Holdings.CountIndexedIDs(owner, holdings.IndexClaimableSerials), maxClaimCount)
	}
	return min(stackCount, maxClaimCount) + min(itemCount, freeSlotCount), examinedCount + itemCount
}

// claimWhatFits moves as much as fits: stacks by asset ID, then unique items by serial.
func (r *Rules) claimWhatFits(owner *holdings.Player) command.Result {
	cause, hasFreeSlot := holdings.Cause{Kind: ledger.KindClaimed}, r.Holdings.HasFreeSlot(r.Holdings.ChangePlayer(owner))
	for _, amount := range r.listClaimCandidates(owner, hasFreeSlot) {
		amount.Quantity = min(amount.Quantity, r.Holdings.GetHeadroom(owner, amount.Asset, r.Holdings.GetBalance(owner, amount.Asset), hasFreeSlot))
		if amount.Quantity > 0 {
			r.Holdings.Move(holdings.InClaimable(owner), holdings.InInventory(owner), &amount, &cause)
			hasFreeSlot = r.Holdings.HasFreeSlot(owner)
		}
	}
	if !hasFreeSlot {
		return command.Succeeded
	}
	for _, serial := range r.Holdings.AppendIndexedIDs(nil, owner, holdings.IndexClaimableSerials, 0, maxClaimCount) {
		amount := command.Amount{Asset: r.Holdings.GetItemAsset(serial), Quantity: 1, Serial: serial}
		if r.Holdings.Move(holdings.InClaimable(owner), holdings.InInventory(owner), &amount, &cause); !r.Holdings.HasFreeSlot(owner) {
			break
		}
	}
	return command.Succeeded
}

func (r *Rules) listClaimCandidates(owner *holdings.Player, hasFreeSlot bool) (candidates []command.Amount) {
	getBalance := r.Holdings.NewBalanceReader(owner)
	for asset, sum := range r.Holdings.ClaimCandidates(owner, hasFreeSlot) {
		if r.Holdings.GetHeadroom(owner, asset, getBalance(asset), hasFreeSlot) <= 0 {
			r.SkippedRowCount++
			continue
		}
		if candidates = append(candidates, command.Amount{Asset: asset, Quantity: sum.GetPortion()}); len(candidates) == maxClaimCount {
			break
		}
	}
	return candidates
}
