package search

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// Costs are in units of one entry of a leaf.
const (
	// nodeCost is that of the cache misses of a node's entries or children.
	nodeCost = 48
	// scopeCost is that of finding the books of a scope.
	scopeCost = 32
	// tagsPerCost is the number of asset tags that cost as much as an entry.
	tagsPerCost = 8
	// filteredRangeCostFactor holds back a plan that seldom wins: a leaf's earliest closing time says little about the few entries that pass a filter.
	filteredRangeCostFactor = 4
	// scopeGroupSize is the number of scopes whose cache misses overlap, and maxVisitedCount that of nodes.
	scopeGroupSize, maxVisitedCount = 32, 8
)

// plan is a best-first traversal of trees that have every match of a query, so
// that it completes the page alone. Which plan is cheapest depends on how the
// filters correlate with the order, which no estimate knows. So a search runs
// all that apply, always the one with the least cost so far, until one finishes.
type plan struct {
	// The plan has yet to queue the trees of scopes, and of the item types of scopeAssets from assetCursor on. Both may be nil.
	scopes      []scope
	scopeAssets *catalog.Selection
	assetCursor int
	// filter is nil unless the scopes have other item types too.
	filter *catalog.Selection
	// by is the order of the trees, in the books that have one in it. If it is not the query's, their price range is
	// traversed by the closing times in the summaries.
	by order
	// cost begins with an estimate of the least that the plan needs.
	cost int
	// rootCount and entryCount are those of the trees that the plan has queued. Its cost counts extraWeight more times.
	rootCount, entryCount, extraWeight int
	hasAllRoots                        bool
	// isPropertyPlan is set if the scopes are those of a property filter.
	isPropertyPlan bool
	queue          nodeQueue
}

func (p *plan) getWeightedCost() int { return p.cost * (1 + p.extraWeight) }

// addPlans adds the plans that traverse the scopes of template.
func (s *searcher) addPlans(template plan) {
	template.by, template.hasAllRoots = s.by, s.ranges[s.by].upper.IsLess(s.ranges[s.by].lower) // A page token can be behind the price range.
	s.addPlan(template)
	if s.by != orderPrice && s.hasPriceRange() {
		// In a wide range, each result is in another leaf.
		template.by, template.cost = orderPrice, template.cost+s.Limit*nodeCost
		s.addPlan(template)
	}
}

func (s *searcher) addPlan(added plan) {
	if count := len(s.plans); count < cap(s.plans) {
		added.queue = s.plans[:count+1][count].queue[:0]
	}
	s.plans = append(s.plans, added)
}

var worldScopes = []scope{worldScope}

// choosePlans begins a pass with the plans for selectedAssets.
func (s *searcher) choosePlans() {
	selected := s.selectedAssets
	if s.plans, s.hasIDFilter, s.categories = s.plans[:0], false, 0; selected == nil {
		s.addPlans(plan{scopes: worldScopes})
		return
	}
	if s.addPlans(plan{scopeAssets: selected, cost: selected.Len() * scopeCost}); selected.Len() <= 1 || s.index.isPartition {
		return
	}
	assets := selected.GetCatalog()
	if key, _ := selected.GetCategoryKey(); key != "" && assets == s.index.categoryCatalog {
		s.categories = s.index.categories.byKey[key].getSet()
	}
	s.addPlans(plan{scopes: worldScopes, filter: selected, cost: s.Limit * (nodeCost + assets.CountAssets()/selected.Len()*2/3)})
}

// takeScopes moves the next group of the scopes of source to the searcher.
func (s *searcher) takeScopes(source *plan) {
	count := copy(s.scopeBuffer[:], source.scopes)
	if s.scopes, source.scopes = s.scopeBuffer[:count], source.scopes[count:]; source.scopeAssets != nil {
		var ids []catalog.AssetID
		ids, source.assetCursor = source.scopeAssets.AppendIDs(s.assetIDBuffer[count:count], source.assetCursor)
		for _, id := range ids {
			s.scopes = append(s.scopes, getAssetScope(id))
		}
	}
	source.hasAllRoots = len(s.scopes) < scopeGroupSize
}

