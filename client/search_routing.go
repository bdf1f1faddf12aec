package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
)

const (
	// searchWindowCount is the number of searches after which a partitionRoutes halves its counts.
	searchWindowCount = 4096
	// A partition's node gets at most maxPartitionLoadFactor times a node's mean share of the searches, and minPartitionSearchCount more.
	maxPartitionLoadFactor, minPartitionSearchCount = 2, 64
	// maxIndexNodeDrawCount leaves one search in 4,000 to the first usable node if half are unusable.
	maxIndexNodeDrawCount = 12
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

// getPartitionAssets returns no assets for a search that needs the whole index.
func getPartitionAssets(search *sunreachv1.SearchListingsRequest) []string {
	if search.GetName() != "" || len(search.GetFilters()) > 0 {
		return nil
	}
	return search.GetAssets()
}

// copyPartitionAssets returns a search that is routed like search, which may be nil, and shares no memory with it.
func copyPartitionAssets(search *sunreachv1.SearchListingsRequest) *sunreachv1.SearchListingsRequest {
	if search == nil {
		return nil
	}
	return &sunreachv1.SearchListingsRequest{Assets: slices.Clone(getPartitionAssets(search))}
}

// findPartition returns the partition that can answer search, which may be nil.
func (r *partitionRoutes) findPartition(search *sunreachv1.SearchListingsRequest) (partition int, exists bool) {
	names := getPartitionAssets(search)
	if len(r.nodes) == 0 || len(names) == 0 {
		return 0, false
	}
	partition = routing.GetAssetPartition(names[0], len(r.nodes))
	return partition, !slices.ContainsFunc(names[1:], func(name string) bool { return routing.GetAssetPartition(name, len(r.nodes)) != partition })
}

// selectNode counts search. It returns the node of its partition or nil, and whether that node has had its share of the searches.
func (r *partitionRoutes) selectNode(search *sunreachv1.SearchListingsRequest) (selected *node, isExcess bool) {
	if search == nil || len(r.nodes) == 0 {
		return nil, false
	}
	totalCount := r.totalCount.Add(1)
	if totalCount == searchWindowCount {
		for index := range r.searchCounts {
			r.searchCounts[index].Store(r.searchCounts[index].Load() / 2)
		}
		r.totalCount.Add(-searchWindowCount / 2)
	}
	partition, exists := r.findPartition(search)
	if !exists {
		return nil, false
	}
	if isExcess = r.searchCounts[partition].Load() >= maxPartitionLoadFactor*totalCount/r.nodeCount+minPartitionSearchCount; !isExcess {
		r.searchCounts[partition].Add(1)
	}
	return r.nodes[partition], isExcess
}

// streamGetter returns a node's stream for call, or nil if the node should not get it.
type streamGetter func(*node, *Call) *stream

// indexStreamGetters are in the order of preference. A node without the index would only relay a call to a slow copy,
// which costs that twice as much. So even a copy that relays some of its searches is the better choice.
var indexStreamGetters = [...]streamGetter{(*node).getHealthyStream, (*node).getAnsweringStream, (*node).getRunningStream}

// selectIndexStream returns the stream to a node with an index for call, or nil.
func (t *routeTable) selectIndexStream(call *Call) *stream {
	search := call.search
	preferred, isExcess := t.partitions.selectNode(search)
	if preferred == nil {
		preferred = t.drawIndexNode()
	}
	if preferred.isFirstConnectionPending(call.lane) {
		preferred.countRequest(preferred.client.getTime())
	}
	if call.avoidedNode != nil && t.isLargeRegion() {
		t.connectIndexNodes(call.lane)
	}
	for _, getStream := range indexStreamGetters {
		if target := t.selectFasterStream(call, preferred, isExcess, getStream); target != nil {
			if search != nil {
				target.node.recordSearch()
			}
			return target
		}
	}
	return nil
}

// connectIndexNodes connects to further index nodes after a failed attempt. The few of a quiet client can be
// silent together, and their connections take seconds to fail.
func (t *routeTable) connectIndexNodes(class lane) {
	for range entryConnectionCount {
		if member := t.drawIndexNode(); member.isFirstConnectionPending(class) {
			member.connectUntil(member.client.getTime() + directConnectionTimeout)
		}
	}
}

// selectFasterStream returns the stream to preferred or to an index node, or nil.
func (t *routeTable) selectFasterStream(call *Call, preferred *node, isExcess bool, getStream streamGetter) *stream {
	target := getStream(preferred, call)
	if target == nil {
		target, isExcess = t.drawIndexStream(call, getStream), false
	}
	if target == nil {
		return nil
	}
	alternative := t.drawIndexStream(call, getStream)
	if alternative == nil {
		return target
	}
	if isExcess {
		target, alternative = alternative, target
	}
	if target.node.searches.shouldDivertTo(&alternative.node.searches) {
		return alternative
	}
	return target
}

func (t *routeTable) drawIndexNode() *node { return t.searchNodes[rand.IntN(len(t.searchNodes))] }

// drawIndexStream returns the stream to a random index node that getStream accepts, or nil. It draws
// again instead of taking an unusable node's successor, which would get twice its share.
func (t *routeTable) drawIndexStream(call *Call, getStream streamGetter) *stream {
	for range maxIndexNodeDrawCount {
		if target := getStream(t.drawIndexNode(), call); target != nil {
			return target
		}
	}
	for _, member := range t.searchNodes {
		if target := getStream(member, call); target != nil {
			return target
		}
	}
	return nil
}

// getHealthyStream is getAnsweringStream for a node that is not suspected.
func (n *node) getHealthyStream(call *Call) *stream {
	if n.isSuspected() {
		return nil
	}
	return n.getAnsweringStream(call)
}

// getAnsweringStream is getRunningStream for a node that is unlikely to relay call.
func (n *node) getAnsweringStream(call *Call) *stream {
	if n.isProbeOutstanding() && call.class == classSearch {
		return nil
	}
	return n.getRunningStream(call)
}

// getRunningStream returns the stream for call, or nil if the node has stalled or failed.
func (n *node) getRunningStream(call *Call) *stream {
	if n == call.avoidedNode || n.isBefore(&n.searches.unusableUntil) {
		return nil
	}
	return n.getStream(call.lane)
}

// hasIndexFor reports whether the routes say that member answers search without a relay.
func (t *routeTable) hasIndexFor(member *node, search *sunreachv1.SearchListingsRequest) bool {
	partition, exists := t.partitions.findPartition(search)
	return exists && t.partitions.nodes[partition] == member || slices.Contains(t.searchNodes, member)
}
