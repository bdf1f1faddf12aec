package search

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	// A bucket has the values that agree in their sign and their first bucketPrecisionBitCount bits. So one below 128 has a bucket of its own.
	bucketPrecisionBitCount = 7
	// bucketBitCount holds the number of any bucket.
	bucketBitCount = 14
	// firstPropertyScope is followed by a scope for each bucket of each property.
	firstPropertyScope scope = 2 << 32
	// digestCheckCost is that of reading a listing's digest, and propertyCheckCost that of parsing its properties, in the units of nodeCost.
	digestCheckCost, propertyCheckCost = 4, 64
	// rootCost is what each tree adds to the estimate of a plan.
	rootCost = nodeCost / 3
	// maxPlanWeight bounds how far a plan is held back for the size of its trees.
	maxPlanWeight = 16
)

// Property is a named number of a unique item.
type Property struct {
	Name  []byte
	Value int64
}

// PropertyReader appends the properties of the item in a listing's document. They may alias it.
type PropertyReader func(properties []Property, document []byte) []Property

// PropertyFilter selects the listings whose property is from Min to Max. An item's own value overrides that of its type.
type PropertyFilter struct {
	Name     string
	Min, Max int64
	// Assets are the item types whose own value is in the range. It is not nil.
	Assets *catalog.Selection
}

// getBucket returns a number below 1<<bucketBitCount that does not decrease with value.
func getBucket(value int64) scope {
	const zeroBucket = 1 << (bucketBitCount - 1)
	magnitude := uint64(value ^ value>>63)
	shift := max(0, bits.Len64(magnitude)-bucketPrecisionBitCount)
	return scope(zeroBucket + (int64(shift<<(bucketPrecisionBitCount-1)) + int64(magnitude>>shift) ^ value>>63))
}

// propertyScopes are those of one property. A listing whose item has the property is in one of them too.
type propertyScopes struct {
	name  string
	first scope
	// used has those that have a book, in ascending order.
	used []scope
}

func (x *Index) findOrCreatePropertyScope(property Property) scope {
	target := x.properties[string(property.Name)]
	if target == nil {
		target = &propertyScopes{name: string(property.Name), first: x.allocatePropertyScopes()}
		x.properties[target.name], x.propertiesByScope[target.first] = target, target
	}
	extent := target.first + getBucket(property.Value)
	if index, exists := slices.BinarySearch(target.used, extent); !exists {
		target.used, x.budget = slices.Insert(target.used, index, extent), x.budget+sweptCountPerPropertyScope
	}
	return extent
}

// allocatePropertyScopes returns the first scope of a new property. It reuses numbers, so that they keep fitting in a digest.
func (x *Index) allocatePropertyScopes() (first scope) {
	if count := len(x.freePropertyScopes); count > 0 {
		first, x.freePropertyScopes = x.freePropertyScopes[count-1], x.freePropertyScopes[:count-1]
		return first
	}
	x.createdPropertyCount++
	return firstPropertyScope + (x.createdPropertyCount-1)<<bucketBitCount
}

// removePropertyScope forgets a scope without entries, and with the last one its property. A game may put IDs into the names.
func (x *Index) removePropertyScope(extent scope) {
	x.books.Delete(uint64(extent))
	target := x.propertiesByScope[extent>>bucketBitCount<<bucketBitCount]
	index, _ := slices.BinarySearch(target.used, extent)
	if target.used = slices.Delete(target.used, index, index+1); len(target.used) == 0 {
		delete(x.properties, target.name)
		delete(x.propertiesByScope, target.first)
		x.freePropertyScopes = append(x.freePropertyScopes, target.first)
	}
}

// listPropertyScopes returns the scopes with every item whose own value passes filter.
func (x *Index) listPropertyScopes(filter *PropertyFilter) []scope {
	source := x.properties[filter.Name]
	if source == nil {
		return nil
	}
	start, _ := slices.BinarySearch(source.used, source.first+getBucket(filter.Min))
	end, _ := slices.BinarySearch(source.used, source.first+getBucket(filter.Max)+1)
	return source.used[start:max(start, end)]
}

// A search with property filters has two passes, which fill one page. The first is an ordinary search for the item types
// that pass all filters, in the books of items without properties. The second checks each candidate of the other books.

// beginFirstPass also begins the only pass of a search without filters.
func (s *searcher) beginFirstPass() {
	s.selectedAssets, s.isSecondPass = s.Assets, false
	for index := range s.Filters {
		s.selectedAssets = s.selectedAssets.Intersect(s.Filters[index].Assets)
	}
	s.choosePlans()
}

// beginSecondPass returns nil if the page is complete.
func (s *searcher) beginSecondPass() step {
	if len(s.Filters) == 0 || s.isSecondPass {
		return nil
	}
	s.selectedAssets, s.isSecondPass, s.digestFilters = s.Assets, true, s.digestFilters[:0]
	s.choosePlans()
	for index := range s.Filters {
		s.digestFilters = append(s.digestFilters, s.index.newDigestFilter(&s.Filters[index]))
		// An item that lacks the property can pass by its type.
		buckets, assets := s.index.listPropertyScopes(&s.Filters[index]), s.Assets.Intersect(s.Filters[index].Assets)
		s.addPlans(plan{scopes: buckets, scopeAssets: assets, filter: s.Assets, isPropertyPlan: true, cost: (len(buckets) + assets.Len()) * scopeCost})
	}
	return s.advanceCheapestPlan()
}

