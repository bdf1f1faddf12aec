package catchup

import (
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// Kind says what a transfer carries.
type Kind uint8

// The kinds of transfers.
const (
	KindSnapshot Kind = iota
	KindLog
	KindHistory
)

// Address names the leader that sends a snapshot or its log, and the follower. It is zero for history, which any node may send.
type Address struct {
	From, To replicastore.ReplicaID
	Term     uint64
}

// Chunk is one part of a transfer.
type Chunk struct {
	Kind    Kind
	Address Address
	// TransferID increases within a run of the sending node.
	TransferID, Sequence uint64
	IsLast               bool
	Payload              []byte
	// DataBytes is the part of Payload that is stored data. It is not sent.
	DataBytes int
}

// AppendTo implements Message.
func (c *Chunk) AppendTo(buffer []byte) []byte {
	return wire.AppendBytes(c.appendHeader(append(buffer, byte(c.Kind))), c.Payload)
}

func (c *Chunk) appendHeader(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(c.Address.From), uint64(c.Address.To), c.Address.Term, c.TransferID, c.Sequence)
	return wire.AppendBool(buffer, c.IsLast)
}

// ReadChunk decodes a Chunk, whose Payload aliases the decoder's input.
func ReadChunk(decoder *wire.Decoder) *Chunk {
	chunk := readChunkHeader(decoder, Kind(decoder.ReadUint8()))
	if chunk.Payload = decoder.ReadBytes(); chunk.Kind > KindHistory {
		decoder.Fail()
	}
	return chunk
}

func readChunkHeader(decoder *wire.Decoder, kind Kind) *Chunk {
	return &Chunk{
		Kind:       kind,
		Address:    Address{replicastore.ReplicaID(decoder.ReadUvarint()), replicastore.ReplicaID(decoder.ReadUvarint()), decoder.ReadUvarint()},
		TransferID: decoder.ReadUvarint(),
		Sequence:   decoder.ReadUvarint(),
		IsLast:     decoder.ReadBool(),
	}
}

// receiverState is what an Acknowledgement reports beyond progress.
type receiverState uint8

const (
	stateReceiving receiverState = iota
	// stateGap means that the chunk at NextSequence is lost, because a later one has arrived a tick ago.
	stateGap
	stateAborted
	stateRejected
)

// Acknowledgement reports that the chunks below NextSequence are stored.
type Acknowledgement struct {
	TransferID, NextSequence uint64
	state                    receiverState
}

// AppendTo implements Message.
func (a *Acknowledgement) AppendTo(buffer []byte) []byte {
	return append(wire.AppendUvarints(buffer, a.TransferID, a.NextSequence), byte(a.state))
}

// ReadAcknowledgement decodes an Acknowledgement.
func ReadAcknowledgement(decoder *wire.Decoder) *Acknowledgement {
	return &Acknowledgement{decoder.ReadUvarint(), decoder.ReadUvarint(), receiverState(decoder.ReadUint8())}
}

// Encoding selects the frames of one transfer, which keeps them if the cluster version changes.
type Encoding interface {
	encodeChunk(*Chunk) Message
	// encodeAcknowledgement returns nil if the frames cannot express it.
	encodeAcknowledgement(*Acknowledgement) Message
}

// CurrentEncoding sends a Chunk and an Acknowledgement as they are.
type CurrentEncoding struct{}

func (CurrentEncoding) encodeChunk(chunk *Chunk) Message { return chunk }

func (CurrentEncoding) encodeAcknowledgement(acknowledgement *Acknowledgement) Message {
	return acknowledgement
}
