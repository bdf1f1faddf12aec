// Package trade has two-party trades.
//
// A trade lives on the shard of the player who opened it. Both offers are in
// escrow there, so that shard alone decides.
package trade

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordTrade = 'r'

// State is a trade's position in its life cycle. The values are part of the stored format.
type State uint8

// The states. All but StateOpen are terminal.
const (
	StateOpen State = iota
	StateCommitted
	StateCancelled
	StateExpired
)

// record is an open trade, keyed by its ID.
type record struct {
	sides        [2]side
	offerVersion uint64
	expiresAt    hlc.Timestamp
	timer        flat.Handle
}

type side struct {
	player topology.PlayerID
	// offer is a blob of command.AppendAmounts, with attributes.
	offer       flat.Handle
	isConfirmed bool
}

func (s *side) getPosition(tradeID uint64) holdings.Position {
	return holdings.InEscrow(holdings.LocationTrade, s.player, tradeID)
}

type row = records.Row[record]

// confirmArguments are those of the request of a confirmation.
type confirmArguments struct{ offerVersion uint64 }

func (a confirmArguments) encode() message.Arguments {
	return message.Arguments{Unsigned: a.offerVersion}
}

func decodeConfirmArguments(encoded message.Arguments) confirmArguments {
	return confirmArguments{encoded.Unsigned}
}

// Set is the module.
type Set struct {
	module.Services
	rows        records.Table[record]
	offers      records.Blobs
	views       records.Table[offerView]
	invitations records.Table[Invitation]
	// openedCounts has the number of open trades of each opener's account.
	openedCounts flat.Map[uint64, int]
	// acceptedViews has the key of each view whose offer is in escrow.
	acceptedViews map[offerKey]uint64
}

// NewSet returns a set without trades, and registers its records.
func NewSet(services module.Services) *Set {
	s := &Set{Services: services, acceptedViews: map[offerKey]uint64{}}
	s.rows.Register(&s.Records, recordTrade, records.Codec[record]{Append: s.appendTrade, Load: s.loadTrade})
	s.views.Register(&s.Records, recordOfferView, records.Codec[offerView]{Append: s.appendView, Load: s.loadView})
	s.invitations.Register(&s.Records, recordInvitation, records.Codec[Invitation]{Append: appendInvitation, Load: s.loadInvitation})
	return s
}

// ListHandlers implements module.Module.
func (s *Set) ListHandlers() module.Handlers {
	return module.Handlers{
		Operations: map[command.Operation]module.Operation{
			command.OperationOpenTrade:    {Execute: s.executeOpen},
			command.OperationOfferTrade:   {Reserve: s.reserveOffer, Decide: s.decideOffer, Settle: s.settleOffer},
			command.OperationConfirmTrade: {Reserve: s.reserveConfirm, Decide: s.decideConfirm, Settle: s.Holds.Settle},
			command.OperationCancelTrade:  {Reserve: s.reserveChange, Decide: s.decideCancel, Settle: s.Holds.Settle},
		},
		Notices: map[message.Kind]func(*message.Notice) error{message.KindTradeOffer: s.applyOfferReport, message.KindTradeInvitation: s.applyInvitation},
		Timers:  map[uint8]func(uint64){apply.TimerTrade: func(id uint64) { s.closeTrade(s.rows.Find(id), StateExpired) }},
	}
}

