// Package topology describes a world: its regions, cells, nodes and shards.
// An identifier names its owning shard without a directory lookup.
package topology

import "fmt"

const (
	// MaxRegionCount is the number of regions that a ShardID can address.
	MaxRegionCount = 16
	// MaxShardsPerRegion is the number of shards per region that a ShardID can address.
	MaxShardsPerRegion = 1 << shardIndexBits

	shardIndexBits     = 12
	objectSequenceBits = 48
)

// RegionID is the index of a region in World.Regions. It never changes.
type RegionID uint8

// RegionSet is a bit set of regions.
type RegionSet uint16

// Contains reports whether region is in the set.
func (s RegionSet) Contains(region RegionID) bool { return s&(1<<region) != 0 }

// With returns the union of the set and region.
func (s RegionSet) With(region RegionID) RegionSet { return s | 1<<region }

// NodeID identifies a node. Zero means no node.
type NodeID uint16

// ShardID is a region in the high 4 bits and a shard index in the low 12.
type ShardID uint16

// NewShardID returns the ID of the shard with the given index in region.
func NewShardID(region RegionID, index int) ShardID {
	return ShardID(region)<<shardIndexBits | ShardID(index)
}

// Region returns the region that owns the shard.
func (s ShardID) Region() RegionID { return RegionID(s >> shardIndexBits) }

// Index returns the shard's index in its region.
func (s ShardID) Index() int { return int(s & (MaxShardsPerRegion - 1)) }

// String formats the ID as "region.index".
func (s ShardID) String() string { return fmt.Sprintf("%d.%d", s.Region(), s.Index()) }

// PlayerID is a home region and the studio's account number.
type PlayerID struct {
	Account uint64
	Region  RegionID
}

// NewObjectID returns the ID of a listing, drop, trade or unique item that
// shard created. The sequence starts at 1, so that zero means no object.
func NewObjectID(shard ShardID, sequence uint64) uint64 {
	return uint64(shard)<<objectSequenceBits | sequence
}

// GetObjectCreator returns the shard that NewObjectID made objectID from. ShardMap says which one owns the object.
func GetObjectCreator(objectID uint64) ShardID { return ShardID(objectID >> objectSequenceBits) }

// GetObjectRegion returns the region of a listing, drop or trade, which never changes.
func GetObjectRegion(objectID uint64) RegionID { return GetObjectCreator(objectID).Region() }

// GetObjectSequence returns the sequence that NewObjectID made objectID from.
func GetObjectSequence(objectID uint64) uint64 { return objectID & (1<<objectSequenceBits - 1) }
