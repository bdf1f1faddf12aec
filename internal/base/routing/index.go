package routing

// CountIndexNodes returns how many of a region's nodes hold the search index.
// They are its first nodes in the order of the topology, so that adding a cell
// takes the index from no node.
//
// Each index node applies every change of the world, and they share the
// region's searches. Three times the ceiling of the square root of nodeCount
// balances the two costs: see journal/search-index.md.
func CountIndexNodes(nodeCount int) int {
	root := 0
	for root*root < nodeCount {
		root++
	}
	return min(nodeCount, 3*root)
}
