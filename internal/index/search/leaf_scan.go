package search

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// spareCandidateCount is the number of dead entries that a page is expected to meet.
	spareCandidateCount = 3
	// A run is some entries that are filtered together, with a bit for each.
	minRunLength, maxRunLength = 6, bitsPerWord
	// minRequestDeadCount is the number of dead matches from which a search asks for their leaf's compaction.
	minRequestDeadCount = 12
	// minRequestUnsortedCount is that of unsorted entries in a leaf whose order the search has used.
	minRequestUnsortedCount = 16
)

// prefetchLeaf prefetches the entries that scanLeaf will probably read.
func (s *searcher) prefetchLeaf(visited *queuedNode) {
	source := visited.target
	entries, sortedCount := source.getEntries(), int(source.sortedCount)
	start := s.ranges[s.by].lower
	if s.IsDescending {
		start = s.ranges[s.by].upper
	}
	count := s.getFirstRunLength(source)
	switch {
	case s.current.filter != nil:
		prefetch.AddSlice(s.prefetches, source.getSpareTags()[:len(entries)])
	case visited.by != s.by || count >= min(sortedCount, maxRunLength) || (Key{s.getBestValue(source), visited.bestKey.ListingID}).IsLess(s.orientKey(start)):
		prefetch.AddSlice(s.prefetches, entries)
	case s.IsDescending:
		prefetch.AddSlice(s.prefetches, entries[sortedCount-count:])
	default:
		prefetch.AddSlice(s.prefetches, entries[:count])
		prefetch.AddSlice(s.prefetches, entries[sortedCount:])
	}
	s.prefetches.Flush()
}

// getFirstRunLength returns the number of sorted entries of source that the page probably needs.
func (s *searcher) getFirstRunLength(source *node) int {
	prices := &source.box[orderPrice]
	switch {
	case len(s.page) > s.Limit && source.box[s.by].upper-source.box[s.by].lower > s.page[s.Limit].key.Value-s.page[0].key.Value:
		return minRunLength // The leaf spans more values than the full page, so few of its entries are better.
	case source.regions&^s.regions != 0 || len(s.ExcludedShards) > 0 || s.by != orderPrice && (prices.lower < s.MinPrice || prices.upper > s.MaxPrice):
		return maxRunLength
	default:
		return min(s.Limit+1+spareCandidateCount, maxRunLength)
	}
}

// scanLeaf offers the matches of a leaf.
func (s *searcher) scanLeaf(visited *queuedNode) {
	entries, sortedCount := visited.target.getEntries(), 0
	if s.scanned, s.deadCount = visited.target, 0; visited.by == s.by && s.current.filter == nil {
		sortedCount = int(visited.target.sortedCount)
		s.scanSortedEntries(entries[:sortedCount], s.getFirstRunLength(visited.target))
	}
	for start := sortedCount; start < len(entries); start += maxRunLength {
		run := entries[start:min(start+maxRunLength, len(entries))]
		var matches uint64
		if s.current.filter == nil {
			matches = s.filterEntries(run)
		} else {
			matches = s.filterTaggedEntries(run, visited.tagMatches[start/maxRunLength])
		}
		for _, candidate := range s.selectCandidates(run, matches) {
			s.offerEntry(candidate)
		}
		s.narrowRange()
	}
	if s.deadCount >= minRequestDeadCount || sortedCount > 0 && len(entries)-sortedCount >= minRequestUnsortedCount || s.deadCount > 0 && s.deadCount == len(entries) {
		s.slowLeaves = append(s.slowLeaves, leafAddress{visited.extent, visited.bookIndex, visited.by, entries[0].getKey(visited.by)})
	}
}

// seekSortedEntries returns entries without those before the start of the query's range.
func (s *searcher) seekSortedEntries(entries []entry) []entry {
	keys := &s.ranges[s.by]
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
	return entries
}

// scanSortedEntries reads from the start of the query's range, until the page is full of better entries.
func (s *searcher) scanSortedEntries(entries []entry, runLength int) {
	keys := &s.ranges[s.by]
	for entries = s.seekSortedEntries(entries); len(entries) > 0; runLength = min(2*runLength, maxRunLength) {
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
		candidates := s.selectCandidates(run, s.filterEntries(run))
		if s.IsDescending {
			slices.Reverse(candidates)
		}
		s.mergeSortedCandidates(candidates)
		s.narrowRange()
	}
}

// selectCandidates returns the live matches among those entries of run that have passed a filter, in their order.
func (s *searcher) selectCandidates(run []entry, matches uint64) []pageEntry {
	if s.visitedCount += len(run); matches == 0 {
		return nil
	}
	if assets := s.current.filter; assets != nil || len(s.ExcludedShards) > 0 {
		for remaining := matches; remaining != 0; remaining &= remaining - 1 {
			current := &run[bits.TrailingZeros64(remaining)]
			if assets != nil && (!s.isIDFilterExact || current.asset > math.MaxUint16) && !assets.Contains(current.asset) || s.excludedShards.contains(uint(getListingShard(current.listingID))) {
				matches &^= remaining & -remaining
			}
		}
	}
	live := s.index.arena.selectLiveEntries(run, matches)
	if s.deadCount += bits.OnesCount64(matches &^ live); s.isSecondPass {
		live = s.selectByProperties(run, live)
	}
	candidates, keys, by, orientation := s.candidateBuffer[:0], s.ranges[s.by], s.by, s.orientation
	for ; live != 0; live &= live - 1 {
		current := &run[bits.TrailingZeros64(live)]
		// The filter has compared only the value.
		if key := current.getKey(by); key.Value != keys.lower.Value && key.Value != keys.upper.Value || keys.contains(key) {
			candidates = append(candidates, pageEntry{Key{key.Value ^ orientation, key.ListingID ^ uint64(orientation)}, current.stored})
		}
	}
	return candidates
}

