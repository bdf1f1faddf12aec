package message

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// An offer can have 256 KiB of attributes, and its return or delivery cannot be refused. So from format.Version5 a large message
// of a trade waits in outbox.LaneDeferred while its market channel is half full, and purchases pass it. The trade messages
// for one player must stay in order, so the later ones wait too. Nothing overtakes a message that is already in the market lane.

const (
	// MaxSmallOfferSizeBytes is the size above which an offer needs a channel that is not congested.
	MaxSmallOfferSizeBytes = 4 << 10
	// congestedChannelSizeBytes is half of a market channel's window, so all offers together leave a quarter of it to purchases.
	congestedChannelSizeBytes = 512 << 10
)

// IsMarketChannelCongested reports whether the market channel to destination has no room for a large offer.
func (s *Sender) IsMarketChannelCongested(destination topology.ShardID) bool {
	return s.Outbox.GetSizeBytes(destination, outbox.LaneMarket) >= congestedChannelSizeBytes
}

func isTradeRequest(operation command.Operation) bool {
	return operation == command.OperationOfferTrade || operation == command.OperationConfirmTrade || operation == command.OperationCancelTrade
}

// queueTradeBuffer is queueBuffer in the market lane, for a message of a trade that is for player.
func (s *Sender) queueTradeBuffer(destination topology.ShardID, player topology.PlayerID, amounts []command.Amount) {
	lane := outbox.LaneMarket
	if !s.context.Superseded.LimitsOffersOnlyPerPlayer && s.IsMarketChannelCongested(destination) {
		if counts := s.getDeferredCounts(); len(s.buffer) > MaxSmallOfferSizeBytes || counts[player] > 0 {
			lane = outbox.LaneDeferred
			counts[player]++
		}
	}
	s.queueBuffer(destination, lane, amounts, nil)
}

// Acknowledge is outbox.Outbox.Acknowledge. It then moves deferred messages to the market lane, so none remains unless that is congested.
func (s *Sender) Acknowledge(destination topology.ShardID, lane outbox.Lane, sequence uint64) {
	if s.Outbox.Acknowledge(destination, lane, sequence); lane != outbox.LaneMarket {
		return
	}
	var lastReleased uint64
	for deferredSequence, encoded := range s.Outbox.Messages(destination, outbox.LaneDeferred) {
		if s.IsMarketChannelCongested(destination) {
			break
		}
		counts, player := s.getDeferredCounts(), decodePlayer(encoded)
		if counts[player]--; counts[player] == 0 {
			delete(counts, player)
		}
		s.Outbox.Append(destination, outbox.LaneMarket, encoded)
		lastReleased = deferredSequence
	}
	s.Outbox.Acknowledge(destination, outbox.LaneDeferred, lastReleased)
}

// getDeferredCounts returns the number of each player's deferred messages. Its first call derives them from the outbox.
func (s *Sender) getDeferredCounts() map[topology.PlayerID]int {
	if s.deferredCounts != nil {
		return s.deferredCounts
	}
	s.deferredCounts = map[topology.PlayerID]int{}
	for channel := range s.Outbox.NonEmptyChannels() {
		if channel.Lane == outbox.LaneDeferred {
			for _, encoded := range s.Outbox.Messages(channel.Destination, channel.Lane) {
				s.deferredCounts[decodePlayer(encoded)]++
			}
		}
	}
	return s.deferredCounts
}

// decodePlayer returns the player of a message that this shard has encoded.
func decodePlayer(encoded []byte) topology.PlayerID {
	var decoded Incoming
	_ = decoded.Decode(0, encoded) // Its destination reports a malformed message.
	_, _, player, _ := decoded.GetValue()
	return player
}
