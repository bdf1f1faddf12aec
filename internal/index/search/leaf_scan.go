package search

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// spareCandidateCount is the number of dead entries that a page is expected to meet.
	spareCandidateCount = 3
	// filteredRunLength is the number of sorted entries that are filtered between two looks at the page.
	filteredRunLength = 64
	// minRequestDeadCount is the number of dead matches from which a search asks for their leaf's compaction.
	minRequestDeadCount = 12
)

// allAssets is a filter that passes every item type.
var allAssets = catalog.IDFilter{^uint64(0)}

// prefetchLeaf prefetches the entries that scanLeaf will probably read.
func (s *searcher) prefetchLeaf(visited *queuedNode) {
	source := visited.target
	entries, sortedCount := source.getEntries(), int(source.sortedCount)
	start := s.ranges[s.by].lower
	if s.IsDescending {
		start = s.ranges[s.by].upper
	}
	count := s.Limit + 1 + spareCandidateCount
	switch {
	case visited.by != s.by || count >= sortedCount || s.hasEntryFilter(source) || visited.bestKey.IsLess(s.orientKey(start)):
		prefetch.AddSlice(s.prefetches, entries)
	case s.IsDescending:
		prefetch.AddSlice(s.prefetches, entries[sortedCount-count:])
	default:
		prefetch.AddSlice(s.prefetches, entries[:count])
		prefetch.AddSlice(s.prefetches, entries[sortedCount:])
	}
	s.prefetches.Flush()
}

// hasEntryFilter reports whether entries of source may fail a filter other than the range of the query's order.
func (s *searcher) hasEntryFilter(source *node) bool {
	prices := &source.box[orderPrice]
	return s.current.filter != nil || source.regions&^s.regions != 0 || len(s.ExcludedShards) > 0 ||
		s.by != orderPrice && (prices.lower < s.MinPrice || prices.upper > s.MaxPrice)
}

// scanLeaf offers the matches of a leaf.
func (s *searcher) scanLeaf(visited *queuedNode) {
	entries, sortedCount := visited.target.getEntries(), 0
	if s.deadCount = 0; visited.by == s.by {
		sortedCount = int(visited.target.sortedCount)
		s.scanSortedEntries(entries[:sortedCount], s.hasEntryFilter(visited.target))
	}
	if sortedCount < len(entries) {
		for _, candidate := range s.selectCandidates(entries[sortedCount:]) {
			s.offerEntry(candidate)
		}
		s.narrowRange()
	}
	if s.deadCount >= minRequestDeadCount || s.deadCount > 0 && s.deadCount == len(entries) {
		s.slowLeaves = append(s.slowLeaves, leafAddress{visited.extent, visited.bookIndex, visited.by, entries[0].getKey(visited.by)})
	}
}

// scanSortedEntries reads from the start of the query's range, until the page is full of better entries.
func (s *searcher) scanSortedEntries(entries []entry, hasFilter bool) {
	keys, runLength := &s.ranges[s.by], min(s.Limit+1+spareCandidateCount, leafCapacity)
	if hasFilter {
		runLength = filteredRunLength
	}
	if last := len(entries) - 1; last >= 0 && !s.IsDescending && entries[0].getKey(s.by).IsLess(keys.lower) {
		entries = entries[countLesserEntries(entries, s.by, keys.lower):]
	} else if last >= 0 && s.IsDescending && keys.upper.IsLess(entries[last].getKey(s.by)) {
		// Dead entries can have the key of a live one, so all that equal the bound stay.
		end := countLesserEntries(entries, s.by, keys.upper)
		for entries[end].getKey(s.by) == keys.upper {
			end++
		}
		entries = entries[:end]
	}
	for len(entries) > 0 {
		count := min(runLength, len(entries))
		run, next := entries[:count], &entries[0]
		if s.IsDescending {
			run, next, entries = entries[len(entries)-count:], &entries[len(entries)-1], entries[:len(entries)-count]
		} else {
			entries = entries[count:]
		}
		if !keys.contains(next.getKey(s.by)) {
			return
		}
		candidates := s.selectCandidates(run)
		if s.IsDescending {
			slices.Reverse(candidates)
		}
		s.mergeSortedCandidates(candidates)
		s.narrowRange()
	}
}

// selectCandidates returns the live matches of at most leafCapacity entries, in their order. Its
// loops have no branch on an entry, which would be mispredicted, and would keep the cache misses from overlapping.
func (s *searcher) selectCandidates(entries []entry) []pageEntry {
	s.visitedCount += len(entries)
	indexes := s.filterEntries(entries)
	if assets := s.current.filter; assets != nil || len(s.ExcludedShards) > 0 {
		indexes = slices.DeleteFunc(indexes, func(index uint8) bool {
			current := &entries[index]
			return assets != nil && !assets.Contains(current.asset) || s.excludedShards.contains(uint(getListingShard(current.listingID)))
		})
	}
	candidates, slots, keys, by, orientation, count, deadCount := &s.candidateBuffer, s.index.arena, s.ranges[s.by], s.by, s.orientation, 0, 0
	for _, index := range indexes {
		current := &entries[index]
		key, isLive := current.getKey(by), slots.countIfLive(current.stored)
		isInRange := 1 ^ (key.countIfLess(keys.lower) | keys.upper.countIfLess(key))
		candidate := &candidates[count%leafCapacity]
		candidate.key.Value, candidate.key.ListingID, candidate.stored = key.Value^orientation, key.ListingID^uint64(orientation), current.stored
		count, deadCount = count+isLive&isInRange, deadCount+1-isLive
	}
	s.deadCount += deadCount
	return candidates[:count]
}

// filterEntries returns the indexes of the entries whose values, regions and item types may match.
func (s *searcher) filterEntries(entries []entry) []uint8 {
	indexes, count, regions, assets := &s.indexBuffer, uint(0), uint64(s.regions), s.getIDFilter()
	prices, closings := &s.ranges[orderPrice], &s.ranges[orderClosing]
	minPrice, priceSpan := uint64(prices.lower.Value), uint64(prices.upper.Value-prices.lower.Value)
	minClosing, closingSpan := uint64(closings.lower.Value), uint64(closings.upper.Value-closings.lower.Value)
	for index := range entries {
		current := &entries[index]
		isMatch := regions >> (topology.GetObjectRegion(current.listingID) % bitsPerWord) & assets.GetBit(current.asset)
		if uint64(current.values[orderPrice])-minPrice > priceSpan {
			isMatch = 0
		}
		if uint64(current.values[orderClosing])-minClosing > closingSpan {
			isMatch = 0
		}
		indexes[count%leafCapacity] = uint8(index)
		count += uint(isMatch)
	}
	return indexes[:count]
}

// getIDFilter returns that of the current plan. Many plans end before their first leaf, so it is built at its first use.
func (s *searcher) getIDFilter() catalog.IDFilter {
	if s.current.filter == nil {
		return allAssets
	}
	if len(s.idFilter) == 0 {
		s.idFilter = s.Assets.FillIDFilter(s.idFilter)
	}
	return s.idFilter
}
