package message

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// maxOutboxMessageCount is the number of messages to one region at which new transfers and
// requests to it are refused. In format.Version1 all regions share it.
// Results, refunds and returns are never refused.
const maxOutboxMessageCount = 16_000_000

// Sender queues the messages of one replica. A message to the own shard bypasses
// the outbox and is applied, by the same code, as soon as the current step has
// finished. The caller has moved a message's value to holdings.InMessage.
type Sender struct {
	context  *apply.Context
	holdings *holdings.Holdings
	// Outbox is set before the first entry.
	Outbox *outbox.Outbox

	// local has length-prefixed messages, of which those before localOffset are delivered.
	local       []byte
	localOffset int
	buffer      []byte
	// deferredCounts is nil until getDeferredCounts is called.
	deferredCounts map[topology.PlayerID]int
}

// NewSender returns a sender without an outbox.
func NewSender(context *apply.Context, shardHoldings *holdings.Holdings) *Sender {
	return &Sender{context: context, holdings: shardHoldings}
}

// CheckCapacity refuses a command that would add to the full outbox of region.
func (s *Sender) CheckCapacity(region topology.RegionID) command.Result {
	messageCount := s.Outbox.CountMessages(region)
	if s.context.Superseded.SharesOutboxLimit {
		messageCount = s.Outbox.Len()
	}
	if messageCount >= maxOutboxMessageCount {
		return command.NewResult(command.CodeOutboxFull)
	}
	return command.Passed
}

// SendCredit sends credit to the shard of its recipient.
func (s *Sender) SendCredit(lane outbox.Lane, credit *Credit) {
	credit.Version, credit.Epoch, credit.ExternalReference = s.context.Version, s.context.GetMessageEpoch(), s.context.ExternalReference
	s.buffer = credit.append(s.buffer[:0])
	if destination := s.context.Shards.GetPlayerShard(credit.Recipient); lane == outbox.LaneMarket && credit.Kind == CreditPlain && credit.TradeID != 0 {
		s.queueTradeBuffer(destination, credit.Recipient, credit.Amounts)
	} else {
		s.queueBuffer(destination, lane, credit.Amounts, nil)
	}
}

// SendTransfer is SendCredit in a lane for transfers. Those to an unreachable region
// have lanes of their own, so that those made after the heal do not wait behind them.
func (s *Sender) SendTransfer(credit *Credit) {
	lane := outbox.LaneTransfer
	if !s.context.IsReachable(credit.Recipient.Region) {
		lane = outbox.GetStagingLane(s.context.Clock.Now)
	}
	s.SendCredit(lane, credit)
}

// ReturnTransfer sends an incoming transfer back. Its sender exists, because players are never deleted.
func (s *Sender) ReturnTransfer(credit *Credit) {
	s.SendTransfer(&Credit{LedgerKind: ledger.KindReturned, Recipient: credit.Counterparty, Counterparty: credit.Recipient, Amounts: credit.Amounts})
}

// ReturnUnpaidOffer refunds the offer of a committed trade, for which its recipient has given nothing.
func (s *Sender) ReturnUnpaidOffer(credit *Credit) {
	s.SendCredit(outbox.LaneMarket, &Credit{
		LedgerKind: ledger.KindRefunded, TradeID: credit.TradeID, Recipient: credit.Counterparty, Counterparty: credit.Recipient, Amounts: credit.Amounts,
	})
}

// SendRequest sends request to decider.
func (s *Sender) SendRequest(decider topology.ShardID, request *Request) {
	request.Version, request.Epoch, request.ExternalReference = s.context.Version, s.context.GetMessageEpoch(), s.context.ExternalReference
	s.buffer = request.append(s.buffer[:0])
	s.queueBuffer(decider, outbox.LaneMarket, request.Amounts, nil)
}

// SendSettlement adds the time and region of the decision, and sends settlement to the shard of its player.
func (s *Sender) SendSettlement(settlement *Settlement) {
	s.encodeSettlement(settlement)
	s.queueBuffer(s.context.Shards.GetPlayerShard(settlement.Player), outbox.LaneMarket, settlement.Refund, settlement.Goods)
}

