// Package admission decides which requests enter a shard's next log entry, so
// that one hot key cannot delay the other keys of its shard.
//
// Cost classes are served cheapest first, and the keys of one class by deficit
// round robin, new keys first. A request is shed when it has waited too long,
// which happens only to the keys or classes that exceed their share, or to all
// keys when the shard is overloaded.
// In front of the queue, a Limiter sheds a hot key that slows commits down.
package admission

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
)

// quantum is the cost that one key may dequeue per round.
const quantum = 16

// costClassCount is the number of results of getCostClass.
const costClassCount = 4

// getCostClass returns 0 for a cost of up to quantum, and one more for each further factor of 4.
func getCostClass(cost int) (class int) {
	for maxCost := quantum; cost > maxCost && class < costClassCount-1; maxCost *= 4 {
		class++
	}
	return class
}

// Limits bounds a Queue or a Scheduler.
type Limits struct {
	// MaxDelay is the longest that a request waits before it is shed, apart from one stall of the whole queue.
	MaxDelay time.Duration
	// MaxKeyLength bounds the waiting requests of one key.
	MaxKeyLength int
	// MaxLength bounds all waiting requests.
	MaxLength int
}

// rejectsKey reports whether a key with keyLength of the totalLength waiting requests may not add one.
// Keys with a backlog stop at half of MaxLength, which keeps the other half
// for the remaining keys however many hot keys there are.
func (l *Limits) rejectsKey(keyLength, totalLength int) bool {
	return keyLength >= quantum && (keyLength >= l.MaxKeyLength || totalLength >= l.MaxLength/2)
}

type request[T any] struct {
	value      T
	key        uint64
	cost       int
	enqueuedAt time.Duration
}

type keyQueue[T any] struct {
	requests deque.Deque[request[T]]
	key      uint64
	deficit  int
}

// costClass lists the keys whose next request has one result of getCostClass.
type costClass[T any] struct {
	newKeys, oldKeys deque.Deque[*keyQueue[T]]
}

func (c *costClass[T]) hasKeys() bool { return c.newKeys.Len()+c.oldKeys.Len() > 0 }

// Queue is a set of per-key queues. The requests of one key stay in order.
type Queue[T any] struct {
	limits Limits
	shed   func(T)

	// arrivals are not sorted by key until they exceed one batch, so a shard
	// that keeps up pays no map operation per request.
	arrivals    []request[T]
	arrivalCost int

	keyQueues map[uint64]*keyQueue[T]
	// Each keyQueue is non-empty and in exactly one list of one class.
	classes       [costClassCount]costClass[T]
	freeKeyQueues []*keyQueue[T]
	sortedLength  int

	// servedAt is the time of the latest Dequeue or Serve, or of a later Enqueue into the empty queue. resumedAt is the end of the latest stall.
	servedAt, resumedAt time.Duration
	// isStallUnserved is set from resumedAt until the queue is empty.
	isStallUnserved bool
}

// NewQueue returns an empty Queue that passes each request it drops to shed.
func NewQueue[T any](limits Limits, shed func(T)) *Queue[T] {
	return &Queue[T]{limits: limits, shed: shed, keyQueues: map[uint64]*keyQueue[T]{}}
}

// Len returns the number of waiting requests.
func (q *Queue[T]) Len() int { return len(q.arrivals) + q.sortedLength }

// Enqueue adds a request with a positive cost, or sheds it if a limit is reached.
func (q *Queue[T]) Enqueue(value T, key uint64, cost int, now time.Duration) {
	if q.Len() == 0 {
		q.servedAt, q.isStallUnserved = now, false
	}
	q.arrivals = append(q.arrivals, request[T]{value, key, cost, now})
	q.arrivalCost += cost
	if len(q.arrivals) >= q.limits.MaxKeyLength {
		q.sortArrivals()
	}
}

// Dequeue passes requests to admit until their total cost reaches budget. It
// sheds the requests that it finds older than Limits.MaxDelay.
func (q *Queue[T]) Dequeue(budget int, now time.Duration, admit func(T)) {
	if q.observeService(now); q.sortedLength == 0 && q.arrivalCost <= budget {
		q.drainArrivals(func(arrival request[T]) { admit(arrival.value) })
		return
	}
	q.serveKeys(budget, now, func(next request[T]) int {
		admit(next.value)
		return next.cost
	})
}

// Serve is Dequeue for requests whose cost is known only once they have run.
// It charges what execute returns, instead of the cost passed to Enqueue.
func (q *Queue[T]) Serve(budget int, now time.Duration, execute func(T) (cost int)) {
	if q.observeService(now); q.sortedLength == 0 {
		q.drainArrivals(func(arrival request[T]) {
			if budget > 0 {
				budget -= execute(arrival.value)
			} else {
				q.sortArrival(arrival)
			}
		})
		return
	}
	q.serveKeys(budget, now, func(next request[T]) int { return execute(next.value) })
}

