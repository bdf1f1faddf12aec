package economy

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/account"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
)

// inheritKey is the step of checkKey for a player who may have other IDs. It takes this shard's record
// and status of request.Key, and replaces them with those of all IDs.
func (s *State) inheritKey(request *command.Command, literalFingerprint uint64, record *idempotency.Record, status *idempotency.Status) command.Result {
	if request.KeyProbe&command.KeyIsProbe != 0 {
		return command.NewResult(command.CodeUnavailable) // The next ID's shard has yet to reach this one's version.
	}
	if *status == idempotency.StatusNeedsLookup {
		return command.Passed
	}
	inherited := inheritance.Decode(request.Inheritance)
	isAnsweredLocally := status.HasRecord() && account.IsConclusive(record) && !mayHidePlayerRecord(request, record, s.hasSamePayload(record, request, literalFingerprint))
	if result := s.accounts.CheckInheritance(request.Player.Account, request.Key, inherited, isAnsweredLocally); result.Code != 0 {
		return result
	}
	account.RestoreSuccessor(&record.Result, s.holdings.GetAccount(s.holdings.FindPlayer(request.Player.Account)).Successor)
	if inherited != nil {
		s.keyCheck.inherited, *status = inherited, inherited.Override(request.Key, record, *status)
	}
	return command.Passed
}

// mayHidePlayerRecord reports whether a player token's record under an earlier ID would change the answer that record gives to request.
func mayHidePlayerRecord(request *command.Command, record *idempotency.Record, isSamePayload bool) bool {
	isAbandonment := request.Operation == command.OperationAbandonKey
	return !record.IsByPlayer && !record.IsAlias() && (request.IsByPlayer() || isAbandonment && request.IsEnabled || !isAbandonment && !isSamePayload)
}

// checkServiceID is idempotency.Table.Check for the service ID of the command that checkKey has.
func (s *State) checkServiceID(serviceID command.KeyID) (idempotency.Record, idempotency.Status) {
	record, status := s.context.Keys.Check(serviceID, s.keyCheck.evidence[evidenceService])
	if s.keyCheck.inherited != nil {
		status = s.keyCheck.inherited.Override(serviceID, &record, status)
	}
	return record, status
}

// PrepareTargetReport returns a function, safe to call on any goroutine, that gives what player knows of the
// target and serial of a write under a later ID. It returns nil if operation corrects nothing.
func (s *State) PrepareTargetReport(player topology.PlayerID, operation command.Operation, target, serial uint64) func(kv.Reader) (inheritance.Target, error) {
	switch operation {
	case command.OperationCompensate:
		return s.inventory.PrepareEntryReport(player, target)
	case command.OperationReverseDropSale:
		sale := s.drops.Sales.ReportSale(player, target, serial)
		return func(kv.Reader) (inheritance.Target, error) { return sale, nil }
	}
	return nil
}

// continuesAbandonment reports whether result is no final answer to a service's abandon_key, so that a player's record must neither mark nor replace it.
func (s *State) continuesAbandonment(result *command.Result) bool {
	return result.Code == command.CodePlayerMoved && !s.context.Superseded.MarksAnyAbandonment
}
