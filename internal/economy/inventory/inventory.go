// Package inventory has the operations that the player's own shard decides:
// transfers, mints and sinks, claims, leases and freezes. Its records are the
// players of package holdings.
package inventory

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
)

// Rules is the module.
type Rules struct {
	module.Services
	// RedirectCredit is set before the first entry. It reports whether it has disposed of a credit, because its recipient is closed.
	RedirectCredit func(*message.Credit, *holdings.Player) bool
	corrections    correctionTable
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
		command.OperationTransfer:          {Execute: r.executeTransfer},
		command.OperationExchange:          {Execute: r.executeExchange},
		command.OperationMint:              {Execute: r.executeExchange},
		command.OperationSink:              {Execute: r.executeExchange},
		command.OperationClawBack:          {Execute: r.executeExchange},
		command.OperationCompensate:        {Execute: r.executeCompensate},
		command.OperationCreatePlayer:      {Execute: r.executeCreatePlayer},
		command.OperationClaimDeliveries:   {Execute: r.executeClaimDeliveries},
		command.OperationAcquireLease:      {Execute: r.executeAcquireLease},
		command.OperationFreezePlayer:      {Reserve: r.reserveFreeze, Settle: r.settleFreeze},
		command.OperationDiscardDeliveries: {Execute: r.executeDiscardDeliveries},
		command.OperationAbandonKey:        {Execute: executeAbandonKey},
	}, Settings: map[message.SettingKind]func([]byte) error{message.SettingFreeze: r.applyFreeze}, SendSettings: r.sendFreezes}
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
	r.Holdings.ChangePlayer(owner).Value.LeaseEpoch = r.GetNextMovableVersion(owner.Value.LeaseEpoch)
	return command.NewLeaseResult(owner.Value.LeaseEpoch)
}
