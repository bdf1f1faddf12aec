// Package account has the life cycle of a player's ID: system accounts, erasure, and the move to another ID.
//
// Erasing and moving both close an ID in one step, which nothing undoes. Its value then drains in bounded
// steps, to the supply or to the new ID. Invariant: of the IDs that a player has had, at most one is active.
package account

import (
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// drainStepCount bounds the amounts, the mails, and the invitations that one step takes from a closed player.
const drainStepCount = 128

// The ledger's reasons.
var reasonErased, reasonMoved = []byte("erased"), []byte("moved")

// Hooks is what the module needs from others.
type Hooks struct {
	CountOpenTrades func(account uint64) int
	// EmptyMailbox passes up to maxCount mails of a closed player on, and returns their number.
	EmptyMailbox func(owner *holdings.Player, maxCount int) int
	// DeclineInvitations cancels up to maxCount trades whose counterparty is a closed player, and returns their number.
	DeclineInvitations func(owner *holdings.Player, maxCount int) int
}

// Module has the announced moves, other regions' erasures, and the holdings.Account of each player.
type Module struct {
	module.Services
	Hooks
	announcements    announcementTable
	unannouncedMoves unannouncedMoveTable
	remoteErasures   remoteErasureTable
}

// NewModule returns the module, and registers its records.
func NewModule(services module.Services, hooks Hooks) *Module {
	m := &Module{Services: services, Hooks: hooks}
	m.announcements.register(&m.Records)
	m.unannouncedMoves.register(&m.Records)
	m.remoteErasures.register(&m.Records)
	return m
}

// ListHandlers implements module.Module.
func (m *Module) ListHandlers() module.Handlers {
	return module.Handlers{
		Operations: map[command.Operation]module.Operation{
			command.OperationSetSystemAccount: {Execute: m.executeSetSystem},
			command.OperationErasePlayer:      {Execute: m.executeErase},
			command.OperationMovePlayer:       {Reserve: m.reserveMove, Decide: m.decideMove, Settle: m.settleMove},
		},
		Credits: map[message.CreditKind]func(*message.Credit) error{message.CreditMove: m.applyCredit, message.CreditErasure: m.applyErasure},
		Timers:  map[uint8]func(uint64){apply.TimerAccountDrain: func(account uint64) { m.drainPlayer(m.Holdings.FindPlayer(account)) }},

		SendSettings: m.sendErasures,
	}
}

// CheckWrite passes if owner may execute request, whose key this shard has not recorded.
func (m *Module) CheckWrite(request *command.Command, owner *holdings.Player) command.Result {
	account := m.Holdings.GetAccount(owner)
	if account.Standing == holdings.StandingLeaving || account.Standing == holdings.StandingArriving {
		return command.NewResult(command.CodePlayerMoving)
	}
	if result := m.CheckKeyAge(request, owner, false); result.Code != 0 {
		return result
	}
	switch {
	case request.KeyProbe&command.KeyIsProbe != 0:
		return command.NewResult(command.CodeKeyIsUnused)
	case account.Standing == holdings.StandingErased:
		return command.NewResult(command.CodePlayerErased)
	case account.Standing == holdings.StandingMoved:
		return command.NewPlayerResult(command.CodePlayerMoved, account.Successor, true)
	}
	return command.Passed
}

func (m *Module) executeSetSystem(request *command.Command, owner *holdings.Player) command.Result {
	m.Holdings.UpdateAccount(m.Holdings.ChangePlayer(owner), func(account *holdings.Account) { account.IsSystem = request.IsEnabled })
	return command.Succeeded
}

// checkObligations passes if no shard has value or a decision for owner that names its ID.
func (m *Module) checkObligations(owner *holdings.Player, debtCount int) command.Result {
	count := func(index holdings.Index) int { return m.Holdings.CountIndexedIDs(owner, index) }
	for obligation, openCount := range [command.ObligationCount]int{
		command.ObligationPendingRequests: count(holdings.IndexPendingHolds), command.ObligationListings: count(holdings.IndexListings),
		command.ObligationLeadingBids: count(holdings.IndexLeadingHolds), command.ObligationOrders: count(holdings.IndexOrders),
		command.ObligationDrawEntries: count(holdings.IndexDrawEntries), command.ObligationTradeOffers: count(holdings.IndexTradeOffers),
		command.ObligationOpenedTrades: m.CountOpenTrades(owner.Key), command.ObligationSentMail: count(holdings.IndexSentMail), command.ObligationDebts: debtCount,
	} {
		if openCount > 0 {
			return command.NewBusyResult(command.Obligation(obligation), openCount)
		}
	}
	return command.Passed
}

func (m *Module) executeErase(request *command.Command, owner *holdings.Player) command.Result {
	if result := m.checkObligations(owner, 0); result.Code != 0 {
		return result
	}
	m.Holdings.LogOperatorAction(request, owner, 0, "")
	m.eraseID(owner)
	m.Holdings.ForgiveDebts(owner, &holdings.Cause{Kind: ledger.KindMint, Reason: reasonErased})
	m.Holdings.TakeStatistics(nil, owner)
	m.drainPlayer(owner)
	return command.Succeeded
}

// eraseID erases the ID of owner, and tells the previous one to do the same.
func (m *Module) eraseID(owner *holdings.Player) {
	m.Holdings.UpdateAccount(owner, func(account *holdings.Account) { account.Standing = holdings.StandingErased })
	if !m.Superseded.KeepsErasuresInTheirRegion {
		m.reportErasure(owner.Key, 0)
	}
	if predecessors := m.Holdings.ListPredecessors(owner); len(predecessors) > 0 {
		m.Messages.SendCredit(outbox.LaneTransfer, &message.Credit{
			Recipient: predecessors[len(predecessors)-1], Counterparty: m.GetPlayerID(owner.Key), Kind: message.CreditMove, Details: []byte{successorIsErased},
		})
	}
}

// drainPlayer takes one step's value from a closed player, and schedules the next step if there may be more.
func (m *Module) drainPlayer(owner *holdings.Player) {
	isLast := m.EmptyMailbox(m.Holdings.ChangePlayer(owner), drainStepCount) < drainStepCount
	isLast = m.DeclineInvitations(owner, drainStepCount) < drainStepCount && isLast
	if m.Holdings.GetAccount(owner).Standing == holdings.StandingMoved {
		isLast = m.sendInventory(owner, isLast)
	} else {
		sunk := m.Holdings.MoveSome(owner, holdings.InSupply(owner), drainStepCount, &holdings.Cause{Kind: ledger.KindSink, Reason: reasonErased})
		isLast = isLast && len(sunk) < drainStepCount
	}
	m.Holdings.UpdateAccount(owner, func(account *holdings.Account) {
		if account.DrainAt = 0; !isLast {
			account.DrainAt = m.Clock.Now + 1 // The next entry takes it.
		}
	})
}

// RedirectCredit disposes of a credit whose recipient is closed, and reports whether it is.
func (m *Module) RedirectCredit(credit *message.Credit, recipient *holdings.Player) bool {
	switch account := m.Holdings.GetAccount(recipient); {
	case !account.IsClosed():
		return false
	case account.Standing == holdings.StandingMoved:
		forwarded := *credit
		forwarded.Envelope, forwarded.Recipient = message.Envelope{}, account.Successor
		m.Messages.SendTransfer(&forwarded)
	case credit.LedgerKind == ledger.KindReceived:
		m.Messages.ReturnTransfer(credit)
	case credit.IsUnpaid && !m.Superseded.KeepsTradesOfClosedIDs: // The trade has committed before its cancellation arrived.
		m.Messages.ReturnUnpaidOffer(credit)
	default: // The credit is the player's own value, or its giver has been paid.
		cause := holdings.Cause{Kind: ledger.KindSink, Reason: reasonErased}
		m.Holdings.MoveAll(holdings.InMessage(credit.Recipient), holdings.InSupply(m.Holdings.ChangePlayer(recipient)), credit.Amounts, &cause)
	}
	return true
}
