package message

import (
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// Envelope precedes the fields of a message. A message of format.Version1 has only its version.
type Envelope struct {
	// Version and Epoch are those of the source shard when it created the message.
	Version format.Version
	Epoch   uint64
	// Key and Fingerprint are those of the command that created a transfer or
	// a request. With them a restored shard can record a key that it has lost.
	Key         command.KeyID
	Fingerprint uint64
}

// NewCommandEnvelope returns the envelope of the message that request creates.
func NewCommandEnvelope(request *command.Command) Envelope {
	return Envelope{Key: request.Key, Fingerprint: request.Fingerprint}
}

func (e *Envelope) append(buffer []byte) []byte {
	if e.Version < format.Version2 {
		return buffer
	}
	buffer = outbox.AppendMessageVersion(buffer, e.Version)
	if e.Key == (command.KeyID{}) {
		return binary.AppendUvarint(buffer, e.Epoch<<1)
	}
	buffer = command.AppendKeyID(binary.AppendUvarint(buffer, e.Epoch<<1|1), e.Key)
	return binary.LittleEndian.AppendUint64(buffer, e.Fingerprint)
}

// decode overwrites the envelope, and returns a decoder of the rest of encoded.
func (e *Envelope) decode(encoded []byte) wire.Decoder {
	version, rest := outbox.SplitMessageVersion(encoded)
	*e = Envelope{Version: version}
	decoder := wire.NewDecoder(rest)
	if version >= format.Version2 {
		epochField := decoder.ReadUvarint()
		if e.Epoch = epochField >> 1; epochField&1 != 0 {
			e.Key, e.Fingerprint = command.ReadKeyID(&decoder), decoder.ReadUint64()
		}
	}
	return decoder
}

// CheckVersion returns the version of encoded, or an error if this binary does not know it or its kind.
func CheckVersion(encoded []byte) (format.Version, error) {
	var header Envelope
	decoder := header.decode(encoded)
	if err := header.Version.Check(); err != nil {
		return 0, err
	}
	if kind := Kind(decoder.ReadUint8()); !kind.isKnown() {
		return 0, fmt.Errorf("kind=%d is unknown to this binary", kind)
	}
	return header.Version, nil
}
