package message

import (
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// Envelope precedes the fields of a message, and encloses its kind. A message of format.Version1 has only the kind.
type Envelope struct {
	// Version is that of the source shard when it created the message.
	Version format.Version
	// Epoch is its apply.Context.ResumedEpoch from format.Version4, and unused before.
	Epoch uint64
	// Key and Fingerprint are those of the command that created a transfer or
	// a request. With them a restored shard can record a key that it has lost.
	Key         command.KeyID
	Fingerprint uint64
}

// NewCommandEnvelope returns the envelope of the message that request creates.
func NewCommandEnvelope(request *command.Command) Envelope {
	return Envelope{Key: request.Key, Fingerprint: request.Fingerprint}
}

func (e *Envelope) append(buffer []byte, kind Kind) []byte {
	if buffer = append(outbox.AppendMessageVersion(buffer, e.Version), byte(kind)); !hasEnvelopeFields(e.Version) {
		return buffer
	}
	if e.Key == (command.KeyID{}) {
		return binary.AppendUvarint(buffer, e.Epoch<<1)
	}
	buffer = command.AppendKeyID(binary.AppendUvarint(buffer, e.Epoch<<1|1), e.Key)
	return binary.LittleEndian.AppendUint64(buffer, e.Fingerprint)
}

// GetResumedEpoch returns the apply.Context.ResumedEpoch of the message's source.
func (m *Incoming) GetResumedEpoch() uint64 {
	envelope := &m.Notice.Envelope
	switch m.Kind {
	case KindCredit:
		envelope = &m.Credit.Envelope
	case KindRequest:
		envelope = &m.Request.Envelope
	case KindSettlement:
		envelope = &m.Settlement.Envelope
	default:
	}
	if !hasResumedEpoch(envelope.Version) {
		return 0
	}
	return envelope.Epoch
}

// readKind returns the version and kind of encoded, which are at the same position in every version, and its remaining bytes.
func readKind(encoded []byte) (version format.Version, kind Kind, rest []byte) {
	if version, rest = outbox.SplitMessageVersion(encoded); len(rest) > 0 {
		kind, rest = Kind(rest[0]), rest[1:]
	}
	return version, kind, rest
}

// decode overwrites the envelope with the fields that follow the kind of a message of version.
func (e *Envelope) decode(version format.Version, decoder *wire.Decoder) {
	if *e = (Envelope{Version: version}); hasEnvelopeFields(version) {
		epochField := decoder.ReadUvarint()
		if e.Epoch = epochField >> 1; epochField&1 != 0 {
			e.Key, e.Fingerprint = command.ReadKeyID(decoder), decoder.ReadUint64()
		}
	}
}

// CheckVersion returns the version of encoded, or an error if this binary does not know it or its kind.
func CheckVersion(encoded []byte) (format.Version, error) {
	version, kind, _ := readKind(encoded)
	if err := version.Check(); err != nil {
		return 0, err
	}
	if !kind.isKnown() {
		return 0, fmt.Errorf("kind=%d is unknown to this binary", kind)
	}
	return version, nil
}
