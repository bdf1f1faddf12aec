package economy

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// tradeState is part of the stored format.
type tradeState uint8

const (
	tradeOpen tradeState = iota
	tradeCommitted
	tradeCancelled
	tradeExpired
)

// trade is an open two-party trade, keyed by its ID, on the shard of the player
// who opened it. Both offers are in escrow here, so this shard alone decides.
type trade struct {
	sides        [2]tradeSide
	offerVersion uint64
	expiresAt    hlc.Timestamp
	timer        flat.Handle
}

type tradeSide struct {
	player topology.PlayerID
	// offer is a blob of command.AppendAmounts, with attributes.
	offer       flat.Handle
	isConfirmed bool
}

type tradeRow = row[trade]

func (s *State) executeOpenTrade(request *command.Command, opener *playerRow) command.Result {
	if request.Counterparty == request.Player {
		return newResult(command.CodeSelfTransfer)
	}
	if result := s.checkDuration(request.DurationMilliseconds); result.Code != 0 {
		return result
	}
	if result := s.checkDebits(opener, request.Debits, true); result.Code != 0 {
		return result
	}
	created := s.trades.insert(s.allocateObjectIDs(objectTrade, 1))
	why := cause{kind: ledger.KindHeld, reference: created.key, hasCounterparty: true, counterparty: request.Counterparty}
	s.debitAmounts(s.changePlayer(opener), request.Debits, &why)
	value := &created.value
	value.sides[0].player, value.sides[1].player = request.Player, request.Counterparty
	value.offerVersion, value.expiresAt = 1, addMilliseconds(s.clock.Now, request.DurationMilliseconds)
	s.storeOffer(created, &value.sides[0], request.Debits)
	s.storeOffer(created, &value.sides[1], nil)
	s.addTradeTimer(created)
	return command.Result{Code: command.CodeOK, Reference: created.key}
}

func (s *State) addTradeTimer(target *tradeRow) {
	target.value.timer = s.timers.Add(flat.Timer{Deadline: target.value.expiresAt, ID: target.key, Kind: timerTrade})
}

func (s *State) storeOffer(target *tradeRow, side *tradeSide, amounts []command.Amount) {
	side.offer = s.blobs.store(command.AppendAmounts(nil, amounts))
	s.held.addStacks(amounts, 1)
	for index := range amounts {
		s.storeItem(&amounts[index], LocationTrade, side.player, target.key)
	}
}

func (s *State) readOffer(side *tradeSide) []command.Amount {
	return decodeOffer(s.blobs.appendContents(nil, side.offer))
}

func decodeOffer(encoded []byte) []command.Amount {
	decoder := wire.NewDecoder(encoded)
	return command.ReadAmounts(&decoder, nil)
}

// takeOffer reverses storeOffer.
func (s *State) takeOffer(side *tradeSide) []command.Amount {
	amounts := s.readOffer(side)
	s.held.addStacks(amounts, -1)
	for _, amount := range amounts {
		s.takeItem(&amount)
	}
	s.blobs.free(side.offer)
	side.offer = 0
	return amounts
}

// executeTradeRequest sends an offer, a confirmation or a cancellation to the trade's shard.
func (s *State) executeTradeRequest(request *command.Command, party *playerRow) command.Result {
	decider := topology.GetObjectShard(request.Target)
	if !s.layout.HasShard(decider) {
		return newResult(command.CodeTradeNotFound)
	}
	if result := s.checkDebits(party, request.Debits, true); result.Code != 0 {
		return result
	}
	if result := s.checkDecider(decider, request.Target); result.Code != 0 {
		return result
	}
	var offerVersion uint64
	if request.Operation == command.OperationConfirmTrade {
		offerVersion = request.OfferVersion
	}
	return s.sendRequest(request, party, decider, offerVersion, 0)
}

