package search

import (
	"math/bits"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
)

const (
	// A bucket has the values that agree in their sign and their first bucketPrecisionBitCount bits. So one below 128 has a bucket of its own.
	bucketPrecisionBitCount = 7
	// bucketBitCount holds the number of any bucket.
	bucketBitCount = 14
	// firstPropertyScope is followed by a scope for each bucket of each property.
	firstPropertyScope scope = 2 << 32
	// propertyCheckCost is that of reading a listing's properties, in the units of nodeCost.
	propertyCheckCost = 24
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
	first scope
	// used has those that have had a listing, in ascending order.
	used []scope
}

func (x *Index) findOrCreatePropertyScope(property Property) scope {
	target := x.properties[string(property.Name)]
	if target == nil {
		target = &propertyScopes{first: firstPropertyScope + scope(len(x.properties))<<bucketBitCount}
		x.properties[string(property.Name)] = target
	}
	extent := target.first + getBucket(property.Value)
	if index, exists := slices.BinarySearch(target.used, extent); !exists {
		target.used = slices.Insert(target.used, index, extent)
	}
	return extent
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

// listProperties returns those of a document until the next call. The caller holds writerMutex.
func (x *Index) listProperties(document []byte) []Property {
	if x.readProperties != nil {
		x.propertyBuffer = x.readProperties(x.propertyBuffer[:0], document)
	}
	return x.propertyBuffer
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
	s.selectedAssets, s.isSecondPass = s.Assets, true
	s.choosePlans()
	for index := range s.Filters {
		// An item that lacks the property can pass by its type.
		buckets, assets := s.index.listPropertyScopes(&s.Filters[index]), s.Assets.Intersect(s.Filters[index].Assets)
		s.addPlans(plan{scopes: buckets, scopeAssets: assets, filter: s.Assets, cost: (len(buckets) + assets.Len()) * scopeCost})
	}
	return s.advanceCheapestPlan()
}

// selectByProperties returns those bits of selected whose entries, which are live, pass all filters.
func (s *searcher) selectByProperties(run []entry, selected uint64) uint64 {
	for remaining := selected; remaining != 0; remaining &= remaining - 1 {
		prefetchSlot(s.prefetches, s.index.arena.getSlot(run[bits.TrailingZeros64(remaining)].stored))
	}
	s.prefetches.Flush()
	s.current.cost += bits.OnesCount64(selected) * propertyCheckCost
	for remaining := selected; remaining != 0; remaining &= remaining - 1 {
		if !s.passesFilters(&run[bits.TrailingZeros64(remaining)]) {
			selected &^= remaining & -remaining
		}
	}
	return selected
}

func (s *searcher) passesFilters(candidate *entry) bool {
	s.checkedCount++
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
