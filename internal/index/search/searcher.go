package search

import (
	"math"
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// searcher finds the best Limit+1 entries of one query at a time. It orients the
// keys of its page and its plans so that less is better in both directions.
type searcher struct {
	Query
	index *Index
	by    order
	// orientation has all bits set in a descending search, and none otherwise. stride is then -1, and otherwise 1.
	orientation int64
	stride      int
	// ranges bound the keys of a match. That of the query's order narrows as the page improves.
	ranges [orderCount]keyRange
	// regions have a selected shard.
	regions topology.RegionSet
	// selectedAssets replaces Assets in the current pass.
	selectedAssets *catalog.Selection
	isSecondPass   bool
	// categories is zero unless it has the category of every match.
	categories categorySet
	// excludedShards has ExcludedShards. If there are any, shards has the others.
	excludedShards             bitSet
	page, sparePage            []pageEntry
	plans                      []plan
	visitedCount, checkedCount int
	// nodes has the elements of all plans' queues. They never move, because a full array is left to those that refer to it.
	nodes []queuedNode
	// slowLeaves have many dead entries.
	slowLeaves []leafAddress

	// nextStep is nil once the page is complete. The fields below pass a step's work on to the next.
	nextStep       step
	prefetches     *prefetch.Queue
	current        *plan
	scopes         []scope
	visited        []*queuedNode
	hasIDFilter    bool
	scanned        *node
	itemProperties []Property
	// digestFilters has an element for each of Filters.
	digestFilters []digestFilter
	deadCount     int
	// results have whole slots as their documents until finishPage.
	results          []Result
	selectedChildren [maxVisitedCount]childRun
	visitedBuffer    [maxVisitedCount]*queuedNode
	scopeBuffer      [scopeGroupSize]scope
	scopeBooks       [scopeGroupSize][]book
	assetIDBuffer    [scopeGroupSize]catalog.AssetID
	shards           shardSet
	// idFilter is that of selectedAssets if hasIDFilter. If isIDFilterExact, it decides about every ID that fits in an assetTag.
	isIDFilterExact bool
	idFilter        catalog.IDFilter
	candidateBuffer [maxRunLength]pageEntry
}

// beginSearch needs the Index's lock, like every later step.
func (s *searcher) beginSearch(index *Index, query *Query) {
	s.Query, s.index, s.by, s.orientation, s.stride = *query, index, orderPrice, 0, 1
	s.page, s.slowLeaves, s.visitedCount, s.checkedCount = s.page[:0], s.slowLeaves[:0], 0, 0
	if query.IsSortedByClosing {
		s.by = orderClosing
	}
	if query.IsDescending {
		s.orientation, s.stride = -1, -1
	}
	s.ranges = [orderCount]keyRange{orderPrice: {Key{query.MinPrice, 0}, Key{query.MaxPrice, math.MaxUint64}}, orderClosing: {minKey, maxKey}}
	switch start, bounds := query.Start, &s.ranges[s.by]; {
	case start == nil:
	case query.IsDescending && start.IsLess(bounds.upper):
		bounds.upper = *start
	case !query.IsDescending && bounds.lower.IsLess(*start):
		bounds.lower = *start
	}
	s.nodes = s.nodes[:0]
	s.selectShards()
	s.beginFirstPass()
	s.nextStep = (*searcher).advanceCheapestPlan
}

func (s *searcher) selectShards() {
	if s.regions, s.excludedShards = ^s.ExcludedRegions, s.excludedShards[:0]; len(s.ExcludedShards) == 0 {
		return
	}
	for _, shard := range s.ExcludedShards {
		s.excludedShards.add(uint(shard))
	}
	s.regions, s.shards = 0, shardSet{}
	for _, shard := range s.index.shardIDs {
		if !s.ExcludedRegions.Contains(shard.Region()) && !s.excludedShards.contains(uint(shard)) {
			s.regions = s.regions.With(shard.Region())
			s.shards.add(shard)
		}
	}
}

// orientKey is its own inverse.
func (s *searcher) orientKey(key Key) Key {
	return Key{key.Value ^ s.orientation, key.ListingID ^ uint64(s.orientation)}
}

// getBestValue returns an oriented value that no entry of candidate precedes.
func (s *searcher) getBestValue(candidate *node) int64 {
	if s.IsDescending {
		return ^candidate.box[s.by].upper
	}
	return candidate.box[s.by].lower
}

// getBestID returns an oriented ID that no match in the tree of root precedes. root has a selected region. Thousands of listings
// can have one price, and an ID begins with its region. So a page from the first region's books leaves the others' unread.
func (s *searcher) getBestID(root *node) uint64 {
	regions := uint16(root.regions & s.regions)
	if s.IsDescending {
		return ^(getFirstListingID(bits.Len16(regions)) - 1)
	}
	return getFirstListingID(bits.TrailingZeros16(regions))
}

// getBestKey returns an oriented key that no match in candidate precedes, nor one in its later siblings in a tree of the
// query's order. So bestID must be that of the whole tree: a sibling can continue a value in a region that candidate lacks.
func (s *searcher) getBestKey(candidate *node, bestID uint64) Key {
	start := s.ranges[s.by].lower.Value
	if s.IsDescending {
		start = ^s.ranges[s.by].upper.Value
	}
	return Key{max(s.getBestValue(candidate), start), bestID}
}

func getFirstListingID(region int) uint64 {
	return topology.NewObjectID(topology.NewShardID(topology.RegionID(region), 0), 0)
}

func (s *searcher) isBookSelected(key bookKey) bool {
	if key.isAuction && s.ExcludesAuctions || !key.isAuction && s.ExcludesFixedPrice || len(s.Filters) > 0 && key.hasProperties != s.isSecondPass {
		return false
	}
	return s.Currency == 0 || s.Currency == key.currency
}

// canNodeMatch reads only the node's part of its summary. An empty tree has no region.
func (s *searcher) canNodeMatch(candidate *node) bool {
	s.visitedCount++
	return candidate.regions&s.regions != 0 && candidate.box[orderPrice].overlaps(&s.ranges[orderPrice]) && candidate.box[orderClosing].overlaps(&s.ranges[orderClosing])
}

func (s *searcher) canChildMatch(parent *innerNode, index int) bool {
	candidate := &parent.children[index]
	return s.canNodeMatch(&candidate.node) && (s.categories == 0 || candidate.categories&s.categories != 0) &&
		(len(s.ExcludedShards) == 0 || parent.shards[index].intersects(&s.shards))
}
