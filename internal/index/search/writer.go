package search

import (
	"bytes"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

const (
	// groupItemCount is the number of items whose cache misses overlap. Searches
	// wait for about 0.1 ms while a group is applied.
	groupItemCount = 64
	// maxLockExtension bounds how long a writer keeps the lock to make up for its wait.
	maxLockExtension = 25 * time.Millisecond
)

// queuedItem is an item of a payload, which its body aliases.
type queuedItem struct {
	shard topology.ShardID
	kind  byte
	body  []byte
	// listings is the shard's map, or nil if the item is not about a listing.
	listings *flat.Map[uint64, storedListing]
	// The item's paths are those of the prefetcher from firstPathIndex to endPathIndex.
	firstPathIndex, endPathIndex int
}

// writer applies items in groups. It warms the cache for a group while searches
// run, and then locks them out to apply it.
//
// A writer that had to wait for searches keeps the lock for as long as it has
// waited. So a backlog gets half of the time, however slow or many they are.
type writer struct {
	*Index
	items      []queuedItem
	itemBuffer [groupItemCount]queuedItem
	failures   map[topology.ShardID]error
	// lockedUntil is zero unless the writer holds writerMutex and lock.
	lockedUntil time.Time
}

func (x *Index) beginWrite() *writer {
	write := &writer{Index: x}
	write.items = write.itemBuffer[:0]
	return write
}

// finishWrite applies the queued items. It returns an error for each shard that had a malformed one.
func (w *writer) finishWrite() map[topology.ShardID]error {
	if len(w.items) > 0 {
		w.applyItems()
	}
	if !w.lockedUntil.IsZero() {
		w.releaseLocks()
	}
	return w.failures
}

func (w *writer) releaseLocks() {
	w.lockedUntil = time.Time{}
	w.lock.unlockForWriter()
	w.writerMutex.Unlock()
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
		} else if w.items = append(w.items, item); len(w.items) == groupItemCount {
			w.applyItems()
		}
	}
}

// prefetchListings warms the cache with the items' map slots, and then with their stored listings.
func (w *writer) prefetchListings() {
	for index := range w.items {
		if item := &w.items[index]; item.listings != nil {
			item.listings.Prefetch(&w.prefetcher.queue, getListingID(item.body))
		}
	}
	w.prefetcher.queue.Flush()
	slots := make([][]byte, 0, groupItemCount)
	for index := range w.items {
		if item := &w.items[index]; item.listings != nil {
			if stored, exists := item.listings.Get(getListingID(item.body)); exists {
				slots = append(slots, w.getShard(item.shard).arena.getSlot(stored.location))
			}
		}
	}
	prefetchSlots(slots)
}

// prefetchEdits warms the cache with the paths that the items will probably edit.
func (w *writer) prefetchEdits() {
	w.prefetchListings()
	w.prefetcher.paths = w.prefetcher.paths[:0]
	for index := range w.items {
		item := &w.items[index]
		if item.listings == nil {
			continue
		}
		firstPathIndex := len(w.prefetcher.paths)
		if stored, exists := item.listings.Get(getListingID(item.body)); exists {
			previousBody := w.getShard(item.shard).arena.get(stored.location)
			if item.kind == itemListing && hasSameHeader(previousBody, item.body) {
				continue
			}
			w.addPaths(previousBody, 0)
		}
		if item.kind == itemListing {
			w.addPaths(item.body, 1)
		}
		item.firstPathIndex, item.endPathIndex = firstPathIndex, len(w.prefetcher.paths)
	}
	w.prefetcher.prefetchPaths()
}

// addPaths adds the paths of a listing's insertion, or of its removal if stored is zero.
func (w *writer) addPaths(body []byte, stored location) {
	listing, err := decodeListing(body)
	source, exists := w.assets.Get(listing.Asset)
	if err != nil || !exists {
		return
	}
	changed := newPlacement(&listing, stored)
	w.visitBookSets(source, &changed, func(set *bookSet, key bookKey) {
		if target := set.findBook(key); target != nil {
			w.prefetcher.addBook(target, &changed.entry)
		}
	})
}

func (w *writer) applyItems() {
	if w.lockedUntil.IsZero() {
		w.writerMutex.Lock()
		w.prefetchEdits()
		requestedAt := time.Now()
		w.lock.lockForWriter()
		lockedAt := time.Now()
		w.lockedUntil = lockedAt.Add(min(lockedAt.Sub(requestedAt), maxLockExtension))
	} else {
		w.prefetchEdits()
	}
	for _, item := range w.items {
		w.trees.paths = w.prefetcher.paths[item.firstPathIndex:item.endPathIndex]
		if err := w.applyItem(item); err != nil {
			w.recordFailure(item.shard, err)
		}
	}
	if w.items = w.items[:0]; !time.Now().Before(w.lockedUntil) {
		w.releaseLocks()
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
	if w.layout.GetShardMap().GetObjectShard(listing.ID) != shard {
		return fmt.Errorf("listing id=%d belongs to another shard", listing.ID)
	}
	contents := w.getShard(shard)
	stored, exists := contents.listings.Get(listing.ID)
	var previous Listing
	keepsKeys := false
	if exists {
		previousBody := contents.arena.get(stored.location)
		if bytes.Equal(previousBody, body) {
			contents.listings.Set(listing.ID, storedListing{stored.location, contents.generation})
			return nil
		}
		keepsKeys = hasSameHeader(previousBody, body)
		previous, _ = decodeListing(previousBody) // It was validated when it was stored.
	}
	updated := contents.arena.store(stored.location, body)
	if updated != stored.location || !keepsKeys {
		if exists {
			w.editListing(&previous, 0)
		}
		w.editListing(&listing, updated)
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
	w.editListing(&listing, 0)
	contents.arena.free(stored.location)
	contents.listings.Delete(listingID)
}