// observeService restarts the requests' waits after a stall, in which none was served for Limits.MaxDelay. Those waits are no
// sign of an overload, and the retries would take longer than the backlog. A queue that stalls again before it is empty is overloaded.
func (q *Queue[T]) observeService(now time.Duration) {
	if now-q.servedAt > q.limits.MaxDelay && !q.isStallUnserved {
		q.resumedAt, q.isStallUnserved = now, true
	}
	q.servedAt = now
}

// serveKeys serves the cheapest class first, so that costly requests delay no cheap ones, however many keys they have.
// An eighth of budget is reserved for each costlier class, and each class admits at least one request, so none starves.
func (q *Queue[T]) serveKeys(budget int, now time.Duration, admit func(request[T]) (cost int)) {
	q.sortArrivals()
	for budget > 0 && q.sortedLength > 0 {
		classReserve := budget / 8
		for class := range q.classes {
			classBudget := budget
			for costlier := class + 1; costlier < costClassCount; costlier++ {
				if q.classes[costlier].hasKeys() {
					classBudget -= classReserve
				}
			}
			budget -= q.serveClass(class, max(classBudget, 1), now, admit)
		}
	}
}

// serveClass returns the cost that it admitted.
func (q *Queue[T]) serveClass(class, budget int, now time.Duration, admit func(request[T]) (cost int)) (admittedCost int) {
	// New keys go first but cannot take the whole budget: a flood of distinct
	// keys must not starve a key with two requests.
	lists, oldKeyBudget := &q.classes[class], 0
	if lists.oldKeys.Len() > 0 {
		oldKeyBudget = budget / 4
	}
	for admittedCost < budget && lists.hasKeys() {
		keys := &lists.oldKeys
		if lists.newKeys.Len() > 0 && (budget-admittedCost > oldKeyBudget || lists.oldKeys.Len() == 0) {
			keys = &lists.newKeys
		}
		admittedCost += q.serveKey(keys.PopFront(), class, now, admit)
	}
	return admittedCost
}

// Drain removes every request, without regard to limits.
func (q *Queue[T]) Drain(visit func(T)) {
	for class := range q.classes {
		for _, keys := range []*deque.Deque[*keyQueue[T]]{&q.classes[class].oldKeys, &q.classes[class].newKeys} {
			for keys.Len() > 0 {
				for queue := keys.PopFront(); queue.requests.Len() > 0; {
					visit(queue.requests.PopFront().value)
				}
			}
		}
	}
	clear(q.keyQueues)
	q.sortedLength = 0
	q.drainArrivals(func(arrival request[T]) { visit(arrival.value) })
}

// serveKey gives queue one round, which ends at a request of a costlier class, and returns the cost that it admitted.
func (q *Queue[T]) serveKey(queue *keyQueue[T], class int, now time.Duration, admit func(request[T]) (cost int)) int {
	queue.deficit += quantum
	admittedCost := 0
	for queue.requests.Len() > 0 && queue.deficit > 0 && getCostClass(queue.requests.At(0).cost) <= class {
		next := queue.requests.PopFront()
		q.sortedLength--
		if now-max(next.enqueuedAt, q.resumedAt) > q.limits.MaxDelay {
			q.shed(next.value)
			continue
		}
		cost := admit(next)
		queue.deficit -= cost
		admittedCost += cost
	}
	if queue.requests.Len() > 0 {
		q.classes[getCostClass(queue.requests.At(0).cost)].oldKeys.PushBack(queue)
		return admittedCost
	}
	delete(q.keyQueues, queue.key)
	const maxFreeKeyQueueCount = 8192
	if len(q.freeKeyQueues) < maxFreeKeyQueueCount {
		q.freeKeyQueues = append(q.freeKeyQueues, queue)
	}
	return admittedCost
}

func (q *Queue[T]) sortArrivals() { q.drainArrivals(q.sortArrival) }

func (q *Queue[T]) sortArrival(arrival request[T]) {
	queue, class := q.keyQueues[arrival.key], getCostClass(arrival.cost)
	// Each class leaves an eighth of the length to each cheaper one.
	maxLength := q.limits.MaxLength - class*q.limits.MaxLength/8
	if q.sortedLength >= maxLength || queue != nil && q.limits.rejectsKey(queue.requests.Len(), q.sortedLength) {
		q.shed(arrival.value)
		return
	}
	if queue == nil {
		queue = q.addKey(arrival.key, class)
	}
	queue.requests.PushBack(arrival)
	q.sortedLength++
}

func (q *Queue[T]) addKey(key uint64, class int) *keyQueue[T] {
	var queue *keyQueue[T]
	if last := len(q.freeKeyQueues) - 1; last >= 0 {
		queue, q.freeKeyQueues = q.freeKeyQueues[last], q.freeKeyQueues[:last]
	} else {
		queue = new(keyQueue[T])
	}
	queue.key, queue.deficit = key, 0
	q.keyQueues[key] = queue
	q.classes[class].newKeys.PushBack(queue)
	return queue
}

func (q *Queue[T]) drainArrivals(visit func(request[T])) {
	for _, arrival := range q.arrivals {
		visit(arrival)
	}
	clear(q.arrivals)
	q.arrivals, q.arrivalCost = q.arrivals[:0], 0
}
