package feed

import (
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// fanOut is the number of children of a node in a distribution tree. Each
	// costs the node a copy of a region's feed, and of its snapshots.
	fanOut = 4
	// lateFanOut is that of the later nodes, which have the same children in the trees of all regions.
	lateFanOut = 2
	// collectorCount is the number of nodes that each merge all of their own
	// region's feeds, independently of each other.
	collectorCount = 3
	// minGroupCellCount is the number of cells that one node subscribes to
	// directly, unless the square root of the region's cell count is greater.
	minGroupCellCount = 8
	// aggregatorCount is the number of nodes that each merge one group of cells.
	aggregatorCount = 2
)

// Route says where a node gets the feeds of some shards of one region.
type Route struct {
	Shards []topology.ShardID
	// Sources are in order of preference. The node itself stands for its local replicas.
	Sources []topology.NodeID
	// IsDirect is set if the sources have replicas of the shards, instead of routes of their own.
	IsDirect bool
	// Fallbacks are direct routes for the same shards, for when no source answers.
	Fallbacks []Route
}

// ComputeRoutes returns routes that give an index node each shard of world
// exactly once, and any other node the shards of its cell, and of the group that it aggregates.
//
// The index nodes of a region form one tree per source region. A remote
// region's feed crosses the WAN once, to the root of its tree. The region's own
// tree is headed by its collectors. They subscribe to each cell or, in a large
// region, to the aggregator of each group of cells.
//
// With keepsIndex, a node outside the trees gets every shard too. Its region's index
// nodes may still be loading, so it subscribes as a collector and each tree's root would.
func ComputeRoutes(world *topology.World, node topology.NodeID, keepsIndex bool) []Route {
	_, homeCell := world.FindNode(node)
	if homeCell == nil {
		return nil
	}
	home := homeCell.Region
	builder := routeBuilder{routedShards: map[topology.ShardID]bool{}}
	builder.addCellRoute(homeCell, slices.Index(listNodeIDs(homeCell.ListPeers()), node))
	builder.addCollectionRoutes(world, home, node)
	for index := range world.Regions {
		region := topology.RegionID(index)
		tree := listTreeNodes(world, home, region)
		var sources []topology.NodeID
		switch position := slices.Index(tree, node); {
		case position >= 0:
			sources = preferOtherCells(world, listUpstreamNodes(world, tree, position))
		case !keepsIndex:
			return builder.routes
		case region == home:
			for _, route := range listDirectRoutes(world, listRegionShards(world, home), int(node)) {
				builder.addRoute(route)
			}
		}
		if region != home {
			remoteTree := listTreeNodes(world, region, region)
			collectors := remoteTree[:min(collectorCount, len(remoteTree))]
			// The collectors may all be down, or belong to a cell that has not started yet.
			sources = slices.Concat(sources, preferOtherCells(world, rotateNodes(collectors, int(home))), spreadNodes(remoteTree[len(collectors):]))
		}
		builder.addRoute(Route{Shards: listRegionShards(world, region), Sources: sources})
	}
	for index := range builder.routes {
		if route := &builder.routes[index]; !route.IsDirect {
			route.Fallbacks = listDirectRoutes(world, route.Shards, int(node))
		}
	}
	return builder.routes
}

// listDirectRoutes returns a route to each cell that has some of shards. A route has all shards of a cell or none.
func listDirectRoutes(world *topology.World, shards []topology.ShardID, preferredIndex int) []Route {
	builder := routeBuilder{routedShards: map[topology.ShardID]bool{}}
	for index := range world.Cells {
		if cell := &world.Cells[index]; len(cell.Shards) > 0 && slices.Contains(shards, cell.Shards[0]) {
			builder.addCellRoute(cell, preferredIndex)
		}
	}
	return builder.routes
}

// preferOtherCells moves the nodes that share a cell with the first of sources to the end, because they may fail together with it.
func preferOtherCells(world *topology.World, sources []topology.NodeID) []topology.NodeID {
	if len(sources) == 0 {
		return nil
	}
	_, firstCell := world.FindNode(sources[0])
	ordered, deferred := []topology.NodeID{sources[0]}, []topology.NodeID(nil)
	for _, source := range sources[1:] {
		if _, cell := world.FindNode(source); cell == firstCell {
			deferred = append(deferred, source)
		} else {
			ordered = append(ordered, source)
		}
	}
	return append(ordered, deferred...)
}

// spreadNodes returns at most collectorCount of nodes, far apart, so that they are in different cells.
func spreadNodes(nodes []topology.NodeID) (spread []topology.NodeID) {
	count := min(collectorCount, len(nodes))
	for index := range count {
		spread = append(spread, nodes[len(nodes)-1-index*len(nodes)/count])
	}
	return spread
}

type routeBuilder struct {
	routes       []Route
	routedShards map[topology.ShardID]bool
}

