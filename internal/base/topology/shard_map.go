package topology

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// ShardMap says which shard owns a key. Code that routes, or that checks
// ownership, asks it instead of computing a shard from an ID.
type ShardMap struct{ layout Layout }

// GetShardMap returns the ownership of a world with this layout.
func (l Layout) GetShardMap() ShardMap { return ShardMap{l} }

// GetShardMap returns the world's ownership.
func (w *World) GetShardMap() ShardMap { return w.Regions.GetShardMap() }

// GetPlayerShard returns the shard that owns player, whose region must exist. The hash
// (the SplitMix64 finalizer, then a multiply-shift reduction) is part of the stored format.
func (m ShardMap) GetPlayerShard(player PlayerID) ShardID {
	hash := player.Account
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	index, _ := bits.Mul64(hash^hash>>31, uint64(m.layout[player.Region].ShardCount))
	return NewShardID(player.Region, int(index))
}

// GetObjectShard returns the shard that owns a listing, drop, trade or ledger
// entry. The world may have no such shard; see FindObjectShard.
func (m ShardMap) GetObjectShard(objectID uint64) ShardID { return GetObjectCreator(objectID) }

// FindObjectShard is GetObjectShard for an ID from a client.
func (m ShardMap) FindObjectShard(objectID uint64) (shard ShardID, exists bool) {
	shard = m.GetObjectShard(objectID)
	return shard, m.layout.HasShard(shard)
}

// GetBookID returns the key of the order book of an asset and a currency, for GetObjectShard and for rate limits. Two books of
// a shard can share one. The hash is of the names, which never change and which a client knows, and is part of the stored format.
func (m ShardMap) GetBookID(asset, currency string) uint64 {
	hash := xxhash.Sum64String(asset) ^ bits.RotateLeft64(xxhash.Sum64String(currency), 1)
	return NewObjectID(m.getHashedShard(hash), uint64(uint32(hash))|1)
}

// getHashedShard maps hash uniformly to the shards of the initial regions, so the result never changes.
func (m ShardMap) getHashedShard(hash uint64) ShardID {
	index, _ := bits.Mul64(hash, uint64(m.layout.GetInitial().CountShards()))
	region := 0
	for ; int(index) >= m.layout[region].ShardCount; region++ {
		index -= uint64(m.layout[region].ShardCount)
	}
	return NewShardID(RegionID(region), int(index))
}

// GetControlShard returns the shard of account 0 of region, which decides the controls of drops there.
func GetControlShard(region RegionID) ShardID { return NewShardID(region, 0) }
