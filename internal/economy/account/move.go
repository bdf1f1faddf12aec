package account

import (
	"cmp"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A move has three steps. The old shard stops the player's writes, and asks the new one to reserve the ID. That shard
// alone decides, and its decision has no timeout. The old shard then sends the inventory, and last the rest of the player, in one channel.

// The first byte of the Details of a message.CreditMove. The rest of the player follows moveEnds.
const (
	moveContinues = iota + 1
	moveEnds
	successorIsErased
)

func (m *Module) reserveMove(request *command.Command, owner *holdings.Player) command.Result {
	decider, sending := m.Shards.GetPlayerShard(request.Counterparty), *request
	sending.Target = objectid.NewShardTarget(decider)
	if result := cmp.Or(m.checkObligations(owner, len(m.Holdings.ListDebts(owner))), m.Holds.CheckDecider(decider, sending.Target)); result.Code != 0 {
		return result
	}
	if request.KeyProbe&command.MoveIsAnnounced == 0 && !m.Superseded.ProbesKeysInSequence {
		return command.NewProbeStepResult(command.ProbeStepAnnouncement)
	}
	m.Holdings.UpdateAccount(owner, func(account *holdings.Account) {
		account.Standing, account.Successor = holdings.StandingLeaving, request.Counterparty
	})
	return m.Holds.SendRequest(&sending, owner, decider, message.Arguments{Unsigned: request.Counterparty.Account})
}

func (m *Module) decideMove(request *message.Request) command.Result {
	if m.announcements.removeAccount(request.Arguments.Unsigned); m.Holdings.FindPlayer(request.Arguments.Unsigned) != nil {
		return command.NewResult(command.CodePlayerExists)
	}
	created := m.Holdings.CreateOrChangePlayer(nil, request.Arguments.Unsigned)
	m.Holdings.UpdateAccount(created, func(account *holdings.Account) { account.Standing = holdings.StandingArriving })
	m.Holdings.SetPredecessors(created, []topology.PlayerID{request.Player})
	m.Messages.SendDecision(request, command.Succeeded)
	return command.Passed
}

func (m *Module) settleMove(hold *holds.Hold, settlement *message.Settlement) {
	owner, isReserved := m.Holds.BeginSettlement(hold), settlement.Result.Code == command.CodeOK
	m.unannouncedMoves.removeAccount(owner.Key)
	m.Holdings.UpdateAccount(owner, func(account *holdings.Account) {
		if account.Standing = holdings.StandingMoved; !isReserved {
			account.Standing, account.Successor = holdings.StandingActive, topology.PlayerID{}
		}
	})
	if isReserved {
		m.Holdings.Notify(owner, string(reasonMoved), 0, m.Holdings.GetAccount(owner).Successor)
		m.drainPlayer(owner)
	}
	m.Holds.ReleaseHold(hold, owner, settlement)
}

// sendInventory sends one step's amounts of a moved player. If mayEnd and nothing remains, it adds the rest of the player, and returns true.
func (m *Module) sendInventory(owner *holdings.Player, mayEnd bool) (isLast bool) {
	account, player := m.Holdings.GetAccount(owner), m.GetPlayerID(owner.Key)
	credit := message.Credit{Recipient: account.Successor, Counterparty: player, Kind: message.CreditMove, Details: []byte{moveContinues}}
	cause := holdings.Cause{Kind: ledger.KindSent, Reason: reasonMoved, HasCounterparty: true, Counterparty: account.Successor}
	credit.Amounts = m.Holdings.MoveSome(owner, holdings.InMessage(account.Successor), drainStepCount, &cause)
	if isLast = mayEnd && len(credit.Amounts) < drainStepCount; isLast {
		// The timestamp never falls, and is not below any time by which the shard has accepted a key.
		keyHorizon := max(account.KeyHorizon, m.Clock.Timestamp.Add(idempotency.MaxClockLead+hlc.MaxFollowedStep))
		credit.Details = wire.AppendBool(records.AppendIntegers([]byte{moveEnds}, owner.Value.Version, owner.Value.LeaseEpoch, uint64(keyHorizon)), account.IsSystem)
		credit.Details = m.Holdings.TakeStatistics(command.AppendPlayers(credit.Details, append(m.Holdings.ListPredecessors(owner), player)), owner)
	}
	// SendTransfer would change the lane during a partition, and with it the order.
	m.Messages.SendCredit(outbox.LaneTransfer, &credit)
	return isLast
}

// applyCredit applies a message.CreditMove.
func (m *Module) applyCredit(credit *message.Credit) error {
	owner := m.Holdings.FindPlayer(credit.Recipient.Account)
	switch standing, isErasure := m.Holdings.GetAccount(owner).Standing, credit.Details[0] == successorIsErased; {
	case isErasure && standing == holdings.StandingMoved: // It has been drained, or its successor could not have been erased.
		m.eraseID(owner)
		return nil
	case isErasure || standing != holdings.StandingArriving:
		return fmt.Errorf("account=%d does not await a message of a move; the shard has lost committed entries", credit.Recipient.Account)
	}
	cause := holdings.Cause{Kind: ledger.KindReceived, Reason: reasonMoved, HasCounterparty: true, Counterparty: credit.Counterparty}
	m.Holdings.ChangePlayer(owner)
	decoder := wire.NewDecoder(credit.Details)
	if decoder.ReadUint8() == moveEnds {
		owner.Value.Version, owner.Value.LeaseEpoch = max(owner.Value.Version, decoder.ReadUvarint()+1), decoder.ReadUvarint()
		m.Holdings.UpdateAccount(owner, func(account *holdings.Account) {
			account.Standing, account.KeyHorizon, account.IsSystem = holdings.StandingActive, hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadBool()
		})
		m.Holdings.SetPredecessors(owner, command.ReadPlayers(&decoder))
		m.Holdings.AddStatistics(owner, &decoder)
	}
	m.Holdings.MoveAll(holdings.InMessage(credit.Recipient), holdings.InInventory(owner), credit.Amounts, &cause)
	return decoder.Err()
}
