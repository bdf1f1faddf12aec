package search

// queuedNode is a node that a plan has yet to visit.
type queuedNode struct {
	bestKey Key
	target  *node
	// parent is nil for a root. laterCount of the siblings after childIndex, in the query's direction, are queued after the visit.
	parent                 *innerNode
	childIndex, laterCount int
	// These name the tree.
	extent    scope
	bookIndex int
	by        order
}

// allocateNode returns an element for a queue, with the values of an earlier search.
func (s *searcher) allocateNode() *queuedNode {
	const minCapacity = 64
	if len(s.nodes) == cap(s.nodes) {
		s.nodes = make([]queuedNode, 0, max(minCapacity, 2*cap(s.nodes)))
	}
	s.nodes = s.nodes[:len(s.nodes)+1]
	return &s.nodes[len(s.nodes)-1]
}

// nodeQueue is a binary heap by bestKey. container/heap would call two methods for each comparison.
type nodeQueue []*queuedNode

func (q *nodeQueue) add(added *queuedNode) {
	*q = append(*q, added)
	nodes, index := *q, len(*q)-1
	for ; index > 0 && added.bestKey.IsLess(nodes[(index-1)/2].bestKey); index = (index - 1) / 2 {
		nodes[index] = nodes[(index-1)/2]
	}
	nodes[index] = added
}

func (q *nodeQueue) removeFirst() *queuedNode {
	nodes, last := *q, len(*q)-1
	first, index := nodes[0], 0
	for child := 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last {
			child += nodes[child+1].bestKey.countIfLess(nodes[child].bestKey)
		}
		if !nodes[child].bestKey.IsLess(nodes[last].bestKey) {
			break
		}
		nodes[index] = nodes[child]
	}
	nodes[index], *q = nodes[last], nodes[:last]
	return first
}