// SendTradeSettlement is SendSettlement for a request about a trade, which has no Goods.
func (s *Sender) SendTradeSettlement(settlement *Settlement) {
	s.encodeSettlement(settlement)
	s.queueTradeBuffer(s.context.Shards.GetPlayerShard(settlement.Player), settlement.Player, settlement.Refund)
}

func (s *Sender) encodeSettlement(settlement *Settlement) {
	settlement.Version, settlement.Epoch = s.context.Version, s.context.GetMessageEpoch()
	if settlement.RefundKind == 0 {
		settlement.RefundKind = ledger.KindRefunded
	}
	settlement.Result.SetDecision(&s.context.Clock, s.context.Shard.Region())
	s.buffer = settlement.append(s.buffer[:0])
}

// SendDecision answers request with result, and returns its amounts.
func (s *Sender) SendDecision(request *Request, result command.Result) {
	settlement := Settlement{Player: request.Player, HoldID: request.HoldID, Result: result, Refund: request.Amounts}
	if isTradeRequest(request.Operation) {
		s.SendTradeSettlement(&settlement)
	} else {
		s.SendSettlement(&settlement)
	}
}

// SendNotice sends notice to destination.
func (s *Sender) SendNotice(destination topology.ShardID, notice *Notice) {
	notice.Version, notice.Epoch = s.context.Version, s.context.GetMessageEpoch()
	s.buffer = notice.append(s.buffer[:0])
	if notice.Kind == KindTradeOffer || notice.Kind == KindTradeInvitation {
		s.queueTradeBuffer(destination, notice.Player, nil)
	} else {
		s.queueBuffer(destination, outbox.LaneMarket, nil, nil)
	}
}

// SendSetting sends setting to each of destinations, and asks for no acknowledgement.
func (s *Sender) SendSetting(destinations []topology.ShardID, setting []byte) {
	for _, destination := range destinations {
		s.SendNotice(destination, &Notice{Kind: KindSetting, Payload: setting})
	}
}

func (s *Sender) queueBuffer(destination topology.ShardID, lane outbox.Lane, amounts, goods []command.Amount) {
	if destination == s.context.Shard {
		s.local = wire.AppendBytes(s.local, s.buffer)
		return
	}
	s.holdings.CountSent(amounts)
	s.holdings.CountSent(goods)
	s.Outbox.Append(destination, lane, s.buffer)
}

// HasLocalMessages reports whether LocalMessages would yield any.
func (s *Sender) HasLocalMessages() bool { return len(s.local) > 0 }

// LocalMessages removes and yields the messages to the own shard, including
// those that are sent meanwhile.
func (s *Sender) LocalMessages(yield func(encoded []byte) bool) {
	for s.localOffset < len(s.local) {
		decoder := wire.NewDecoder(s.local[s.localOffset:])
		encoded := decoder.ReadBytes()
		if s.localOffset = len(s.local) - decoder.Len(); !yield(encoded) {
			return
		}
	}
	s.local, s.localOffset = s.local[:0], 0
}

// VisitHoldings visits the value in the outbox, without Attributes.
func (s *Sender) VisitHoldings(visit func(holdings.Holding)) error {
	var queued Incoming
	for channel := range s.Outbox.NonEmptyChannels() {
		for sequence, encoded := range s.Outbox.Messages(channel.Destination, channel.Lane) {
			if err := queued.Decode(s.context.Shard, encoded); err != nil {
				return fmt.Errorf("message with destination=%s lane=%s sequence=%d: %w", channel.Destination, channel.Lane, sequence, err)
			}
			amounts, goods, player, objectID := queued.GetValue()
			for _, amount := range append(amounts, goods...) {
				amount.Attributes = nil
				visit(holdings.Holding{
					Location: holdings.LocationMessage, Player: player, ObjectID: objectID, Amount: amount,
					Destination: channel.Destination, Lane: channel.Lane, Sequence: sequence,
				})
			}
		}
	}
	return nil
}
