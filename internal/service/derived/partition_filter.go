package derived

import (
	"slices"
	"sync"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// maxTabulatedAssetID bounds the size of a partitionTable.
const maxTabulatedAssetID = 1 << 22

// partitionTable has the partition of each item type of one catalog, for one number of partitions. It is immutable.
type partitionTable struct {
	assets         *catalog.Catalog
	partitionCount int
	// numbers is indexed by ID, and has one more than the index of the partition. It has zero for an unknown ID.
	numbers []uint8
}

// mayBelong reports whether asset is in the partition at index, or is unknown. An index node may get a
// listing before the catalog update with its item type, and then sends it to every partition.
func (t *partitionTable) mayBelong(asset catalog.AssetID, index int) bool {
	if int(asset) < len(t.numbers) {
		return t.numbers[asset] == 0 || int(t.numbers[asset]) == index+1
	}
	if t.assets == nil || t.assets.GetAsset(asset) == nil {
		return true
	}
	return routing.GetAssetPartition(t.assets.GetAssetName(asset), t.partitionCount) == index
}

// partitionTables has the latest table for each number of partitions.
type partitionTables struct {
	mutex  sync.Mutex
	latest [routing.MaxIndexPartitionCount + 1]*partitionTable
}

// getTable takes a catalog that may be nil. A new one costs the hashes of its new item types.
func (c *partitionTables) getTable(assets *catalog.Catalog, partitionCount int) *partitionTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.latest[partitionCount]
	if previous == nil {
		previous = &partitionTable{partitionCount: partitionCount}
	}
	if assets == nil || assets == previous.assets {
		return previous
	}
	next := &partitionTable{assets, partitionCount, slices.Clone(previous.numbers)}
	for _, asset := range assets.ListChangedAssets(previous.assets) {
		if asset.ID < maxTabulatedAssetID {
			next.numbers = append(next.numbers, make([]uint8, max(0, int(asset.ID)+1-len(next.numbers)))...)
			next.numbers[asset.ID] = uint8(1 + routing.GetAssetPartition(asset.Name, partitionCount))
		}
	}
	c.latest[partitionCount] = next
	return next
}

// partitionFilter is the feed.Filter of one subscriber.
type partitionFilter struct {
	service   *Service
	partition routing.IndexPartition
	table     *partitionTable
}

func (s *Service) newPartitionFilter(partition routing.IndexPartition) feed.Filter {
	return &partitionFilter{service: s, partition: partition}
}

func (f *partitionFilter) refreshTable() {
	if assets := f.service.backend.GetCatalog(); f.table == nil || assets != f.table.assets {
		f.table = f.service.partitionTables.getTable(assets, f.partition.Count)
	}
}

func (f *partitionFilter) isSelected(asset catalog.AssetID) bool {
	return f.table.mayBelong(asset, f.partition.Index)
}

func (f *partitionFilter) AppendSelected(selected, payload []byte) []byte {
	f.refreshTable()
	return search.AppendSelectedItems(selected, payload, f.isSelected)
}

func (f *partitionFilter) EncodeSnapshot(shard topology.ShardID) []byte {
	f.refreshTable()
	return f.service.index.EncodeSelectedSnapshot(shard, f.isSelected)
}
