package economy

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
)

// checkKey passes only if the command's key has never been used. From
// format.Version2 it then makes request.Fingerprint the canonical one.
func (s *State) checkKey(request *command.Command, evidence []byte) command.Result {
	if request.Operation.GetDescriptor().Target == command.TargetLedgerEntry {
		if len(evidence) == 0 {
			return command.NewResult(command.CodeNeedsLookup)
		}
		evidence = evidence[1:] // See inventory.Rules.PrepareEntryLookup.
	}
	literalFingerprint := request.Fingerprint
	if s.context.Version >= format.Version2 {
		request.Fingerprint = s.fingerprinter.ComputeCanonical(request)
	}
	var record idempotency.Record
	switch s.context.Keys.CheckInto(&record, request.Key, evidence) {
	case idempotency.StatusNew:
		return command.Passed
	case idempotency.StatusExpired:
		return command.NewResult(command.CodeKeyExpired)
	case idempotency.StatusFuture:
		return command.NewResult(command.CodeKeyInFuture)
	case idempotency.StatusNeedsLookup:
		return command.NewResult(command.CodeNeedsLookup)
	}
	isSamePayload := record.Fingerprint == request.Fingerprint || record.Fingerprint == literalFingerprint
	switch {
	case record.IsAlias() && !request.HasCanonicalKey():
		// The node that encoded the command has not learned of format.Version2 yet.
		return command.NewResult(command.CodeUnavailable)
	case record.IsAlias():
		return command.NewRedirectResult(request.CanonicalKey)
	case request.Operation == command.OperationAbandonKey && request.IsEnabled:
		return record.Result
	case record.IsByPlayer && !request.IsByPlayer() && (!isSamePayload || record.Result.Code.Outcome() == command.OutcomeRejected):
		// A service shares a player's record only if that write did, or may yet do, exactly what the service asks for.
		return command.NewRedirectResult(request.Key.GetServiceID())
	case isSamePayload || request.Operation == command.OperationAbandonKey || record.Result.Code == command.CodeKeyAbandoned:
		return record.Result
	}
	return command.NewResult(command.CodeKeyConflict)
}

// recordResult stores result under the command's key, which checkKey has passed.
func (s *State) recordResult(request *command.Command, result *command.Result) {
	origin := idempotency.Origin{Fingerprint: request.Fingerprint}
	if s.context.Version >= format.Version2 {
		origin.Account, origin.HasAccount, origin.IsByPlayer = request.Player.Account, true, request.IsByPlayer()
	}
	if result.Code == command.CodePending {
		s.context.Keys.InsertPending(request.Key, origin, result)
	} else {
		s.context.Keys.InsertFinal(request.Key, origin, result)
	}
}

// recordAlias redirects a key that is not in its canonical spelling. The first
// release recorded keys as spelled, so the spelling is checked first, and the
// alias keeps a node that still does so from executing the write a second time.
func (s *State) recordAlias(request *command.Command) command.Result {
	s.recordResult(request, &command.Result{Code: command.CodeKeyRedirect})
	return command.NewRedirectResult(request.CanonicalKey)
}

// FindResult returns the answer that a command's key already has, without
// changing the state: its pending or final result, key_conflict or a redirect.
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
