package feed

import (
	"slices"

	"github.com/sulvane/sunreach/internal/topology"
)

const (
	// fanOut is the number of children of a node in a distribution tree.
	fanOut = 8
	// collectorCount is the number of nodes that subscribe to each cell of
	// their own region directly.
	collectorCount = 3
)

// Route says where a node gets the feeds of some shards of one region.
type Route struct {
	Shards []topology.ShardID
	// Sources are in order of preference. The node itself stands for its local replicas.
	Sources []topology.NodeID
}

// ComputeRoutes returns routes that give node each shard of world exactly once.
//
// The nodes of a region form one tree per source region. A remote region's
// feed crosses the WAN once, to the root of its tree. The region's own feeds
// are gathered by its collectors, which head its own tree. So the number of
// connections is linear in the number of nodes.
func ComputeRoutes(world *topology.World, node topology.NodeID) []Route {
	_, homeCell := world.FindNode(node)
	if homeCell == nil {
		return nil
	}
	home := homeCell.Region
	var routes []Route
	addRoute := func(shards []topology.ShardID, sources []topology.NodeID) {
		if len(shards) > 0 && len(sources) > 0 {
			routes = append(routes, Route{Shards: shards, Sources: sources})
		}
	}
	homeCellNodes := listCellNodes(homeCell)
	addRoute(homeCell.Shards, rotate(homeCellNodes, slices.Index(homeCellNodes, node)))

	for index := range world.Regions {
		region := topology.RegionID(index)
		tree := listTreeNodes(world, home, region)
		position := slices.Index(tree, node)
		shards := slices.DeleteFunc(world.Regions.ListShards(), func(shard topology.ShardID) bool {
			return shard.Region() != region || slices.Contains(homeCell.Shards, shard)
		})
		switch {
		case region != home:
			remoteTree := listTreeNodes(world, region, region)
			collectors := remoteTree[:min(collectorCount, len(remoteTree))]
			addRoute(shards, append(listUpstreamNodes(tree, position), rotate(collectors, int(home))...))
		case position >= collectorCount:
			addRoute(shards, listUpstreamNodes(tree, position))
		default:
			for cellIndex := range world.Cells {
				if cell := &world.Cells[cellIndex]; cell.Region == home && cell != homeCell {
					addRoute(cell.Shards, rotate(listCellNodes(cell), position))
				}
			}
		}
	}
	return routes
}

// listTreeNodes returns the nodes of region in the order of its tree for
// source. Each tree starts at another node, which spreads the relaying.
func listTreeNodes(world *topology.World, region, source topology.RegionID) []topology.NodeID {
	var nodes []topology.NodeID
	for _, node := range world.ListRegionNodes(region) {
		nodes = append(nodes, node.ID)
	}
	return rotate(nodes, int(source)*max(1, len(nodes)/len(world.Regions)))
}

// listUpstreamNodes returns the ancestors of the node at position, nearest
// first, then the tree's other first nodes. All precede position, so no choice
// of sources forms a cycle.
func listUpstreamNodes(tree []topology.NodeID, position int) []topology.NodeID {
	var nodes []topology.NodeID
	for ancestor := position; ancestor > 0; {
		ancestor = (ancestor - 1) / fanOut
		nodes = append(nodes, tree[ancestor])
	}
	for _, node := range tree[:min(position, collectorCount)] {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func listCellNodes(cell *topology.Cell) []topology.NodeID {
	nodes := make([]topology.NodeID, len(cell.Nodes))
	for index, node := range cell.Nodes {
		nodes[index] = node.ID
	}
	return nodes
}

func rotate(nodes []topology.NodeID, count int) []topology.NodeID {
	if len(nodes) == 0 {
		return nil
	}
	return slices.Concat(nodes[count%len(nodes):], nodes[:count%len(nodes)])
}
