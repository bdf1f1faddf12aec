package economy

import "github.com/sulvane/sunreach/internal/base/prefetch"

// ReadPrediction is the record that a read is expected to use: a player if
// HasAccount is set, or else a listing, or none.
type ReadPrediction struct {
	HasAccount         bool
	Account, ListingID uint64
}

// PrefetchReads loads into the processor's cache the records of count reads,
// level by level as prefetchRecords does.
func (s *State) PrefetchReads(count int, predict func(index int) ReadPrediction) {
	for first := 0; first < count; first += windowLength {
		var storage [windowLength]stepRecords
		reads := storage[:min(windowLength, count-first)]
		for index := range reads {
			prediction := predict(first + index)
			reads[index].owner, reads[index].listingID = expectedPlayer{isExpected: prediction.HasAccount, account: prediction.Account}, prediction.ListingID
		}
		s.prefetchReadRecords(reads)
	}
}

func (s *State) prefetchReadRecords(reads []stepRecords) {
	queue := &s.context.PrefetchQueue
	for index := range reads {
		if current := &reads[index]; current.owner.isExpected {
			s.holdings.PrefetchPlayerSlot(current.owner.account)
			s.holdings.PrefetchListingActivity(current.owner.account)
		} else if current.listingID != 0 {
			s.listings.PrefetchSlot(current.listingID)
		}
	}
	queue.Flush()
	for index := range reads {
		if current := &reads[index]; current.owner.isExpected {
			current.owner.row = s.holdings.PrefetchPlayerRow(current.owner.account)
		} else if current.listingID != 0 {
			current.listing = s.listings.PrefetchRow(current.listingID)
		}
	}
	queue.Flush()
	for index := range reads {
		if current := &reads[index]; current.owner.row != nil {
			s.holdings.PrefetchPlayerRecord(current.owner.row)
		} else if current.listing != nil {
			s.listings.PrefetchReport(current.listing)
			s.context.Catalog.PrefetchID(queue, current.listing.Value.Asset)
		}
	}
	queue.Flush()
	for index := range reads {
		if current := &reads[index]; current.owner.row != nil {
			s.holdings.PrefetchPlayerIndexes(current.owner.row)
		} else if current.listing != nil {
			prefetch.AddLine(queue, s.context.Catalog.GetAsset(current.listing.Value.Asset))
		}
	}
	queue.Flush()
	for index := range reads {
		if current := &reads[index]; current.listing != nil {
			prefetch.AddText(queue, s.context.Catalog.GetAssetName(current.listing.Value.Asset))
		}
	}
	queue.Flush()
}
