package queries

import (
	"slices"
	"unsafe"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// slab hands out zeroed values of one type.
type slab[T any] struct{ values []T }

// allocate leaves earlier values in their array when it grows, so pointers to them stay valid.
func (s *slab[T]) allocate(count int) []T {
	if cap(s.values)-len(s.values) < count {
		s.values = make([]T, 0, max(count, 2*cap(s.values)))
	}
	start := len(s.values)
	s.values = s.values[:start+count]
	return s.values[start : start+count : start+count]
}

func (s *slab[T]) reset() {
	clear(s.values)
	s.values = s.values[:0]
}

// arena has the messages and strings of one response that is marshalled at once. The next response reuses
// the same few cache lines, and nothing is allocated. The methods of a nil arena allocate on the heap.
type arena struct {
	text []byte

	players         slab[playerStorage]
	listingResults  slab[listingResponseStorage]
	listingPages    slab[listingPageStorage]
	listings        slab[listingStorage]
	amounts         slab[sunreachv1.Amount]
	pendingRequests slab[sunreachv1.PendingRequest]
	events          slab[sunreachv1.ListingEvent]

	amountLists         slab[*sunreachv1.Amount]
	pendingRequestLists slab[*sunreachv1.PendingRequest]
	eventLists          slab[*sunreachv1.ListingEvent]
	listingLists        slab[*sunreachv1.Listing]
}

// reset ends the use of everything that the arena has returned.
func (a *arena) reset() {
	a.text = a.text[:0]
	a.players.reset()
	a.listingResults.reset()
	a.listingPages.reset()
	a.listings.reset()
	a.amounts.reset()
	a.pendingRequests.reset()
	a.events.reset()
	a.amountLists.reset()
	a.pendingRequestLists.reset()
	a.eventLists.reset()
	a.listingLists.reset()
}

// allocate returns count zeroed values from the slab of a that selectSlab returns.
func allocate[T any](a *arena, count int, selectSlab func(*arena) *slab[T]) []T {
	if a == nil {
		return make([]T, count)
	}
	return selectSlab(a).allocate(count)
}

// appendRow is append for a repeated field, whose array comes from the slab of a that selectSlab returns.
func appendRow[T any](a *arena, rows []T, row T, selectSlab func(*arena) *slab[T]) []T {
	if len(rows) == cap(rows) {
		const minCapacity = 4
		rows = append(allocate(a, max(minCapacity, 2*len(rows)), selectSlab)[:0], rows...)
	}
	return append(rows, row)
}

func (a *arena) newPlayer() *playerStorage {
	return &allocate(a, 1, func(a *arena) *slab[playerStorage] { return &a.players })[0]
}

func (a *arena) newListingResponse() *listingResponseStorage {
	return &allocate(a, 1, func(a *arena) *slab[listingResponseStorage] { return &a.listingResults })[0]
}

func (a *arena) newListingPage() *listingPageStorage {
	return &allocate(a, 1, func(a *arena) *slab[listingPageStorage] { return &a.listingPages })[0]
}

func (a *arena) newListing() *listingStorage {
	return &allocate(a, 1, func(a *arena) *slab[listingStorage] { return &a.listings })[0]
}

func (a *arena) newAmount() *sunreachv1.Amount {
	return &allocate(a, 1, func(a *arena) *slab[sunreachv1.Amount] { return &a.amounts })[0]
}

func (a *arena) newPendingRequest() *sunreachv1.PendingRequest {
	return &allocate(a, 1, func(a *arena) *slab[sunreachv1.PendingRequest] { return &a.pendingRequests })[0]
}

// newEvents returns a list of count empty events.
func (a *arena) newEvents(count int) []*sunreachv1.ListingEvent {
	events := allocate(a, count, func(a *arena) *slab[sunreachv1.ListingEvent] { return &a.events })
	list := allocate(a, count, func(a *arena) *slab[*sunreachv1.ListingEvent] { return &a.eventLists })
	for index := range list {
		list[index] = &events[index]
	}
	return list
}

func (a *arena) appendAmount(rows []*sunreachv1.Amount, row *sunreachv1.Amount) []*sunreachv1.Amount {
	return appendRow(a, rows, row, func(a *arena) *slab[*sunreachv1.Amount] { return &a.amountLists })
}

func (a *arena) appendPendingRequest(rows []*sunreachv1.PendingRequest, row *sunreachv1.PendingRequest) []*sunreachv1.PendingRequest {
	return appendRow(a, rows, row, func(a *arena) *slab[*sunreachv1.PendingRequest] { return &a.pendingRequestLists })
}

func (a *arena) appendListing(rows []*sunreachv1.Listing, row *sunreachv1.Listing) []*sunreachv1.Listing {
	return appendRow(a, rows, row, func(a *arena) *slab[*sunreachv1.Listing] { return &a.listingLists })
}

// adoptText takes a.text with a suffix, and returns that suffix.
func (a *arena) adoptText(extended []byte) string {
	suffix := extended[len(a.text):]
	a.text = extended
	return unsafe.String(unsafe.SliceData(suffix), len(suffix))
}

func (a *arena) copyText(text []byte) string {
	if a == nil || len(text) == 0 {
		return string(text)
	}
	return a.adoptText(append(a.text, text...))
}

func (a *arena) formatPlayer(layout topology.Layout, player topology.PlayerID) string {
	if a == nil {
		return layout.FormatPlayer(player)
	}
	return a.adoptText(layout.AppendPlayer(a.text, player))
}

func (a *arena) formatToken(covered *token.Token) string {
	if a == nil {
		return covered.String()
	}
	return a.adoptText(covered.Append(a.text))
}

// retainBytes returns data, or a copy if the response outlives the query.
func (a *arena) retainBytes(data []byte) []byte {
	if a == nil {
		return slices.Clone(data)
	}
	return data
}
