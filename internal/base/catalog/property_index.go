package catalog

import (
	"cmp"
	"slices"
	"sort"

	lru "github.com/hashicorp/golang-lru/v2"
)

// cachedRangeCount bounds the cache of wide ranges like cachedWordCount.
const cachedRangeCount = cachedWordCount

// propertyColumn has the assets with one property, in ascending order of its value.
type propertyColumn struct {
	values []int64
	slots  []int32
}

// columnRange is the part of a column from start to before end.
type columnRange struct {
	column     *propertyColumn
	start, end int
}

type propertyIndex struct {
	columns map[string]*propertyColumn
	// wideRanges has the selections of more than maxListedAssetCount assets.
	wideRanges *lru.Cache[columnRange, *Selection]
}

func (c *Catalog) buildPropertyIndex() *propertyIndex {
	type row struct {
		value int64
		slot  int32
	}
	rows := map[string][]row{}
	for number := range c.count {
		if asset := c.getByNumber(number + 1); asset.Properties != "" {
			for name, value := range asset.Properties.All() {
				rows[name] = append(rows[name], row{value, c.findSlot(asset.ID)})
			}
		}
	}
	built := &propertyIndex{columns: map[string]*propertyColumn{}}
	built.wideRanges, _ = lru.New[columnRange, *Selection](cachedRangeCount) // It fails only for a size below 1.
	for name, unsorted := range rows {
		column := &propertyColumn{}
		for _, current := range slices.SortedFunc(slices.Values(unsorted), func(a, b row) int { return cmp.Compare(a.value, b.value) }) {
			column.values, column.slots = append(column.values, current.value), append(column.slots, current.slot)
		}
		built.columns[name] = column
	}
	return built
}

func (c *Catalog) getPropertyIndex() *propertyIndex {
	c.propertiesOnce.Do(func() { c.properties = c.buildPropertyIndex() })
	return c.properties
}

// SelectPropertyRange returns the assets that have the named property with a value from minValue to maxValue.
func (c *Catalog) SelectPropertyRange(name string, minValue, maxValue int64) *Selection {
	properties := c.getPropertyIndex()
	column := properties.columns[name]
	if column == nil {
		return c.newSelection(nil)
	}
	start, _ := slices.BinarySearch(column.values, minValue)
	found := columnRange{column, start, max(start, sort.Search(len(column.values), func(index int) bool { return column.values[index] > maxValue }))}
	if found.end-found.start <= maxListedAssetCount {
		return c.newSelection(slices.Clone(column.slots[found.start:found.end]))
	}
	selected, exists := properties.wideRanges.Get(found)
	if !exists {
		selected = c.newSelection(column.slots[found.start:found.end])
		properties.wideRanges.Add(found, selected)
	}
	return selected
}
