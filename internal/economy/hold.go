package economy

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// A region's shards together may have regionPendingLimit undecided requests on
// one target: 40,000 requests/s from a single region over a 250 ms round trip
// need 10,000. Beyond that the target is shed before any funds are held, so it
// cannot fill a channel.
const (
	regionPendingLimit   = 24_576
	minShardPendingLimit = 512
)

// hold is the status record of a request that another key must decide, and then
// of the leading bid that it became. It is keyed by a shard-local sequence
// number. Only the owner's settlement ends it; it has no timeout.
type hold struct {
	key       command.KeyID
	account   uint64
	target    uint64
	createdAt hlc.Timestamp
	// quantity of currency went to the owner. It is zero for a trade offer.
	quantity  int64
	currency  catalog.AssetID
	decider   topology.ShardID
	operation command.Operation
	isPending bool
	// acknowledgementCount is the number of shards that have yet to confirm a broadcast.
	acknowledgementCount uint32
}

// checkDecider refuses a request before it has any effect.
func (s *State) checkDecider(decider topology.ShardID, target uint64) command.Result {
	pendingCount, _ := s.pendingCounts.Get(target)
	switch {
	case !s.isReachable(decider.Region()):
		return command.Result{Code: command.CodeRegionUnreachable, Region: decider.Region()}
	case int(pendingCount) >= max(regionPendingLimit/s.layout[s.shard.Region()].ShardCount, minShardPendingLimit):
		return newResult(command.CodeOverloaded)
	case s.outbox.Len() >= maxOutboxMessageCount:
		return newResult(command.CodeOutboxFull)
	}
	return passed
}

// createHold makes the current command pending. The caller has begun the player's change.
func (s *State) createHold(request *command.Command, owner *playerRow, target uint64, decider topology.ShardID) *row[hold] {
	s.lastHoldID++
	s.commandHoldID = s.lastHoldID
	created := s.holds.insert(s.lastHoldID)
	created.value = hold{
		key: request.Key, account: owner.key, target: target, createdAt: s.clock.Timestamp,
		decider: decider, operation: request.Operation, isPending: true,
	}
	if request.Operation.HasPayment() {
		created.value.currency, created.value.quantity = request.Debits[0].Asset, request.Debits[0].Quantity
	}
	s.indexHold(&owner.value, created)
	return created
}

func (s *State) indexHold(owner *player, source *row[hold]) {
	if source.value.quantity > 0 {
		s.addToSum(&s.editExtension(owner).held, source.value.currency, source.value.quantity)
	}
	if source.value.isPending {
		s.idSets.Put(&s.editExtension(owner).pendingHoldIDs, source.key)
		s.changePendingCount(source.value.target, 1)
	} else {
		s.idSets.Put(&s.editExtension(owner).leadingHoldIDs, source.key)
	}
}

func (s *State) changePendingCount(target uint64, change int32) {
	if count, _ := s.pendingCounts.Get(target); count+change == 0 {
		s.pendingCounts.Delete(target)
	} else {
		s.pendingCounts.Set(target, count+change)
	}
}

// sendRequest moves request.Debits, which checkDebits has passed, to decider,
// which checkDecider has passed. See message for argument and value.
func (s *State) sendRequest(request *command.Command, owner *playerRow, decider topology.ShardID, argument uint64, value int64) command.Result {
	s.debitAmounts(s.changePlayer(owner), request.Debits, &cause{kind: ledger.KindHeld, reference: request.Target})
	s.sendMessage(decider, outbox.LaneMarket, &message{
		envelope: newCommandEnvelope(request),
		kind:     messageRequest, operation: request.Operation, player: request.Player, target: request.Target,
		holdID: s.createHold(request, owner, request.Target, decider).key, amounts: request.Debits, argument: argument, value: value,
		payload: s.encodeDropForRequest(request.Target, decider),
	})
	return newResult(command.CodePending)
}

// applyRequest decides a request on the target's shard. A handler either
// returns a rejection, or returns passed and is responsible for the settlement.
func (s *State) applyRequest(request *message) {
	var rejection command.Result
	switch request.operation {
	case command.OperationBuy:
		rejection = s.decideBuy(request)
	case command.OperationBid:
		rejection = s.decideBid(request)
	case command.OperationBuyDrop:
		rejection = s.decideBuyDrop(request)
	case command.OperationRemoveListing:
		rejection = s.decideRemoveListing(request)
	case command.OperationControlDrop:
		rejection = s.decideControlDrop(request)
	default:
		rejection = s.decideTradeRequest(request)
	}
	if rejection.Code != 0 {
		s.sendDecision(request, rejection)
	}
}

