package topology

// ShardMap says which shard owns a key. Code that routes, or that checks
// ownership, asks it instead of computing a shard from an ID.
type ShardMap struct{ layout Layout }

// GetShardMap returns the ownership of a world with this layout.
func (l Layout) GetShardMap() ShardMap { return ShardMap{l} }

// GetPlayerShard returns the shard that owns player, whose region must exist.
func (m ShardMap) GetPlayerShard(player PlayerID) ShardID { return m.layout.GetPlayerShard(player) }

// GetObjectShard returns the shard that owns a listing, drop, trade or ledger
// entry. The world may have no such shard; see FindObjectShard.
func (m ShardMap) GetObjectShard(objectID uint64) ShardID { return GetObjectShard(objectID) }

// FindObjectShard is GetObjectShard for an ID from a client.
func (m ShardMap) FindObjectShard(objectID uint64) (shard ShardID, exists bool) {
	shard = m.GetObjectShard(objectID)
	return shard, m.layout.HasShard(shard)
}
