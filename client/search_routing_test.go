package client

import (
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
)

func TestHotPartitionOverflowsToIndexNodes(t *testing.T) {
	t.Parallel()
	const partitionCount, indexNodeCount, searchCount = 9, 3, 20_000
	var routes []*sunreachv1.NodeRoute
	var nodes []*node
	for index := range partitionCount + indexNodeCount {
		routes, nodes = append(routes, &sunreachv1.NodeRoute{IsIndexNode: true}), append(nodes, &node{})
		if index < partitionCount {
			routes[index] = &sunreachv1.NodeRoute{IndexPartition: uint32(index + 1)}
		}
	}
	// One search in hotInterval is for the hot item type.
	for hotInterval, isOverflowing := range map[int]bool{2: true, searchCount: false} {
		partitions, counts := newPartitionRoutes(routes, nodes), map[*node]int{}
		for index := range searchCount {
			name := fmt.Sprint("item_", index*min(1, index%hotInterval))
			selected := partitions.selectNode(&sunreachv1.SearchListingsRequest{Assets: []string{name}})
			if counts[selected]++; selected != nil && selected != nodes[routing.GetAssetPartition(name, partitionCount)] {
				t.Fatalf("the search for %s went to another partition", name)
			}
		}
		if hotCount := counts[nodes[routing.GetAssetPartition("item_0", partitionCount)]]; (counts[nil] > 0) != isOverflowing || hotCount > searchCount/5 {
			t.Errorf("with hot_interval=%d the hot partition got %d searches and the index nodes %d", hotInterval, hotCount, counts[nil])
		}
	}
	for _, wide := range []*sunreachv1.SearchListingsRequest{nil, {}, {Category: "ore"}, {Assets: []string{"a"}, Name: "b"}, {Assets: []string{"a", "b", "c", "d"}}} {
		if newPartitionRoutes(routes, nodes).selectNode(wide) != nil {
			t.Errorf("search {%v} went to a partition", wide)
		}
	}
}
