package market

import "github.com/sulvane/sunreach/internal/economy/flat"

// The queues of deadlines, by falling priority. They share one rate, so a mass of one delays no listing of an earlier queue, and no bystander.
const (
	queueDropAuction = iota
	// queueBid has the players' auctions whose close delivers goods or refunds a bid.
	queueBid
	// queueUnsold has the listings whose expiry only returns their goods.
	queueUnsold
	queueCount

	// The low queueBits of a handle are its queue.
	queueBits = 2
)

// selectQueue depends only on stored fields, so a loaded checkpoint has the same queues as a replayed log.
func selectQueue(value *record) int {
	switch {
	case value.DropID != 0:
		return queueDropAuction
	case value.HighestBid > 0:
		return queueBid
	}
	return queueUnsold
}

// getQueue returns the queue of a handle from deadlineQueues.addDeadline.
func getQueue(handle flat.Handle) int { return int(handle & (1<<queueBits - 1)) }

// deadlineQueues has each listing whose stopwatch runs, at its deadline in the shard's open time.
type deadlineQueues [queueCount]flat.TimerHeap

func (q *deadlineQueues) addDeadline(queue int, deadline flat.Timer) flat.Handle {
	return q[queue].Add(deadline)<<queueBits | flat.Handle(queue)
}

// findEarliestHeap returns the heap with the earliest deadline, or an empty one.
func (q *deadlineQueues) findEarliestHeap() *flat.TimerHeap {
	earliestHeap := &q[0]
	for queue := 1; queue < queueCount; queue++ {
		earliest, earliestHandle := earliestHeap.Peek()
		if first, handle := q[queue].Peek(); handle != 0 && (earliestHandle == 0 || first.IsBefore(earliest)) {
			earliestHeap = &q[queue]
		}
	}
	return earliestHeap
}
