package search

import (
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const (
	// groupItemCount is the number of items whose cache misses overlap. Searches
	// wait for about 0.1 ms while a group is applied.
	groupItemCount = 64
	// maxLockExtension bounds how long a writer keeps the lock to make up for its wait.
	maxLockExtension = 25 * time.Millisecond
)

// queuedItem is a valid item of a payload, which its body aliases.
type queuedItem struct {
	shard    topology.ShardID
	kind     byte
	body     []byte
	contents *shardContents
	// added has only the listing's ID in a removal.
	added placement
	hints [treeKindCount]leafHint

	// The prefetcher passes these between its steps. Each is nil if it does not exist or is not needed.
	storedSlot []byte
	positions  *positions
	source     *assetBooks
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

var writers = sync.Pool{New: func() any { return &writer{} }}

// ApplyChanges implements feed.View.
func (x *Index) ApplyChanges(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	w := writers.Get().(*writer)
	defer writers.Put(w)
	w.Index, w.items, w.failures = x, w.itemBuffer[:0], nil
	for shard, payload := range changes {
		w.queuePayload(shard, payload)
	}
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
		item := &w.itemBuffer[len(w.items)]
		*item = queuedItem{shard: shard, contents: w.getShard(shard)}
		if err := w.decodeItem(&decoder, item); err != nil {
			w.recordFailure(shard, err)
		} else if w.items = w.items[:len(w.items)+1]; len(w.items) == groupItemCount {
			w.applyItems()
		}
	}
}

func (w *writer) decodeItem(decoder *wire.Decoder, item *queuedItem) error {
	switch item.kind, item.body = readItem(decoder); {
	case decoder.Err() != nil || item.kind == itemPriceRow:
	case item.kind == itemListing:
		listing, err := decodeListing(item.body)
		if err == nil && w.numbering.shardMap.GetObjectShard(listing.ID) != item.shard {
			return fmt.Errorf("listing id=%d belongs to another shard", listing.ID)
		}
		item.added = newPlacement(&listing)
		return err
	case item.kind != itemRemoval:
		return fmt.Errorf("item has unknown kind=%d", item.kind)
	case len(item.body) < listingIDSizeBytes:
		decoder.Fail()
	default:
		item.added.listingID = getListingID(item.body)
	}
	return decoder.Err()
}

func (w *writer) applyItems() {
	if w.lockedUntil.IsZero() {
		w.writerMutex.Lock()
		w.prefetcher.prefetchItems(w.items)
		requestedAt := time.Now()
		w.lock.lockForWriter()
		lockedAt := time.Now()
		w.lockedUntil = lockedAt.Add(min(lockedAt.Sub(requestedAt), maxLockExtension))
	} else {
		w.prefetcher.prefetchItems(w.items)
	}
	for index := range w.items {
		switch item := &w.items[index]; item.kind {
		case itemListing:
			w.putListing(item)
		case itemRemoval:
			w.removeListing(item.contents, item.added.listingID)
		default:
			if err := w.putPriceRow(item.contents, item.body); err != nil {
				w.recordFailure(item.shard, err)
			}
		}
	}
	if w.items = w.items[:0]; !time.Now().Before(w.lockedUntil) {
		w.releaseLocks()
	}
}

func (w *writer) putListing(item *queuedItem) {
	contents, added := item.contents, &item.added
	stored, exists := contents.listings.Get(added.listingID)
	var previous placement
	keepsKeys := false
	if exists {
		previousBody := contents.arena.get(stored)
		if previous, keepsKeys = *added, hasSameHeader(previousBody, item.body); !keepsKeys {
			previous = decodePlacement(previousBody)
		}
	}
	if added.stored = contents.arena.store(stored, item.body); w.isSorting && (added.stored != stored || !keepsKeys) {
		if current := contents.findOrCreatePositions(added.stored); exists && added.stored != stored {
			moved := contents.findOrCreatePositions(stored)
			*current, *moved = *moved, positions{}
		}
		w.placeListing(added, &previous, &item.hints)
	}
	if added.stored != stored {
		contents.listings.Set(added.listingID, added.stored)
	}
	if contents.inSnapshot != nil {
		*contents.getSnapshotMark(added.stored) = true
	}
}

func (w *writer) removeListing(contents *shardContents, listingID uint64) {
	stored, exists := contents.listings.Get(listingID)
	if !exists {
		return
	}
	if w.isSorting {
		removed, current := decodePlacement(contents.arena.get(stored)), contents.findOrCreatePositions(stored)
		for tree := range current {
			w.removeFromTree(&current[tree], &removed.entry)
		}
	}
	contents.arena.free(stored)
	contents.listings.Delete(listingID)
}