// sendDecision answers request with result, and returns its amounts.
func (s *State) sendDecision(request *message, result command.Result) {
	s.sendSettlement(&message{player: request.player, holdID: request.holdID, result: result, amounts: request.amounts})
}

func (s *State) sendSettlement(settlement *message) {
	settlement.kind = messageSettlement
	if settlement.ledgerKind == 0 {
		settlement.ledgerKind = ledger.KindRefunded
	}
	settlement.result.Timestamp, settlement.result.Region = s.clock.Timestamp, s.shard.Region()
	s.sendMessage(s.layout.GetPlayerShard(settlement.player), outbox.LaneMarket, settlement)
}

// checkHoldExists can fail only if this shard has lost committed entries.
func (s *State) checkHoldExists(holdID uint64) error {
	if s.holds.find(holdID) == nil {
		return fmt.Errorf("hold_id=%d does not exist; the shard has lost committed entries", holdID)
	}
	return nil
}

// applySettlement applies the owner's decision on the player's shard. An
// accepted bid gets two settlements, in order: its acceptance, which keeps the
// hold, and later its refund or its goods.
func (s *State) applySettlement(settlement *message) {
	target := s.holds.find(settlement.holdID)
	held, result := s.holds.edit(target), settlement.result
	if held.operation.IsOperator() && !s.advanceBroadcast(target, settlement) {
		return
	}
	owner := s.changePlayer(s.findPlayer(held.account))
	hasBought := result.Code == command.CodeOK && result.Value > 0
	switch {
	case hasBought && s.drops.findByTarget(held.target) != nil:
		s.deliverDropCopy(owner, held, settlement)
	case hasBought:
		why := cause{kind: ledger.KindBought, reference: held.target, hasCounterparty: true, counterparty: settlement.counterparty}
		if held.operation == command.OperationBid {
			why.kind = ledger.KindWon
		}
		s.creditAmounts(owner, settlement.goods, &why)
	}
	s.creditAmounts(owner, settlement.amounts, &cause{kind: settlement.ledgerKind, reference: held.target})
	s.learnFacts(held, settlement)

	isLeadingBid := held.isPending && held.operation == command.OperationBid && result.Code == command.CodeOK && !hasBought
	if held.isPending {
		if held.operation == command.OperationCreateDrop {
			result.Reference = held.target
		}
		s.completeRequest(target, owner, result)
	} else {
		s.idSets.Delete(&s.editExtension(&owner.value).leadingHoldIDs, target.key)
	}
	if isLeadingBid {
		s.idSets.Put(&s.editExtension(&owner.value).leadingHoldIDs, target.key)
		return
	}
	if !hasBought && held.operation.HasPayment() {
		s.changeDropCount(owner, held.target, -1)
	}
	if held.quantity > 0 {
		s.addToSum(&s.editExtension(&owner.value).held, held.currency, -held.quantity)
	}
	s.holds.remove(target)
}

func (s *State) completeRequest(target *row[hold], owner *playerRow, result command.Result) {
	held := &target.value
	held.isPending = false
	s.idSets.Delete(&s.editExtension(&owner.value).pendingHoldIDs, target.key)
	s.changePendingCount(held.target, -1)
	result.Operation, result.Version = held.operation, owner.value.version
	if target.key == s.commandHoldID {
		s.commandResult = result
		return
	}
	s.keys.Complete(held.key, result)
	s.output.Completions = append(s.output.Completions, Completion{held.key, result})
}

func appendHold(buffer []byte, source *row[hold]) []byte {
	value := &source.value
	buffer = appendIntegers(command.AppendKeyID(buffer, value.key), value.account, value.target, uint64(value.createdAt),
		uint64(value.quantity), uint64(value.currency), uint64(value.decider), uint64(value.operation), uint64(value.acknowledgementCount))
	return wire.AppendBool(buffer, value.isPending)
}

func (s *State) loadHold(decoder *wire.Decoder, target *row[hold]) {
	value := &target.value
	value.key, value.account, value.target = command.ReadKeyID(decoder), decoder.ReadUvarint(), decoder.ReadUvarint()
	readInteger(decoder, &value.createdAt)
	readInteger(decoder, &value.quantity)
	readInteger(decoder, &value.currency)
	readInteger(decoder, &value.decider)
	readInteger(decoder, &value.operation)
	readInteger(decoder, &value.acknowledgementCount)
	value.isPending = decoder.ReadBool()
	s.indexHold(s.findLoadedPlayer(decoder, value.account), target)
}
