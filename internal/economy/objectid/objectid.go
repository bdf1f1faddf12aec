// Package objectid encodes the IDs of listings, unique items, drops, trades and orders.
//
// An ID is a shard, a kind and that kind's sequence number. So the ID of one
// kind never names an object of another, and a listing or trade that is not in
// memory is known to be closed without a disk read.
package objectid

import (
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Kind is what an ID identifies. The values are part of the stored format.
type Kind uint64

// The kinds.
const (
	Listing Kind = iota
	Serial
	Drop
	Trade
	// DropAuction has its own layout; see NewDropAuction.
	DropAuction
	kindCount
)

// Order shares the sequence of trades, and so their archive, because an ID has no bit for another kind.
const Order = Trade

// Mail shares that sequence too. No read finds a mail by its ID alone, so its archived record is that of an unused ID.
const Mail = Trade

const (
	kindShift               = 45
	sequenceMask            = 1<<kindShift - 1
	dropAuctionSequenceBits = 31
)

// New returns the ID of an object that shard created.
func New(shard topology.ShardID, kind Kind, sequence uint64) uint64 {
	return topology.NewObjectID(shard, uint64(kind)<<kindShift|sequence)
}

// NewShardTarget returns the target of a request that names no object. It only groups the pending requests by their decider.
func NewShardTarget(decider topology.ShardID) uint64 { return New(decider, Serial, 0) }

// IsShardTarget reports whether the target of a request is from NewShardTarget.
func IsShardTarget(target uint64) bool { return GetKind(target) == Serial }

// GetKind returns the kind of id.
func GetKind(id uint64) Kind { return min(Kind(id>>kindShift&7), DropAuction) }

// GetSequence returns the sequence number that New made id from.
func GetSequence(id uint64) uint64 { return id & sequenceMask }

// NewDropAuction returns the listing ID of a drop's auctioned copy on shard.
// sequence is allocated by creator, the shard that created the
// drop, which so knows the IDs without asking the shards that hold the listings.
func NewDropAuction(shard, creator topology.ShardID, sequence uint64) uint64 {
	return New(shard, DropAuction, uint64(creator)<<dropAuctionSequenceBits|sequence)
}

// IsListing reports whether id has the form of a listing's, a drop's auction included.
func IsListing(id uint64) bool { return id != 0 && (GetKind(id) == Listing || IsDropAuction(id)) }

// IsDropAuction reports whether id is the listing of a drop's auctioned copy.
func IsDropAuction(id uint64) bool { return GetKind(id) == DropAuction }

// GetDropAuctionCreator returns NewDropAuction's creator, whose top two bits overlap
// the kind.
func GetDropAuctionCreator(id uint64) topology.ShardID {
	return topology.ShardID(id >> dropAuctionSequenceBits)
}

// Allocator assigns the IDs of one shard.
type Allocator struct {
	shard topology.ShardID
	// LastSequences has the last sequence number of each kind.
	LastSequences [kindCount]uint64
}

// NewAllocator returns an allocator that has assigned no ID.
func NewAllocator(shard topology.ShardID) Allocator { return Allocator{shard: shard} }

// AllocateIDs returns the first of count consecutive new IDs.
func (a *Allocator) AllocateIDs(kind Kind, count uint64) uint64 {
	a.LastSequences[kind] += count
	return a.GetLastID(kind) - count + 1
}

// AllocateDropAuctions returns the first of count new sequence numbers for NewDropAuction.
func (a *Allocator) AllocateDropAuctions(count uint64) uint64 {
	a.LastSequences[DropAuction] += count
	return a.LastSequences[DropAuction] - count
}

// GetLastID returns the ID that precedes the next one of kind.
func (a *Allocator) GetLastID(kind Kind) uint64 { return New(a.shard, kind, a.LastSequences[kind]) }

// HasAllocated reports whether the shard has ever assigned id to an object of kind.
func (a *Allocator) HasAllocated(kind Kind, id uint64) bool {
	return id > New(a.shard, kind, 0) && id <= a.GetLastID(kind)
}
