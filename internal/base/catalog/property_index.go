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
	source  *Catalog
	columns map[string]*propertyColumn
	// wideRanges has the selections of more than maxListedAssetCount assets.
	wideRanges *lru.Cache[columnRange, *Selection]
}

type propertyRow struct {
	value int64
	slot  int32
}

// listPropertyChanges returns by name the rows that base, which may be nil, lacks. keptSlots has for each slot of its source one more than that in c, or zero if its rows are outdated.
func (c *Catalog) listPropertyChanges(base *propertyIndex) (addedRows map[string][]propertyRow, keptSlots []int32) {
	previous := new(Catalog)
	if base != nil {
		previous = base.source
	}
	addedRows, keptSlots = map[string][]propertyRow{}, make([]int32, int(previous.countDenseSlots())+previous.CountAssets())
	for number := uint32(1); number <= c.count; number++ {
		asset := c.getByNumber(number)
		if asset.Properties == "" {
			continue
		}
		slot := c.getSlot(asset.ID, number)
		if previousNumber := previous.findNumberWithHint(asset.ID, number); previousNumber > 0 && previous.getByNumber(previousNumber).Properties == asset.Properties {
			keptSlots[previous.getSlot(asset.ID, previousNumber)] = slot + 1
			continue
		}
		for name, value := range asset.Properties.All() {
			addedRows[name] = append(addedRows[name], propertyRow{value, slot})
		}
	}
	return addedRows, keptSlots
}

// buildPropertyIndex sorts only the rows that base, which may be nil, lacks, because searches wait for it.
func (c *Catalog) buildPropertyIndex(base *propertyIndex) *propertyIndex {
	addedRows, keptSlots := c.listPropertyChanges(base)
	built := &propertyIndex{source: c, columns: map[string]*propertyColumn{}}
	built.wideRanges, _ = lru.New[columnRange, *Selection](cachedRangeCount) // It fails only for a size below 1.
	if base != nil {
		for name, column := range base.columns {
			if merged := column.mergeRows(keptSlots, addedRows[name]); len(merged.slots) > 0 {
				built.columns[name] = merged
			}
		}
	}
	for name, rows := range addedRows {
		if built.columns[name] == nil {
			built.columns[name] = new(propertyColumn).mergeRows(nil, rows)
		}
	}
	return built
}

// mergeRows returns a column with addedRows, which it sorts, and with the rows of p that keptSlots keeps.
func (p *propertyColumn) mergeRows(keptSlots []int32, addedRows []propertyRow) *propertyColumn {
	slices.SortFunc(addedRows, func(a, b propertyRow) int { return cmp.Compare(a.value, b.value) })
	maxCount := len(p.slots) + len(addedRows)
	merged := &propertyColumn{make([]int64, 0, maxCount), make([]int32, 0, maxCount)}
	for index := 0; index < len(p.slots) || len(addedRows) > 0; {
		var next propertyRow
		if index == len(p.slots) || len(addedRows) > 0 && addedRows[0].value < p.values[index] {
			next, addedRows = addedRows[0], addedRows[1:]
		} else {
			next, index = propertyRow{p.values[index], keptSlots[p.slots[index]] - 1}, index+1
		}
		if next.slot >= 0 {
			merged.values, merged.slots = append(merged.values, next.value), append(merged.slots, next.slot)
		}
	}
	return merged
}

func (c *Catalog) getPropertyIndex() *propertyIndex {
	c.propertiesOnce.Do(func() {
		c.properties = c.buildPropertyIndex(c.baseProperties.Load())
		c.baseProperties.Store(c.properties)
	})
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
