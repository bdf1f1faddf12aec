package catchup

import (
	"errors"
	"slices"
	"time"
)

// Sink consumes the chunks of one transfer, in order.
type Sink interface {
	// CanStore reports whether the sink takes a chunk now. Otherwise the next tick asks again.
	CanStore() bool
	// Store calls done at most once, possibly before it returns, and in the order of the chunks. An error ends the transfer.
	Store(chunk *Chunk, done func(error))
	// Close is called once: with nil after the last chunk is stored, or with the reason for which it never will be.
	Close(cause error)
}

// Receiver is the receiving side of one transfer.
type Receiver struct {
	environment Environment
	key         Key
	address     Address
	transferID  uint64
	encoding    Encoding
	// sink is nil once the transfer has ended.
	sink  Sink
	state receiverState
	// The chunks below storedCount are stored, and those below submittedCount
	// are being stored. waiting holds the later ones that have arrived.
	storedCount, submittedCount uint64
	waiting                     [windowChunkCount]*Chunk
	receivedAt                  time.Duration
	// gapEnd follows the chunk that later ones were waiting for at the last tick, or is zero.
	gapEnd uint64
	// isForgotten means that the sender's run has ended, and that the next may use the same transferID.
	hasLastChunk, isForgotten bool
}

// ReceiveChunk handles a sender's message. For a new transfer it calls openSink, which may refuse it with nil.
func (t *Transfers) ReceiveChunk(key Key, chunk *Chunk, encoding Encoding, openSink func(*Receiver) Sink) {
	index := slices.IndexFunc(t.receivers, func(receiver *Receiver) bool { return receiver.key == key })
	isFirst := index < 0
	if isFirst {
		index, t.receivers = len(t.receivers), append(t.receivers, &Receiver{})
	}
	receiver := t.receivers[index]
	if isFirst || receiver.transferID < chunk.TransferID {
		receiver.end(ErrAborted)
		receiver = &Receiver{environment: t.config.Environment, key: key, address: chunk.Address, transferID: chunk.TransferID, encoding: encoding}
		t.receivers[index] = receiver
		if receiver.sink = openSink(receiver); receiver.sink == nil {
			receiver.state = stateAborted
		}
	}
	if receiver.transferID == chunk.TransferID && receiver.address == chunk.Address {
		receiver.receive(chunk)
	}
}

func (r *Receiver) receive(chunk *Chunk) {
	r.receivedAt = r.environment.GetTime()
	slot := &r.waiting[chunk.Sequence%windowChunkCount]
	if r.sink == nil || chunk.Sequence < r.submittedCount || chunk.Sequence >= r.storedCount+windowChunkCount || *slot != nil {
		r.acknowledge(r.state)
		return
	}
	*slot = chunk
	r.submitChunks()
}

func (r *Receiver) submitChunks() {
	for r.sink != nil && r.waiting[r.submittedCount%windowChunkCount] != nil && r.sink.CanStore() {
		slot := &r.waiting[r.submittedCount%windowChunkCount]
		chunk := *slot
		*slot, r.submittedCount, r.hasLastChunk = nil, r.submittedCount+1, chunk.IsLast
		r.sink.Store(chunk, func(err error) {
			if r.sink == nil {
				return
			}
			if r.storedCount++; err != nil || chunk.IsLast {
				r.end(err)
			} else {
				r.acknowledge(r.state)
			}
		})
	}
}

// IsStalled reports whether chunks are missing, and none has arrived for timeout.
func (r *Receiver) IsStalled(timeout time.Duration) bool {
	return !r.hasLastChunk && r.environment.GetTime()-r.receivedAt >= timeout
}

func (r *Receiver) tick() {
	if r.sink != nil && r.IsStalled(Timeout) {
		r.end(ErrTimeout)
	}
	r.submitChunks()
	previousGapEnd := r.gapEnd
	r.gapEnd = 0
	if r.waiting[r.storedCount%windowChunkCount] == nil && r.storedCount == r.submittedCount && r.waiting != [windowChunkCount]*Chunk{} {
		if r.gapEnd = r.storedCount + 1; r.gapEnd == previousGapEnd {
			r.acknowledge(stateGap)
		}
	}
}

// Abort ends the transfer, unless it has ended.
func (r *Receiver) Abort() { r.end(ErrAborted) }

func (r *Receiver) end(cause error) {
	sink := r.sink
	if sink == nil {
		return
	}
	if r.sink, r.waiting = nil, [windowChunkCount]*Chunk{}; errors.Is(cause, ErrRejected) {
		r.state = stateRejected
	} else if cause != nil {
		r.state = stateAborted
	}
	r.acknowledge(r.state)
	sink.Close(cause)
}

func (r *Receiver) acknowledge(state receiverState) {
	if message := r.encoding.encodeAcknowledgement(&Acknowledgement{r.transferID, r.storedCount, state}); message != nil && !r.isForgotten {
		r.environment.Send(r.key.Peer, r.key.Shard, message)
	}
}
