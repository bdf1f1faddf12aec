package economy

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
)

// applyCommand executes a command at most once for its key, and sets result.
// An invalid command has no Operation.
func (s *State) applyCommand(request *command.Command, evidence []byte, result *command.Result) {
	if request.Operation == 0 {
		*result = command.NewResult(command.CodeInvalidArgument)
		return
	}
	if *result = s.checkKey(request, evidence); result.Code != 0 {
		return
	}

	owner := s.holdings.FindPlayer(request.Player.Account)
	if *result = s.checkPlayer(request, owner); result.Code == 0 {
		s.context.Caller, s.context.Evidence = request.Caller, evidence
		if steps := &s.handlers.operations[request.Operation]; steps.Execute != nil {
			*result = steps.Execute(request, owner)
		} else {
			*result = steps.Reserve(request, owner)
		}
		s.context.Caller, s.context.Evidence = nil, nil
		s.deliverLocalMessages()
		s.holds.EndCommand(result)
	}

	result.Operation = request.Operation
	outcome := result.Code.Outcome()
	if outcome == command.OutcomeRefused || outcome == command.OutcomeError {
		return
	}
	if owner == nil {
		owner = s.holdings.FindPlayer(request.Player.Account)
	}
	if owner != nil {
		result.Version = owner.Value.Version
	}
	if result.Timestamp == 0 {
		result.Timestamp, result.Region = s.context.Clock.Timestamp, s.context.Shard.Region()
	}
	origin := idempotency.Origin{Fingerprint: request.Fingerprint}
	if s.context.Version >= format.Version2 {
		origin.Account, origin.HasAccount = request.Player.Account, true
	}
	if outcome == command.OutcomePending {
		s.context.Keys.InsertPending(request.Key, origin, result)
	} else {
		s.context.Keys.InsertFinal(request.Key, origin, result)
	}
}

// checkKey passes only if the command's key has never been used.
func (s *State) checkKey(request *command.Command, evidence []byte) command.Result {
	if request.Operation.GetDescriptor().Target == command.TargetLedgerEntry {
		if len(evidence) == 0 {
			return command.NewResult(command.CodeNeedsLookup)
		}
		evidence = evidence[1:] // See inventory.Rules.PrepareEntryLookup.
	}
	record, status := s.context.Keys.Check(request.Key, evidence)
	switch status {
	case idempotency.StatusNew:
		return command.Passed
	case idempotency.StatusExpired:
		return command.NewResult(command.CodeKeyExpired)
	case idempotency.StatusFuture:
		return command.NewResult(command.CodeKeyInFuture)
	case idempotency.StatusNeedsLookup:
		return command.NewResult(command.CodeNeedsLookup)
	}
	if record.Fingerprint != request.Fingerprint {
		return command.NewResult(command.CodeKeyConflict)
	}
	return record.Result
}

// FindResult returns the answer that a command's key already has, without
// changing the state: its pending or final result, or key_conflict.
func (s *State) FindResult(encoded, evidence []byte) (command.Result, bool) {
	if s.lookupCommand.Decode(encoded) != nil {
		return command.Passed, false
	}
	switch result := s.checkKey(&s.lookupCommand, evidence); result.Code {
	case 0, command.CodeNeedsLookup, command.CodeKeyExpired, command.CodeKeyInFuture:
		return command.Passed, false
	default:
		return result, true
	}
}

// PrepareLookup returns nil if memory decides the command. Otherwise it
// returns a function, safe to call on any goroutine, that reads the evidence
// for EntryBuilder.AddCommand from disk.
func (s *State) PrepareLookup(header command.Header) func(kv.Reader) ([]byte, error) {
	lookUpKey := s.context.Keys.PrepareLookup(header.Key)
	if header.Operation.GetDescriptor().Target == command.TargetLedgerEntry {
		return s.inventory.PrepareEntryLookup(header, lookUpKey)
	}
	return lookUpKey
}

// checkPlayer applies the preconditions that the operation's descriptor
// declares. owner is nil if the player does not exist.
func (s *State) checkPlayer(request *command.Command, owner *holdings.Player) command.Result {
	var version, leaseEpoch uint64
	if owner != nil {
		version, leaseEpoch = owner.Value.Version, owner.Value.LeaseEpoch
	}
	switch descriptor := request.Operation.GetDescriptor(); {
	case request.LeaseEpoch != 0 && request.LeaseEpoch != leaseEpoch && !descriptor.IsUnrestricted:
		// This does not consume the key, so the new lease holder can still execute the same event.
		return command.NewStaleLeaseResult(leaseEpoch)
	case owner == nil && (descriptor.Player == command.PlayerMustExist || len(request.Debits) > 0):
		return command.NewResult(command.CodePlayerNotFound)
	case owner != nil && owner.Value.IsFrozen && !descriptor.IsUnrestricted:
		return command.NewResult(command.CodePlayerFrozen)
	case request.HasExpectedVersion && request.ExpectedVersion != version:
		return command.NewResult(command.CodeVersionMismatch)
	case s.settings.IsBlocked(request):
		return command.NewResult(command.CodeFeatureDisabled)
	}
	return command.Passed
}
