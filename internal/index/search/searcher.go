package search

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// pageEntry has an oriented key.
type pageEntry struct {
	key    Key
	stored location
}

// searcher finds the best Limit+1 entries of one query at a time. It orients the
// keys of its page and its plans so that less is better in both directions.
type searcher struct {
	Query
	index *Index
	by    order
	// orientation has all bits set in a descending search, and none otherwise.
	orientation int64
	// ranges bound the keys of a match. That of the query's order narrows as the page improves.
	ranges [orderCount]keyRange
	shards shardSet
	// hasExcludedShard is false if shards has every shard of the world.
	hasExcludedShard bool
	page             []pageEntry
	plans            []plan
	visitedCount     int

	// The remaining fields are buffers.
	assetIDs   [assetGroupSize]catalog.AssetID
	prefetches prefetch.Queue
	slots      [][]byte
	results    []Result
}

func (s *searcher) beginSearch(index *Index, query *Query) {
	s.Query, s.index, s.by, s.orientation = *query, index, orderPrice, 0
	s.page, s.plans, s.visitedCount = s.page[:0], s.plans[:0], 0
	if query.IsSortedByClosing {
		s.by = orderClosing
	}
	if query.IsDescending {
		s.orientation = -1
	}
	s.ranges = [orderCount]keyRange{orderPrice: {Key{query.MinPrice, 0}, Key{query.MaxPrice, math.MaxUint64}}, orderClosing: {minKey, maxKey}}
	switch start, bounds := query.Start, &s.ranges[s.by]; {
	case start == nil:
	case query.IsDescending && start.IsLess(bounds.upper):
		bounds.upper = *start
	case !query.IsDescending && bounds.lower.IsLess(*start):
		bounds.lower = *start
	}
	s.selectShards()
}

func (s *searcher) selectShards() {
	s.shards.removeAll()
	s.hasExcludedShard = len(s.ExcludedShards) > 0
	numbering := &s.index.trees.numbering
	for region := range topology.RegionID(len(s.index.layout)) {
		if s.ExcludedRegions.Contains(region) {
			s.hasExcludedShard = true
		} else {
			s.shards.addRange(numbering.firstNumbers[region], uint(s.index.layout[region].ShardCount))
		}
	}
	for _, shard := range s.ExcludedShards {
		s.shards.remove(numbering.getNumber(shard))
	}
}

// orientKey is its own inverse.
func (s *searcher) orientKey(key Key) Key {
	return Key{key.Value ^ s.orientation, key.ListingID ^ uint64(s.orientation)}
}

// getBestKey returns the oriented key that no entry of candidate precedes.
func (s *searcher) getBestKey(candidate *node) Key {
	if s.IsDescending {
		return s.orientKey(candidate.ranges[s.by].upper)
	}
	return candidate.ranges[s.by].lower
}

// canImprovePage reports whether an oriented key precedes the last of a full page.
func (s *searcher) canImprovePage(key Key) bool {
	return len(s.page) <= s.Limit || key.IsLess(s.page[s.Limit].key)
}

func (s *searcher) isBookSelected(key bookKey) bool {
	if key.isAuction && s.ExcludesAuctions || !key.isAuction && s.ExcludesFixedPrice {
		return false
	}
	return s.Currency == 0 || s.Currency == key.currency
}

// canHaveMatch reads only the summary of candidate. An empty tree has no shard.
func (s *searcher) canHaveMatch(candidate *node) bool {
	s.visitedCount++
	return candidate.ranges[orderPrice].overlaps(&s.ranges[orderPrice]) &&
		candidate.ranges[orderClosing].overlaps(&s.ranges[orderClosing]) && candidate.shards.intersects(&s.shards)
}

// scanLeaf offers the matches among entries. assets is nil if all are of selected item types.
func (s *searcher) scanLeaf(entries []entry, assets *catalog.Selection) {
	s.visitedCount += len(entries)
	for index := range entries {
		current := &entries[index]
		if price := current.values[orderPrice]; price < s.MinPrice || price > s.MaxPrice ||
			assets != nil && !assets.Contains(current.asset) ||
			s.hasExcludedShard && !s.shards.contains(s.index.trees.numbering.getOwnerNumber(current.listingID)) {
			continue
		}
		if key := current.getKey(s.by); s.ranges[s.by].contains(key) {
			s.offerEntry(pageEntry{s.orientKey(key), current.stored})
		}
	}
}

// offerEntry adds an entry that is in range to the page, unless another plan has.
func (s *searcher) offerEntry(offered pageEntry) {
	index := len(s.page)
	for index > 0 && offered.key.IsLess(s.page[index-1].key) {
		index--
	}
	if index > 0 && s.page[index-1].key == offered.key {
		return
	}
	if len(s.page) <= s.Limit {
		s.page = append(s.page, offered)
	}
	copy(s.page[index+1:], s.page[index:])
	if s.page[index] = offered; len(s.page) <= s.Limit {
		return
	}
	if last := s.orientKey(s.page[s.Limit].key); s.IsDescending {
		s.ranges[s.by].lower = last
	} else {
		s.ranges[s.by].upper = last
	}
}
