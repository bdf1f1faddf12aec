// Package inventory has the operations that the player's own shard decides:
// transfers, mints and sinks, claims, leases and freezes. Its records are the
// players of package holdings.
package inventory

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/module"
)

// maxClaimCount bounds the stacks, and the unique items, that one claim moves.
const maxClaimCount = 1000

// Rules is the module.
type Rules struct {
	module.Services
	corrections correctionTable
}

// NewRules returns the module, and registers its records.
func NewRules(services module.Services) *Rules {
	r := &Rules{Services: services}
	r.corrections.register(&r.Records)
	return r
}

// ListHandlers implements module.Module.
func (r *Rules) ListHandlers() module.Handlers {
	return module.Handlers{Operations: map[command.Operation]module.Operation{
		command.OperationTransfer:        {Execute: r.executeTransfer},
		command.OperationExchange:        {Execute: r.executeExchange},
		command.OperationMint:            {Execute: r.executeExchange},
		command.OperationSink:            {Execute: r.executeExchange},
		command.OperationCompensate:      {Execute: r.executeCompensate},
		command.OperationCreatePlayer:    {Execute: r.executeCreatePlayer},
		command.OperationClaimDeliveries: {Execute: r.executeClaimDeliveries},
		command.OperationAcquireLease:    {Execute: r.executeAcquireLease},
		command.OperationFreezePlayer:    {Execute: r.executeFreezePlayer},
		command.OperationAbandonKey:      {Execute: executeAbandonKey},
	}}
}

// executeAbandonKey runs only for a key without a record, which its rejection then is.
func executeAbandonKey(*command.Command, *holdings.Player) command.Result {
	return command.NewResult(command.CodeKeyAbandoned)
}

func (r *Rules) executeCreatePlayer(request *command.Command, owner *holdings.Player) command.Result {
	if owner != nil {
		return command.NewResult(command.CodePlayerExists)
	}
	r.Holdings.CreateOrChangePlayer(nil, request.Player.Account)
	return command.Succeeded
}

func (r *Rules) executeAcquireLease(_ *command.Command, owner *holdings.Player) command.Result {
	r.Holdings.ChangePlayer(owner).Value.LeaseEpoch = r.GetNextVersion(owner.Value.LeaseEpoch)
	return command.NewLeaseResult(owner.Value.LeaseEpoch)
}

func (r *Rules) executeFreezePlayer(request *command.Command, owner *holdings.Player) command.Result {
	r.Holdings.LogOperatorAction(request, owner, 0, fmt.Sprintf("frozen=%t", request.IsEnabled)).Value.IsFrozen = request.IsEnabled
	return command.Succeeded
}

// executeClaimDeliveries moves as much as fits: stacks by asset ID, then unique items by serial.
func (r *Rules) executeClaimDeliveries(_ *command.Command, owner *holdings.Player) command.Result {
	cause := holdings.Cause{Kind: ledger.KindClaimed}
	for _, amount := range r.listClaimCandidates(r.Holdings.ChangePlayer(owner)) {
		if amount.Serial == 0 {
			amount.Quantity = max(0, min(amount.Quantity, r.Holdings.GetHeadroom(owner, amount.Asset)))
		} else if !r.Holdings.HasFreeSlot(owner) {
			break
		}
		r.Holdings.Move(holdings.InClaimable(owner), holdings.InInventory(owner), &amount, &cause)
	}
	return command.Succeeded
}

func (r *Rules) listClaimCandidates(owner *holdings.Player) (candidates []command.Amount) {
	for asset, sum := range r.Holdings.ClaimableStacks(owner) {
		if r.Holdings.GetHeadroom(owner, asset) <= 0 {
			continue
		}
		if candidates = append(candidates, command.Amount{Asset: asset, Quantity: sum.GetPortion()}); len(candidates) == maxClaimCount {
			break
		}
	}
	stackCount := len(candidates)
	for serial := range r.Holdings.IndexedIDs(owner, holdings.IndexClaimableSerials, 0) {
		amount := command.Amount{Asset: r.Holdings.GetItemAsset(serial), Quantity: 1, Serial: serial}
		if candidates = append(candidates, amount); len(candidates) == stackCount+maxClaimCount {
			break
		}
	}
	return candidates
}
