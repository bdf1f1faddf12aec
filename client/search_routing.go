package client

import (
	"sync/atomic"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
)

const (
	// searchWindowCount is the number of searches after which a partitionRoutes halves its counts.
	searchWindowCount = 4096
	// A partition's node gets at most maxPartitionLoadFactor times a node's mean share of the searches, and minPartitionSearchCount more.
	maxPartitionLoadFactor, minPartitionSearchCount = 2, 64
)

// partitionRoutes sends a search that names its item types to the node of their partition of the index.
// The excess of a hot partition goes to the index nodes, which have every item type.
type partitionRoutes struct {
	// nodes and searchCounts are indexed by partition. The counts are of recent searches, and concurrent updates may lose some.
	nodes        []*node
	searchCounts []atomic.Int32
	totalCount   atomic.Int32
	// nodeCount includes the index nodes.
	nodeCount int32
}

// newPartitionRoutes takes the routes of a region's nodes. Their partitions are numbered in that order.
func newPartitionRoutes(routes []*sunreachv1.NodeRoute, nodes []*node) *partitionRoutes {
	created := &partitionRoutes{}
	for index, route := range routes {
		if int(route.GetIndexPartition()) == len(created.nodes)+1 {
			created.nodes = append(created.nodes, nodes[index])
		}
		if route.GetIndexPartition() > 0 || route.GetIsIndexNode() {
			created.nodeCount++
		}
	}
	created.searchCounts = make([]atomic.Int32, len(created.nodes))
	return created
}

// selectNode returns the node for a search, or nil if an index node should get it.
func (r *partitionRoutes) selectNode(search *sunreachv1.SearchListingsRequest) *node {
	if search == nil || len(r.nodes) == 0 {
		return nil
	}
	totalCount := r.totalCount.Add(1)
	if totalCount == searchWindowCount {
		for index := range r.searchCounts {
			r.searchCounts[index].Store(r.searchCounts[index].Load() / 2)
		}
		r.totalCount.Add(-searchWindowCount / 2)
	}
	names := search.GetAssets()
	if len(names) == 0 || search.GetName() != "" || len(search.GetFilters()) > 0 {
		return nil
	}
	partition := routing.GetAssetPartition(names[0], len(r.nodes))
	for _, name := range names[1:] {
		if routing.GetAssetPartition(name, len(r.nodes)) != partition {
			return nil
		}
	}
	if r.searchCounts[partition].Load() >= maxPartitionLoadFactor*totalCount/r.nodeCount+minPartitionSearchCount {
		return nil
	}
	r.searchCounts[partition].Add(1)
	return r.nodes[partition]
}
