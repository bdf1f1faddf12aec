package search

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/topology"
	"github.com/sulvane/sunreach/internal/wire"
)

const (
	// lockedItemCount is the number of items that a writer applies before it lets
	// searches run. It bounds their wait to a few hundred microseconds.
	lockedItemCount = 64
	// wideLockedItemCount is the same for wide searches. It is larger, so that a
	// stream of them cannot starve the writers.
	wideLockedItemCount = 64 * lockedItemCount
)

// writer modifies one shard, and yields the Index's locks at intervals.
type writer struct {
	*Index
	shard     topology.ShardID
	contents  *shardContents
	itemCount int
}

func (x *Index) beginWrite(shard topology.ShardID) *writer {
	x.wideMutex.Lock()
	x.mutex.Lock()
	return &writer{Index: x, shard: shard, contents: x.getShard(shard)}
}

func (w *writer) finishWrite() {
	w.edits.apply()
	w.mutex.Unlock()
	w.wideMutex.Unlock()
}

// countItem admits the searches that are waiting, at intervals.
func (w *writer) countItem() {
	if w.itemCount++; w.itemCount%lockedItemCount != 0 {
		return
	}
	w.edits.apply()
	w.mutex.Unlock()
	if w.itemCount%wideLockedItemCount == 0 {
		w.wideMutex.Unlock()
		w.wideMutex.Lock()
	}
	w.mutex.Lock()
}

func (w *writer) applyPayload(payload []byte) error {
	for decoder := wire.NewDecoder(payload); decoder.Len() > 0; w.countItem() {
		var err error
		switch kind, body := readItem(&decoder); {
		case decoder.Err() != nil:
			err = decoder.Err()
		case kind == itemListing:
			err = w.putListing(body)
		case kind == itemRemoval:
			idDecoder := wire.NewDecoder(body)
			w.removeListing(idDecoder.ReadUint64())
		case kind == itemPriceRow:
			err = w.putPriceRow(body)
		default:
			err = fmt.Errorf("item has unknown kind=%d", kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) putListing(body []byte) error {
	listing, err := decodeListing(body)
	if err != nil {
		return err
	}
	if topology.GetObjectShard(listing.ID) != w.shard {
		return fmt.Errorf("listing id=%d belongs to another shard", listing.ID)
	}
	contents := w.contents
	stored, exists := contents.listings[listing.ID]
	var previous Listing
	if exists {
		previousBody := contents.arena.get(stored.location)
		if bytes.Equal(previousBody, body) {
			contents.listings[listing.ID] = storedListing{stored.location, contents.generation}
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
	contents.listings[listing.ID] = storedListing{updated, contents.generation}
	return nil
}

func (w *writer) removeListing(listingID uint64) {
	stored, exists := w.contents.listings[listingID]
	if !exists {
		return
	}
	listing, _ := decodeListing(w.contents.arena.get(stored.location)) // It was validated when it was stored.
	w.queueEdits(&listing, location{})
	w.contents.arena.free(stored.location)
	delete(w.contents.listings, listingID)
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
	w.books[asset] = append(books, created)
	return created
}
