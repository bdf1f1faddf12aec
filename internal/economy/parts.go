package economy

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

// partPlayerCount keeps a part of players within a core's cache.
const partPlayerCount = 2048

var playerPrefix = []byte{kv.SpaceState, holdings.RecordPlayer}

// tableRecordTypes are those of the tables that newState registers.
var tableRecordTypes = newState(0).context.Records.ListTableTypes()

// withoutTables is a Reader whose scans of some tables are empty.
type withoutTables struct {
	kv.Reader
	recordTypes []byte
}

func (r withoutTables) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if hasRecordType(lower, r.recordTypes) {
		return nil
	}
	return r.Reader.Scan(lower, upper, visit)
}

func hasRecordType(key, recordTypes []byte) bool {
	return len(key) > 1 && key[0] == kv.SpaceState && bytes.IndexByte(recordTypes, key[1]) >= 0
}

// IsRowKey reports whether key is the store key of a table's row. Equal replicas
// store the same bytes for a row, which is not true of every other record.
func IsRowKey(key []byte) bool { return hasRecordType(key, tableRecordTypes) }

// HashWithoutRows returns the GetHash of the state in reader, minus the
// HashRecord of each row. It reads no row.
func HashWithoutRows(shard topology.ShardID, reader kv.Reader) (uint64, error) {
	state, err := Load(shard, withoutTables{reader, tableRecordTypes})
	if err != nil {
		return 0, err
	}
	return state.GetHash(), nil
}

// LoadParts loads a shard as a sequence of read-only states, so that an audit
// needs no memory for all players at once. Each record is in exactly one part.
// The first has everything but the players that no other record refers to; the
// others have only players.
//
// visit also gets the reader that the part was loaded from.
func LoadParts(shard topology.ShardID, reader kv.Reader, visit func(part *State, source kv.Reader) error) error {
	first := newState(shard)
	first.holdings.DeferPlayers(reader)
	if err := first.loadRecords(withoutTables{reader, []byte{holdings.RecordPlayer}}); err != nil {
		return fmt.Errorf("load shard %s: %w", shard, err)
	}
	if err := visit(first, reader); err != nil {
		return err
	}
	genesis := kv.NewMemory()
	genesis.Apply(NewGenesis(shard, first.GetLayout(), first.GetCatalog()))
	part, err := Load(shard, genesis)
	if err != nil {
		return err
	}
	err = kv.ScanPrefix(reader, playerPrefix, func(key, value []byte) (err error) {
		if len(key) == 8 && first.holdings.FindPlayer(binary.BigEndian.Uint64(key)) != nil {
			return nil
		}
		if part.holdings.CountPlayers() == partPlayerCount {
			if err := visit(part, genesis); err != nil {
				return err
			}
			if part, err = Load(shard, genesis); err != nil {
				return err
			}
		}
		return part.holdings.LoadPlayerRecord(key, value)
	})
	if err != nil {
		return fmt.Errorf("load the players of shard %s: %w", shard, err)
	}
	return visit(part, genesis)
}
