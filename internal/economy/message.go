package economy

import (
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// messageKind follows the envelope of a message. A new layout gets a new kind.
type messageKind uint8

const (
	// messageCredit gives amounts to player: a transfer, its return, or a trade's outcome.
	messageCredit messageKind = iota + 1
	// messageRequest asks target's owner for a decision, on behalf of player's hold.
	// Its payload is empty, or the setting of target's drop.
	messageRequest
	// messageSettlement decides a pending hold, or ends a leading bid.
	messageSettlement
	// messageSetting carries a world-wide setting, which a settlement acknowledges if holdID is set.
	messageSetting
	// messageBucketReport carries a drop's definition, a bucket's report and any donated copies.
	messageBucketReport
	// messageDropHint carries a drop's definition and a dropHint.
	messageDropHint
	messageKindCount
)

func (k messageKind) isKnown() bool { return k >= messageCredit && k < messageKindCount }

// message is what shards send each other. Value travels in amounts and goods.
type message struct {
	envelope
	// source is the shard that sent an incoming message. It is not encoded.
	source topology.ShardID
	kind   messageKind
	// ledgerKind is the kind of the entries that credit amounts.
	ledgerKind ledger.Kind
	// player is the recipient of a credit or settlement, or the author of a request.
	player       topology.PlayerID
	counterparty topology.PlayerID
	// target is a listing, drop or trade.
	target uint64
	// amounts is a credit's contents, a request's funds or a settlement's refund.
	amounts []command.Amount

	// A credit, the most frequent kind, encodes none of the remaining fields.

	holdID    uint64
	operation command.Operation
	// argument is, by kind: the quantity of a buy, the offer version or the
	// DropAction; the floor of a fact; the number of donated copies.
	argument uint64
	// value is the maximum unit price of a buy, the new opening time of a drop,
	// or the first donated serial.
	value int64
	// result is a settlement's decision, without Version and Operation.
	result command.Result
	// goods is what a settlement's player has bought.
	goods   []command.Amount
	payload []byte
}

func (m *message) append(buffer []byte) []byte {
	buffer = command.AppendPlayer(append(m.envelope.append(buffer), byte(m.kind), byte(m.ledgerKind)), m.player)
	buffer = binary.AppendUvarint(command.AppendPlayer(buffer, m.counterparty), m.target)
	if buffer = command.AppendAmounts(buffer, m.amounts); m.kind == messageCredit {
		return buffer
	}
	buffer = appendIntegers(append(buffer, byte(m.operation)), m.holdID, m.argument, uint64(m.value))
	if m.kind == messageSettlement {
		buffer = command.AppendAmounts(m.result.Append(buffer), m.goods)
	}
	return wire.AppendBytes(buffer, m.payload)
}

// decode overwrites the fields that the encoded kind has, and empties goods.
func (m *message) decode(encoded []byte) error {
	decoder := m.envelope.decode(encoded)
	m.kind, m.ledgerKind, m.player = messageKind(decoder.ReadUint8()), ledger.Kind(decoder.ReadUint8()), command.ReadPlayer(&decoder)
	m.counterparty, m.target = command.ReadPlayer(&decoder), decoder.ReadUvarint()
	m.amounts, m.goods = command.ReadAmounts(&decoder, m.amounts[:0]), m.goods[:0]
	if m.kind != messageCredit {
		m.operation = command.Operation(decoder.ReadUint8())
		m.holdID, m.argument, m.value = decoder.ReadUvarint(), decoder.ReadUvarint(), int64(decoder.ReadUvarint())
		if m.kind == messageSettlement {
			m.result.Decode(&decoder)
			m.goods = command.ReadAmounts(&decoder, m.goods)
		}
		m.payload = decoder.ReadBytes()
	}
	if decoder.Len() != 0 || !m.kind.isKnown() {
		decoder.Fail()
	}
	return decoder.Err()
}

// allAmounts iterates over the value that the message carries.
func (m *message) allAmounts(yield func(*command.Amount) bool) {
	for index := range m.amounts {
		if !yield(&m.amounts[index]) {
			return
		}
	}
	for index := range m.goods {
		if !yield(&m.goods[index]) {
			return
		}
	}
}

// sendMessage queues outgoing. A message to the own shard bypasses the outbox
// and is applied, by the same code, as soon as the current step has finished.
func (s *State) sendMessage(destination topology.ShardID, lane outbox.Lane, outgoing *message) {
	outgoing.version, outgoing.epoch = s.version, s.epoch
	s.messageBuffer = outgoing.append(s.messageBuffer[:0])
	if destination == s.shard {
		s.localMessages = wire.AppendBytes(s.localMessages, s.messageBuffer)
		return
	}
	for amount := range outgoing.allAmounts {
		s.editTotals(amount.Asset).Sent.Add(amount.Quantity)
	}
	s.outbox.Append(destination, lane, s.messageBuffer)
}

// deliverLocalMessages applies the local queue, which may grow meanwhile.
func (s *State) deliverLocalMessages() {
	for offset := 0; offset < len(s.localMessages); {
		decoder := wire.NewDecoder(s.localMessages[offset:])
		encoded := decoder.ReadBytes()
		offset = len(s.localMessages) - decoder.Len()
		s.requireValidMessage(s.shard, &s.localMessage, s.localMessage.decode(encoded))
		s.applyMessage(s.shard, &s.localMessage)
	}
	s.localMessages = s.localMessages[:0]
}

func (s *State) applyMessage(source topology.ShardID, incoming *message) {
	if incoming.source = source; source != s.shard {
		for amount := range incoming.allAmounts {
			s.editTotals(amount.Asset).Received.Add(amount.Quantity)
		}
	}
	switch incoming.kind {
	case messageCredit:
		s.applyCredit(incoming)
	case messageRequest:
		if len(incoming.payload) > 0 {
			s.requireValidMessage(source, incoming, s.applySetting(incoming.payload))
		}
		s.applyRequest(incoming)
	case messageSettlement:
		s.requireValidMessage(source, incoming, s.checkHoldExists(incoming.holdID))
		s.applySettlement(incoming)
	case messageSetting:
		s.requireValidMessage(source, incoming, s.applySetting(incoming.payload))
		if incoming.holdID != 0 {
			s.sendDecision(incoming, succeeded)
		}
	case messageBucketReport:
		s.requireValidMessage(source, incoming, s.applyBucketReport(source, incoming))
	case messageDropHint:
		s.requireValidMessage(source, incoming, s.applyDropHint(incoming.payload))
	}
}

// requireValidMessage panics on err, because skipping a message would lose its value.
func (s *State) requireValidMessage(source topology.ShardID, incoming *message, err error) {
	if err != nil {
		panic(fmt.Sprintf("economy: shard %s: message with kind=%d from shard %s: %v", s.shard, incoming.kind, source, err))
	}
}
