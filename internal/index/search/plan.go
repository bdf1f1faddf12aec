package search

import (
	"unsafe"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// Costs are in units of one entry of a leaf.
const (
	// nodeCost is that of the cache misses of a node's entries or children.
	nodeCost = 24
	// assetCost is that of finding the books of an item type.
	assetCost = 16
	// assetGroupSize is the number of item types whose cache misses overlap.
	assetGroupSize = 32
)

// plan is a best-first traversal of trees that have every match of a query, so
// that it completes the page alone. Which plan is cheapest depends on how the
// filters correlate with the order, which no estimate knows. So a search runs
// all that apply, always the one with the least cost so far, until one finishes.
type plan struct {
	// set has the books. If it is nil, they are those of each selected item type.
	set *bookSet
	// filter is nil unless set has other item types too.
	filter *catalog.Selection
	// by is the order of the trees. If it is not the query's, their price range is
	// traversed by the closing times in the summaries.
	by order
	// cost begins with an estimate of the least that the plan needs.
	cost int
	// assetCursor and hasAllRoots are the progress of queueing the trees.
	assetCursor int
	hasAllRoots bool
	queue       nodeQueue
}

// addPlans adds the plans that traverse set.
func (s *searcher) addPlans(set *bookSet, filter *catalog.Selection, minCost int) {
	s.addPlan(plan{set: set, filter: filter, by: s.by, cost: minCost})
	if s.by != orderPrice && s.hasPriceRange() {
		// In a wide range, each result is in another leaf.
		s.addPlan(plan{set: set, filter: filter, by: orderPrice, cost: minCost + s.Limit*nodeCost})
	}
}

func (s *searcher) addPlan(added plan) {
	if count := len(s.plans); count < cap(s.plans) {
		added.queue = s.plans[:count+1][count].queue[:0]
	}
	s.plans = append(s.plans, added)
}

func (s *searcher) choosePlans() {
	x := s.index
	if s.Assets == nil {
		s.addPlans(&x.world, nil, 0)
		return
	}
	assets := s.Assets.GetCatalog()
	superset, supersetAssetCount := &x.world, assets.CountAssets()
	if key, isComplete := s.Assets.GetCategoryKey(); key != "" && assets == x.categoryCatalog {
		if superset, supersetAssetCount = x.categories[key], assets.SelectCategory(key).Len(); isComplete {
			s.addPlans(superset, nil, 0)
			return
		}
	}
	if s.addPlans(nil, nil, s.Assets.Len()*assetCost); s.Assets.Len() > 1 {
		s.addPlans(superset, s.Assets, s.Limit*(nodeCost+supersetAssetCount/s.Assets.Len()))
	}
}

// The methods from here to finishVisit are the steps of a search. Each reads what the one before
// has prefetched, prefetches what the next will read, and returns that. Other searches run in between.
type step func(*searcher) step

// advanceCheapestPlan returns nil once the page is complete.
func (s *searcher) advanceCheapestPlan() step {
	s.current = &s.plans[0]
	for index := range s.plans {
		if s.plans[index].cost < s.current.cost {
			s.current = &s.plans[index]
		}
	}
	switch current := s.current; {
	case !current.hasAllRoots && current.set != nil:
		s.sets, current.hasAllRoots = append(s.sets[:0], current.set), true
		return s.prefetchRoots()
	case !current.hasAllRoots:
		s.assetIDs, current.assetCursor = s.Assets.AppendIDs(s.assetIDBuffer[:0], current.assetCursor)
		current.hasAllRoots = len(s.assetIDs) < assetGroupSize
		for _, id := range s.assetIDs {
			s.index.assets.Prefetch(s.prefetches, uint64(id))
		}
		return (*searcher).prefetchBookSets
	case len(current.queue) > 0 && s.canImprovePage(current.queue[0].bestKey):
		return s.beginVisit()
	default:
		return nil
	}
}

func (s *searcher) prefetchBookSets() step {
	s.sets = s.sets[:0]
	for _, id := range s.assetIDs {
		if found, exists := s.index.assets.Get(uint64(id)); exists {
			s.sets = append(s.sets, &found.bookSet)
			prefetch.AddLine(s.prefetches, found)
		}
	}
	return (*searcher).prefetchBooks
}

func (s *searcher) prefetchBooks() step {
	for _, set := range s.sets {
		if len(set.books) > 0 {
			prefetch.AddLine(s.prefetches, &set.books[0])
		}
	}
	return (*searcher).prefetchRoots
}

func (s *searcher) prefetchRoots() step {
	s.roots = s.roots[:0]
	for _, set := range s.sets {
		for index := range set.books {
			if candidate := &set.books[index]; s.isBookSelected(candidate.bookKey) && candidate.roots[s.current.by] != 0 {
				s.roots = append(s.roots, candidate.roots[s.current.by])
			}
		}
	}
	s.prefetchNodes(s.roots)
	return (*searcher).queueRoots
}

func (s *searcher) queueRoots() step {
	for _, id := range s.roots {
		s.queueIfMatching(s.current, id, nil)
	}
	return s.advanceCheapestPlan()
}

func (s *searcher) beginVisit() step {
	s.visited, s.children = s.current.queue.removeFirst(), nil
	s.prefetchNodes(s.selectFirstSiblings(s.visited.laterSiblings, 1))
	if !s.visited.id.isInner() {
		queueEntries(s.prefetches, s.index.trees.getOccupiedEntries(s.index.trees.getLeaf(s.visited.id)))
		return (*searcher).finishVisit
	}
	parent, bounds := s.index.trees.getInner(s.visited.id), &s.ranges[s.current.by]
	if bounds.contains(parent.keys.lower) && bounds.contains(parent.keys.upper) {
		return s.prefetchChildren()
	}
	prefetch.AddValue(s.prefetches, parent)
	return (*searcher).prefetchChildren
}

func (s *searcher) prefetchChildren() step {
	parent, bounds := s.index.trees.getInner(s.visited.id), &s.ranges[s.current.by]
	first, last := 0, int(parent.count)-1
	if parent.keys.lower.IsLess(bounds.lower) {
		first = parent.findChild(bounds.lower)
	}
	if bounds.upper.IsLess(parent.keys.upper) {
		last = parent.findChild(bounds.upper)
	}
	if s.children = parent.children[first:max(first, last+1)]; s.current.by == s.by {
		s.prefetchNodes(s.selectFirstSiblings(s.children, 2))
	} else {
		s.prefetchNodes(s.children)
	}
	return (*searcher).finishVisit
}

func (s *searcher) finishVisit() step {
	current, previousVisitedCount := s.current, s.visitedCount
	switch {
	case !s.visited.id.isInner():
		s.scanLeaf(s.index.trees.getLeaf(s.visited.id), current.filter)
	case current.by == s.by:
		s.queueFirstMatch(current, s.children)
	default:
		for _, id := range s.children {
			s.queueIfMatching(current, id, nil)
		}
	}
	s.queueFirstMatch(current, s.visited.laterSiblings)
	current.cost += nodeCost + s.visitedCount - previousVisitedCount
	return s.advanceCheapestPlan()
}

// selectFirstSiblings returns the first count of siblings in the query's direction, or all.
func (s *searcher) selectFirstSiblings(siblings []nodeID, count int) []nodeID {
	if s.IsDescending {
		return siblings[max(0, len(siblings)-count):]
	}
	return siblings[:min(count, len(siblings))]
}

// prefetchNodes prefetches the summary of each node, and what locates its children or entries.
func (s *searcher) prefetchNodes(ids []nodeID) {
	for _, id := range ids {
		if id.isInner() {
			prefetch.AddPrefix(s.prefetches, s.index.trees.getInner(id), unsafe.Offsetof(innerNode{}.upperBounds))
		} else {
			prefetch.AddValue(s.prefetches, s.index.trees.getLeaf(id))
		}
	}
}

// queueFirstMatch queues the first of siblings, in the query's direction, that can
// have a match. The later ones wait until it is visited, because they are worse.
func (s *searcher) queueFirstMatch(current *plan, siblings []nodeID) {
	for len(siblings) > 0 {
		first, later := siblings[0], siblings[1:]
		if last := len(siblings) - 1; s.IsDescending {
			first, later = siblings[last], siblings[:last]
		}
		if s.queueIfMatching(current, first, later) {
			return
		}
		siblings = later
	}
}

func (s *searcher) queueIfMatching(current *plan, id nodeID, laterSiblings []nodeID) (isQueued bool) {
	candidate := s.index.trees.getNode(id)
	if isQueued = s.canHaveMatch(id, candidate); isQueued {
		current.queue.add(queuedNode{s.getBestKey(candidate), id, laterSiblings})
	}
	return isQueued
}

type queuedNode struct {
	bestKey       Key
	id            nodeID
	laterSiblings []nodeID
}

// nodeQueue is a binary heap by bestKey. container/heap would allocate for each element.
type nodeQueue []queuedNode

func (q *nodeQueue) add(added queuedNode) {
	*q = append(*q, added)
	nodes, index := *q, len(*q)-1
	for ; index > 0 && added.bestKey.IsLess(nodes[(index-1)/2].bestKey); index = (index - 1) / 2 {
		nodes[index] = nodes[(index-1)/2]
	}
	nodes[index] = added
}

func (q *nodeQueue) removeFirst() queuedNode {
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
