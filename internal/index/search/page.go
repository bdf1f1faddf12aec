package search

import (
	"unsafe"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// maxPrefetchedSlotSizeBytes covers a listing without attributes.
const maxPrefetchedSlotSizeBytes = 192

// pageEntry has an oriented key.
type pageEntry struct {
	key    Key
	stored location
}

// canImprovePage reports whether an oriented key precedes the last of a full page.
func (s *searcher) canImprovePage(key Key) bool {
	return len(s.page) <= s.Limit || key.IsLess(s.page[s.Limit].key)
}

// offerEntry adds a live match to the page, unless another plan has.
func (s *searcher) offerEntry(offered pageEntry) {
	if !s.canImprovePage(offered.key) {
		return
	}
	index := 0
	for count := len(s.page) + 1; count > 1; count -= count / 2 {
		index += count / 2 & -s.page[index+count/2-1].key.countIfLess(offered.key)
	}
	if index < len(s.page) && s.page[index].key == offered.key {
		return
	}
	if len(s.page) <= s.Limit {
		s.page = append(s.page, offered)
	}
	copy(s.page[index+1:], s.page[index:])
	s.page[index] = offered
}

// mergeSortedCandidates is offerEntry for candidates that are in order.
func (s *searcher) mergeSortedCandidates(candidates []pageEntry) {
	const maxOfferedCount = 3
	page := s.page
	switch {
	case len(candidates) <= maxOfferedCount:
		for _, candidate := range candidates {
			s.offerEntry(candidate)
		}
		return
	case len(page) == 0 || page[len(page)-1].key.IsLess(candidates[0].key):
		s.page = append(page, candidates[:min(len(candidates), s.Limit+1-len(page))]...)
		return
	}
	merged, sources, indexes := s.sparePage[:0], [2][]pageEntry{page, candidates}, [2]int{}
	for len(merged) <= s.Limit && indexes[0] < len(page) && indexes[1] < len(candidates) {
		pageKey, candidateKey := page[indexes[0]].key, candidates[indexes[1]].key
		takesCandidate := candidateKey.countIfLess(pageKey) & 1
		merged = append(merged, sources[takesCandidate][indexes[takesCandidate]])
		indexes[0], indexes[1] = indexes[0]+1-takesCandidate, indexes[1]+1-pageKey.countIfLess(candidateKey)
	}
	for index, source := range sources {
		remainder := source[indexes[index]:]
		merged = append(merged, remainder[:min(len(remainder), s.Limit+1-len(merged))]...)
	}
	s.page, s.sparePage = merged, page
}

// narrowRange excludes the keys behind a full page.
func (s *searcher) narrowRange() {
	if len(s.page) <= s.Limit {
		return
	}
	if last := s.orientKey(s.page[s.Limit].key); s.IsDescending {
		s.ranges[s.by].lower = last
	} else {
		s.ranges[s.by].upper = last
	}
}

func prefetchSlot(queue *prefetch.Queue, slot []byte) {
	prefetch.AddPrefix(queue, unsafe.SliceData(slot), min(uintptr(len(slot)), maxPrefetchedSlotSizeBytes))
}

// prefetchResults locates the listings of a complete page.
func (s *searcher) prefetchResults() {
	s.results = s.results[:0]
	for _, found := range s.page[:min(len(s.page), s.Limit)] {
		slot := s.index.arena.getSlot(found.stored)
		s.results = append(s.results, Result{s.orientKey(found.key).ListingID, slot})
		prefetchSlot(s.prefetches, slot)
	}
}

func (s *searcher) finishPage() Page {
	for index := range s.results {
		s.results[index].Document = getDocument(readSlot(s.results[index].Document))
	}
	page := Page{Results: s.results, visitedCount: s.visitedCount, checkedCount: s.checkedCount}
	if s.TextCatalog != nil {
		page.UnknownAssetRegions = s.index.findUnknownAssetRegions(s.TextCatalog)
	}
	if s.AttributeCatalog != nil {
		page.NewerCatalogRegions = s.index.findNewerCatalogRegions(s.AttributeCatalog)
	}
	if len(s.page) > s.Limit {
		last := s.page[s.Limit-1].key
		s.page[s.Limit].key = s.orientKey(Key{last.Value, last.ListingID + 1})
		page.Next = &s.page[s.Limit].key
	}
	if len(s.slowLeaves) > 0 {
		s.index.compactionRequests.add(s.slowLeaves)
	}
	return page
}
