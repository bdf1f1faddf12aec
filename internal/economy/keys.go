package economy

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
)

// keyCheck is what checkKey leaves for the execution of its command.
type keyCheck struct {
	evidence keyEvidence
	// attemptKey is command.Header.AttemptKey.
	attemptKey command.KeyID
	// playerResult has a Code if checkKey has passed a service's abandon_key of a key that a player token has used.
	playerResult command.Result
	// digest is idempotency.Origin.Digest. It is computed before the execution, which can change the command's amounts.
	digest command.Digest
	// inherited is nil unless the command has the records of earlier IDs.
	inherited *inheritance.Inheritance
}

// checkKey passes only if no ID of the player has used request.Key, and overwrites s.keyCheck. From
// format.Version2 it makes request.Fingerprint the canonical one. It can change request.Key; see checkAbandonment.
func (s *State) checkKey(request *command.Command, evidence []byte) command.Result {
	if request.Operation.GetDescriptor().Target == command.TargetLedgerEntry {
		if len(evidence) == 0 {
			return command.NewResult(command.CodeNeedsLookup)
		}
		evidence = evidence[1:] // See inventory.Rules.PrepareEntryLookup.
	}
	s.decodeKeyEvidence(&s.keyCheck.evidence, evidence)
	s.keyCheck.playerResult.Code, s.keyCheck.inherited = 0, nil
	literalFingerprint := request.Fingerprint
	if !s.context.Superseded.ComparesLiteralPayloads {
		request.Fingerprint = s.fingerprinter.ComputeCanonical(request)
	}
	if len(request.OperatorRequest) > 0 && !s.context.Superseded.OmitsFailedAttempts {
		s.keyCheck.attemptKey = request.Key.GetAttemptID(request.Fingerprint)
		request.MixPruningConfirmation()
	}
	var record idempotency.Record
	status := s.context.Keys.CheckInto(&record, request.Key, s.keyCheck.evidence[evidenceOwn])
	if s.accounts.MayInherit(request.Player.Account) {
		if result := s.inheritKey(request, literalFingerprint, &record, &status); result.Code != 0 {
			return result
		}
	}
	switch status {
	case idempotency.StatusNew:
		// Another spelling of the key may have a result. A redirected command keeps its NotAfter.
		result := s.checkVariantKey(request)
		if result.Code == 0 && !request.HasCanonicalKey() && request.NotAfter != 0 && s.context.Clock.Timestamp > request.NotAfter {
			return command.NewResult(command.CodeUnavailable)
		}
		return result
	case idempotency.StatusExpired:
		return s.checkExpiredKey(request)
	case idempotency.StatusFuture:
		return command.NewResult(command.CodeKeyInFuture)
	case idempotency.StatusNeedsLookup:
		return command.NewResult(command.CodeNeedsLookup)
	}
	isAbandonment := request.Operation == command.OperationAbandonKey
	isSamePayload := s.hasSamePayload(&record, request, literalFingerprint)
	if mayHidePlayerRecord(request, &record, isSamePayload) {
		if result := s.accounts.CheckKeyAge(request, s.holdings.FindPlayer(request.Player.Account), isAbandonment && !record.IsRejected()); result.Code != 0 {
			return result
		}
	}
	switch {
	case record.IsAlias() && !request.HasCanonicalKey():
		// The node that encoded the command has not learned of format.Version2 yet.
		return command.NewResult(command.CodeUnavailable)
	case record.IsAlias():
		return command.NewRedirectResult(request.CanonicalKey)
	case isAbandonment && record.IsByPlayer && !s.context.Superseded.AbandonsPlayersKeysDirectly:
		return s.checkAbandonment(request, &record)
	case isAbandonment && request.IsEnabled:
		return record.Result
	case record.IsByPlayer && !request.IsByPlayer() && (!isSamePayload || record.Result.Code.Outcome() == command.OutcomeRejected):
		// A service shares a player's record only if that write did, or may yet do, exactly what the service asks for.
		return command.NewRedirectResult(request.Key.GetServiceID())
	case isSamePayload || isAbandonment || isAbandonmentResult(&record.Result):
		return record.Result
	}
	return command.NewResult(command.CodeKeyConflict)
}

// isAbandonmentResult reports whether result is that of an abandon_key, which every later write under its key gets.
func isAbandonmentResult(result *command.Result) bool {
	isClosed := result.Code == command.CodePlayerMoved || result.Code == command.CodePlayerErased
	return result.Code == command.CodeKeyAbandoned || isClosed && result.Operation == command.OperationAbandonKey
}

// hasSamePayload reports whether record is that of a write with the parameters of request.
func (s *State) hasSamePayload(record *idempotency.Record, request *command.Command, literalFingerprint uint64) bool {
	hasSameFingerprint := record.Fingerprint == request.Fingerprint || record.Fingerprint == literalFingerprint
	switch {
	case s.context.Superseded.ComparesOnlyFingerprints:
		return hasSameFingerprint
	case record.Result.Operation != request.Operation:
		return false
	case record.HasDigest():
		// A player can choose parameters that have the fingerprint of a service's write.
		return hasSameFingerprint && record.Digest == s.fingerprinter.ComputeDigest(request)
	}
	return hasSameFingerprint || request.MatchesEitherConfirmation(record.Fingerprint) ||
		record.IsFromVersion1() && s.fingerprinter.MatchesAnyOrder(request, record.Fingerprint)
}

// mayHaveVariantRecord reports whether the shard must look up a command's VariantKey.
func (s *State) mayHaveVariantRecord(variantKey command.KeyID) bool {
	return s.precedingVersion != 0 && variantKey != command.KeyID{}
}

