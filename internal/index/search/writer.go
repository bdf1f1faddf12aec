package search

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

const (
	// lockedItemCount is the number of items that a writer applies before it lets
	// searches run. It bounds their wait to a few hundred microseconds.
	lockedItemCount = 64
	// wideLockedItemCount is the same for wide searches. It is larger, so that a
	// stream of them cannot starve the writers.
	wideLockedItemCount = 64 * lockedItemCount
)

// queuedItem is an item of a payload, which its body aliases.
type queuedItem struct {
	shard topology.ShardID
	kind  byte
	body  []byte
	// listings is the shard's map, or nil if the item is not about a listing.
	listings *flat.Map[uint64, storedListing]
}

// writer applies items in groups, and holds the Index's mutex only during each.
// Nothing else modifies its shards, so it reads their contents without it.
type writer struct {
	*Index
	items      []queuedItem
	itemBuffer [lockedItemCount]queuedItem
	groupCount int
	failures   map[topology.ShardID]error
	prefetches prefetch.Queue
}

func (x *Index) beginWrite() *writer {
	x.wideMutex.Lock()
	write := &writer{Index: x}
	write.items = write.itemBuffer[:0]
	return write
}

// finishWrite returns an error for each shard that had a malformed item.
func (w *writer) finishWrite() map[topology.ShardID]error {
	w.applyItems()
	w.wideMutex.Unlock()
	return w.failures
}

func (w *writer) recordFailure(shard topology.ShardID, err error) {
	if w.failures == nil {
		w.failures = map[topology.ShardID]error{}
	}
	w.failures[shard] = err
}

func (w *writer) queuePayload(shard topology.ShardID, payload []byte) {
	for decoder := wire.NewDecoder(payload); decoder.Len() > 0; {
		item := queuedItem{shard: shard}
		if item.kind, item.body = readItem(&decoder); item.kind == itemListing || item.kind == itemRemoval {
			if item.listings = &w.getShard(shard).listings; len(item.body) < listingIDSizeBytes {
				decoder.Fail()
			}
		}
		if err := decoder.Err(); err != nil {
			w.recordFailure(shard, err)
		} else if w.items = append(w.items, item); len(w.items) == lockedItemCount {
			w.applyItems()
		}
	}
}

// prefetchListings warms the cache with the items' map slots, and then with their stored listings.
func (w *writer) prefetchListings() {
	for index := range w.items {
		if item := &w.items[index]; item.listings != nil {
			item.listings.Prefetch(&w.prefetches, getListingID(item.body))
		}
	}
	w.prefetches.Flush()
	slots := make([][]byte, 0, lockedItemCount)
	for index := range w.items {
		if item := &w.items[index]; item.listings != nil {
			if stored, exists := item.listings.Get(getListingID(item.body)); exists {
				slots = append(slots, w.getShard(item.shard).arena.getSlot(stored.location))
			}
		}
	}
	prefetchSlots(slots)
}

// applyItems applies the queued items, and admits the searches that are waiting.
func (w *writer) applyItems() {
	w.prefetchListings()
	w.mutex.Lock()
	for _, item := range w.items {
		if err := w.applyItem(item); err != nil {
			w.recordFailure(item.shard, err)
		}
	}
	w.edits.apply()
	w.mutex.Unlock()
	w.items = w.items[:0]
	if w.groupCount++; w.groupCount%(wideLockedItemCount/lockedItemCount) == 0 {
		w.wideMutex.Unlock()
		w.wideMutex.Lock()
	}
}

func (w *writer) applyItem(item queuedItem) error {
	switch contents := w.getShard(item.shard); item.kind {
	case itemListing:
		return w.putListing(item.shard, item.body)
	case itemRemoval:
		w.removeListing(contents, getListingID(item.body))
		return nil
	case itemPriceRow:
		return w.putPriceRow(contents, item.body)
	default:
		return fmt.Errorf("item has unknown kind=%d", item.kind)
	}
}

func (w *writer) putListing(shard topology.ShardID, body []byte) error {
	listing, err := decodeListing(body)
	if err != nil {
		return err
	}
	if topology.GetObjectShard(listing.ID) != shard {
		return fmt.Errorf("listing id=%d belongs to another shard", listing.ID)
	}
	contents := w.getShard(shard)
	stored, exists := contents.listings.Get(listing.ID)
	var previous Listing
	if exists {
		previousBody := contents.arena.get(stored.location)
		if bytes.Equal(previousBody, body) {
			contents.listings.Set(listing.ID, storedListing{stored.location, contents.generation})
			return nil
		}
		previous, _ = decodeListing(previousBody) // It was validated when it was stored.
	}
	updated := contents.arena.store(stored.location, body)
	if updated != stored.location || !hasSameEntries(&previous, &listing) {
		if exists {
			w.queueEdits(&previous, location{})
		}
		w.queueEdits(&listing, updated)
	}
	contents.listings.Set(listing.ID, storedListing{updated, contents.generation})
	return nil
}

func (w *writer) removeListing(contents *shardContents, listingID uint64) {
	stored, exists := contents.listings.Get(listingID)
	if !exists {
		return
	}
	listing, _ := decodeListing(contents.arena.get(stored.location)) // It was validated when it was stored.
	w.queueEdits(&listing, location{})
	contents.arena.free(stored.location)
	contents.listings.Delete(listingID)
}

func hasSameEntries(a, b *Listing) bool {
	return a.Asset == b.Asset && a.Currency == b.Currency && a.IsAuction == b.IsAuction &&
		a.UnitPrice == b.UnitPrice && a.ClosesAt == b.ClosesAt
}

// queueEdits queues the insertion of listing's entries, or their removal if stored is zero.
func (w *writer) queueEdits(listing *Listing, stored location) {
	target := w.findOrCreateBook(listing.Asset, listing.Currency, listing.IsAuction)
	price, closesAt := listing.UnitPrice, int64(listing.ClosesAt)
	w.edits.add(&target.byPrice, entry{Key{price, listing.ID}, closesAt, stored})
	w.edits.add(&target.byClosing, entry{Key{closesAt, listing.ID}, price, stored})
}

func (w *writer) findOrCreateBook(asset, currency catalog.AssetID, isAuction bool) *book {
	books := w.books[asset]
	if index := slices.IndexFunc(books, func(b *book) bool { return b.currency == currency && b.isAuction == isAuction }); index >= 0 {
		return books[index]
	}
	created := &book{currency: currency, isAuction: isAuction}
	w.books[asset], w.allBooks = append(books, created), append(w.allBooks, created)
	return created
}
