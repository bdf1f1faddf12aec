package drop

import (
	"slices"
	"sort"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// reorderWindow is how long a bucket keeps a request before it gives it a copy.
// Requests whose paths from a node to the bucket differ by less are served in
// the order in which they reached their nodes.
const reorderWindow = 150 * time.Millisecond

// queuedRequest is a funded request that a bucket has admitted.
type queuedRequest struct {
	escrow.Waiter
	receivedAt hlc.Timestamp
	// servedFrom is the end of its reorderWindow.
	servedFrom hlc.Timestamp
}

// arrivalQueue decides who gets a bucket's copies, in a drop of format.Version2.
//
// escrow.Stock decides only how many: it has an anonymous waiter for each request
// without a serial. An earlier request that arrives late takes the position of the
// last one, which changes no count, so the order cannot affect what is sold.
type arrivalQueue struct {
	// requests is ordered by receivedAt.
	requests []queuedRequest
	// serials has the copies that the first requests will get.
	serials []uint64
}

// encodeBuyDate negates a date that is only a lower bound, which needs format.Version5.
func encodeBuyDate(date hlc.Timestamp, isLowerBound bool) message.Arguments {
	if isLowerBound {
		date = -date
	}
	return message.Arguments{Signed: int64(date)}
}

func decodeBuyDate(arguments message.Arguments) (date hlc.Timestamp, isLowerBound bool) {
	return hlc.Timestamp(max(arguments.Signed, -arguments.Signed)), arguments.Signed < 0
}

// newQueuedRequest takes the time of arrival from request's arguments. One that a node has not dated does not wait.
func newQueuedRequest(request *message.Request, now hlc.Timestamp) queuedRequest {
	queued := queuedRequest{escrow.Waiter{Player: request.Player, HoldID: request.HoldID}, now, now}
	if receivedAt, _ := decodeBuyDate(request.Arguments); receivedAt != 0 {
		queued.receivedAt, queued.servedFrom = receivedAt, now.Add(reorderWindow)
	}
	return queued
}

func (q *arrivalQueue) insertRequest(added queuedRequest) {
	index := sort.Search(len(q.requests), func(index int) bool { return q.requests[index].receivedAt > added.receivedAt })
	q.requests = slices.Insert(q.requests, index, added)
}

// getLastArrival returns the time before which a request precedes a queued one, or zero.
func (q *arrivalQueue) getLastArrival() hlc.Timestamp {
	if len(q.requests) == 0 {
		return 0
	}
	return q.requests[len(q.requests)-1].receivedAt
}

func (q *arrivalQueue) popLast() (last escrow.Waiter) {
	last, q.requests = q.requests[len(q.requests)-1].Waiter, q.requests[:len(q.requests)-1]
	return last
}

// getNextSaleTime returns when the first request gets its copy, or zero if there is none for it.
func (q *arrivalQueue) getNextSaleTime() hlc.Timestamp {
	if len(q.serials) == 0 {
		return 0
	}
	return q.requests[0].servedFrom
}

func (q *arrivalQueue) popSale() (first escrow.Waiter, serial uint64) {
	first, serial = q.requests[0].Waiter, q.serials[0]
	q.requests, q.serials = q.requests[1:], q.serials[1:]
	return first, serial
}

func (q *arrivalQueue) append(buffer []byte) []byte {
	buffer = records.AppendIntegers(buffer, uint64(len(q.requests)))
	for _, queued := range q.requests {
		buffer = records.AppendIntegers(command.AppendPlayer(buffer, queued.Player), queued.HoldID, uint64(queued.receivedAt), uint64(queued.servedFrom))
	}
	return records.AppendIntegers(records.AppendIntegers(buffer, uint64(len(q.serials))), q.serials...)
}

func (q *arrivalQueue) decode(decoder *wire.Decoder) {
	for range decoder.ReadCount() {
		waiter := escrow.Waiter{Player: command.ReadPlayer(decoder), HoldID: decoder.ReadUvarint()}
		q.requests = append(q.requests, queuedRequest{waiter, hlc.Timestamp(decoder.ReadUvarint()), hlc.Timestamp(decoder.ReadUvarint())})
	}
	for range decoder.ReadCount() {
		q.serials = append(q.serials, decoder.ReadUvarint())
	}
}
