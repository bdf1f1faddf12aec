package search

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/topology"
	"github.com/sulvane/sunreach/internal/wire"
)

// lockedItemCount is the number of items that a writer applies before it lets
// searches run. It bounds their wait to a few hundred microseconds.
const lockedItemCount = 128

// wideLockedItemCount is the same for wide searches. It is larger, so that a
// stream of them cannot starve the writers.
const wideLockedItemCount = 32 * lockedItemCount

// book holds the listings of one item type, currency and listing type.
type book struct {
	currency           catalog.AssetID
	isAuction          bool
	byPrice, byClosing sortedList
}

type storedListing struct {
	location
	// generation is that of the last snapshot that contained the listing.
	generation uint16
}

type shardContents struct {
	listings   map[uint64]storedListing
	arena      arena
	prices     priceTable
	generation uint16
}

// Index is safe for concurrent use, if its feed.View methods are called as that
// interface specifies.
type Index struct {
	layout topology.Layout
	// onChange is called with the Index locked for each changed listing.
	onChange func(listingID uint64)

	// Writers and wide searches, which take milliseconds, take wideMutex before
	// mutex. A writer that waited for one on mutex would block all other searches.
	wideMutex, mutex sync.RWMutex
	// shards is indexed by region, then by shard index.
	shards [][]shardContents
	// books has no empty book.
	books  map[catalog.AssetID][]*book
	prices priceTable
}

// NewIndex returns an empty Index. It calls onChange for each listing that is
// added, changed or removed. onChange must be quick and must not use the Index.
func NewIndex(layout topology.Layout, onChange func(listingID uint64)) *Index {
	index := &Index{layout: layout, onChange: onChange, books: map[catalog.AssetID][]*book{}, prices: priceTable{}}
	for _, region := range layout {
		shards := make([]shardContents, region.ShardCount)
		for shardIndex := range shards {
			shards[shardIndex].listings, shards[shardIndex].prices = map[uint64]storedListing{}, priceTable{}
		}
		index.shards = append(index.shards, shards)
	}
	return index
}

func (x *Index) getShard(shard topology.ShardID) *shardContents {
	return &x.shards[shard.Region()][shard.Index()]
}

// writer modifies one shard, and yields the Index's lock at intervals.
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
	w.mutex.Unlock()
	w.wideMutex.Unlock()
}

// countItem admits the searches that are waiting, at intervals.
func (w *writer) countItem() {
	if w.itemCount++; w.itemCount%lockedItemCount != 0 {
		return
	}
	w.mutex.Unlock()
	if w.itemCount%wideLockedItemCount == 0 {
		w.wideMutex.Unlock()
		w.wideMutex.Lock()
	}
	w.mutex.Lock()
}

// ApplyChanges implements feed.View.
func (x *Index) ApplyChanges(shard topology.ShardID, changes iter.Seq[[]byte]) error {
	write := x.beginWrite(shard)
	defer write.finishWrite()
	for payload := range changes {
		if err := write.applyPayload(payload); err != nil {
			return err
		}
	}
	return nil
}

// ApplySnapshot implements feed.View. It applies the difference in place, so
// the shard's listings stay searchable, and each only moves forward.
func (x *Index) ApplySnapshot(shard topology.ShardID, snapshot []byte) error {
	write := x.beginWrite(shard)
	defer write.finishWrite()
	write.contents.generation++
	if err := write.applyPayload(snapshot); err != nil {
		return err
	}
	for listingID, stored := range write.contents.listings {
		if stored.generation != write.contents.generation {
			write.removeListing(listingID)
		}
		write.countItem()
	}
	return nil
}

