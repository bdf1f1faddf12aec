package queries

import (
	"slices"
	"sync"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
)

// A drop from before format.Version4 has auctions while it is hidden, and those that have ended have archived records.
// Reading a record takes longer than missing one. So the first lookup of any hidden or unused ID reads all
// such records, and after that each lookup of an auction without a bid misses, as that of an unused ID does.

// unusedObjectID has no archived record.
const unusedObjectID = 0

type hiddenAuctions struct {
	// openIDs has those of the first knownCount of drop.AuctionSet.ListUndeferredIDs that were open at the last lookup.
	openIDs    []uint64
	knownCount int
	// unbidIDs has the hidden auctions that have ended without a bid. A DiskQuery adds to it.
	unbidIDs sync.Map
}

// classifyRecord takes the archived record of a hidden auction, which gets no further bid.
func (h *hiddenAuctions) classifyRecord(formatter Formatter, id uint64, record []byte) {
	if listing := formatter.buildListingResponse(id, omitUnusedRecord(record), "").GetListing(); listing != nil && !hasBidHistory(listing) {
		h.unbidIDs.Store(id, nil)
	}
}

func (h *hiddenAuctions) isUnbid(id uint64) bool {
	_, isUnbid := h.unbidIDs.Load(id)
	return isUnbid
}

// takeUnreadAuctions classifies the hidden auctions that have ended since its last call, and returns those whose record is not in memory.
func (r *Reader) takeUnreadAuctions() (unreadIDs []uint64) {
	hidden, ids := &r.hiddenAuctions, r.Drops.Auctions.ListUndeferredIDs()
	hidden.openIDs, hidden.knownCount = append(hidden.openIDs, ids[hidden.knownCount:]...), len(ids)
	hidden.openIDs = slices.DeleteFunc(hidden.openIDs, func(id uint64) bool {
		if r.Listings.IsOpen(id) {
			return false
		}
		if !r.Drops.Auctions.IsHidden(id) {
			return true
		}
		if record := r.findArchived(id); record != nil {
			hidden.classifyRecord(r.getFormatter(), id, record)
		} else {
			unreadIDs = append(unreadIDs, id)
		}
		return true
	})
	return unreadIDs
}

// queryHiddenArchive is queryArchive for a hidden auction that has ended, or for unusedObjectID. build gets nil for an auction without a bid.
func (r *Reader) queryHiddenArchive(id uint64, build func(record []byte) *sunreachv1.ReadResponse) (*sunreachv1.ReadResponse, DiskQuery) {
	hidden, unreadIDs := &r.hiddenAuctions, r.takeUnreadAuctions()
	if hidden.isUnbid(id) {
		id = unusedObjectID
	}
	formatter, cache, record := r.getFormatter(), r.Records.GetArchiveCache(), slices.Clone(r.findArchived(id))
	return nil, func(reader kv.Reader) (_ *sunreachv1.ReadResponse, err error) {
		for _, unreadID := range unreadIDs {
			unread, err := cache.ReadRecord(reader, unreadID)
			if err != nil {
				return nil, err
			}
			hidden.classifyRecord(formatter, unreadID, unread)
		}
		if hidden.isUnbid(id) {
			id = unusedObjectID
		}
		if record == nil {
			if record, err = cache.ReadRecord(reader, id); err != nil {
				return nil, err
			}
		}
		hidden.classifyRecord(formatter, id, record) // The DiskQuery that was to read it may have been refused.
		return build(omitUnusedRecord(record)), nil
	}
}
