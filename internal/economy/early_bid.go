package economy

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// HasBidBeforeOpening reports whether batch has an unapplied bid on a drop's auction that opens after the last entry and by deadline.
func (s *State) HasBidBeforeOpening(batch outbox.Batch, deadline hlc.Timestamp) bool {
	if !s.drops.MayOpenBy(deadline) {
		return false
	}
	var incoming message.Incoming
	sequence, highWaterMark := batch.FirstSequence-1, s.inbox.GetHighWaterMark(batch.Source, batch.Lane)
	for encoded := range batch.Messages() {
		if sequence++; sequence <= highWaterMark || incoming.Decode(batch.Source, encoded) != nil || incoming.Kind != message.KindRequest {
			continue
		}
		if request := &incoming.Request; request.Operation == command.OperationBid && s.drops.Auctions.IsOpeningDueBy(request.Target, deadline) {
			return true
		}
	}
	return false
}