// addRoute adds route without the shards that an earlier route has.
func (b *routeBuilder) addRoute(route Route) {
	route.Shards = slices.DeleteFunc(slices.Clone(route.Shards), func(shard topology.ShardID) bool { return b.routedShards[shard] })
	if len(route.Shards) == 0 || len(route.Sources) == 0 {
		return
	}
	for _, shard := range route.Shards {
		b.routedShards[shard] = true
	}
	b.routes = append(b.routes, route)
}

func (b *routeBuilder) addCellRoute(cell *topology.Cell, preferredIndex int) {
	b.addRoute(Route{Shards: cell.Shards, Sources: rotateNodes(listNodeIDs(cell.Nodes), preferredIndex), IsDirect: true})
}

// addCollectionRoutes adds the routes that node has as a collector or an aggregator of region.
func (b *routeBuilder) addCollectionRoutes(world *topology.World, region topology.RegionID, node topology.NodeID) {
	cells := slices.DeleteFunc(slices.Clone(world.Cells), func(cell topology.Cell) bool { return cell.Region != region })
	tree := listTreeNodes(world, region, region)
	position := slices.Index(tree, node)
	groupCellCount := max(minGroupCellCount, int(math.Ceil(math.Sqrt(float64(len(cells))))))
	for groupIndex, group := range slices.Collect(slices.Chunk(cells, groupCellCount)) {
		mergingNodes := tree[:min(collectorCount, len(tree))]
		if len(cells) > groupCellCount {
			mergingNodes = listAggregators(world, tree, group, groupIndex)
		}
		if mergingIndex := slices.Index(mergingNodes, node); mergingIndex >= 0 {
			for index := range group {
				b.addCellRoute(&group[index], mergingIndex)
			}
		} else if position >= 0 && position < collectorCount {
			var shards []topology.ShardID
			for _, cell := range group {
				shards = append(shards, cell.Shards...)
			}
			b.addRoute(Route{Shards: shards, Sources: rotateNodes(mergingNodes, position)})
		}
	}
}

// listAggregators returns the nodes that merge a group of cells. tree is that of the group's own region.
func listAggregators(world *topology.World, tree []topology.NodeID, group []topology.Cell, groupIndex int) []topology.NodeID {
	if !routing.HasIndexPartitions(world) {
		// The tree's last nodes have no children, and there are enough of them.
		return tree[len(tree)-(groupIndex+1)*aggregatorCount:][:aggregatorCount]
	}
	var nodes []topology.NodeID
	for _, cell := range group {
		nodes = append(nodes, listNodeIDs(cell.Nodes)...)
	}
	return slices.Compact([]topology.NodeID{nodes[len(nodes)/2], nodes[len(nodes)-1]})
}

func listRegionShards(world *topology.World, region topology.RegionID) []topology.ShardID {
	return slices.DeleteFunc(world.Regions.ListShards(), func(shard topology.ShardID) bool { return shard.Region() != region })
}

// rotateCollectors rotates only the first nodes, so that a new index node, which has yet to load, is nobody's preferred source.
func rotateCollectors(nodes []topology.NodeID, count int) []topology.NodeID {
	end := min(collectorCount, len(nodes))
	return append(rotateNodes(nodes[:end], count), nodes[end:]...)
}

// listTreeNodes returns the index nodes of region in the order of its tree for
// source. Each tree starts at another node, which spreads the relaying.
func listTreeNodes(world *topology.World, region, source topology.RegionID) []topology.NodeID {
	nodes := routing.ListIndexNodes(world, region)
	if routing.HasIndexPartitions(world) {
		return rotateCollectors(nodes, int(source))
	}
	return rotateNodes(nodes, int(source)*max(1, len(nodes)/len(world.Regions)))
}

// getParentPosition takes a position in a tree other than the root's. The collectors also send the partitions'
// feeds, so the root's other children are the parents of the next nodes, and those of all later ones.
func getParentPosition(world *topology.World, position int) int {
	switch {
	case !routing.HasIndexPartitions(world) || position <= fanOut:
		return (position - 1) / fanOut
	case position < routing.DenseIndexNodeCount:
		return fanOut - position%(fanOut+1-collectorCount)
	default:
		return fanOut + 1 + (position-routing.DenseIndexNodeCount)/lateFanOut
	}
}

// listUpstreamNodes returns the ancestors of the node at position, nearest
// first, then the tree's other first nodes. All precede position, so no choice
// of sources forms a cycle.
func listUpstreamNodes(world *topology.World, tree []topology.NodeID, position int) []topology.NodeID {
	var nodes []topology.NodeID
	for ancestor := position; ancestor > 0; {
		ancestor = getParentPosition(world, ancestor)
		nodes = append(nodes, tree[ancestor])
	}
	for _, node := range tree[:min(position, collectorCount)] {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func listNodeIDs(nodes []topology.Node) []topology.NodeID {
	ids := make([]topology.NodeID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID
	}
	return ids
}

func rotateNodes(nodes []topology.NodeID, count int) []topology.NodeID {
	if len(nodes) == 0 {
		return nil
	}
	return slices.Concat(nodes[count%len(nodes):], nodes[:count%len(nodes)])
}
