package search

import (
	"bytes"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

const (
	// groupItemCount is the number of items that are applied under one lock, in about 1 ms. What they read fits in a second-level cache.
	groupItemCount = 1024
	// maxLockExtension bounds how long a writer with more items keeps the lock.
	maxLockExtension = 25 * time.Millisecond
	// readerShareDivisor is the ratio of the time that a writer has awaited and kept the lock to that which waiting searches then get.
	readerShareDivisor = 2
)

// queuedItem is a valid item of a payload, which its body aliases.
type queuedItem struct {
	shard topology.ShardID
	kind  byte
	body  []byte
	// listing has only the ID in a removal.
	listing Listing
	// properties are the listing's, and slotSizeBytes has room for their digest.
	properties      []Property
	slotSizeBytes   int
	row             prices.Row
	catalogRevision uint64

	// The steps of applyItems pass these on. reserved may be a free slot for a listing that is new or an auction, which probably needs one.
	contents         *shardContents
	stored, reserved location
}

// writer applies items in groups. It decodes a group and loads its slots into the cache while searches run, and then locks them out to apply it.
//
// An index that lags makes every search wait, and so does a backlog that keeps the lock. So each side gets at least a third of the time,
// however slow the other is: a writer that had to wait for searches keeps the lock for as long, and then leaves it to them for half of both.
type writer struct {
	*Index
	items      []queuedItem
	itemBuffer [groupItemCount]queuedItem
	// propertyBuffer backs the properties of items.
	propertyBuffer []Property
	failures       map[topology.ShardID]error
	// lockedUntil is zero unless the writer holds writerMutex and lock.
	requestedAt, lockedUntil time.Time
	// isBacklog is set if the writer holds backlogMutex along with those.
	isBacklog bool
	// hasWriterMutex is set from lockWriterMutex until releaseLocks.
	hasWriterMutex bool
}

var writers = sync.Pool{New: func() any { return &writer{} }}

// ApplyChanges implements feed.View.
func (x *Index) ApplyChanges(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	return x.runWriter(changes, false)
}

// ApplyBacklog implements feed.View. All backlogs together get the time in which no search runs, and at least a third.
// They take turns at a mutex of their own, so current changes wait for only one of them.
func (x *Index) ApplyBacklog(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	return x.runWriter(changes, true)
}

func (x *Index) runWriter(changes iter.Seq2[topology.ShardID, []byte], isBacklog bool) map[topology.ShardID]error {
	w := writers.Get().(*writer)
	defer w.finishRun()
	w.Index, w.items, w.failures, w.isBacklog = x, w.itemBuffer[:0], nil, isBacklog
	for shard, payload := range changes {
		w.queuePayload(shard, payload)
	}
	if len(w.items) > 0 {
		w.applyItems()
	}
	if !w.lockedUntil.IsZero() {
		w.releaseLocks()
	}
	w.Index = nil
	return w.failures
}

// finishRun reuses the writer, unless it has panicked. It then leaves no goroutine waiting for the index.
func (w *writer) finishRun() {
	if w.Index == nil {
		writers.Put(w)
		return
	}
	if w.lock.isPoisoned.Store(true); w.hasWriterMutex {
		w.releaseLocks()
	}
}

func (w *writer) releaseLocks() {
	if !w.lockedUntil.IsZero() {
		w.lock.unlockForWriter(min(time.Since(w.requestedAt)/readerShareDivisor, maxLockExtension))
	}
	w.lockedUntil, w.hasWriterMutex = time.Time{}, false
	w.writerMutex.Unlock()
	if w.isBacklog {
		w.backlogDueAt = time.Now().Add(readerShareDivisor * min(time.Since(w.requestedAt), maxLockExtension))
		w.backlogMutex.Unlock()
	}
}

func (w *writer) lockWriterMutex() {
	if w.isBacklog {
		w.backlogMutex.Lock()
		w.lock.waitUntilUnused(w.backlogDueAt)
	}
	w.writerMutex.Lock()
	if w.hasWriterMutex = true; w.lock.isPoisoned.Load() {
		panic(errPoisoned)
	}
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
		item.shard, item.contents, item.stored, item.reserved = shard, w.findShard(shard), 0, 0
		if err := decodeItem(&decoder, item); err != nil {
			w.recordFailure(shard, err)
			continue
		}
		if start := len(w.propertyBuffer); item.kind == itemListing {
			w.propertyBuffer = w.readProperties(w.propertyBuffer, item.listing.Document)
			item.properties = w.propertyBuffer[start:]
			item.slotSizeBytes = len(item.body) + getDigestSize(item.properties)
		}
		if w.items = w.items[:len(w.items)+1]; len(w.items) == groupItemCount {
			w.applyItems()
		}
	}
}

func decodeItem(decoder *wire.Decoder, item *queuedItem) (err error) {
	switch item.kind, item.body = readItem(decoder); {
	case decoder.Err() != nil:
	case item.kind == itemPriceRow:
		rowDecoder := wire.NewDecoder(item.body)
		item.row = prices.ReadRow(&rowDecoder)
		return rowDecoder.Err()
	case item.kind == itemCatalogRevision:
		revisionDecoder := wire.NewDecoder(item.body)
		item.catalogRevision = revisionDecoder.ReadUint64()
		return revisionDecoder.Err()
	case item.kind == itemListing:
		if item.listing, err = decodeListing(item.body); err == nil && getListingShard(item.listing.ID) != item.shard {
			return fmt.Errorf("listing id=%d belongs to another shard", item.listing.ID)
		}
		return err
	case item.kind != itemRemoval:
		return fmt.Errorf("item has unknown kind=%d", item.kind)
	case len(item.body) < listingIDSizeBytes:
		decoder.Fail()
	default:
		item.listing.ID = getListingID(item.body)
	}
	return decoder.Err()
}