func (s *Set) executeOpen(request *command.Command, opener *holdings.Player) command.Result {
	if request.Counterparty == request.Player {
		return command.NewResult(command.CodeSelfTransfer)
	}
	if result := s.CheckDuration(request.DurationMilliseconds); result.Code != 0 {
		return result
	}
	if result := s.Holdings.CheckDebits(opener, request.Debits, true); result.Code != 0 {
		return result
	}
	if result := s.CheckIDs(objectid.Trade, 1); result.Code != 0 {
		return result
	}
	if s.GetDurationStart() != s.Clock.Now {
		return command.NewResult(command.CodeUnavailable) // Either bound could be far from the true time.
	}
	created := s.rows.Insert(s.AllocateIDs(objectid.Trade, 1))
	value := &created.Value
	value.sides[0].player, value.sides[1].player = request.Player, request.Counterparty
	value.offerVersion, value.expiresAt = 1, apply.AddMilliseconds(s.Clock.Now, request.DurationMilliseconds)
	cause := holdings.Cause{Kind: ledger.KindHeld, Reference: created.Key, HasCounterparty: true, Counterparty: request.Counterparty}
	s.putOffer(created, &value.sides[0], holdings.InInventory(s.Holdings.ChangePlayer(opener)), request.Debits, &cause)
	value.sides[1].offer = s.storeAmounts(nil)
	s.addAcceptedView(opener, created.Key, request.Debits)
	s.indexTrade(created)
	s.sendInvitation(created, StateOpen)
	return command.NewObjectResult(created.Key)
}

// CountOpened returns the number of open trades that account has opened.
func (s *Set) CountOpened(account uint64) int {
	count, _ := s.openedCounts.Get(account)
	return count
}

func (s *Set) changeOpenedCount(target *row, change int) {
	account := target.Value.sides[0].player.Account
	if count := s.CountOpened(account) + change; count > 0 {
		s.openedCounts.Set(account, count)
	} else {
		s.openedCounts.Delete(account)
	}
}

func (s *Set) indexTrade(target *row) {
	s.changeOpenedCount(target, 1)
	target.Value.timer = s.Timers.Add(flat.Timer{Deadline: target.Value.expiresAt, ID: target.Key, Kind: apply.TimerTrade})
}

// putOffer moves amounts into the escrow of party, who has no offer.
func (s *Set) putOffer(target *row, party *side, from holdings.Position, amounts []command.Amount, cause *holdings.Cause) {
	s.Holdings.MoveAll(from, party.getPosition(target.Key), amounts, cause)
	party.offer = s.storeAmounts(amounts)
}

// takeOffer moves the offer of party into a message for recipient, and returns it.
func (s *Set) takeOffer(target *row, party *side, recipient topology.PlayerID) []command.Amount {
	amounts := s.readOffer(party)
	s.Holdings.MoveAll(party.getPosition(target.Key), holdings.InMessage(recipient), amounts, nil)
	s.offers.Free(party.offer)
	party.offer = 0
	return amounts
}

func (s *Set) reserveChange(request *command.Command, party *holdings.Player) command.Result {
	return s.sendRequest(request, party, message.Arguments{})
}

func (s *Set) reserveConfirm(request *command.Command, party *holdings.Player) command.Result {
	return s.sendRequest(request, party, confirmArguments{request.OfferVersion}.encode())
}

// sendRequest sends an offer, a confirmation or a cancellation to the trade's shard.
func (s *Set) sendRequest(request *command.Command, party *holdings.Player, arguments message.Arguments) command.Result {
	decider, exists := s.Shards.FindObjectShard(request.Target)
	if !exists {
		return command.NewResult(command.CodeTradeNotFound)
	}
	if result := s.Holdings.CheckDebits(party, request.Debits, true); result.Code != 0 {
		return result
	}
	if result := s.Holds.CheckDecider(decider, request.Target); result.Code != 0 {
		return result
	}
	if s.exceedsChannelShare(request.Debits, decider) {
		return command.NewResult(command.CodeOverloaded)
	}
	return s.Holds.SendRequest(request, party, decider, arguments)
}

