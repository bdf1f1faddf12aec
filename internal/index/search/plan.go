package search

import (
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
	superset, supersetAssetCount := &x.world, len(assets.ListAssets())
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

// runPlans fills the page. The caller holds the Index's lock.
func (s *searcher) runPlans() {
	for s.choosePlans(); ; {
		cheapest := &s.plans[0]
		for index := range s.plans {
			if s.plans[index].cost < cheapest.cost {
				cheapest = &s.plans[index]
			}
		}
		previousVisitedCount := s.visitedCount
		switch {
		case !cheapest.hasAllRoots:
			s.queueRoots(cheapest)
		case len(cheapest.queue) > 0 && s.canImprovePage(cheapest.queue[0].bestKey):
			s.visitNode(cheapest, cheapest.queue.removeFirst())
			cheapest.cost += nodeCost + s.visitedCount - previousVisitedCount
		default:
			return
		}
	}
}

// queueRoots queues the trees of a set, or of the next group of item types.
func (s *searcher) queueRoots(current *plan) {
	if current.set != nil {
		s.queueBooks(current, current.set)
		current.hasAllRoots = true
		return
	}
	var ids []catalog.AssetID
	ids, current.assetCursor = s.Assets.AppendIDs(s.assetIDs[:0], current.assetCursor)
	current.hasAllRoots = len(ids) < assetGroupSize
	for _, id := range ids {
		s.index.assets.Prefetch(&s.prefetches, uint64(id))
	}
	s.prefetches.Flush()
	sets := make([]*bookSet, 0, assetGroupSize)
	for _, id := range ids {
		if found, exists := s.index.assets.Get(uint64(id)); exists {
			sets = append(sets, &found.bookSet)
			prefetch.AddLine(&s.prefetches, found)
		}
	}
	s.prefetches.Flush()
	for _, set := range sets {
		if len(set.books) > 0 {
			prefetch.AddLine(&s.prefetches, &set.books[0])
		}
	}
	s.prefetches.Flush()
	s.queueBooks(current, sets...)
}

func (s *searcher) queueBooks(current *plan, sets ...*bookSet) {
	s.roots = s.roots[:0]
	for _, set := range sets {
		for index := range set.books {
			if candidate := &set.books[index]; s.isBookSelected(candidate.bookKey) && candidate.roots[current.by] != 0 {
				s.roots = append(s.roots, candidate.roots[current.by])
			}
		}
	}
	s.queueAllMatches(current, s.roots)
}

// queueAllMatches queues those of candidates that can have a match.
func (s *searcher) queueAllMatches(current *plan, candidates []nodeID) {
	for _, id := range candidates {
		if id.isInner() {
			prefetch.AddLine(&s.prefetches, s.index.trees.getInner(id))
		} else {
			prefetch.AddLine(&s.prefetches, s.index.trees.getLeaf(id))
		}
	}
	s.prefetches.Flush()
	for _, id := range candidates {
		s.queueIfMatching(current, id, nil)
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

func (s *searcher) visitNode(current *plan, visited queuedNode) {
	if visited.id.isInner() {
		parent, bounds := s.index.trees.getInner(visited.id), &s.ranges[current.by]
		first, last := 0, int(parent.count)-1
		if parent.keys.lower.IsLess(bounds.lower) {
			first = parent.findChild(bounds.lower)
		}
		if bounds.upper.IsLess(parent.keys.upper) {
			last = parent.findChild(bounds.upper)
		}
		if children := parent.children[first:max(first, last+1)]; current.by == s.by {
			s.queueFirstMatch(current, children)
		} else {
			s.queueAllMatches(current, children)
		}
	} else {
		s.scanLeaf(s.index.trees.getLeaf(visited.id), current.filter)
	}
	s.queueFirstMatch(current, visited.laterSiblings)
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