// The methods from here to finishVisits are the steps of a search. Each reads what the one before
// has prefetched, prefetches what the next will read, and returns that. Other searches run in between.
type step func(*searcher) step

// advanceCheapestPlan returns nil once the page is complete.
func (s *searcher) advanceCheapestPlan() step {
	current := &s.plans[0]
	for index := range s.plans {
		if s.plans[index].getWeightedCost() < current.getWeightedCost() {
			current = &s.plans[index]
		}
	}
	if s.current = current; current.hasAllRoots {
		return s.beginVisits()
	}
	s.takeScopes(current)
	for _, extent := range s.scopes {
		s.index.books.Prefetch(s.prefetches, uint64(extent))
	}
	return (*searcher).prefetchBooks
}

func (s *searcher) prefetchBooks() step {
	for index, extent := range s.scopes {
		s.scopeBooks[index] = s.index.listBooks(extent)
		prefetch.AddSlice(s.prefetches, s.scopeBooks[index])
	}
	return (*searcher).queueRoots
}

func (s *searcher) queueRoots() step {
	for scopeIndex, extent := range s.scopes {
		for index, books := 0, s.scopeBooks[scopeIndex]; index < len(books); index++ {
			by := s.current.by
			if !books[index].hasClosingTree {
				by = orderPrice
			}
			if root := &books[index].roots[by]; s.isBookSelected(books[index].bookKey) && s.canNodeMatch(root) {
				added := s.allocateNode()
				added.bestID = s.getBestID(root)
				added.bestKey, added.target, added.parent, added.laterCount = s.getBestKey(root, added.bestID), root, nil, 0
				added.extent, added.bookIndex, added.by = extent, index, by
				s.current.queue.add(added)
				s.current.rootCount++
				s.current.entryCount += int(books[index].entryCount)
			}
		}
	}
	if s.isSecondPass {
		s.weighPlans()
	}
	return s.advanceCheapestPlan()
}

// beginVisits takes the best nodes of the current plan. No two are siblings in the query's order, so a search seldom needs only the first.
func (s *searcher) beginVisits() step {
	queue, hasInnerNode := &s.current.queue, false
	for s.visited = s.visitedBuffer[:0]; len(s.visited) < maxVisitedCount && len(*queue) > 0 && s.canImprovePage((*queue)[0].bestKey); {
		if len(s.visited) > 0 && s.isTiedInLaterRegion((*queue)[0].node, s.visited[0]) {
			break
		}
		visited := queue.removeFirst()
		s.visited = append(s.visited, visited)
		if inner := visited.target.inner; inner != nil {
			prefetch.AddValue(s.prefetches, inner)
			hasInnerNode = true
		} else {
			s.prefetchLeaf(visited)
		}
		if visited.parent != nil && visited.by == s.by {
			s.prefetchChildren(visited.parent, visited.childIndex+s.stride, 1)
		}
	}
	switch {
	case len(s.visited) == 0:
		return s.beginSecondPass()
	case hasInnerNode || s.current.filter != nil:
		return (*searcher).prefetchBoundsAndMatches
	default:
		return (*searcher).prefetchLiveBits
	}
}

// isTiedInLaterRegion reports whether later can improve the page only if the region of first has too few listings with their common value.
func (s *searcher) isTiedInLaterRegion(later, first *queuedNode) bool {
	return later.extent == worldScope && later.bestKey.Value == first.bestKey.Value && later.target.regions != first.target.regions
}

func (s *searcher) prefetchBoundsAndMatches() step {
	hasSeek := false
	for _, visited := range s.visited {
		if visited.target.inner == nil && s.current.filter != nil {
			s.matchTags(visited)
		} else if visited.target.inner != nil && !s.isRangeCovering(visited) {
			prefetch.AddSlice(s.prefetches, visited.target.inner.lowerBounds)
			hasSeek = true
		}
	}
	if hasSeek {
		return (*searcher).selectChildren
	}
	return s.selectChildren()
}

