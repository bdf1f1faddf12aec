package catalog

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// denseIDCount bounds the table that resolves small IDs without hashing.
const denseIDCount = 1 << 18

// checksumMultiplier is odd, so that multiplying by it loses no bit.
const checksumMultiplier = 0x9e3779b97f4a7c15

var hashSeed = maphash.MakeSeed()

// assetTable is a persistent set of assets: a revision shares with its predecessor the pages that it has not changed.
// An asset's number is one more than its index in assets. It depends on the order of insertion, so no result may depend on it.
type assetTable struct {
	assets pagedArray[Asset]
	count  uint32
	// These have numbers of assets.
	byDenseID                pagedArray[uint32]
	bySparseID, byFoldedName hashIndex
	// currencies is in ascending order.
	currencies []AssetID
	// nameChecksum and assetHashSum are sums of hashName and hashAsset.
	nameChecksum, assetHashSum uint64
	// getSortedIDs is computed at its first call, and shared by the revisions that have the same IDs.
	getSortedIDs func() []AssetID
}

func hashAsset(asset *Asset) uint64 { return maphash.Comparable(hashSeed, *asset) }

// hashName is the same in every process.
func hashName(asset *Asset) uint64 {
	hash := xxhash.Sum64String(asset.Name) ^ uint64(asset.ID)*checksumMultiplier
	return (hash ^ hash>>32) * checksumMultiplier
}

// hashID is a bijection.
func hashID(id AssetID) uint32 { return uint32(id) * (checksumMultiplier >> 32) }

func hashFoldedName(name string) uint32 {
	folded := append(make([]byte, 0, maxNameSizeBytes), name...)
	for index := range folded {
		folded[index] |= 'a' - 'A'
	}
	return uint32(maphash.Bytes(hashSeed, folded))
}

// getByNumber returns nil for zero.
func (t *assetTable) getByNumber(number uint32) *Asset {
	if number == 0 {
		return nil
	}
	// Without this comparison, the implicit nil check would load the page's first byte, which is a cache miss.
	if page := t.assets.pages[(number-1)>>pageShift]; page != nil {
		return &page[(number-1)%pageLength]
	}
	return nil
}

// findNumber returns zero for an unknown id.
func (t *assetTable) findNumber(id AssetID) uint32 {
	if id < denseIDCount {
		return t.byDenseID.get(uint32(id))
	}
	return t.bySparseID.findValue(hashID(id), func(uint32) bool { return true })
}

// findNumberWithHint is findNumber for an asset that has the positive number hint in another revision. Most updates keep that, which spares several cache misses.
func (t *assetTable) findNumberWithHint(id AssetID, hint uint32) uint32 {
	if hint <= t.count && t.getByNumber(hint).ID == id {
		return hint
	}
	return t.findNumber(id)
}

// GetAsset returns the asset with the given ID, or nil.
func (t *assetTable) GetAsset(id AssetID) *Asset {
	if id < denseIDCount { // A write looks up about ten assets, and findNumber is not inlined.
		return t.getByNumber(t.byDenseID.get(uint32(id)))
	}
	return t.getByNumber(t.findNumber(id))
}

// PrefetchID queues what GetAsset reads.
func (t *assetTable) PrefetchID(queue *prefetch.Queue, id AssetID) {
	if page := getPage(t.byDenseID.pages, int(id>>pageShift)); page != nil {
		prefetch.AddLine(queue, &page[id%pageLength])
	}
}

// PrefetchNames overlaps the three cache misses of the names of count assets.
func (t *assetTable) PrefetchNames(queue *prefetch.Queue, count int, getID func(index int) AssetID) {
	for index := range count {
		t.PrefetchID(queue, getID(index))
	}
	queue.Flush()
	for index := range count {
		prefetch.AddLine(queue, t.GetAsset(getID(index)))
	}
	queue.Flush()
	for index := range count {
		if asset := t.GetAsset(getID(index)); asset != nil {
			prefetch.AddText(queue, asset.Name)
		}
	}
	queue.Flush()
}

// FindAsset returns the asset with the given name, or nil.
func (t *assetTable) FindAsset(name string) *Asset {
	return t.getByNumber(t.byFoldedName.findValue(hashFoldedName(name), func(number uint32) bool { return t.getByNumber(number).Name == name }))
}

