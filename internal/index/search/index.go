package search

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

type shardContents struct {
	listings flat.Map[uint64, location]
	arena    arena
	// positions has an element for each slot of arena that is in the trees. That of any other is zero or absent.
	positions flat.Array[positions]
	prices    priceTable
	// inSnapshot is nil unless a snapshot replaces existing listings. It then marks the locations of the snapshot's.
	inSnapshot *flat.Array[bool]
}

func (c *shardContents) getPositions(stored location) *positions {
	return c.positions.Get(int(stored) - 1)
}

func (c *shardContents) getSnapshotMark(stored location) *bool {
	for c.inSnapshot.Len() < int(stored) {
		c.inSnapshot.Append(false)
	}
	return c.inSnapshot.Get(int(stored) - 1)
}

func (c *shardContents) findOrCreatePositions(stored location) *positions {
	for c.positions.Len() < int(stored) {
		c.positions.Append(positions{})
	}
	return c.getPositions(stored)
}

// Index is safe for concurrent use, if its feed.View methods are called as that
// interface specifies.
type Index struct {
	layout    topology.Layout
	numbering shardNumbering

	// writerMutex admits one writer at a time, which may read everything without
	// lock. It holds both to modify what searches read.
	writerMutex sync.Mutex
	lock        feedLock
	// shards is indexed by region, then by shard index.
	shards [][]shardContents
	prices priceTable
	// isSorting is false while the Index only stores listings. isSearchable also says that the trees have all of them.
	isSorting    bool
	isSearchable atomic.Bool
	sortedListings
	prefetcher prefetcher
}

// NewIndex returns an empty Index.
func NewIndex(layout topology.Layout) *Index {
	index := &Index{layout: layout, numbering: newShardNumbering(layout), prices: priceTable{}, isSorting: true}
	index.lock.initialize()
	index.isSearchable.Store(true)
	index.resetSortedListings()
	index.prefetcher.Index = index
	for _, region := range layout {
		shards := make([]shardContents, region.ShardCount)
		for shardIndex := range shards {
			shards[shardIndex].prices = priceTable{}
		}
		index.shards = append(index.shards, shards)
	}
	return index
}

func (x *Index) getShard(shard topology.ShardID) *shardContents {
	return &x.shards[shard.Region()][shard.Index()]
}

func (x *Index) getPositions(listed *entry) *positions {
	return x.getShard(x.numbering.shardMap.GetObjectShard(listed.listingID)).getPositions(listed.stored)
}

func (x *Index) applyPayload(shard topology.ShardID, payload []byte) error {
	return x.ApplyChanges(func(yield func(topology.ShardID, []byte) bool) { yield(shard, payload) })[shard]
}

// ApplySnapshot implements feed.View. It applies the difference in place, so
// the shard's listings stay searchable, and each only moves forward.
func (x *Index) ApplySnapshot(shard topology.ShardID, snapshot []byte) error {
	contents := x.getShard(shard)
	if contents.listings.Len() == 0 {
		return x.applyPayload(shard, snapshot)
	}
	contents.inSnapshot = &flat.Array[bool]{}
	defer func() { contents.inSnapshot = nil }()
	if err := x.applyPayload(shard, snapshot); err != nil {
		return err
	}
	var removals []byte
	for body := range contents.arena.iterateStrings() {
		if stored, _ := contents.listings.Get(getListingID(body)); !*contents.getSnapshotMark(stored) {
			removals = AppendRemoval(removals, getListingID(body))
		}
	}
	return x.applyPayload(shard, removals)
}

// EncodeSnapshot implements feed.View. It takes no lock, because it reads only
// the shard's own contents, which nothing modifies during the call.
func (x *Index) EncodeSnapshot(shard topology.ShardID) []byte {
	contents := x.getShard(shard)
	snapshot := make([]byte, 0, x.EstimateSnapshotSize(shard))
	for body := range contents.arena.iterateStrings() {
		header, bodyOffset := beginItem(snapshot, itemListing)
		snapshot = finishItem(append(header, body...), bodyOffset)
	}
	return contents.prices.appendRows(snapshot)
}

// EstimateSnapshotSize returns about the length of EncodeSnapshot, and has the same preconditions.
func (x *Index) EstimateSnapshotSize(shard topology.ShardID) int {
	const typicalListingSizeBytes = 128
	return x.getShard(shard).listings.Len() * typicalListingSizeBytes
}

// FindDocument returns a copy of the document of an open listing, or false.
func (x *Index) FindDocument(listingID uint64) ([]byte, bool) {
	shard, exists := x.layout.GetShardMap().FindObjectShard(listingID)
	if !exists {
		return nil, false
	}
	x.lock.lockForReader()
	defer x.lock.unlockForReader()
	stored, exists := x.getShard(shard).listings.Get(listingID)
	if !exists {
		return nil, false
	}
	return bytes.Clone(getDocument(x.getShard(shard).arena.get(stored))), true
}

// findUnknownAssetRegions returns the regions that may have listed an item type that assets lacks. The caller holds the lock.
func (x *Index) findUnknownAssetRegions(assets *catalog.Catalog) (regions topology.RegionSet) {
	if x.categorizedCount > assets.CountAssets() {
		return ^regions // A newer catalog has taken item types out of uncategorized.
	}
	for id, listing := range x.uncategorized {
		if assets.GetAsset(id) == nil {
			regions |= listing
		}
	}
	return regions
}

// CountListings returns the number of open listings.
func (x *Index) CountListings() int {
	x.lock.lockForReader()
	defer x.lock.unlockForReader()
	count := 0
	for _, shards := range x.shards {
		for index := range shards {
			count += shards[index].listings.Len()
		}
	}
	return count
}
