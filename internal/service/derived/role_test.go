package derived_test

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

func TestNodeWhosePeersAreDownRelaysToAnotherIndexNode(t *testing.T) {
	w := startRegionWorld(t, cluster.Region{Name: homeRegion, CellCount: 3, ShardCount: 3})
	listingID := w.createListing(homeRegion+":1", "copper_ore", 1)
	w.requireListings("copper_ore", listingID)
	// The first node without an index relays to the second, third and fourth index node.
	indexNodes := routing.ListIndexNodes(w.cluster.GetWorld(), 0)
	for _, node := range indexNodes[1:4] {
		w.requireNoError(w.cluster.Kill(node))
	}
	w.nodes = slices.DeleteFunc(w.nodes, func(node topology.Node) bool { return slices.Contains(indexNodes[1:4], node.ID) })
	w.requireListings("copper_ore", listingID)
}