// findFoldedName is FindAsset without regard to letter case.
func (t *assetTable) findFoldedName(name string) *Asset {
	return t.getByNumber(t.byFoldedName.findValue(hashFoldedName(name), func(number uint32) bool { return strings.EqualFold(t.getByNumber(number).Name, name) }))
}

// CountAssets returns the number of assets.
func (t *assetTable) CountAssets() int { return int(t.count) }

// ListIDs returns the IDs of all assets in ascending order. The first call after an update that adds an asset sorts them.
func (t *assetTable) ListIDs() []AssetID { return t.getSortedIDs() }

// GetNameChecksum identifies the IDs and names of all assets. It is the same in every process.
func (t *assetTable) GetNameChecksum() uint64 { return t.nameChecksum }

// CountCurrencies returns the number of assets of KindCurrency.
func (t *assetTable) CountCurrencies() int { return len(t.currencies) }

// ListCurrencies returns the IDs of the assets of KindCurrency in ascending order.
func (t *assetTable) ListCurrencies() []AssetID { return t.currencies }

// clone returns a table to call addAsset and replaceAsset on, and then finishChanges.
func (t *assetTable) clone() assetTable {
	cloned := *t
	cloned.assets, cloned.byDenseID, cloned.currencies = t.assets.clone(), t.byDenseID.clone(), slices.Clip(t.currencies)
	cloned.bySparseID.slots, cloned.byFoldedName.slots = t.bySparseID.slots.clone(), t.byFoldedName.slots.clone()
	return cloned
}

// addAsset takes an asset whose ID and name are unused.
func (t *assetTable) addAsset(asset *Asset) {
	t.assets.set(t.count, *asset)
	if t.count++; asset.ID < denseIDCount {
		t.byDenseID.set(uint32(asset.ID), t.count)
	} else {
		t.bySparseID.insertValue(hashID(asset.ID), t.count)
	}
	t.byFoldedName.insertValue(hashFoldedName(asset.Name), t.count)
	if asset.Kind == KindCurrency {
		t.currencies = append(t.currencies, asset.ID)
	}
	t.nameChecksum, t.assetHashSum, t.getSortedIDs = t.nameChecksum+hashName(asset), t.assetHashSum+hashAsset(asset), nil
}

// replaceAsset takes an asset with the ID, name and kind of an existing one.
func (t *assetTable) replaceAsset(asset *Asset) {
	number := t.findNumber(asset.ID)
	t.assetHashSum += hashAsset(asset) - hashAsset(t.getByNumber(number))
	t.assets.set(number-1, *asset)
}

// finishChanges makes the table immutable.
func (t *assetTable) finishChanges() {
	t.assets.inherited, t.byDenseID.inherited, t.bySparseID.slots.inherited, t.byFoldedName.slots.inherited = nil, nil, nil, nil
	if !slices.IsSorted(t.currencies) {
		slices.Sort(t.currencies)
	}
	if t.getSortedIDs != nil {
		return
	}
	unsorted := assetTable{assets: t.assets, count: t.count}
	t.getSortedIDs = sync.OnceValue(func() []AssetID {
		ids := make([]AssetID, unsorted.count)
		for index := range unsorted.count {
			ids[index] = unsorted.getByNumber(index + 1).ID
		}
		slices.Sort(ids)
		return ids
	})
}

// ListChangedAssets returns, in ascending order of ID, the assets that previous lacks or defines otherwise. previous may be nil.
// If one catalog is derived from the other by patches, the cost is that of the pages that those have changed.
func (c *Catalog) ListChangedAssets(previous *Catalog) (changed []*Asset) {
	if previous == nil {
		previous = &Catalog{}
	}
	for pageIndex, page := range c.assets.pages {
		if page == getPage(previous.assets.pages, pageIndex) {
			continue
		}
		for index := range min(pageLength, int(c.count)-pageIndex*pageLength) {
			if current := previous.GetAsset(page[index].ID); current == nil || *current != page[index] {
				changed = append(changed, &page[index])
			}
		}
	}
	slices.SortFunc(changed, func(left, right *Asset) int { return cmp.Compare(left.ID, right.ID) })
	return changed
}
