package economy

import (
	"fmt"
	"strings"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// unregisteredRecordTypes has the second byte of the keys of kv.SpaceState that
// are not in a records.Set: those of the header, the outbox, the keys and the ledger.
const unregisteredRecordTypes = string(recordHeader) + "IOP" + "EKW" + "BGL"

// GetVersion returns the cluster version whose rules the shard applies: the
// highest of any entry or message so far. It is constant during an entry.
func (s *State) GetVersion() format.Version { return s.context.Version }

// checkEntry returns the version and time at which the shard must apply entry, or an
// error if this binary cannot apply all of it. It changes nothing.
func (s *State) checkEntry(entry []byte) (format.Version, hlc.EntryTime, error) {
	entryTime := hlc.EntryTime{Timestamp: GetEntryTimestamp(entry), CellTime: GetEntryTimestamp(entry)}
	entryVersion := format.Version(entry[0])
	if err := entryVersion.Check(); err != nil {
		return 0, entryTime, err
	}
	version := max(s.context.Version, entryVersion)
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
			messageVersion, err := message.CheckVersion(encoded)
			if err != nil {
				return 0, entryTime, fmt.Errorf("message from shard %s: %w", part.batch.Source, err)
			}
			version = max(version, messageVersion)
		}
	}
	return version, entryTime, decoder.Err()
}

// checkRecordTypes fails if reader has a state record that loading would skip.
func (s *State) checkRecordTypes(reader kv.Reader) error {
	knownTypes := unregisteredRecordTypes + string(s.context.Records.ListRecordTypes())
	for first := 0; first <= 0xff; first++ {
		last := first
		for last <= 0xff && strings.IndexByte(knownTypes, byte(last)) < 0 {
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
