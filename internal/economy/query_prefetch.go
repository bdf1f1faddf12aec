package economy

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// PrefetchQueries loads into the processor's cache the players and listings that
// count requests name, level by level as prefetchRecords does.
func (s *State) PrefetchQueries(count int, getRequest func(index int) *sunreachv1.ReadRequest) {
	for first := 0; first < count; first += windowLength {
		var storage [windowLength]stepRecords
		records := storage[:min(windowLength, count-first)]
		for index := range records {
			s.predictQueryRecords(getRequest(first+index), &records[index])
		}
		s.prefetchQueryRecords(records)
	}
}

func (s *State) predictQueryRecords(request *sunreachv1.ReadRequest, records *stepRecords) {
	switch query := request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_GetPlayer:
		if id, err := s.layout.ParsePlayer(query.GetPlayer.GetPlayer()); err == nil {
			records.owner = expectedPlayer{isExpected: true, account: id.Account}
		}
	case *sunreachv1.ReadRequest_GetListing:
		records.listingID = query.GetListing.GetListingId()
	}
}

func (s *State) prefetchQueryRecords(records []stepRecords) {
	queue := &s.prefetchQueue
	for index := range records {
		if current := &records[index]; current.owner.isExpected {
			s.players.index.Prefetch(queue, current.owner.account)
		} else if current.listingID != 0 {
			s.listings.index.Prefetch(queue, current.listingID)
		}
	}
	queue.Flush()
	for index := range records {
		if current := &records[index]; current.owner.isExpected {
			current.owner.row = s.players.prefetchRow(queue, current.owner.account)
		} else if current.listingID != 0 {
			current.listing = s.listings.prefetchRow(queue, current.listingID)
		}
	}
	queue.Flush()
	for index := range records {
		if current := &records[index]; current.owner.row != nil {
			s.stacks.Prefetch(queue, current.owner.row.value.stacks, 0)
			prefetch.AddLine(queue, s.getExtension(&current.owner.row.value))
		} else if current.listing != nil {
			s.events.Prefetch(queue, current.listing.value.events, 0)
		}
	}
	queue.Flush()
}