// findOpenTrade returns the request's trade with the sides of its player and of
// the other party, or the rejection. It closes a trade whose timer is due.
func (s *Set) findOpenTrade(request *message.Request) (target *row, party, other *side, rejection command.Result) {
	if target = s.rows.Find(request.Target); target != nil && s.Clock.Now >= target.Value.expiresAt {
		s.RunWithReference(nil, func() { s.closeTrade(target, StateExpired) })
		target = nil
	}
	switch {
	case target == nil && s.HasCreated(request.Target):
		return nil, nil, nil, command.NewResult(command.CodeTradeClosed)
	case target == nil:
		return nil, nil, nil, command.NewResult(command.CodeTradeNotFound)
	}
	for index := range target.Value.sides {
		if target.Value.sides[index].player == request.Player {
			return target, &target.Value.sides[index], &target.Value.sides[1-index], command.Passed
		}
	}
	return nil, nil, nil, command.NewResult(command.CodeNotTradeParty)
}

func (s *Set) decideConfirm(request *message.Request) command.Result {
	target, party, other, rejection := s.findOpenTrade(request)
	switch {
	case target == nil:
		return rejection
	case decodeConfirmArguments(request.Arguments).offerVersion != target.Value.offerVersion:
		return command.Result{Code: command.CodeOfferChanged, Value: int64(target.Value.offerVersion)}
	}
	for _, giver := range [...]*side{party, other} {
		if result := s.Holdings.CheckHandover(giver.player, s.readOffer(giver)...); result.Code != 0 {
			return result
		}
	}
	s.rows.Edit(target)
	if party.isConfirmed = true; other.isConfirmed {
		s.closeTradeFor(target, StateCommitted, request.Player)
	}
	// This follows closeTrade's credit in the same channel, so the player who
	// gets the answer already has the goods.
	s.Messages.SendDecision(request, command.Succeeded)
	return command.Passed
}

func (s *Set) decideCancel(request *message.Request) command.Result {
	target, _, _, rejection := s.findOpenTrade(request)
	if target == nil {
		return rejection
	}
	s.closeTrade(target, StateCancelled)
	s.Messages.SendDecision(request, command.Succeeded)
	return command.Passed
}

// closeTrade swaps the offers if state is StateCommitted, and otherwise returns them.
func (s *Set) closeTrade(target *row, state State) {
	s.closeTradeFor(target, state, topology.PlayerID{})
}

// closeTradeFor is closeTrade for the request of confirmer, whose answer must follow that player's credit.
func (s *Set) closeTradeFor(target *row, state State, confirmer topology.PlayerID) {
	value := s.rows.Edit(target)
	s.Records.ArchiveObject(target.Key, s.encodeReport(target, state))
	s.sendInvitation(target, state)
	// A party of a committed trade gets a credit even without amounts, for ForgetOffer and for its ledger.
	hasOffer := [2]bool{len(s.readOffer(&value.sides[0])) > 0, len(s.readOffer(&value.sides[1])) > 0}
	for index := range value.sides {
		party, other := &value.sides[index], &value.sides[1-index]
		isAlwaysSent := state == StateCommitted && (hasOffer[1-index] || !s.Superseded.OmitsEmptyCredits) && !s.Superseded.OmitsOfferViews
		credit := message.Credit{LedgerKind: ledger.KindRefunded, TradeID: target.Key, Recipient: party.player, Counterparty: other.player}
		if state == StateCommitted {
			credit.LedgerKind, credit.Recipient, credit.Counterparty = ledger.KindTraded, other.player, party.player
			credit.IsUnpaid = !hasOffer[1-index] && !s.Superseded.OmitsUnpaidMarks
		}
		if credit.Amounts = s.takeOffer(target, party, credit.Recipient); len(credit.Amounts) > 0 || isAlwaysSent {
			s.ReleasedAmountCount += len(credit.Amounts)
			if credit.IsUnpaid && credit.Recipient != confirmer {
				// Some market lanes carry the catalog updates, and so cannot wait for a binding.
				s.Messages.SendTransfer(&credit)
			} else {
				s.Messages.SendCredit(outbox.LaneMarket, &credit)
			}
		}
	}
	s.Timers.Remove(value.timer)
	s.changeOpenedCount(target, -1)
	s.rows.Remove(target)
}
