package holdings

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// These methods queue memory in the context's PrefetchQueue, and change nothing.

// PrefetchPlayerSlot queues what PrefetchPlayerRow reads.
func (h *Holdings) PrefetchPlayerSlot(account uint64) {
	h.players.PrefetchSlot(&h.context.PrefetchQueue, account)
}

// PrefetchPlayerRow is FindPlayer, and queues the row.
func (h *Holdings) PrefetchPlayerRow(account uint64) *Player {
	return h.players.PrefetchRow(&h.context.PrefetchQueue, account)
}

// PrefetchPlayerRecord queues what reading all of owner starts with.
func (h *Holdings) PrefetchPlayerRecord(owner *Player) {
	h.stacks.PrefetchRoot(&h.context.PrefetchQueue, owner.Value.stacks)
	h.prefetchExtension(owner)
}

// PrefetchPlayerIndexes queues what reading all of owner continues with.
func (h *Holdings) PrefetchPlayerIndexes(owner *Player) {
	queue, extension := &h.context.PrefetchQueue, h.getExtension(owner)
	h.sums.Prefetch(queue, extension.heldFunds, 0)
	h.idSets.Prefetch(queue, extension.indexes[IndexLeadingHolds], 0)
	h.idSets.Prefetch(queue, owner.Value.serials, 0)
}

// PrefetchListingActivity queues what GetListingActivity reads.
func (h *Holdings) PrefetchListingActivity(account uint64) {
	if h.activity.timestamps != nil {
		prefetch.AddSlice(&h.context.PrefetchQueue, h.getActivityRow(account))
	}
}

// PrefetchItemSlot queues what PrefetchItemRow reads.
func (h *Holdings) PrefetchItemSlot(serial uint64) {
	h.items.PrefetchSlot(&h.context.PrefetchQueue, serial)
}

// PrefetchItemRow queues a unique item, without its attributes.
func (h *Holdings) PrefetchItemRow(serial uint64) {
	h.items.PrefetchRow(&h.context.PrefetchQueue, serial)
}

// PrefetchAssetSlots queues what PrefetchAsset reads.
func (h *Holdings) PrefetchAssetSlots(asset catalog.AssetID) {
	queue := &h.context.PrefetchQueue
	h.context.Catalog.PrefetchID(queue, asset)
	prefetch.AddLine(queue, h.held.Find(uint32(asset)))
	prefetch.AddLine(queue, h.totalsRows.Find(uint32(asset)))
	h.Ledger.PrefetchSlot(queue, uint32(asset))
}

// PrefetchAsset queues what every Move of asset uses.
func (h *Holdings) PrefetchAsset(asset catalog.AssetID) {
	queue := &h.context.PrefetchQueue
	prefetch.AddValue(queue, h.context.Catalog.GetAsset(asset))
	if totals := h.totalsRows.Find(uint32(asset)); totals != nil && *totals != 0 {
		h.totals.PrefetchEdit(queue, *totals)
	}
	h.Ledger.Prefetch(queue, uint32(asset))
}

// PrefetchInventory queues what PrefetchStack reads of owner and, if
// usesIndexes, what the following methods read.
func (h *Holdings) PrefetchInventory(owner *Player, usesIndexes bool) (needsPrefetchStack bool) {
	queue := &h.context.PrefetchQueue
	h.players.PrefetchDirtyMark(queue, owner)
	if h.stacks.PrefetchRoot(queue, owner.Value.stacks); usesIndexes {
		h.prefetchExtension(owner)
	}
	return owner.Value.stacks.IsLarge()
}

func (h *Holdings) prefetchExtension(owner *Player) {
	if owner.Value.extension != 0 {
		h.extensions.Prefetch(&h.context.PrefetchQueue, owner.Value.extension)
	}
}

// PrefetchStack queues the rest of what a Move of asset uses of owner.
func (h *Holdings) PrefetchStack(owner *Player, asset catalog.AssetID) {
	h.stacks.PrefetchLeaf(&h.context.PrefetchQueue, owner.Value.stacks, uint32(asset))
}

// PrefetchActorIndexes queues what adding or removing a hold or a listing of owner uses.
func (h *Holdings) PrefetchActorIndexes(owner *Player, currency catalog.AssetID, holdID, listingID uint64) {
	queue, extension := &h.context.PrefetchQueue, h.getExtension(owner)
	h.sums.Prefetch(queue, extension.heldFunds, currency)
	h.idSets.Prefetch(queue, extension.indexes[IndexPendingHolds], holdID)
	h.idSets.Prefetch(queue, extension.indexes[IndexListings], listingID)
}

// PrefetchSellerIndexes queues what a sale from a listing of seller uses.
func (h *Holdings) PrefetchSellerIndexes(seller *Player, listingID uint64) {
	queue, extension := &h.context.PrefetchQueue, h.getExtension(seller)
	h.stacks.PrefetchRoot(queue, extension.sales)
	h.idSets.Prefetch(queue, extension.indexes[IndexListings], listingID)
}