// applyItems runs in steps over all items. Each reads what the step before has prefetched.
func (w *writer) applyItems() {
	isLocked := !w.lockedUntil.IsZero()
	if !isLocked {
		w.lockWriterMutex()
	}
	w.runItemStep((*writer).prefetchMapSlots)
	w.runItemStep((*writer).prefetchChunks)
	w.runItemStep((*writer).prefetchSlots)
	w.runItemStep((*writer).prefetchBooks)
	if !isLocked {
		w.lock.yieldToReaders()
		w.requestedAt = time.Now()
		w.lock.lockForWriter()
		lockedAt := time.Now()
		w.lockedUntil = lockedAt.Add(min(lockedAt.Sub(w.requestedAt), maxLockExtension))
	}
	for index := range w.items {
		w.applyItem(&w.items[index])
	}
	helperCount := 0
	if len(w.items) == groupItemCount {
		helperCount = countHelpers()
	}
	w.insertQueued(helperCount)
	w.spendSweepBudget(helperCount)
	if w.items, w.propertyBuffer = w.items[:0], w.propertyBuffer[:0]; !time.Now().Before(w.lockedUntil) {
		w.releaseLocks()
	}
}

func (w *writer) runItemStep(step func(*writer, *queuedItem)) {
	for index := range w.items {
		step(w, &w.items[index])
		flushAtInterval(&w.prefetches, index)
	}
	w.prefetches.Flush()
}

func (w *writer) prefetchMapSlots(item *queuedItem) {
	switch {
	case item.contents == nil || item.kind == itemCatalogRevision:
	case item.kind == itemPriceRow:
		item.contents.prices.prefetchRow(&w.prefetches, &item.row)
		w.prices.prefetchRow(&w.prefetches, &item.row)
	default:
		item.contents.listings.Prefetch(&w.prefetches, item.listing.ID)
	}
}

func (w *writer) prefetchChunks(item *queuedItem) {
	if item.contents == nil || item.kind == itemPriceRow || item.kind == itemCatalogRevision {
		return
	}
	if item.stored, _ = item.contents.listings.Get(item.listing.ID); item.kind == itemListing && (item.stored == 0 || item.listing.IsAuction) {
		item.reserved = item.contents.share.takeFreeSlot(item.slotSizeBytes)
	}
	for _, slot := range [...]location{item.stored, item.reserved} {
		prefetch.AddElement(&w.prefetches, w.arena.chunks, int(slot.getChunkNumber()))
	}
}

func (w *writer) prefetchSlots(item *queuedItem) {
	if item.kind == itemListing {
		prefetchSlot(&w.prefetches, w.arena.getSlot(item.stored))
		prefetchSlot(&w.prefetches, w.arena.getSlot(item.reserved))
	}
	if item.reserved != 0 {
		w.books.Prefetch(&w.prefetches, uint64(getAssetScope(item.listing.Asset)))
		w.categories.prefetchAsset(&w.prefetches, item.listing.Asset)
	}
}

func (w *writer) prefetchBooks(item *queuedItem) {
	if item.reserved != 0 {
		prefetch.AddSlice(&w.prefetches, w.listBooks(getAssetScope(item.listing.Asset)))
	}
}

func (w *writer) applyItem(item *queuedItem) {
	if item.contents == nil {
		if item.contents = w.findShard(item.shard); item.contents == nil {
			item.contents = w.createShard(item.shard)
		}
	}
	switch contents := item.contents; item.kind {
	case itemListing:
		w.putListing(item)
	case itemRemoval:
		if stored, exists := contents.listings.Get(item.listing.ID); exists {
			w.retireSlot(contents, stored)
			contents.listings.Delete(item.listing.ID)
		}
	case itemCatalogRevision:
		w.putCatalogRevision(item.shard, item.catalogRevision)
	default:
		w.putPriceRow(contents, item.row)
	}
}

// putListing overwrites a listing whose entries stay true. Any other gets a new slot, and new entries.
func (w *writer) putListing(item *queuedItem) {
	contents := item.contents
	stored, exists := contents.listings.Get(item.listing.ID)
	if !exists || !w.arena.canHold(stored, item.slotSizeBytes) || !w.hasSameEntries(w.arena.get(stored), item) {
		if exists {
			w.retireSlot(contents, stored)
		}
		if stored, item.reserved = item.reserved, 0; stored == 0 {
			stored = w.arena.allocate(&contents.share, item.slotSizeBytes)
		}
		if contents.listings.Set(item.listing.ID, stored); w.isSorted(stored) {
			w.queueListing(&item.listing, item.properties, stored)
		}
	}
	if w.arena.store(stored, item.body); item.reserved != 0 {
		w.arena.free(&contents.share, item.reserved)
	}
	if contents.inSnapshot != nil {
		contents.inSnapshot.add(uint(stored))
	}
}

// hasSameEntries reports whether the entries and the digest of the accepted body stay true of item. It may return false although they do.
func (w *writer) hasSameEntries(accepted []byte, item *queuedItem) bool {
	if len(item.properties) > 0 {
		return bytes.Equal(accepted, item.body)
	}
	return hasSameHeader(accepted, item.body) && len(w.readProperties(nil, getDocument(accepted))) == 0
}
