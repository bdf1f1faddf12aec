package search

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

type shardContents struct {
	listings flat.Map[uint64, location]
	share    arenaShare
	prices   priceTable
	// inSnapshot is nil unless a snapshot replaces existing listings. It then has the locations of the snapshot's.
	inSnapshot         *bitSet
	catalogRevision    uint64
	hasCatalogRevision bool
}

// Index is safe for concurrent use, if its feed.View methods are called as that
// interface specifies. It takes any shard, so the world may gain regions.
type Index struct {
	// isPartition is set if the Index has no books of worldScope.
	isPartition    bool
	readProperties PropertyReader
	// writerMutex admits one writer at a time, which may read everything without
	// lock. It holds both to modify what searches read.
	writerMutex sync.Mutex
	lock        feedLock
	// backlogMutex precedes writerMutex for the writer of a backlog or a snapshot, which yields to searches until backlogDueAt.
	backlogMutex sync.Mutex
	backlogDueAt time.Time
	// shards is indexed by topology.ShardID. Its elements are nil, except those of shardIDs.
	shards   [topology.MaxRegionCount * topology.MaxShardsPerRegion]atomic.Pointer[shardContents]
	shardIDs []topology.ShardID
	arena    arena
	prices   priceTable
	// catalogRevisions has the highest of each region's shards.
	catalogRevisions [topology.MaxRegionCount]uint64
	// isSearchable says that the trees have all stored listings.
	isSearchable atomic.Bool
	sortedListings
	compactionRequests compactionRequests
	// prefetches belongs to the holder of writerMutex.
	prefetches prefetch.Queue
}

// NewIndex returns an empty Index. Without readProperties it takes no query with filters.
func NewIndex(readProperties PropertyReader) *Index {
	if readProperties == nil {
		readProperties = func(properties []Property, _ []byte) []Property { return properties }
	}
	index := &Index{arena: newArena(), readProperties: readProperties}
	index.lock.initialize()
	index.resetSortedListings(math.MaxUint32)
	return index
}

// NewPartitionIndex returns an empty Index for searches that name their item types, and have no filters. It needs no catalog, and a change costs it about half as much.
func NewPartitionIndex() *Index {
	index := NewIndex(nil)
	index.isPartition = true
	return index
}

func getListingShard(listingID uint64) topology.ShardID {
	return topology.ShardMap{}.GetObjectShard(listingID)
}

// findShard returns nil for a shard of which the Index has never had an item.
func (x *Index) findShard(shard topology.ShardID) *shardContents {
	return x.shards[shard].Load()
}

// createShard needs both locks.
func (x *Index) createShard(shard topology.ShardID) *shardContents {
	created := &shardContents{share: arenaShare{shard: shard}}
	x.shards[shard].Store(created)
	x.shardIDs = append(x.shardIDs, shard)
	return created
}

func (x *Index) applyPayload(shard topology.ShardID, payload []byte) error {
	return x.ApplyBacklog(func(yield func(topology.ShardID, []byte) bool) { yield(shard, payload) })[shard]
}

// ApplySnapshot implements feed.View. It applies the difference in place, so
// the shard's listings stay searchable, and each only moves forward.
func (x *Index) ApplySnapshot(shard topology.ShardID, snapshot []byte) error {
	contents := x.findShard(shard)
	if contents != nil {
		x.retractLostSales(contents, snapshot)
	}
	if contents == nil || contents.listings.Len() == 0 {
		return x.applyPayload(shard, snapshot)
	}
	contents.inSnapshot = &bitSet{}
	defer func() { contents.inSnapshot = nil }()
	if err := x.applyPayload(shard, snapshot); err != nil {
		return err
	}
	var removals []byte
	x.visitListings(contents, func(stored location) {
		if !contents.inSnapshot.contains(uint(stored)) {
			removals = AppendRemoval(removals, getListingID(x.arena.get(stored)), 0)
		}
	})
	return x.applyPayload(shard, removals)
}

// visitListings calls visit for each listing of a shard that no writer changes meanwhile. It holds the lock for one chunk at a time.
func (x *Index) visitListings(contents *shardContents, visit func(location)) {
	for _, number := range contents.share.chunkNumbers {
		func() {
			x.lock.lockForReader()
			defer x.lock.unlockForReader()
			x.arena.visitLiveSlots(number, visit)
		}()
	}
}

// EncodeSnapshot implements feed.View.
func (x *Index) EncodeSnapshot(shard topology.ShardID) []byte {
	contents := x.findShard(shard)
	if contents == nil {
		return nil
	}
	snapshot := contents.appendCatalogRevision(make([]byte, 0, x.EstimateSnapshotSize(shard)))
	return contents.prices.appendRows(x.appendListings(snapshot, contents, func([]byte) bool { return true }))
}

// appendListings appends an item for each listing of contents, which may be nil, whose body passes isSelected.
func (x *Index) appendListings(payload []byte, contents *shardContents, isSelected func(body []byte) bool) []byte {
	if contents != nil {
		x.visitListings(contents, func(stored location) {
			if body := x.arena.get(stored); isSelected(body) {
				header, bodyOffset := beginItem(payload, itemListing)
				payload = finishItem(append(header, body...), bodyOffset)
			}
		})
	}
	return payload
}

// EstimateSnapshotSize returns about the length of EncodeSnapshot, and has the same preconditions.
func (x *Index) EstimateSnapshotSize(shard topology.ShardID) int {
	const typicalListingSizeBytes = 128
	if contents := x.findShard(shard); contents != nil {
		return contents.listings.Len() * typicalListingSizeBytes
	}
	return 0
}

// FindDocument returns a copy of the document of an open listing, or false.
func (x *Index) FindDocument(listingID uint64) ([]byte, bool) {
	contents := x.findShard(getListingShard(listingID))
	if contents == nil {
		return nil, false
	}
	x.lock.lockForReader()
	defer x.lock.unlockForReader()
	stored, exists := contents.listings.Get(listingID)
	if !exists {
		return nil, false
	}
	return bytes.Clone(getDocument(x.arena.get(stored))), true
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
	for _, shard := range x.shardIDs {
		count += x.findShard(shard).listings.Len()
	}
	return count
}
