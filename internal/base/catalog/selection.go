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
	// The members are in slots, in ascending order, unless bitSet is not nil.
	// Both have the results of Catalog.findSlot.
	slots  []int32
	bitSet []uint64
	count  int
	// category is in lower case. If it is not empty, all members are in it.
	category string
}

// countDenseSlots returns a number above every dense ID.
func (c *Catalog) countDenseSlots() int32 { return int32(len(c.byDenseID.pages) * pageLength) }

// findSlot numbers the assets. A dense ID is its own slot, so that a search tests
// it without a cache miss in byDenseID. It returns -1 for an unknown ID above those.
func (c *Catalog) findSlot(id AssetID) int32 {
	if id < AssetID(c.countDenseSlots()) {
		return int32(id)
	}
	if number := c.findNumber(id); number > 0 {
		return c.getSlot(id, number)
	}
	return -1
}

// getSlot is findSlot for an asset whose number is known.
func (c *Catalog) getSlot(id AssetID, number uint32) int32 {
	if id < AssetID(c.countDenseSlots()) {
		return int32(id)
	}
	return c.countDenseSlots() + int32(number-1)
}

func (c *Catalog) getSlotID(slot int32) AssetID {
	if slot < c.countDenseSlots() {
		return AssetID(slot)
	}
	return c.getByNumber(uint32(slot-c.countDenseSlots()) + 1).ID
}

// newSelection takes ownership of slots if they are at most maxListedAssetCount. They may be unordered and repeated.
func (c *Catalog) newSelection(slots []int32) *Selection {
	selection := &Selection{catalog: c}
	if len(slots) <= maxListedAssetCount {
		slices.Sort(slots)
		selection.slots = slices.Compact(slots)
		selection.count = len(selection.slots)
		return selection
	}
	slotCount := int(c.countDenseSlots())
	if c.bySparseID.count > 0 {
		slotCount += c.CountAssets()
	}
	selection.bitSet = make([]uint64, (slotCount+bitsPerWord-1)/bitsPerWord)
	for _, slot := range slots {
		if !selection.hasSlot(slot) {
			selection.bitSet[slot/bitsPerWord] |= 1 << (slot % bitsPerWord)
			selection.count++
		}
	}
	return selection
}

// SelectAssets returns the assets with the given IDs. It ignores unknown IDs.
func (c *Catalog) SelectAssets(ids ...AssetID) *Selection {
	slots := make([]int32, 0, len(ids))
	for _, id := range ids {
		if c.findNumber(id) > 0 {
			slots = append(slots, c.findSlot(id))
		}
	}
	return c.newSelection(slots)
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
	// Searches wait for this, so each run of assets with one category takes only two lookups.
	for number := uint32(1); number <= c.count; {
		first := c.getByNumber(number)
		key := first.GetCategoryKey()
		slots := members[key]
		for ; number <= c.count && c.getByNumber(number).Category == first.Category; number++ {
			slots = append(slots, c.getSlot(c.getByNumber(number).ID, number))
		}
		members[key] = slots
	}
	categories := make(map[string]*Selection, len(members))
	for category, slots := range members {
		categories[category] = c.newSelection(slots)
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
	slot := s.catalog.findSlot(id)
	return slot >= 0 && s.hasSlot(slot)
}

func (s *Selection) hasSlot(slot int32) bool {
	if s.bitSet != nil {
		return s.bitSet[uint32(slot)/bitsPerWord]&(1<<(uint32(slot)%bitsPerWord)) != 0
	}
	_, exists := slices.BinarySearch(s.slots, slot)
	return exists
}

// AppendIDs appends the IDs of the members from cursor on, in no particular order,
// until ids is at its capacity or none is left. The first cursor is zero.
func (s *Selection) AppendIDs(ids []AssetID, cursor int) (extended []AssetID, nextCursor int) {
	for ; cursor < len(s.slots) && len(ids) < cap(ids); cursor++ {
		ids = append(ids, s.catalog.getSlotID(s.slots[cursor]))
	}
	for cursor < len(s.bitSet)*bitsPerWord && len(ids) < cap(ids) {
		if remaining := s.bitSet[cursor/bitsPerWord] >> (cursor % bitsPerWord); remaining == 0 {
			cursor += bitsPerWord - cursor%bitsPerWord
		} else {
			cursor += bits.TrailingZeros64(remaining) + 1
			ids = append(ids, s.catalog.getSlotID(int32(cursor-1)))
		}
	}
	return ids, cursor
}

// Intersect returns the assets that are in both s and other, which are of one
// catalog. A nil s stands for all assets.
func (s *Selection) Intersect(other *Selection) *Selection {
	if s == nil || other.count == 0 {
		return other
	}
	common := &Selection{catalog: s.catalog, category: max(s.category, other.category)}
	if s.bitSet != nil && other.bitSet != nil {
		common.intersectBitSets(s.bitSet, other.bitSet)
		return common
	}
	if s.bitSet != nil {
		s, other = other, s
	}
	for _, slot := range s.slots {
		if other.hasSlot(slot) {
			common.slots = append(common.slots, slot)
		}
	}
	common.count = len(common.slots)
	return common
}

// intersectBitSets sets the members of an empty Selection. A bit set has kilobytes, so it builds one only for many members.
func (s *Selection) intersectBitSets(first, second []uint64) {
	var slots [maxListedAssetCount]int32
	for index, word := range first {
		for word &= second[index]; word != 0 && s.count < len(slots); word, s.count = word&(word-1), s.count+1 {
			slots[s.count] = int32(index*bitsPerWord + bits.TrailingZeros64(word))
		}
		if word != 0 {
			s.bitSet, s.count = make([]uint64, len(first)), 0
			for index := range s.bitSet {
				s.bitSet[index] = first[index] & second[index]
				s.count += bits.OnesCount64(s.bitSet[index])
			}
			return
		}
	}
	s.slots = slices.Clone(slots[:s.count])
}