// checkVariantKey passes unless format.Version1 may have recorded the command's unused key in another spelling.
func (s *State) checkVariantKey(request *command.Command) command.Result {
	if s.hasKeysAsSpelled() && !request.Key.IsTimed() && !request.IsVariantKnown {
		// The node that encoded the command still takes keys as spelled, and another may have sent the canonical spelling.
		return command.NewResult(command.CodeUnavailable)
	}
	if request.HasCanonicalKey() || !s.mayHaveVariantRecord(request.VariantKey) {
		return command.Passed
	}
	switch record, status := s.context.Keys.Check(request.VariantKey, s.keyCheck.evidence[evidenceVariant]); {
	case status == idempotency.StatusNeedsLookup:
		return command.NewResult(command.CodeNeedsLookup)
	case status.HasRecord() && record.IsFromVersion1():
		return command.NewRedirectResult(request.VariantKey)
	}
	return command.Passed
}

// checkExpiredKey redirects to a service's record that has outlasted that of the player who used the key first.
func (s *State) checkExpiredKey(request *command.Command) command.Result {
	if !s.context.Superseded.OmitsKeyVariants && (!request.IsByPlayer() || request.Operation == command.OperationAbandonKey) {
		serviceID := request.Key.GetServiceID()
		switch record, status := s.checkServiceID(serviceID); {
		case status == idempotency.StatusNeedsLookup:
			return command.NewResult(command.CodeNeedsLookup)
		case status.HasRecord() && !record.IsByPlayer: // The service ID of a service ID is the player's.
			return command.NewRedirectResult(serviceID)
		}
	}
	return command.NewResult(command.CodeKeyExpired)
}

// checkAbandonment is checkKey for an abandon_key of a key that has a player's record. A service's write
// can still execute under that key, so a service's abandon_key passes under the service ID if that is unused.
func (s *State) checkAbandonment(request *command.Command, playerRecord *idempotency.Record) command.Result {
	includesPlayer := request.IsEnabled || request.IsByPlayer()
	if includesPlayer && !playerRecord.IsRejected() {
		return playerRecord.Result
	}
	serviceID, closure := request.Key.GetServiceID(), command.Passed
	if includesPlayer && !s.context.Superseded.MarksAnyAbandonment {
		closure = s.accounts.CheckSuccessor(request.Player.Account)
	}
	switch record, status := s.checkServiceID(serviceID); {
	case status == idempotency.StatusNeedsLookup:
		return command.NewResult(command.CodeNeedsLookup)
	case status == idempotency.StatusNew && !request.IsByPlayer() && closure.Code != command.CodePlayerErased:
		request.Key, request.CanonicalKey, s.keyCheck.playerResult = serviceID, command.KeyID{}, playerRecord.Result
		return command.Passed
	case !includesPlayer || status.HasRecord() && (!record.IsRejected() || !request.IsByPlayer() && s.continuesAbandonment(&record.Result)):
		return command.NewRedirectResult(serviceID)
	case closure.Code != 0:
		return closure
	}
	return playerRecord.Result
}

// recordResult stores result under the command's key, which checkKey has passed.
func (s *State) recordResult(request *command.Command, result *command.Result) {
	origin := idempotency.Origin{Fingerprint: request.Fingerprint}
	if !s.context.Superseded.OmitsKeyOwner {
		origin.Account, origin.HasAccount, origin.IsByPlayer = request.Player.Account, true, request.IsByPlayer()
	}
	if origin.IsByPlayer && !s.context.Superseded.ComparesOnlyFingerprints {
		origin.Digest = s.keyCheck.digest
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
// changing the state: its pending or final result, key_conflict, a redirect or a command.ProbeStep.
func (s *State) FindResult(encoded, evidence []byte) (command.Result, bool) {
	if s.lookupCommand.Decode(encoded) != nil || s.lookupCommand.KeyProbe&command.MoveIsAnnouncement != 0 {
		return command.Passed, false
	}
	switch result := s.checkKey(&s.lookupCommand, evidence); result.Code {
	case command.CodeNeedsKeyProbe:
		return result, result.GetProbeStep() != 0 // The step needs no entry.
	case 0, command.CodeNeedsLookup, command.CodePlayerMoving, command.CodeKeyExpired, command.CodeKeyInFuture:
		return command.Passed, false
	default:
		// Only an entry can add the attempt to the trail.
		return result, !isUnusableKey(&s.lookupCommand, result.Code) || !s.isMissingFromTrail(&s.lookupCommand)
	}
}

// FindCanonicalRedirect returns the redirect of a command whose key is unused as spelled but may have a
// result in its canonical spelling. Before format.Version3, a redirect needs an alias; see checkVariantKey.
func (s *State) FindCanonicalRedirect(encoded, evidence []byte) (command.Result, bool) {
	request := &s.lookupCommand
	if s.context.Superseded.OmitsKeyVariants || request.Decode(encoded) != nil || !request.HasCanonicalKey() {
		return command.Passed, false
	}
	// checkAbandonment clears CanonicalKey if the key has a record as spelled.
	if s.checkKey(request, evidence).Code != 0 || !request.HasCanonicalKey() {
		return command.Passed, false
	}
	return command.NewRedirectResult(request.CanonicalKey), true
}

// PrepareLookup returns nil if memory decides the command. Otherwise it
// returns a function, safe to call on any goroutine, that reads the evidence
// for EntryBuilder.AddCommand from disk.
func (s *State) PrepareLookup(header command.Header) func(kv.Reader) ([]byte, error) {
	lookUpKey := s.prepareKeyLookup(&header)
	if header.Operation.GetDescriptor().Target == command.TargetLedgerEntry {
		return s.inventory.PrepareEntryLookup(header, lookUpKey)
	}
	return lookUpKey
}
