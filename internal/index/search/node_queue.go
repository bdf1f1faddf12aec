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
	// bestID is the result of getBestID for the tree.
	bestID uint64
	// tagMatches is the result of matchTags.
	tagMatches [leafCapacity / maxRunLength]uint64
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
type nodeQueue []queueElement

// queueElement has a copy of the key, so that a comparison follows no pointer.
type queueElement struct {
	bestKey Key
	node    *queuedNode
}

func (q *nodeQueue) add(added *queuedNode) {
	element := queueElement{added.bestKey, added}
	*q = append(*q, element)
	elements, index := *q, len(*q)-1
	for ; index > 0 && element.bestKey.IsLess(elements[(index-1)/2].bestKey); index = (index - 1) / 2 {
		elements[index] = elements[(index-1)/2]
	}
	elements[index] = element
}

func (q *nodeQueue) removeFirst() *queuedNode {
	elements, last := *q, len(*q)-1
	first, index := elements[0].node, 0
	for child := 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last {
			child += elements[child+1].bestKey.countIfLess(elements[child].bestKey)
		}
		if !elements[child].bestKey.IsLess(elements[last].bestKey) {
			break
		}
		elements[index] = elements[child]
	}
	elements[index], *q = elements[last], elements[:last]
	return first
}
