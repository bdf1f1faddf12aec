package routing

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// minIndexNodeCount keeps a region's searches complete while one node is down.
	minIndexNodeCount = 2
	// minPartitionedNodeCount is the size of a region from which its other nodes hold partitions. A smaller one would pay more for their feeds than they save.
	minPartitionedNodeCount = 6
	// MaxIndexPartitionCount bounds the feeds that the index nodes send.
	MaxIndexPartitionCount = 12
	// DenseIndexNodeCount is the number of copies from which applying changes is most of an index node's work at
	// launch-day's mix. Further ones relieve it little, and follow at sparseIndexNodeInterval, so that the capacity for searches still grows.
	DenseIndexNodeCount, sparseIndexNodeInterval = 12, 16
	// indexNodeInterval is coprime to a cell's size, so the index nodes span failure domains. Adding a cell takes the index, or a partition, from no node.
	indexNodeInterval = 2
)

// ListIndexNodes returns the nodes of region that hold the whole search index, in the order of the topology.
// Each applies every change of the world, and can answer any query. journal/index-partitions.md has the trade-off.
func ListIndexNodes(world *topology.World, region topology.RegionID) (selected []topology.NodeID) {
	nodes := world.ListRegionNodes(region)
	for position, node := range nodes {
		if isIndexNodePosition(world, position, len(nodes)) {
			selected = append(selected, node.ID)
		}
	}
	return selected
}

// ListPartitionNodes returns the node of each partition of the search index in region, or none.
// They answer the searches that name their item types, and together apply each change once.
func ListPartitionNodes(world *topology.World, region topology.RegionID) (selected []topology.NodeID) {
	nodes := world.ListRegionNodes(region)
	for position, node := range nodes {
		if HasIndexPartitions(world) && len(nodes) >= minPartitionedNodeCount && len(selected) < MaxIndexPartitionCount && !isIndexNodePosition(world, position, len(nodes)) {
			selected = append(selected, node.ID)
		}
	}
	return selected
}

// IndexPartition is one of Count disjoint sets of item types. The zero value stands for all item types.
type IndexPartition struct{ Index, Count int }

// FindIndexPartition returns the partition that node holds, or the zero value.
func FindIndexPartition(world *topology.World, node topology.NodeID) IndexPartition {
	if _, cell := world.FindNode(node); cell != nil {
		nodes := ListPartitionNodes(world, cell.Region)
		if index := slices.Index(nodes, node); index >= 0 {
			return IndexPartition{index, len(nodes)}
		}
	}
	return IndexPartition{}
}

// GetAssetPartition returns the index of the partition of an item type. It hashes the name, which never changes and
// which a client knows. It is Lamping and Veach's jump consistent hash: a greater count moves item types only to the new partitions.
func GetAssetPartition(name string, partitionCount int) (index int) {
	const multiplier, fractionBitCount = 2862933555777941757, 31
	state := xxhash.Sum64String(name)
	for next := uint64(0); next < uint64(partitionCount); next = (next + 1) << fractionBitCount / (state>>(64-fractionBitCount) + 1) {
		index, state = int(next), state*multiplier+1
	}
	return index
}