// EncodeSnapshot implements feed.View. It takes no lock, because it reads only
// the shard's own contents, which nothing modifies during the call.
func (x *Index) EncodeSnapshot(shard topology.ShardID) []byte {
	contents := x.getShard(shard)
	snapshot := make([]byte, 0, len(contents.listings)*48)
	for _, stored := range contents.listings {
		header, bodyOffset := beginItem(snapshot, itemListing)
		snapshot = finishItem(append(header, contents.arena.get(stored.location)...), bodyOffset)
	}
	return contents.prices.appendRows(snapshot)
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
	var listing, previous Listing
	if err := decodeListing(body, &listing); err != nil {
		return err
	}
	if topology.GetObjectShard(listing.ID) != w.shard ||
		int(max(listing.Seller.Region, listing.HighestBidder.Region)) >= len(w.layout) {
		return fmt.Errorf("listing id=%d names another shard or an unknown region", listing.ID)
	}
	contents := w.contents
	stored, exists := contents.listings[listing.ID]
	if exists {
		previousBody := contents.arena.get(stored.location)
		if bytes.Equal(previousBody, body) {
			contents.listings[listing.ID] = storedListing{stored.location, contents.generation}
			return nil
		}
		_ = decodeListing(previousBody, &previous) // It was validated when it was stored.
	}
	updated := contents.arena.store(stored.location, body)
	if updated != stored.location || !hasSameEntries(&previous, &listing) {
		if exists {
			w.removeEntries(&previous)
		}
		w.insertEntries(&listing, updated)
	}
	contents.listings[listing.ID] = storedListing{updated, contents.generation}
	w.onChange(listing.ID)
	return nil
}

func (w *writer) removeListing(listingID uint64) {
	stored, exists := w.contents.listings[listingID]
	if !exists {
		return
	}
	var listing Listing
	_ = decodeListing(w.contents.arena.get(stored.location), &listing) // It was validated when it was stored.
	w.removeEntries(&listing)
	w.contents.arena.free(stored.location)
	delete(w.contents.listings, listingID)
	w.onChange(listingID)
}

func hasSameEntries(a, b *Listing) bool {
	return a.Asset == b.Asset && a.Currency == b.Currency && a.IsAuction() == b.IsAuction() &&
		getSortPrice(a) == getSortPrice(b) && a.ClosesAt == b.ClosesAt
}

func findBook(books []*book, listing *Listing) int {
	return slices.IndexFunc(books, func(b *book) bool {
		return b.currency == listing.Currency && b.isAuction == listing.IsAuction()
	})
}

func (x *Index) insertEntries(listing *Listing, stored location) {
	books := x.books[listing.Asset]
	bookIndex := findBook(books, listing)
	if bookIndex < 0 {
		bookIndex, books = len(books), append(books, &book{currency: listing.Currency, isAuction: listing.IsAuction()})
		x.books[listing.Asset] = books
	}
	price, closesAt := getSortPrice(listing), int64(listing.ClosesAt)
	books[bookIndex].byPrice.insert(entry{Key{Value: price, ListingID: listing.ID}, closesAt, stored})
	books[bookIndex].byClosing.insert(entry{Key{Value: closesAt, ListingID: listing.ID}, price, stored})
}

func (x *Index) removeEntries(listing *Listing) {
	books := x.books[listing.Asset]
	bookIndex := findBook(books, listing)
	books[bookIndex].byPrice.remove(Key{Value: getSortPrice(listing), ListingID: listing.ID})
	books[bookIndex].byClosing.remove(Key{Value: int64(listing.ClosesAt), ListingID: listing.ID})
	if books[bookIndex].byPrice.length == 0 {
		x.books[listing.Asset] = slices.Delete(books, bookIndex, bookIndex+1)
	}
}

// FindListing returns an open listing, or false.
func (x *Index) FindListing(listingID uint64) (Listing, bool) {
	var listing Listing
	if !x.layout.HasShard(topology.GetObjectShard(listingID)) {
		return listing, false
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	contents := x.getShard(topology.GetObjectShard(listingID))
	stored, exists := contents.listings[listingID]
	if exists {
		copyListing(contents.arena.get(stored.location), &listing)
	}
	return listing, exists
}

// copyListing decodes a stored body into a listing that does not alias it.
func copyListing(body []byte, listing *Listing) {
	_ = decodeListing(body, listing) // It was validated when it was stored.
	listing.Attributes = append([]byte(nil), listing.Attributes...)
}

// CountListings returns the number of open listings.
func (x *Index) CountListings() int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	count := 0
	for _, shards := range x.shards {
		for index := range shards {
			count += len(shards[index].listings)
		}
	}
	return count
}
