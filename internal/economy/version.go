package economy

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// stateRecordTypes has the second byte of every key of kv.SpaceState that this
// binary loads: those of this package, the outbox, the keys and the ledger.
const stateRecordTypes = "cdfhilmpqrtw" + "IOP" + "EKW" + "BGL"

// GetVersion returns the cluster version whose rules the shard applies: the
// highest of any entry or message so far. It is constant during an entry.
func (s *State) GetVersion() format.Version { return s.version }

// checkEntry returns the version and time at which the shard must apply entry, or an
// error if this binary cannot apply all of it. It changes nothing.
func (s *State) checkEntry(entry []byte) (format.Version, hlc.EntryTime, error) {
	entryTime := hlc.EntryTime{Timestamp: GetEntryTimestamp(entry), CellTime: GetEntryTimestamp(entry)}
	entryVersion := format.Version(entry[0])
	if err := entryVersion.Check(); err != nil {
		return 0, entryTime, err
	}
	version := max(s.version, entryVersion)
	decoder := wire.NewDecoder(entry)
	decoder.ReadFixed(entryHeaderSizeBytes)
	var part entryPart
	for decoder.Len() > 0 {
		part.decode(&decoder)
		// In an entry of format.Version1, every binary answers invalid_argument instead.
		if operation, isUnknown := command.FindUnknownOperation(part.command); isUnknown && entryVersion > format.Version1 {
			return 0, entryTime, fmt.Errorf("operation=%d is unknown to this binary", operation)
		}
		if part.tag == partCellTime {
			entryTime.CellTime, entryTime.Continuity = part.cellTime, part.continuity
		}
		if part.tag != partMessages {
			continue
		}
		for encoded := range part.batch.Messages() {
			messageVersion, err := checkMessage(encoded)
			if err != nil {
				return 0, entryTime, fmt.Errorf("message from shard %s: %w", part.batch.Source, err)
			}
			version = max(version, messageVersion)
		}
	}
	return version, entryTime, decoder.Err()
}

// checkMessage returns the version of encoded, or an error if this binary does not know it or its kind.
func checkMessage(encoded []byte) (format.Version, error) {
	var header envelope
	decoder := header.decode(encoded)
	if err := header.version.Check(); err != nil {
		return 0, err
	}
	if kind := messageKind(decoder.ReadUint8()); !kind.isKnown() {
		return 0, fmt.Errorf("kind=%d is unknown to this binary", kind)
	}
	return header.version, nil
}

// checkRecordTypes fails if reader has a state record that loading would skip.
func checkRecordTypes(reader kv.Reader) error {
	for first := 0; first <= 0xff; first++ {
		last := first
		for last <= 0xff && strings.IndexByte(stateRecordTypes, byte(last)) < 0 {
			last++
		}
		if last == first {
			continue
		}
		upper := kv.GetPrefixEnd([]byte{kv.SpaceState, byte(last - 1)})
		err := kv.ScanRange(reader, []byte{kv.SpaceState, byte(first)}, upper, func(key, _ []byte) error {
			return fmt.Errorf("record type=%q is unknown to this binary", key[1])
		})
		if err != nil {
			return err
		}
		first = last
	}
	return nil
}

// envelope precedes the fields of a message. A message of format.Version1 has only its version.
type envelope struct {
	// version and epoch are those of the source shard when it created the message.
	version format.Version
	epoch   uint64
	// key and fingerprint are those of the command that created a transfer or
	// a request. With them a restored shard can record a key that it has lost.
	key         command.KeyID
	fingerprint uint64
}

func newCommandEnvelope(request *command.Command) envelope {
	return envelope{key: request.Key, fingerprint: request.Fingerprint}
}

func (e *envelope) append(buffer []byte) []byte {
	if e.version < format.Version2 {
		return buffer
	}
	buffer = outbox.AppendMessageVersion(buffer, e.version)
	if e.key == (command.KeyID{}) {
		return binary.AppendUvarint(buffer, e.epoch<<1)
	}
	buffer = command.AppendKeyID(binary.AppendUvarint(buffer, e.epoch<<1|1), e.key)
	return binary.LittleEndian.AppendUint64(buffer, e.fingerprint)
}

// decode overwrites the envelope, and returns a decoder of the rest of encoded.
func (e *envelope) decode(encoded []byte) wire.Decoder {
	version, rest := outbox.SplitMessageVersion(encoded)
	*e = envelope{version: version}
	decoder := wire.NewDecoder(rest)
	if version >= format.Version2 {
		epochField := decoder.ReadUvarint()
		if e.epoch = epochField >> 1; epochField&1 != 0 {
			e.key, e.fingerprint = command.ReadKeyID(&decoder), decoder.ReadUint64()
		}
	}
	return decoder
}
