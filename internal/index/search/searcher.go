package search

import (
	"math"
	"unsafe"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// maxPrefetchedSlotSizeBytes covers a listing without attributes.
const maxPrefetchedSlotSizeBytes = 192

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
	// shardWords is the set of the selected shards.
	shardWords []uint64
	// hasExcludedShard is false if that has every shard of the world.
	hasExcludedShard bool
	page             []pageEntry
	plans            []plan
	visitedCount     int

	// nextStep is nil once the page is complete. The fields below pass a step's work on to the next.
	nextStep      step
	prefetches    *prefetch.Queue
	current       *plan
	assetIDs      []catalog.AssetID
	assetIDBuffer [assetGroupSize]catalog.AssetID
	sets          []*bookSet
	roots         []nodeID
	visited       queuedNode
	children      []nodeID
	// results have whole slots as their documents until finishPage.
	results []Result
}

// beginSearch needs the Index's lock, like every later step.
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
	s.choosePlans()
	s.nextStep = (*searcher).advanceCheapestPlan
}

func (s *searcher) selectShards() {
	numbering := &s.index.numbering
	s.shardWords = append(s.shardWords[:0], make([]uint64, numbering.wordCount)...)
	s.hasExcludedShard = len(s.ExcludedShards) > 0
	for region := range topology.RegionID(len(s.index.layout)) {
		if s.ExcludedRegions.Contains(region) {
			s.hasExcludedShard = true
			continue
		}
		for wordIndex, word := range numbering.regionWords[region] {
			s.shardWords[wordIndex] |= word
		}
	}
	for _, shard := range s.ExcludedShards {
		wordIndex, bit := locateShard(numbering.getNumber(shard))
		s.shardWords[wordIndex] &^= bit
	}
}

func (s *searcher) isShardSelected(listingID uint64) bool {
	wordIndex, bit := locateShard(s.index.numbering.getOwnerNumber(listingID))
	return s.shardWords[wordIndex]&bit != 0
}

// orientKey is its own inverse.
func (s *searcher) orientKey(key Key) Key {
	return Key{key.Value ^ s.orientation, key.ListingID ^ uint64(s.orientation)}
}

// getBestKey returns the oriented key that no entry of candidate precedes.
func (s *searcher) getBestKey(candidate *node) Key {
	bounds := candidate.keys
	if candidate.tree.getOrder() != s.by {
		bounds = keyRange{Key{candidate.minClosing, 0}, Key{candidate.maxClosing, math.MaxUint64}}
	}
	if s.IsDescending {
		return s.orientKey(bounds.upper)
	}
	return bounds.lower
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
func (s *searcher) canHaveMatch(id nodeID, candidate *node) bool {
	s.visitedCount++
	if closing := &s.ranges[orderClosing]; !candidate.keys.overlaps(&s.ranges[candidate.tree.getOrder()]) ||
		candidate.maxClosing < closing.lower.Value || candidate.minClosing > closing.upper.Value {
		return false
	}
	for wordIndex, word := range s.shardWords {
		if word != 0 && *s.index.trees.getShardWord(id, candidate, uint(wordIndex))&word != 0 {
			return true
		}
	}
	return false
}

// scanLeaf offers the matches of source. assets is nil if all are of selected item types.
func (s *searcher) scanLeaf(source *leaf, assets *catalog.Selection) {
	s.visitedCount += int(source.count)
	entries := s.index.trees.blocks.getEntries(source.entries)
	for index := range source.iterateIndexes {
		current := &entries[index]
		if price := current.values[orderPrice]; price < s.MinPrice || price > s.MaxPrice ||
			assets != nil && !assets.Contains(current.asset) ||
			s.hasExcludedShard && !s.isShardSelected(current.listingID) {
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

// prefetchResults locates the listings of a complete page.
func (s *searcher) prefetchResults() {
	s.results = s.results[:0]
	for _, found := range s.page[:min(len(s.page), s.Limit)] {
		listingID := s.orientKey(found.key).ListingID
		s.results = append(s.results, Result{listingID, s.index.getShard(s.index.numbering.shardMap.GetObjectShard(listingID)).arena.getSlot(found.stored)})
	}
	for _, result := range s.results {
		prefetch.AddPrefix(s.prefetches, unsafe.SliceData(result.Document), min(uintptr(len(result.Document)), maxPrefetchedSlotSizeBytes))
	}
}

func (s *searcher) finishPage() Page {
	for index := range s.results {
		s.results[index].Document = getDocument(readSlot(s.results[index].Document))
	}
	page := Page{Results: s.results, visitedCount: s.visitedCount}
	if s.TextCatalog != nil {
		page.UnknownAssetRegions = s.index.findUnknownAssetRegions(s.TextCatalog)
	}
	if len(s.page) > s.Limit {
		s.page[s.Limit].key = s.orientKey(s.page[s.Limit].key)
		page.Next = &s.page[s.Limit].key
	}
	return page
}
