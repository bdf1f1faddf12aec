package queries

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

var escrowField = grpccodec.GetFieldNumber[*sunreachv1.Player]("escrow")

// encodeEscrow adds Player.escrow to the encoded rows. It counts the goods and the deposit of one listing as one row.
func (r *Reader) encodeEscrow(owner *holdings.Player, cursor, next *playerCursor, budget pageBudget) {
	next[cursorListings] = r.scanIndex(owner, holdings.IndexListings, cursor[cursorListings], &budget, func(id uint64) {
		goods, deposit := r.Listings.ReadSellerEscrow(id)
		budget.addRow(r.encodeEscrowEntry(holdings.LocationListing, id, goods) + r.encodeEscrowEntry(holdings.LocationDeposit, id, deposit))
	})
	next[cursorBids] = r.encodeLeadingBids(owner, cursor[cursorBids], &budget)
	next[cursorOffers] = r.scanIndex(owner, holdings.IndexTradeOffers, cursor[cursorOffers], &budget, func(id uint64) {
		location := holdings.LocationTrade
		tradeID, amounts, isPending := r.Trades.ReadOfferView(id)
		if isPending {
			location = holdings.LocationMessage
		}
		budget.addRow(r.encodeEscrowEntry(location, tradeID, amounts...))
	})
	next[cursorEntries] = r.scanIndex(owner, holdings.IndexDrawEntries, cursor[cursorEntries], &budget, func(id uint64) {
		entered := r.Drops.Find(id)
		budget.addRow(r.encodeEscrowEntry(holdings.LocationDraw, id, command.Amount{Asset: entered.Currency, Quantity: entered.Price}))
	})
	next[cursorMail] = r.scanIndex(owner, holdings.IndexSentMail, cursor[cursorMail], &budget, func(id uint64) {
		budget.addRow(r.encodeEscrowEntry(holdings.LocationMail, id, r.Mail.ReadMail(holdings.IndexSentMail, id).Attachments...))
	})
	next[cursorOrders] = r.scanIndex(owner, holdings.IndexOrders, cursor[cursorOrders], &budget, func(id uint64) {
		order := r.Orders.Find(id)
		budget.addRow(r.encodeEscrowEntry(holdings.LocationOrder, id, order.GetEscrow(order.GetRestingQuantity())))
	})
}

// encodeEscrowEntry returns what the entry counts in a pageBudget.
func (r *Reader) encodeEscrowEntry(location holdings.Location, objectID uint64, amounts ...command.Amount) (sizeBytes int) {
	if len(amounts) == 0 || amounts[0].Quantity == 0 {
		return 0
	}
	entry := &r.inventory.escrow
	entry.Location, entry.ObjectId, entry.Amounts = location.String(), objectID, entry.Amounts[:0]
	for index, amount := range amounts {
		entry.Amounts = append(entry.Amounts, r.getTemporaryFormatter().buildAmount(amount))
		sizeBytes += rowOverheadBytes + getTextSize(entry.Amounts[index])
	}
	r.inventory.rows = grpccodec.AppendField(r.inventory.rows, escrowField, entry)
	return sizeBytes
}

const (
	// Fewer bids than minCachedBidCount cost no more to encode than to find in the cache.
	minCachedBidCount = 6
	// The cache of one shard has up to 2,048 pages of about 4 KiB.
	bidCacheIndexBits = 11
)

// cachedBids is the encoded escrow of some leading bids. The busiest players lead hundreds of auctions and are read
// the most, but their bids change in few of their versions. A leading bid's hold never changes, so its ID determines its row.
type cachedBids struct {
	holdIDs []uint64
	// nameChecksum is that of the catalog that has named the currencies.
	nameChecksum uint64
	rows         []byte
	// cost is what rows add to a pageBudget, which is negative.
	cost pageBudget
}

// encodeLeadingBids is scanIndex for the rows of IndexLeadingHolds. They are small, so they may exceed the bytes of budget.
func (r *Reader) encodeLeadingBids(owner *holdings.Player, firstKey uint64, budget *pageBudget) (nextKey uint64) {
	maxCount := budget.rowCount
	if budget.isFull() {
		maxCount = 0
	}
	ids, nextKey := r.listIndexedIDs(owner, holdings.IndexLeadingHolds, firstKey, maxCount)
	cached := &cachedBids{}
	isCached := r.arena != nil && len(ids) >= minCachedBidCount
	if isCached {
		if r.bidCache == nil {
			r.bidCache = make([]cachedBids, 1<<bidCacheIndexBits)
		}
		cached = &r.bidCache[owner.Key*0x9e3779b97f4a7c15>>(64-bidCacheIndexBits)]
	}
	if slices.Equal(ids, cached.holdIDs) && cached.nameChecksum == r.Catalog.GetNameChecksum() {
		r.inventory.rows = append(r.inventory.rows, cached.rows...)
	} else {
		start := len(r.inventory.rows)
		r.prefetchRows(holdings.IndexLeadingHolds, ids)
		cached.cost = pageBudget{}
		for _, id := range ids {
			held := &r.Holds.Find(id).Value
			cached.cost.addRow(r.encodeEscrowEntry(holdings.LocationBid, held.Target, command.Amount{Asset: held.Currency, Quantity: held.Quantity}))
		}
		if isCached {
			cached.holdIDs, cached.rows = append(cached.holdIDs[:0], ids...), append(cached.rows[:0], r.inventory.rows[start:]...)
			cached.nameChecksum = r.Catalog.GetNameChecksum()
		}
	}
	budget.rowCount, budget.sizeBytes = budget.rowCount+cached.cost.rowCount, budget.sizeBytes+cached.cost.sizeBytes
	return nextKey
}
