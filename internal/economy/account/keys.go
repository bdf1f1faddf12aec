package account

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
)

// MayInherit reports whether the callers of the key table must call CheckInheritance for account. It is false for nearly every player.
func (m *Module) MayInherit(account uint64) bool {
	return !m.Superseded.ProbesKeysInSequence && (m.Holdings.HasAccountRow(account) || m.announcements.Len() > 0 && m.announcements.Find(account) != nil)
}

// CheckInheritance passes if this shard's records and inherited, which may be nil, are all that the IDs of account have under key.
// isAnsweredLocally says that the request repeats one whose record IsConclusive.
func (m *Module) CheckInheritance(account uint64, key command.KeyID, inherited *inheritance.Inheritance, isAnsweredLocally bool) command.Result {
	owner := m.Holdings.FindPlayer(account)
	switch current := m.Holdings.GetAccount(owner); {
	case current.Standing == holdings.StandingArriving, inherited != nil && inherited.PredecessorCount != len(m.Holdings.ListPredecessors(owner)):
		return command.NewResult(command.CodePlayerMoving)
	case inherited == nil && (owner == nil || !isAnsweredLocally && mayPrecedeMove(key, current)):
		return command.NewProbeStepResult(command.ProbeStepInheritance)
	}
	return command.Passed
}

// CheckSuccessor passes unless the player has gone on to a later ID, where a service's write can have executed under any key that has none here.
func (m *Module) CheckSuccessor(accountNumber uint64) command.Result {
	switch account := m.Holdings.GetAccount(m.Holdings.FindPlayer(accountNumber)); {
	case account.Standing == holdings.StandingMoved:
		return command.NewPlayerResult(command.CodePlayerMoved, account.Successor, true)
	case account.Standing == holdings.StandingErased && account.Successor != topology.PlayerID{}:
		return command.NewResult(command.CodePlayerErased)
	}
	return command.Passed
}

// IsConclusive reports whether a final or pending record was made with the knowledge of the earlier IDs' records. It
// is false for a rejection from before the player's arrival, which has no version.
func IsConclusive(record *idempotency.Record) bool {
	return !record.IsRejected() || record.Result.Version != 0
}

// mayPrecedeMove reports whether an earlier ID of account can have a record of key.
func mayPrecedeMove(key command.KeyID, account *holdings.Account) bool {
	return account.KeyHorizon != 0 && (!key.IsTimed() || key.GetTimestamp() <= account.KeyHorizon)
}

// RestoreSuccessor sets the new ID in a recorded player_moved, because format.Version4 has stored some with a wrong region.
func RestoreSuccessor(result *command.Result, successor topology.PlayerID) {
	if result.Code == command.CodePlayerMoved {
		result.SetNamedPlayer(successor, true)
	}
}