func (s *State) decideTradeRequest(request *message) command.Result {
	target := s.trades.find(request.target)
	if target != nil && s.clock.Now >= target.value.expiresAt {
		s.closeTrade(target, tradeExpired)
		target = nil
	}
	switch {
	case target == nil && s.hasAllocated(objectTrade, request.target):
		return newResult(command.CodeTradeClosed)
	case target == nil:
		return newResult(command.CodeTradeNotFound)
	}
	side, otherSide := &target.value.sides[0], &target.value.sides[1]
	if otherSide.player == request.player {
		side, otherSide = otherSide, side
	}
	switch {
	case side.player != request.player:
		return newResult(command.CodeNotTradeParty)
	case request.operation == command.OperationConfirmTrade && request.argument != target.value.offerVersion:
		return command.Result{Code: command.CodeOfferChanged, Value: int64(target.value.offerVersion)}
	}

	value := s.trades.edit(target)
	settlement := message{player: request.player, holdID: request.holdID, result: succeeded}
	switch request.operation {
	case command.OperationOfferTrade:
		settlement.amounts = s.takeOffer(side)
		s.storeOffer(target, side, request.amounts)
		value.offerVersion++
		side.isConfirmed, otherSide.isConfirmed = false, false
		settlement.result.Reference = value.offerVersion
	case command.OperationConfirmTrade:
		if side.isConfirmed = true; otherSide.isConfirmed {
			s.closeTrade(target, tradeCommitted)
		}
	default:
		s.closeTrade(target, tradeCancelled)
	}
	// This follows closeTrade's credit in the same channel, so the player who
	// gets the answer already has the goods.
	s.sendSettlement(&settlement)
	return passed
}

// closeTrade swaps the offers if state is tradeCommitted, and otherwise returns them.
func (s *State) closeTrade(target *tradeRow, state tradeState) {
	value := s.trades.edit(target)
	s.archiveObject(target.key, s.encodeTradeReport(target, state))
	for index := range value.sides {
		side, otherSide := &value.sides[index], &value.sides[1-index]
		credit := message{
			kind: messageCredit, ledgerKind: ledger.KindRefunded, target: target.key,
			player: side.player, counterparty: otherSide.player, amounts: s.takeOffer(side),
		}
		if state == tradeCommitted {
			credit.ledgerKind, credit.player, credit.counterparty = ledger.KindTraded, otherSide.player, side.player
		}
		if len(credit.amounts) > 0 {
			s.sendMessage(s.layout.GetPlayerShard(credit.player), outbox.LaneMarket, &credit)
		}
	}
	s.timers.Remove(value.timer)
	s.trades.remove(target)
}

// encodeTradeReport encodes what a read of a trade shows.
func (s *State) encodeTradeReport(source *tradeRow, state tradeState) []byte {
	return s.appendTrade([]byte{byte(state)}, source)
}

func (s *State) appendTrade(buffer []byte, source *tradeRow) []byte {
	buffer = appendIntegers(buffer, source.value.offerVersion, uint64(source.value.expiresAt))
	for _, side := range source.value.sides {
		buffer = s.blobs.appendWithLength(wire.AppendBool(command.AppendPlayer(buffer, side.player), side.isConfirmed), side.offer)
	}
	return buffer
}

// decode reads what appendTrade wrote. It returns the encoded offers instead of storing them.
func (t *trade) decode(decoder *wire.Decoder) (offers [2][]byte) {
	t.offerVersion = decoder.ReadUvarint()
	readInteger(decoder, &t.expiresAt)
	for index := range t.sides {
		t.sides[index].player, t.sides[index].isConfirmed = command.ReadPlayer(decoder), decoder.ReadBool()
		offers[index] = decoder.ReadBytes()
	}
	return offers
}

func (s *State) loadTrade(decoder *wire.Decoder, target *tradeRow) {
	for index, offer := range target.value.decode(decoder) {
		target.value.sides[index].offer = s.blobs.store(offer)
		s.held.addStacks(decodeOffer(offer), 1)
	}
	s.addTradeTimer(target)
}
