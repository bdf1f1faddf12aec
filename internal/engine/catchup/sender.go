package catchup

import (
	"errors"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// Source produces the chunks of one transfer.
type Source interface {
	// Read sets the Payload, DataBytes and IsLast of the next chunk, and calls done once, possibly before
	// it returns. An error other than ErrNotReady ends the transfer. Reads do not overlap.
	Read(chunk *Chunk, done func(error))
	// Close is called once, while no Read is in progress.
	Close()
}

// Transfer describes what a Sender sends.
type Transfer struct {
	Key      Key
	Address  Address
	Source   Source
	Encoding Encoding
	// OnEnd, if set, gets nil once the last chunk is stored, or the reason for which it never will be.
	OnEnd func(error)
}

// Sender is the sending side of one transfer.
type Sender struct {
	transfers *Transfers
	key       Key
	source    Source
	encoding  Encoding
	onEnd     func(error)
	// next is the header of the next chunk. Its IsLast means that there is none.
	next           Chunk
	unacknowledged []*Chunk

	isReading, hasEnded           bool
	acknowledgedAt, transmittedAt time.Duration
	// The chunks from retransmittedCount on were sent once.
	retransmittedCount uint64
	// repeatedGapEnd follows the last chunk that was repeated for a reported gap.
	repeatedGapEnd uint64
	timer          RetransmitTimer
}

// StartSender ends the previous transfer with the same key. The new one begins at the next tick, or at ReadNextChunk.
func (t *Transfers) StartSender(transfer Transfer) *Sender {
	for _, previous := range t.senders {
		if previous.key == transfer.Key {
			previous.end(ErrAborted)
		}
	}
	t.lastTransferID++
	sender := &Sender{
		transfers: t, key: transfer.Key, source: transfer.Source, encoding: transfer.Encoding, onEnd: transfer.OnEnd,
		next:  Chunk{Kind: transfer.Key.Kind, Address: transfer.Address, TransferID: t.lastTransferID},
		timer: RetransmitTimer{MinDelay: MinRetransmitDelay},
	}
	t.senders = append(t.senders, sender)
	return sender
}

// HasChunksInFlight reports whether any sender awaits an acknowledgement.
func (t *Transfers) HasChunksInFlight() bool {
	return slices.ContainsFunc(t.senders, func(sender *Sender) bool { return len(sender.unacknowledged) > 0 })
}

// HasDeliveredChunk reports whether the receiver has acknowledged a chunk.
func (s *Sender) HasDeliveredChunk() bool { return s.next.Sequence > uint64(len(s.unacknowledged)) }

// Stop ends the transfer without a call of OnEnd.
func (s *Sender) Stop() { s.hasEnded = true }

func (s *Sender) end(cause error) {
	hadEnded := s.hasEnded
	if s.hasEnded = true; !hadEnded && s.onEnd != nil {
		s.onEnd(cause)
	}
}

// releaseSource reports whether the transfer has ended and needs its source no more.
func (s *Sender) releaseSource() bool {
	if !s.hasEnded || s.isReading {
		return false
	}
	s.source.Close()
	return true
}

func (s *Sender) tick() {
	switch now := s.transfers.config.Environment.GetTime(); {
	case s.hasEnded || len(s.unacknowledged) == 0:
	case now-s.acknowledgedAt >= Timeout:
		s.end(ErrTimeout)
	case now-s.transmittedAt >= s.timer.GetDelay():
		s.timer.RecordTimeout()
		s.retransmittedCount = s.next.Sequence
		s.transmit(s.unacknowledged[0])
	}
	s.ReadNextChunk()
}

// ReadNextChunk continues the transfer if its window and the node's budget allow.
func (s *Sender) ReadNextChunk() {
	if s.hasEnded || s.isReading || s.next.IsLast || len(s.unacknowledged) >= windowChunkCount || !s.transfers.HasBudget() {
		return
	}
	s.isReading = true
	chunk := s.next
	s.source.Read(&chunk, func(err error) {
		switch s.isReading = false; {
		case s.hasEnded || errors.Is(err, ErrNotReady):
		case err != nil:
			s.end(err)
		default:
			if len(s.unacknowledged) == 0 {
				s.acknowledgedAt = s.transfers.config.Environment.GetTime()
			}
			s.next.Sequence, s.next.IsLast, s.unacknowledged = chunk.Sequence+1, chunk.IsLast, append(s.unacknowledged, &chunk)
			s.transfers.ChargeBudget(len(chunk.Payload))
			s.transmit(&chunk)
			s.ReadNextChunk()
		}
	})
}

// repeatLostChunk does so once. If that copy is lost too, the timeout repeats it.
func (s *Sender) repeatLostChunk(sequence uint64) {
	if len(s.unacknowledged) > 0 && s.unacknowledged[0].Sequence == sequence && sequence >= s.repeatedGapEnd {
		s.retransmittedCount, s.repeatedGapEnd = s.next.Sequence, sequence+1
		s.transmit(s.unacknowledged[0])
	}
}

func (s *Sender) transmit(chunk *Chunk) {
	environment := s.transfers.config.Environment
	environment.SendBulk(s.key.Peer, s.key.Shard, chunk.DataBytes, s.encoding.encodeChunk(chunk))
	s.transmittedAt = environment.GetTime()
}

// ReceiveAcknowledgement handles a receiver's message.
func (t *Transfers) ReceiveAcknowledgement(from topology.NodeID, acknowledgement *Acknowledgement) {
	for _, sender := range t.senders {
		if sender.next.TransferID != acknowledgement.TransferID || sender.key.Peer != from || sender.hasEnded {
			continue
		}
		switch acknowledgement.state {
		case stateReceiving:
			sender.acknowledge(acknowledgement.NextSequence)
		case stateGap:
			sender.acknowledge(acknowledgement.NextSequence)
			sender.repeatLostChunk(acknowledgement.NextSequence)
		case stateRejected:
			sender.end(ErrRejected)
		default:
			sender.end(ErrAborted)
		}
	}
}

func (s *Sender) acknowledge(nextSequence uint64) {
	now, firstSequence := s.transfers.config.Environment.GetTime(), s.next.Sequence-uint64(len(s.unacknowledged))
	if nextSequence < firstSequence || nextSequence > s.next.Sequence {
		return
	}
	if s.acknowledgedAt = now; nextSequence > firstSequence {
		if firstSequence >= s.retransmittedCount {
			s.timer.RecordAnswer(now - s.transmittedAt)
		}
		s.unacknowledged, s.transmittedAt = s.unacknowledged[nextSequence-firstSequence:], now
	}
	if s.next.IsLast && len(s.unacknowledged) == 0 {
		s.end(nil)
	}
	s.ReadNextChunk()
}