// filterEntries returns a bit for each entry of run whose values and region may match. Each filter is a short loop
// without a branch or a store, which the processor would wait for.
func (s *searcher) filterEntries(run []entry) uint64 {
	matches := ^uint64(0) >> (maxRunLength - len(run))
	if s.scanned.regions&^s.regions != 0 {
		var selected uint64
		for index, regions := len(run)-1, uint64(s.regions); index >= 0; index-- {
			selected = selected<<1 | regions>>(topology.GetObjectRegion(run[index].listingID)%bitsPerWord)&1
		}
		matches = selected
	}
	for by := range orderCount {
		lower, upper := s.ranges[by].lower.Value, s.ranges[by].upper.Value
		if values := &s.scanned.box[by]; values.lower < lower || values.upper > upper {
			var rejected uint64
			for index := len(run) - 1; index >= 0; index-- {
				_, isOutside := bits.Sub64(uint64(upper-lower), uint64(run[index].values[by]-lower), 0)
				rejected = rejected<<1 | isOutside
			}
			matches &^= rejected
		}
	}
	return matches
}

// matchTags finds the entries of a leaf whose item types may be selected, and prefetches them.
func (s *searcher) matchTags(visited *queuedNode) {
	entries, assets := visited.target.getEntries(), s.getIDFilter()
	tags := visited.target.getSpareTags()[:len(entries)]
	for start := 0; start < len(tags); start += maxRunLength {
		selected := selectTags(tags[start:min(start+maxRunLength, len(tags))], assets)
		for visited.tagMatches[start/maxRunLength] = selected; selected != 0; selected &= selected - 1 {
			prefetch.AddElement(s.prefetches, entries, start+bits.TrailingZeros64(selected))
		}
	}
	s.prefetches.Flush()
}

// selectTags returns a bit for each of up to maxRunLength tags. Four at a time shorten the chain of dependent instructions.
func selectTags(tags []assetTag, assets *catalog.IDFilter) (selected uint64) {
	for ; len(tags) >= 4; tags = tags[:len(tags)-4] {
		last := tags[len(tags)-4:]
		selected = selected<<4 | assets.GetBit(uint16(last[3]))<<3 | assets.GetBit(uint16(last[2]))<<2 | assets.GetBit(uint16(last[1]))<<1 | assets.GetBit(uint16(last[0]))
	}
	for index := len(tags) - 1; index >= 0; index-- {
		selected = selected<<1 | assets.GetBit(uint16(tags[index]))
	}
	return selected
}

// prefetchLiveBits is the step for the entries that scanLeaf will probably test.
func (s *searcher) prefetchLiveBits() step {
	prefetchMatches := func(run []entry, matches uint64, maxCount int) {
		for ; matches != 0 && maxCount > 0; matches, maxCount = matches&(matches-1), maxCount-1 {
			prefetch.AddElement(s.prefetches, s.index.arena.chunks, int(run[bits.TrailingZeros64(matches)].stored.getChunkNumber()))
		}
	}
	// Of many leaves, each has few of the page's entries.
	const maxSeekingLeafCount, firstEntries = 3, 0b111
	maxCount := s.Limit + 1 + spareCandidateCount
	for _, visited := range s.visited {
		entries := visited.target.getEntries()
		if s.current.filter != nil {
			for start := 0; start < len(entries); start += maxRunLength {
				prefetchMatches(entries[start:], visited.tagMatches[start/maxRunLength], maxRunLength)
			}
			continue
		}
		if len(s.visited) > maxSeekingLeafCount {
			prefetchMatches(entries, firstEntries, len(entries))
			continue
		}
		s.scanned = visited.target
		if sortedCount := int(visited.target.sortedCount); visited.by == s.by {
			sorted := s.seekSortedEntries(entries[:sortedCount])
			count := min(len(sorted), s.getFirstRunLength(visited.target))
			if s.IsDescending {
				sorted = sorted[len(sorted)-count:]
			}
			prefetchMatches(sorted, s.filterEntries(sorted[:count]), maxCount)
			entries = entries[sortedCount:]
		}
		prefetchMatches(entries, s.filterEntries(entries[:min(len(entries), maxRunLength)]), maxCount)
	}
	if s.isSecondPass && s.current.filter != nil {
		return (*searcher).prefetchDigests
	}
	return (*searcher).finishVisits
}

// filterTaggedEntries is filterEntries for the few entries of run that matchTags has selected.
func (s *searcher) filterTaggedEntries(run []entry, selected uint64) uint64 {
	for remaining := selected; remaining != 0; remaining &= remaining - 1 {
		current := &run[bits.TrailingZeros64(remaining)]
		if !s.regions.Contains(topology.GetObjectRegion(current.listingID)) ||
			!s.ranges[orderPrice].contains(current.getKey(orderPrice)) || !s.ranges[orderClosing].contains(current.getKey(orderClosing)) {
			selected &^= remaining & -remaining
		}
	}
	return selected
}

// getIDFilter returns that of selectedAssets. Many plans end before their first leaf, so it is built at its first use.
func (s *searcher) getIDFilter() *catalog.IDFilter {
	if !s.hasIDFilter {
		s.hasIDFilter, s.isIDFilterExact = true, s.selectedAssets.FillIDFilter(&s.idFilter)
	}
	return &s.idFilter
}
