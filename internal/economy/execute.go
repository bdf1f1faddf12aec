package economy

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
)

// A check returns passed, which has no code, or the result that ends the command.
var (
	passed    = command.Result{}
	succeeded = command.Result{Code: command.CodeOK}
)

func newResult(code command.Code) command.Result { return command.Result{Code: code} }

// applyCommand executes a command at most once for its key, and sets result.
// An invalid command has no Operation.
func (s *State) applyCommand(request *command.Command, evidence []byte, result *command.Result) {
	if request.Operation == 0 {
		*result = newResult(command.CodeInvalidArgument)
		return
	}
	if *result = s.checkKey(request, evidence); result.Code != 0 {
		return
	}

	owner := s.findPlayer(request.Player.Account)
	s.caller, s.commandHoldID, s.commandResult.Code = request.Caller, 0, 0
	if *result = s.checkPlayer(request, owner); result.Code == 0 {
		*result = s.executeOperation(request, owner, evidence)
	}
	s.caller = nil
	s.deliverLocalMessages()
	if s.commandHoldID = 0; s.commandResult.Code != 0 {
		*result = s.commandResult
	}

	result.Operation = request.Operation
	outcome := result.Code.Outcome()
	if outcome == command.OutcomeRefused || outcome == command.OutcomeError {
		return
	}
	if owner == nil {
		owner = s.findPlayer(request.Player.Account)
	}
	if owner != nil {
		result.Version = owner.value.version
	}
	if result.Timestamp == 0 {
		result.Timestamp, result.Region = s.clock.Timestamp, s.shard.Region()
	}
	origin := idempotency.Origin{Fingerprint: request.Fingerprint}
	if s.version >= format.Version2 {
		origin.Account, origin.HasAccount = request.Player.Account, true
	}
	if outcome == command.OutcomePending {
		s.keys.InsertPending(request.Key, origin, result)
	} else {
		s.keys.InsertFinal(request.Key, origin, result)
	}
}

// checkKey passes only if the command's key has never been used.
func (s *State) checkKey(request *command.Command, evidence []byte) command.Result {
	if request.Operation == command.OperationCompensate {
		if len(evidence) == 0 {
			return newResult(command.CodeNeedsLookup)
		}
		evidence = evidence[1:] // See prepareCompensationLookup.
	}
	record, status := s.keys.Check(request.Key, evidence)
	switch status {
	case idempotency.StatusNew:
		return passed
	case idempotency.StatusExpired:
		return newResult(command.CodeKeyExpired)
	case idempotency.StatusFuture:
		return newResult(command.CodeKeyInFuture)
	case idempotency.StatusNeedsLookup:
		return newResult(command.CodeNeedsLookup)
	}
	if record.Fingerprint != request.Fingerprint {
		return newResult(command.CodeKeyConflict)
	}
	return record.Result
}

// FindResult returns the answer that a command's key already has, without
// changing the state: its pending or final result, or key_conflict.
func (s *State) FindResult(encoded, evidence []byte) (command.Result, bool) {
	if s.lookupCommand.Decode(encoded) != nil {
		return passed, false
	}
	switch result := s.checkKey(&s.lookupCommand, evidence); result.Code {
	case 0, command.CodeNeedsLookup, command.CodeKeyExpired, command.CodeKeyInFuture:
		return passed, false
	default:
		return result, true
	}
}

// PrepareLookup returns nil if memory decides the command. Otherwise it
// returns a function, safe to call on any goroutine, that reads the evidence
// for EntryBuilder.AddCommand from disk.
func (s *State) PrepareLookup(header command.Header) func(kv.Reader) ([]byte, error) {
	lookUpKey := s.keys.PrepareLookup(header.Key)
	if header.Operation == command.OperationCompensate {
		return s.prepareCompensationLookup(header, lookUpKey)
	}
	return lookUpKey
}

// checkPlayer applies the preconditions that all operations share. owner is
// nil if the player does not exist.
func (s *State) checkPlayer(request *command.Command, owner *playerRow) command.Result {
	var version, leaseEpoch uint64
	if owner != nil {
		version, leaseEpoch = owner.value.version, owner.value.leaseEpoch
	}
	isRestricted := !request.Operation.IsOperator()
	switch {
	case isRestricted && request.LeaseEpoch != 0 && request.LeaseEpoch != leaseEpoch && request.Operation != command.OperationAcquireLease:
		// This does not consume the key, so the new lease holder can still execute the same event.
		return command.Result{Code: command.CodeStaleLease, Reference: leaseEpoch}
	case owner == nil && !canCreatePlayer(request):
		return newResult(command.CodePlayerNotFound)
	case isRestricted && owner != nil && owner.value.isFrozen && request.Operation != command.OperationAcquireLease:
		return newResult(command.CodePlayerFrozen)
	case request.HasExpectedVersion && request.ExpectedVersion != version:
		return newResult(command.CodeVersionMismatch)
	case s.switches.isBlocked(request):
		return newResult(command.CodeFeatureDisabled)
	}
	return passed
}

func canCreatePlayer(request *command.Command) bool {
	switch request.Operation {
	case command.OperationCreatePlayer, command.OperationMint, command.OperationExchange:
		return len(request.Debits) == 0
	case command.OperationFreezePlayer, command.OperationCompensate:
		return false
	}
	// The ledger logs the other operator actions under the player that scopes their key.
	return request.Operation.IsOperator()
}

// executeOperation changes the state only if it returns CodeOK or CodePending.
func (s *State) executeOperation(request *command.Command, owner *playerRow, evidence []byte) command.Result {
	switch request.Operation {
	case command.OperationTransfer:
		return s.executeTransfer(request, owner)
	case command.OperationExchange, command.OperationMint, command.OperationSink:
		return s.executeExchange(request, owner, 0)
	case command.OperationCreateListing:
		return s.executeCreateListing(request, owner)
	case command.OperationCancelListing:
		return s.executeCancelListing(request, owner)
	case command.OperationBuy:
		return s.executeBuy(request, owner)
	case command.OperationBid:
		return s.executeBid(request, owner)
	case command.OperationBuyDrop:
		return s.executeBuyDrop(request, owner)
	case command.OperationCreatePlayer:
		return s.executeCreatePlayer(request, owner)
	case command.OperationClaimDeliveries:
		return s.executeClaimDeliveries(owner)
	case command.OperationAcquireLease:
		return s.executeAcquireLease(owner)
	case command.OperationOpenTrade:
		return s.executeOpenTrade(request, owner)
	case command.OperationOfferTrade, command.OperationConfirmTrade, command.OperationCancelTrade:
		return s.executeTradeRequest(request, owner)
	case command.OperationCreateDrop:
		return s.executeCreateDrop(request, owner)
	case command.OperationControlDrop, command.OperationRemoveListing:
		return s.executeOperatorRequest(request, owner)
	case command.OperationFreezePlayer:
		return s.executeFreezePlayer(request, owner)
	case command.OperationSetSwitch:
		return s.executeSetSwitch(request, owner)
	case command.OperationCompensate:
		return s.executeCompensate(request, owner, evidence)
	case command.OperationUpdateCatalog:
		return s.executeUpdateCatalog(request, owner)
	}
	return newResult(command.CodeInvalidArgument)
}
