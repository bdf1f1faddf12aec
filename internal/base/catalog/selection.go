package catalog

import (
	"math/bits"
	"slices"
	"strings"
)

const (
	// maxListedAssetCount is the size above which a Selection is a bit set.
	maxListedAssetCount = 256
	bitsPerWord         = 64
)

// Selection is an immutable set of a catalog's assets. Building, intersecting
// and testing one costs microseconds, however many assets it has.
type Selection struct {
	catalog *Catalog
	// The members are in indexes, in ascending order, unless bitSet is not nil.
	// Both refer to elements of catalog.assets.
	indexes []int32
	bitSet  []uint64
	count   int
	// category is in lower case. If it is not empty, all members are in it.
	category string
}

// newSelection takes ownership of indexes, which may be unordered and repeated.
func (c *Catalog) newSelection(indexes []int32) *Selection {
	selection := &Selection{catalog: c}
	if len(indexes) <= maxListedAssetCount {
		slices.Sort(indexes)
		selection.indexes = slices.Compact(indexes)
		selection.count = len(selection.indexes)
		return selection
	}
	selection.bitSet = make([]uint64, (len(c.assets)+bitsPerWord-1)/bitsPerWord)
	for _, index := range indexes {
		if !selection.hasIndex(index) {
			selection.bitSet[index/bitsPerWord] |= 1 << (index % bitsPerWord)
			selection.count++
		}
	}
	return selection
}

// SelectAssets returns the assets with the given IDs. It ignores unknown IDs.
func (c *Catalog) SelectAssets(ids ...AssetID) *Selection {
	indexes := make([]int32, 0, len(ids))
	for _, id := range ids {
		if index := c.findIndex(id); index >= 0 {
			indexes = append(indexes, index)
		}
	}
	return c.newSelection(indexes)
}

// SelectCategory returns the assets of category, in any letter case, or nil if it has none.
func (c *Catalog) SelectCategory(category string) *Selection {
	return c.getCategories()[strings.ToLower(category)]
}

func (c *Catalog) getCategories() map[string]*Selection {
	c.categoriesOnce.Do(func() { c.categories = c.buildCategories() })
	return c.categories
}

func (c *Catalog) buildCategories() map[string]*Selection {
	members := map[string][]int32{}
	for index := range c.assets {
		category := c.assets[index].GetCategoryKey()
		members[category] = append(members[category], int32(index))
	}
	categories := make(map[string]*Selection, len(members))
	for category, indexes := range members {
		categories[category] = c.newSelection(indexes)
		categories[category].category = category
	}
	return categories
}

// GetCategoryKey returns a text that is equal for the assets of one category.
func (a *Asset) GetCategoryKey() string { return strings.ToLower(a.Category) }

// GetCatalog returns the catalog that the assets are from.
func (s *Selection) GetCatalog() *Catalog { return s.catalog }

// Len returns the number of assets.
func (s *Selection) Len() int { return s.count }

// GetCategoryKey returns the key of the category that the Selection was restricted
// to, or "", and whether it has all assets of that category.
func (s *Selection) GetCategoryKey() (key string, isComplete bool) {
	return s.category, s.category != "" && s.count == s.catalog.getCategories()[s.category].count
}

// Contains reports whether the asset with the given ID is a member.
func (s *Selection) Contains(id AssetID) bool {
	index := s.catalog.findIndex(id)
	return index >= 0 && s.hasIndex(index)
}

func (s *Selection) hasIndex(index int32) bool {
	if s.bitSet != nil {
		return s.bitSet[uint32(index)/bitsPerWord]&(1<<(uint32(index)%bitsPerWord)) != 0
	}
	_, exists := slices.BinarySearch(s.indexes, index)
	return exists
}

// AppendIDs appends the IDs of the members from cursor on, in ascending order,
// until ids is at its capacity or none is left. The first cursor is zero.
func (s *Selection) AppendIDs(ids []AssetID, cursor int) (extended []AssetID, nextCursor int) {
	for ; cursor < len(s.indexes) && len(ids) < cap(ids); cursor++ {
		ids = append(ids, s.catalog.ids[s.indexes[cursor]])
	}
	for cursor < len(s.bitSet)*bitsPerWord && len(ids) < cap(ids) {
		if remaining := s.bitSet[cursor/bitsPerWord] >> (cursor % bitsPerWord); remaining == 0 {
			cursor += bitsPerWord - cursor%bitsPerWord
		} else {
			cursor += bits.TrailingZeros64(remaining) + 1
			ids = append(ids, s.catalog.ids[cursor-1])
		}
	}
	return ids, cursor
}

// Intersect returns the assets that are in both s and other, which are of one
// catalog. A nil s stands for all assets.
func (s *Selection) Intersect(other *Selection) *Selection {
	if s == nil {
		return other
	}
	common := &Selection{catalog: s.catalog, category: max(s.category, other.category)}
	if s.bitSet != nil && other.bitSet != nil {
		common.bitSet = make([]uint64, len(s.bitSet))
		for index := range common.bitSet {
			common.bitSet[index] = s.bitSet[index] & other.bitSet[index]
			common.count += bits.OnesCount64(common.bitSet[index])
		}
		return common
	}
	if s.bitSet != nil {
		s, other = other, s
	}
	for _, index := range s.indexes {
		if other.hasIndex(index) {
			common.indexes = append(common.indexes, index)
		}
	}
	common.count = len(common.indexes)
	return common
}
