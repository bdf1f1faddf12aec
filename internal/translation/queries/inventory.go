package queries

import (
	"cmp"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// inventoryBuffers are reused for each Player.
type inventoryBuffers struct {
	stacks []holdings.Stack
	// rows has encoded elements of Player.available, which follow packedStacks, and of Player.escrow.
	rows, packedStacks []byte
	// itemState has that of one unique item.
	itemState []byte
	escrow    sunreachv1.Escrow
}

// fillInventoryPage encodes the stacks by asset ID, and then the unique items by serial, into r.inventory and response.PackedStacks.
// Both are one key space, because every serial exceeds every asset ID.
func (r *Reader) fillInventoryPage(response *sunreachv1.Player, owner *holdings.Player, filter []catalog.AssetID, firstKey uint64, pageSize int,
	knownChecksum uint64,
) (nextKey uint64) {
	buffers, budget := &r.inventory, newPageBudget(pageSize)
	buffers.rows, buffers.packedStacks = buffers.rows[:0], buffers.packedStacks[:0]
	if nextKey = r.fillStacks(owner, filter, firstKey, knownChecksum, &budget); nextKey == 0 {
		nextKey = r.encodeItems(owner, filter, firstKey, &budget)
	}
	if len(buffers.packedStacks) > 0 {
		response.PackedStacks = r.arena.retainBytes(buffers.packedStacks)
	}
	return nextKey
}

// fillStacks returns the asset of the first stack that exceeds budget, or zero.
func (r *Reader) fillStacks(owner *holdings.Player, filter []catalog.AssetID, firstKey, knownChecksum uint64, budget *pageBudget) (nextKey uint64) {
	r.ObserveCatalog()
	addedIDs, isKnown := r.knownCatalogs.findAddedIDs(knownChecksum)
	if isKnown && len(addedIDs) == 0 && len(filter) == 0 && firstKey <= math.MaxUint32 {
		// Stacks without names have the same encoding in memory and in Player.packed_stacks.
		packed, count, nextAsset := r.Holdings.AppendPackedStacks(r.inventory.packedStacks, owner, catalog.AssetID(firstKey), budget.countUnnamedRows())
		r.inventory.packedStacks = packed
		budget.addUnnamedRows(count)
		return uint64(nextAsset)
	}
	stacks := r.listStacks(owner, filter, firstKey, budget.rowCount+1)
	if isKnown {
		stacks = r.packStacks(stacks, addedIDs, budget)
	} else {
		stacks = r.encodeStacks(stacks, budget)
	}
	if len(stacks) == 0 {
		return 0
	}
	return uint64(stacks[0].Asset)
}

// listStacks returns the stacks from firstKey on: those in filter or, if that is empty, the first maxCount.
func (r *Reader) listStacks(owner *holdings.Player, filter []catalog.AssetID, firstKey uint64, maxCount int) []holdings.Stack {
	stacks := r.inventory.stacks[:0]
	if len(filter) == 0 && firstKey <= math.MaxUint32 {
		stacks = r.Holdings.AppendStacks(stacks, owner, catalog.AssetID(firstKey), maxCount)
	}
	for _, asset := range filter {
		if quantity := r.Holdings.GetBalance(owner, asset); quantity > 0 && uint64(asset) >= firstKey {
			stacks = append(stacks, holdings.Stack{Asset: asset, Quantity: quantity})
		}
	}
	r.inventory.stacks = stacks
	return stacks
}

// packStacks names only the assets in addedIDs, and returns the stacks that exceed budget.
func (r *Reader) packStacks(stacks []holdings.Stack, addedIDs []catalog.AssetID, budget *pageBudget) (rest []holdings.Stack) {
	packed, previousID := r.inventory.packedStacks, catalog.AssetID(0)
	for len(stacks) > 0 && !budget.isFull() {
		// A run of stacks without a name ends at the budget, or at the next added asset.
		run := stacks[:min(len(stacks), budget.countUnnamedRows())]
		if len(addedIDs) > 0 && addedIDs[0] < run[0].Asset {
			index, _ := slices.BinarySearch(addedIDs, run[0].Asset)
			addedIDs = addedIDs[index:]
		}
		if len(addedIDs) > 0 && addedIDs[0] == run[0].Asset {
			name := r.Catalog.GetAssetName(run[0].Asset)
			packed = grpccodec.AppendNamedStack(packed, uint32(run[0].Asset-previousID), name, run[0].Quantity)
			previousID, stacks = run[0].Asset, stacks[1:]
			budget.addRow(len(name))
			continue
		}
		if len(addedIDs) > 0 {
			length, _ := slices.BinarySearchFunc(run, addedIDs[0], func(stack holdings.Stack, id catalog.AssetID) int { return cmp.Compare(stack.Asset, id) })
			run = run[:length]
		}
		for _, stack := range run {
			packed, previousID = grpccodec.AppendPackedStack(packed, uint32(stack.Asset-previousID), stack.Quantity), stack.Asset
		}
		stacks = stacks[len(run):]
		budget.addUnnamedRows(len(run))
	}
	r.inventory.packedStacks = packed
	return stacks
}

// encodeStacks returns the stacks that exceed budget.
func (r *Reader) encodeStacks(stacks []holdings.Stack, budget *pageBudget) (rest []holdings.Stack) {
	for index, stack := range stacks {
		if budget.isFull() {
			return stacks[index:]
		}
		if index%namePrefetchCount == 0 {
			group := stacks[index:min(index+namePrefetchCount, len(stacks))]
			r.Catalog.PrefetchNames(&r.PrefetchQueue, len(group), func(index int) catalog.AssetID { return group[index].Asset })
		}
		name := r.Catalog.GetAssetName(stack.Asset)
		r.inventory.rows = grpccodec.AppendStack(r.inventory.rows, name, stack.Quantity)
		budget.addRow(len(name))
	}
	return nil
}

const namePrefetchCount = 128

// encodeItems adds the unique items from firstKey on.
func (r *Reader) encodeItems(owner *holdings.Player, filter []catalog.AssetID, firstKey uint64, budget *pageBudget) (nextKey uint64) {
	isUnique := func(id catalog.AssetID) bool { return r.Catalog.GetAsset(id).Kind == catalog.KindUnique }
	if r.Holdings.CountIndexedIDs(owner, holdings.IndexSerials) == 0 || len(filter) > 0 && !slices.ContainsFunc(filter, isUnique) {
		return endKey
	}
	buffers := &r.inventory
	nextKey = firstKey
	for scanCount := 0; nextKey != endKey && scanCount < maxScanCount; {
		var serials []uint64
		serials, nextKey = r.listIndexedIDs(owner, holdings.IndexSerials, nextKey, min(rowPrefetchCount, maxScanCount-scanCount))
		scanCount += len(serials)
		r.prefetchRows(holdings.IndexSerials, serials[:min(len(serials), budget.rowCount)])
		for _, serial := range serials {
			if budget.isFull() {
				return serial
			}
			if len(filter) > 0 {
				if _, isSelected := slices.BinarySearch(filter, r.Holdings.GetItemAsset(serial)); !isSelected {
					r.skippedRowCount++
					continue
				}
			}
			item := r.Holdings.ReadItem(serial, buffers.itemState[:0])
			rows, size := protocol.AppendItem(buffers.rows, grpccodec.AvailableField, r.Catalog.GetAssetName(item.Asset), serial, item.Attributes)
			buffers.rows, buffers.itemState = rows, item.Attributes
			budget.addRow(size.TextBytes + size.PropertyCount*rowOverheadBytes)
		}
	}
	return nextKey
}