// isRangeCovering reports whether every key of a node is in the query's range for its tree.
func (s *searcher) isRangeCovering(source *queuedNode) bool {
	values, keys := &source.target.box[source.by], &s.ranges[source.by]
	return keys.contains(Key{values.lower, 0}) && keys.contains(Key{values.upper, math.MaxUint64})
}

// selectChildren finds the children of the visited inner nodes that are in the query's range.
func (s *searcher) selectChildren() step {
	for index, visited := range s.visited {
		inner := visited.target.inner
		if inner == nil {
			continue
		}
		first, last := 0, len(inner.children)-1
		if keys := &s.ranges[visited.by]; !s.isRangeCovering(visited) {
			first, last = inner.findChild(keys.lower), inner.findChild(keys.upper)
		}
		count := max(0, last-first+1)
		if s.IsDescending {
			first = last
		}
		s.selectedChildren[index] = childRun{first, count}
		if visited.by == s.by {
			count = min(count, 2)
		}
		s.prefetchChildren(inner, first, count)
	}
	return (*searcher).prefetchLiveBits
}

// childRun is some consecutive children, in the query's direction.
type childRun struct{ firstIndex, count int }

// prefetchChildren takes up to count children from firstIndex on, in the query's direction.
func (s *searcher) prefetchChildren(parent *innerNode, firstIndex, count int) {
	for index := firstIndex; count > 0 && index >= 0 && index < len(parent.children); index, count = index+s.stride, count-1 {
		prefetch.AddSlice(s.prefetches, parent.children[index:][:1])
		prefetch.AddElement(s.prefetches, parent.lowerBounds, index)
	}
}

func (s *searcher) finishVisits() step {
	previousCount := s.visitedCount
	for index, visited := range s.visited {
		if inner := visited.target.inner; inner != nil {
			s.queueChildren(visited, inner, s.selectedChildren[index])
		} else if s.canImprovePage(visited.bestKey) {
			s.scanLeaf(visited)
		}
		if visited.laterCount > 0 {
			s.queueChildren(visited, visited.parent, childRun{visited.childIndex + s.stride, visited.laterCount})
		}
	}
	rowCount := s.visitedCount - previousCount
	if s.current.filter != nil {
		rowCount /= tagsPerCost
	}
	cost := len(s.visited)*nodeCost + rowCount
	if s.current.filter != nil && s.current.by != s.by {
		cost *= filteredRangeCostFactor
	}
	s.current.cost += cost
	return s.advanceCheapestPlan()
}

// queueChildren queues the children of run that can have a match. In a tree of the query's order it
// queues only the first: the later ones wait until that is visited, because they are worse.
func (s *searcher) queueChildren(origin *queuedNode, parent *innerNode, run childRun) {
	for index := run.firstIndex; run.count > 0; index, run.count = index+s.stride, run.count-1 {
		if !s.canChildMatch(parent, index) {
			if origin.by == s.by && !s.canImprovePage(s.getChildBound(parent, index)) {
				return
			}
			continue
		}
		added, target := s.allocateNode(), &parent.children[index].node
		added.bestKey, added.target, added.parent, added.childIndex, added.laterCount = s.getBestKey(target, origin.bestID), target, parent, index, 0
		if added.extent, added.bookIndex, added.by, added.bestID = origin.extent, origin.bookIndex, origin.by, origin.bestID; origin.by != s.by {
			s.current.queue.add(added)
			continue
		}
		// Many listings can have one value, and then only the bound has the ID.
		if bound := s.getChildBound(parent, index); added.bestKey.IsLess(bound) {
			added.bestKey = bound
		}
		added.laterCount = run.count - 1
		s.current.queue.add(added)
		return
	}
}

// getChildBound returns an oriented key that precedes the keys of a child, and of the later ones, in a tree of the query's order.
func (s *searcher) getChildBound(parent *innerNode, index int) Key {
	if index -= int(s.orientation); 0 < index && index < len(parent.lowerBounds) {
		return s.orientKey(parent.lowerBounds[index])
	}
	return minKey
}
