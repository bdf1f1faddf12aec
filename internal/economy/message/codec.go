package message

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// The tags of a request's optional fields.
const requestTagDetails = 100

// The tags of a settlement's optional fields.
const (
	settlementTagSupersededBy = iota + 1
	settlementTagDetails
)

// tagExternalReference precedes the last field of a credit or a request.
const tagExternalReference = 101

// creditTagUnpaid ends a credit that has IsUnpaid.
const creditTagUnpaid = 1

func appendHead(buffer []byte, ledgerKind ledger.Kind, player, counterparty topology.PlayerID, objectID uint64) []byte {
	buffer = command.AppendPlayer(append(buffer, byte(ledgerKind)), player)
	return binary.AppendUvarint(command.AppendPlayer(buffer, counterparty), objectID)
}

func appendTail(buffer []byte, operation command.Operation, holdID uint64, arguments Arguments) []byte {
	return records.AppendIntegers(append(buffer, byte(operation)), holdID, arguments.Unsigned, uint64(arguments.Signed))
}

func readTail(decoder *wire.Decoder) (operation command.Operation, holdID uint64, arguments Arguments) {
	return command.Operation(decoder.ReadUint8()), decoder.ReadUvarint(), Arguments{Unsigned: decoder.ReadUvarint(), Signed: int64(decoder.ReadUvarint())}
}

func (c *Credit) append(buffer []byte) []byte {
	buffer = appendHead(c.Envelope.append(buffer, KindCredit), c.LedgerKind, c.Recipient, c.Counterparty, c.TradeID)
	if buffer = command.AppendAmounts(buffer, c.Amounts); c.IsUnpaid {
		buffer = append(buffer, creditTagUnpaid)
	}
	if c.Kind == CreditOrder {
		buffer = append(buffer, byte(c.Kind), c.Details[0])
	} else {
		buffer = wire.AppendOptionalBytes(buffer, byte(c.Kind), c.Details)
	}
	return wire.AppendOptionalBytes(buffer, tagExternalReference, c.ExternalReference)
}

func readCreditDetails(decoder *wire.Decoder) (CreditKind, []byte) {
	if decoder.SkipTag(byte(CreditOrder)) {
		return CreditOrder, decoder.ReadFixed(1)
	}
	for kind := CreditMail; kind < CreditKindCount; kind++ {
		if details := decoder.ReadOptionalBytes(byte(kind)); len(details) > 0 {
			return kind, details
		}
	}
	return CreditPlain, nil
}

func (r *Request) append(buffer []byte) []byte {
	buffer = appendHead(r.Envelope.append(buffer, KindRequest), 0, r.Player, topology.PlayerID{}, r.Target)
	buffer = appendTail(command.AppendAmounts(buffer, r.Amounts), r.Operation, r.HoldID, r.Arguments)
	buffer = wire.AppendOptionalBytes(wire.AppendBytes(buffer, r.Setting), requestTagDetails, r.Arguments.Details)
	return wire.AppendOptionalBytes(buffer, tagExternalReference, r.ExternalReference)
}

func (s *Settlement) append(buffer []byte) []byte {
	buffer = appendHead(s.Envelope.append(buffer, KindSettlement), s.RefundKind, s.Player, s.Seller, 0)
	buffer = appendTail(command.AppendAmounts(buffer, s.Refund), 0, s.HoldID, Arguments{Unsigned: s.BidFloor, Signed: s.MinOpenDuration.Microseconds()})
	buffer = wire.AppendBytes(command.AppendAmounts(s.Result.Append(buffer), s.Goods), s.Setting)
	return wire.AppendOptionalBytes(wire.AppendOptional(buffer, settlementTagSupersededBy, uint64(s.SupersededBy)), settlementTagDetails, s.Details)
}

func (n *Notice) append(buffer []byte) []byte {
	buffer = appendHead(n.Envelope.append(buffer, n.Kind), 0, n.Player, topology.PlayerID{}, n.Target)
	return wire.AppendBytes(appendTail(command.AppendAmounts(buffer, nil), 0, n.HoldID, n.Arguments), n.Payload)
}

func (m *Incoming) getEnvelope() *Envelope {
	switch m.Kind {
	case KindCredit:
		return &m.Credit.Envelope
	case KindRequest:
		return &m.Request.Envelope
	case KindSettlement:
		return &m.Settlement.Envelope
	}
	return &m.Notice.Envelope
}

// Decode overwrites the field of the encoded kind. Byte slices alias encoded.
func (m *Incoming) Decode(source topology.ShardID, encoded []byte) error {
	version, kind, rest := readKind(encoded)
	decoder := wire.NewDecoder(rest)
	m.Source, m.Kind = source, kind
	m.getEnvelope().decode(version, &decoder)
	ledgerKind, player := ledger.Kind(decoder.ReadUint8()), command.ReadPlayer(&decoder)
	counterparty, objectID := command.ReadPlayer(&decoder), decoder.ReadUvarint()
	switch m.Kind {
	case KindCredit:
		c := &m.Credit
		c.LedgerKind, c.Recipient, c.Counterparty, c.TradeID = ledgerKind, player, counterparty, objectID
		c.Amounts = command.ReadAmounts(&decoder, c.Amounts[:0])
		c.IsUnpaid = decoder.SkipTag(creditTagUnpaid)
		c.Kind, c.Details = readCreditDetails(&decoder)
		c.ExternalReference = decoder.ReadOptionalBytes(tagExternalReference)
	case KindRequest:
		r := &m.Request
		r.Source, r.Player, r.Target = source, player, objectID
		r.Amounts = command.ReadAmounts(&decoder, r.Amounts[:0])
		r.Operation, r.HoldID, r.Arguments = readTail(&decoder)
		r.Setting, r.Arguments.Details = decoder.ReadBytes(), decoder.ReadOptionalBytes(requestTagDetails)
		r.ExternalReference = decoder.ReadOptionalBytes(tagExternalReference)
	case KindSettlement:
		s := &m.Settlement
		s.RefundKind, s.Player, s.Seller = ledgerKind, player, counterparty
		s.Refund = command.ReadAmounts(&decoder, s.Refund[:0])
		_, holdID, arguments := readTail(&decoder)
		s.HoldID, s.BidFloor, s.MinOpenDuration = holdID, arguments.Unsigned, time.Duration(arguments.Signed)*time.Microsecond
		s.Result.Decode(&decoder)
		s.Goods = command.ReadAmounts(&decoder, s.Goods[:0])
		s.Setting = decoder.ReadBytes()
		s.SupersededBy = hlc.Timestamp(decoder.ReadOptional(settlementTagSupersededBy))
		s.Details = decoder.ReadOptionalBytes(settlementTagDetails)
	default:
		n := &m.Notice
		if amountCount := decoder.ReadCount(); amountCount != 0 || !m.Kind.isKnown() {
			decoder.Fail()
		}
		n.Source, n.Kind, n.Player, n.Target = source, m.Kind, player, objectID
		_, n.HoldID, n.Arguments = readTail(&decoder)
		n.Payload = decoder.ReadBytes()
	}
	if decoder.Len() != 0 {
		decoder.Fail()
	}
	return decoder.Err()
}
