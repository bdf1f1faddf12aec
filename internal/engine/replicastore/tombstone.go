package replicastore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// tombstonePrefix is followed by a shard ID, and maps to a Configuration. It exists from cluster version 5 on.
var tombstonePrefix = slices.Concat(OwnerKey, []byte{0, 'T'})

// SetTombstone adds the write of a shard's tombstone to batch, which must be written without a prefix.
func SetTombstone(batch *kv.Batch, shard topology.ShardID, tombstone Configuration) {
	batch.Set(binary.BigEndian.AppendUint16(slices.Clone(tombstonePrefix), uint16(shard)), tombstone.AppendTo(nil))
}

// LoadTombstones returns all that SetTombstone has written to store.
func LoadTombstones(store kv.Reader) (map[topology.ShardID]Configuration, error) {
	tombstones := map[topology.ShardID]Configuration{}
	var decodeError error
	err := store.Scan(tombstonePrefix, kv.GetPrefixEnd(tombstonePrefix), func(key, value []byte) bool {
		shard, decoder := topology.ShardID(binary.BigEndian.Uint16(key[len(tombstonePrefix):])), wire.NewDecoder(value)
		if tombstones[shard] = ReadConfiguration(&decoder); decoder.Err() != nil {
			decodeError = fmt.Errorf("tombstone of shard=%s: %w", shard, decoder.Err())
		}
		return decodeError == nil
	})
	return tombstones, cmp.Or(err, decodeError)
}