// weighPlans holds back each plan of the second pass by its estimated cost. They all have every match, so unless the filters correlate with the
// order, each has to read the same share of its entries. It also reads the start of each of its trees, and a wide range has hundreds.
func (s *searcher) weighPlans() {
	share := s.estimatePageShare()
	estimateCost := func(source *plan) float64 {
		entryCost := float64(1 + digestCheckCost)
		if source.filter != nil {
			entryCost = float64(nodeCost+leafCapacity/tagsPerCost)/leafCapacity + digestCheckCost*getCatalogShare(source.filter)
		}
		return 1 + float64(source.entryCount)*share*entryCost + float64(source.rootCount*rootCost)
	}
	leastCost := math.Inf(1)
	for index := range s.plans {
		if s.plans[index].hasAllRoots {
			leastCost = min(leastCost, estimateCost(&s.plans[index]))
		}
	}
	for index := range s.plans {
		// The power lets a plan with two thirds of the cost finish almost alone.
		ratio := estimateCost(&s.plans[index]) / leastCost
		ratio *= ratio
		ratio *= ratio
		s.plans[index].extraWeight = int(min(max(ratio*ratio, 1), maxPlanWeight)) - 1
	}
}

// getCatalogShare returns the share of all item types that are in assets.
func getCatalogShare(assets *catalog.Selection) float64 {
	return float64(assets.Len()) / float64(max(1, assets.GetCatalog().CountAssets()))
}

// estimatePageShare returns the share of all matches that fills the page, if the filters are independent. It counts only the plans that have all their roots.
func (s *searcher) estimatePageShare() float64 {
	listingCount, worldBooks := 1.0, s.index.listBooks(worldScope)
	for index := range worldBooks {
		if s.isBookSelected(worldBooks[index].bookKey) {
			listingCount += float64(worldBooks[index].entryCount)
		}
	}
	matchCount := listingCount
	if s.Assets != nil {
		matchCount *= getCatalogShare(s.Assets)
	}
	for index := range s.plans {
		if source := &s.plans[index]; source.isPropertyPlan && source.hasAllRoots && source.by == s.by {
			matchCount *= min(1, float64(source.entryCount)/listingCount)
		}
	}
	return float64(s.Limit) / max(matchCount, float64(s.Limit))
}

// prefetchDigests is the step for the matches of matchTags that can improve the page. It drops the others.
func (s *searcher) prefetchDigests() step {
	for _, visited := range s.visited {
		entries := visited.target.getEntries()
		for start := 0; start < len(entries); start += maxRunLength {
			matches := &visited.tagMatches[start/maxRunLength]
			*matches = s.filterTaggedEntries(entries[start:], *matches)
			s.prefetchRunDigests(entries[start:], *matches)
		}
	}
	return (*searcher).finishVisits
}

func (s *searcher) prefetchRunDigests(run []entry, selected uint64) {
	for ; selected != 0; selected &= selected - 1 {
		slot := s.index.arena.getSlot(run[bits.TrailingZeros64(selected)].stored)
		prefetch.AddSlice(s.prefetches, slot[max(0, len(slot)-prefetchedDigestSizeBytes):])
	}
	s.prefetches.Flush()
}

// selectByProperties returns those bits of selected whose entries, which are live, pass all filters.
func (s *searcher) selectByProperties(run []entry, selected uint64) uint64 {
	if s.current.filter == nil {
		s.prefetchRunDigests(run, selected)
	}
	s.current.cost += bits.OnesCount64(selected) * digestCheckCost
	for remaining := selected; remaining != 0; remaining &= remaining - 1 {
		if candidate := &run[bits.TrailingZeros64(remaining)]; !s.passesFilters(candidate) {
			selected &^= remaining & -remaining
		}
	}
	return selected
}

func (s *searcher) passesFilters(candidate *entry) bool {
	slot, isAmbiguous := s.index.arena.getSlot(candidate.stored), false
	for index := range s.digestFilters {
		switch s.digestFilters[index].checkDigest(slot) {
		case digestRejects:
			return false
		case digestLacksProperty:
			if assets := s.Filters[index].Assets; assets.Len() == 0 || !assets.Contains(candidate.asset) {
				return false
			}
		case digestIsAmbiguous:
			isAmbiguous = true
		case digestAccepts:
		}
	}
	return !isAmbiguous || s.checkDocument(candidate)
}

// checkDocument is passesFilters by the parsed properties.
func (s *searcher) checkDocument(candidate *entry) bool {
	s.checkedCount, s.current.cost = s.checkedCount+1, s.current.cost+propertyCheckCost
	s.itemProperties = s.index.readProperties(s.itemProperties[:0], getDocument(s.index.arena.get(candidate.stored)))
	for index := range s.Filters {
		filter := &s.Filters[index]
		if own := slices.IndexFunc(s.itemProperties, func(property Property) bool { return string(property.Name) == filter.Name }); own < 0 {
			if !filter.Assets.Contains(candidate.asset) {
				return false
			}
		} else if value := s.itemProperties[own].Value; value < filter.Min || value > filter.Max {
			return false
		}
	}
	return true
}
