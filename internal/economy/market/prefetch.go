package market

import "github.com/sulvane/sunreach/internal/base/prefetch"

// These methods queue memory in the context's PrefetchQueue, and change nothing.

// PrefetchSlot queues what finding or creating the listing with id reads.
func (l *Listings) PrefetchSlot(id uint64) { l.rows.PrefetchSlot(&l.PrefetchQueue, id) }

// PrefetchRow queues and returns the open listing with id, or nil.
func (l *Listings) PrefetchRow(id uint64) *Row { return l.rows.PrefetchRow(&l.PrefetchQueue, id) }

// PrefetchFact queues what the shard knows about another shard's listing.
func (l *Listings) PrefetchFact(id uint64) { prefetch.AddLine(&l.PrefetchQueue, l.facts.getSlot(id)) }

// PrefetchSale queues what a sale from target uses, except the seller.
func (l *Listings) PrefetchSale(target *Row) {
	queue, value := &l.PrefetchQueue, &target.Value
	l.rows.PrefetchRemoval(queue, target)
	l.events.Prefetch(queue, value.events)
	l.prices.keys.Prefetch(queue, l.getPriceKey(value))
	l.rules.prefetchDeadline(value)
}

// PrefetchPriceRow follows PrefetchSale, and queues the statistics that a sale from target changes.
func (l *Listings) PrefetchPriceRow(target *Row) {
	if handle, exists := l.prices.keys.Get(l.getPriceKey(&target.Value)); exists {
		l.prices.rows.PrefetchEdit(&l.PrefetchQueue, handle)
	}
}

// PrefetchReport queues what EncodeReport reads besides the row.
func (l *Listings) PrefetchReport(source *Row) {
	l.events.Prefetch(&l.PrefetchQueue, source.Value.events)
}
