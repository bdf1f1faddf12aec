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
	prefetch.AddLine(&h.context.PrefetchQueue, h.getExtension(owner))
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

// PrefetchAsset queues what every Move of asset uses.
func (h *Holdings) PrefetchAsset(asset catalog.AssetID) {
	queue := &h.context.PrefetchQueue
	prefetch.AddLine(queue, h.context.Catalog.GetAsset(asset))
	prefetch.AddLine(queue, h.held.Find(uint32(asset)))
	if totals := h.totalsRows.Find(uint32(asset)); totals != nil && *totals != 0 {
		prefetch.AddValue(queue, h.totals.GetRow(*totals))
	}
	h.Ledger.Prefetch(queue, uint32(asset))
}

// PrefetchInventory queues what a Move of asset uses of owner and, if
// usesIndexes, what the following methods read.
func (h *Holdings) PrefetchInventory(owner *Player, asset catalog.AssetID, usesIndexes bool) {
	queue := &h.context.PrefetchQueue
	h.players.PrefetchDirtyMark(queue, owner)
	if h.stacks.Prefetch(queue, owner.Value.stacks, uint32(asset)); usesIndexes {
		prefetch.AddLine(queue, h.getExtension(owner))
	}
}

// PrefetchActorIndexes queues what adding or removing a hold or a listing of owner uses.
func (h *Holdings) PrefetchActorIndexes(owner *Player, currency catalog.AssetID, holdID, listingID uint64) {
	queue, extension := &h.context.PrefetchQueue, h.getExtension(owner)
	h.sums.Prefetch(queue, extension.heldFunds, currency)
	h.idSets.Prefetch(queue, extension.indexes[IndexPendingHolds], holdID)
	h.idSets.Prefetch(queue, extension.indexes[IndexListings], listingID)
}

// PrefetchSellerIndexes queues what a sale from a listing of seller uses.
func (h *Holdings) PrefetchSellerIndexes(seller *Player, currency catalog.AssetID, listingID uint64) {
	queue, extension := &h.context.PrefetchQueue, h.getExtension(seller)
	h.stacks.Prefetch(queue, extension.sales, uint32(currency))
	h.idSets.Prefetch(queue, extension.indexes[IndexListings], listingID)
}
