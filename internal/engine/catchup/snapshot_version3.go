package catchup

import (
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// Version3Encoding has the frames of cluster version 3, in which only a snapshot is
// a transfer. A receiver cannot report a gap or its end there, so its sender times out.
type Version3Encoding struct{}

func (Version3Encoding) encodeChunk(chunk *Chunk) Message { return Version3Chunk{chunk} }

func (Version3Encoding) encodeAcknowledgement(acknowledgement *Acknowledgement) Message {
	if acknowledgement.state != stateReceiving {
		return nil
	}
	return Version3Acknowledgement{acknowledgement}
}

// Version3Chunk is a Chunk of KindSnapshot, whose records have a length instead of its payload.
type Version3Chunk struct{ *Chunk }

// AppendTo implements Message.
func (c Version3Chunk) AppendTo(buffer []byte) []byte {
	metadata, records, _ := decodeSnapshotPayload(c.Payload) // This node has encoded it.
	return wire.AppendBytes(metadata.AppendTo(c.appendHeader(buffer)), []byte(records))
}

// ReadVersion3Chunk decodes a Version3Chunk.
func ReadVersion3Chunk(decoder *wire.Decoder) Version3Chunk {
	chunk := readChunkHeader(decoder, KindSnapshot)
	chunk.Payload = append(replicastore.ReadMetadata(decoder).AppendTo(nil), decoder.ReadBytes()...)
	return Version3Chunk{chunk}
}

// Version3Acknowledgement is an Acknowledgement of a receiver that continues.
type Version3Acknowledgement struct{ *Acknowledgement }

// AppendTo implements Message.
func (a Version3Acknowledgement) AppendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, a.TransferID, a.NextSequence)
}

// ReadVersion3Acknowledgement decodes a Version3Acknowledgement.
func ReadVersion3Acknowledgement(decoder *wire.Decoder) Version3Acknowledgement {
	return Version3Acknowledgement{&Acknowledgement{TransferID: decoder.ReadUvarint(), NextSequence: decoder.ReadUvarint()}}
}
