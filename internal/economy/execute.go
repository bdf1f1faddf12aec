package economy

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/quota"
)

// applyCommand executes a command at most once for its key, and sets result.
// An invalid command has no Operation.
func (s *State) applyCommand(request *command.Command, evidence []byte, result *command.Result) {
	if request.Operation == 0 {
		*result = command.NewResult(command.CodeInvalidArgument)
		return
	}
	if request.KeyProbe&command.MoveIsAnnouncement != 0 {
		*result = s.accounts.AddAnnouncement(request)
		return
	}
	if *result = s.checkKey(request, evidence); result.Code != 0 {
		if isUnusableKey(request, result.Code) && !s.context.Superseded.OmitsFailedAttempts {
			s.recordFailedAttempt(request, result)
		}
		return
	}
	if !request.IsByPlayer() || s.context.Superseded.OmitsQuotas {
		s.executeCommand(request, evidence, result)
		return
	}
	s.keyCheck.digest = s.fingerprinter.ComputeDigest(request)
	var cost quota.Cost
	switch cost, *result = s.quotas.CheckWrite(request, s.holdings.FindPlayer(request.Player.Account)); {
	case result.Code != 0 && request.HasCanonicalKey():
		// The canonical key may have a result. Without an alias, checkVariantKey refuses a node that takes keys as spelled.
		*result = command.NewRedirectResult(request.CanonicalKey)
	case result.Code == 0 && s.executeCommand(request, evidence, result):
		s.quotas.ChargeWrite(request.Player.Account, cost)
	}
}

// executeCommand is applyCommand for an unused key.
func (s *State) executeCommand(request *command.Command, evidence []byte, result *command.Result) (isRecorded bool) {
	if request.HasCanonicalKey() {
		*result = s.recordAlias(request)
		return true
	}

	owner := s.holdings.FindPlayer(request.Player.Account)
	if *result = s.checkPlayer(request, owner); result.Code == 0 {
		var previousVersion, previousHead uint64
		if owner != nil {
			previousVersion, previousHead = owner.Value.Version, owner.Value.LedgerHead
		}
		s.context.Caller, s.context.Evidence, s.context.ExternalReference = request.Caller, evidence, request.ExternalReference
		s.context.MayUseDiskReserve = request.MayUseDiskReserve
		if steps := &s.handlers.operations[request.Operation]; steps.Execute != nil {
			*result = steps.Execute(request, owner)
		} else {
			*result = steps.Reserve(request, owner)
		}
		s.context.Caller, s.context.Evidence, s.context.ExternalReference = nil, nil, nil
		s.deliverLocalMessages()
		s.holds.EndCommand(result)
		if owner != nil && owner.Value.LedgerHead == previousHead && owner.Value.Version != previousVersion {
			s.holdings.RecordChangeWithoutEntry(owner, previousVersion, request.Operation == command.OperationAcquireLease)
		}
	}

	if result.Code == command.CodeUnknownAsset && !s.context.Superseded.RejectsUnreceivedAssets && s.context.Catalog.GetAsset(result.Asset) == nil {
		// The ID is from the catalog of a node or of a drop's creator, so this shard has yet to receive an update.
		*result = command.NewResult(command.CodeUnavailable)
	}
	result.Operation = request.Operation
	if !s.context.Superseded.RecordsReceiptRejections && request.IsReceipt() &&
		(result.Code != command.CodePlayerNotFound || request.Operation == command.OperationRedeemReceipt && !s.context.Superseded.RecordsReceiptWithoutPlayer) {
		result.MarkRetryable()
	}
	outcome := result.GetOutcome()
	if outcome == command.OutcomeRefused {
		return false
	}
	if outcome == command.OutcomeError {
		s.recordFailedAttempt(request, result)
		return false
	}
	if owner == nil {
		owner = s.holdings.FindPlayer(request.Player.Account)
	}
	if owner != nil {
		result.Version = owner.Value.Version
	}
	if result.Timestamp == 0 {
		result.SetDecision(&s.context.Clock, s.context.Shard.Region())
	}
	hasPlayerWrite := s.keyCheck.playerResult.Code != 0 && !s.continuesAbandonment(result)
	if hasPlayerWrite {
		result.MarkPlayerWrite()
	}
	s.recordResult(request, result)
	s.recordOperatorAction(request, result)
	if hasPlayerWrite && request.IsEnabled {
		*result = s.keyCheck.playerResult
	}
	return true
}

// checkPlayer applies the preconditions that the operation's descriptor
// declares. owner is nil if the player does not exist.
func (s *State) checkPlayer(request *command.Command, owner *holdings.Player) command.Result {
	if holdings.HasAccount(owner) {
		if result := s.accounts.CheckWrite(request, owner); result.Code != 0 {
			return result
		}
	}
	var version, leaseEpoch uint64
	if owner != nil {
		version, leaseEpoch = owner.Value.Version, owner.Value.LeaseEpoch
	}
	switch descriptor := request.Operation.GetDescriptor(); {
	case request.LeaseEpoch != 0 && request.LeaseEpoch != leaseEpoch && !s.ignoresLease(request):
		// This does not consume the key, so the new lease holder can still execute the same event.
		return command.NewStaleLeaseResult(leaseEpoch)
	case owner == nil && (descriptor.Player == command.PlayerMustExist || len(request.Debits)+len(request.Updates) > 0):
		return command.NewResult(command.CodePlayerNotFound)
	case owner != nil && owner.Value.IsFrozen && !s.ignoresFreeze(request):
		return command.NewResult(command.CodePlayerFrozen)
	case request.HasExpectedVersion && request.ExpectedVersion != version:
		return command.NewResult(command.CodeVersionMismatch)
	case s.settings.IsBlocked(request):
		return command.NewResult(command.CodeFeatureDisabled)
	}
	return command.Passed
}

// ignoresLease reports whether request executes with a stale lease_epoch.
func (s *State) ignoresLease(request *command.Command) bool {
	return request.Operation.GetDescriptor().IsUnrestricted && (request.Operation.IsOperator() || s.context.Superseded.IgnoresLeaseIfUnrestricted)
}

// ignoresFreeze reports whether request executes for a frozen player.
func (s *State) ignoresFreeze(request *command.Command) bool {
	descriptor := request.Operation.GetDescriptor()
	return descriptor.IsUnrestricted || descriptor.OnlyReturnsEscrow && !request.IsByPlayer() && !s.context.Superseded.FreezesEscrowReturns
}
