package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
)

// Concurrency bounds a Scheduler's running requests.
type Concurrency struct{ MaxCount, MaxKeyCount int }

type scheduledKey[T any] struct {
	requests     deque.Deque[request[T]]
	runningCount int
	// isReady says that the key is in Scheduler.ready.
	isReady bool
}

// Scheduler starts requests that run asynchronously, such as disk reads, and
// whose cost is unknown beforehand. Keys take turns, and a key's request holds
// its slot for as long as it runs, so a key with costly requests slows itself.
type Scheduler[T any] struct {
	limits      Limits
	concurrency Concurrency
	start       func(value T, key uint64)
	shed        func(T)

	// keys has those with a waiting or running request.
	keys map[uint64]*scheduledKey[T]
	// ready has the keys that wait only for concurrency.MaxCount.
	ready                      deque.Deque[*scheduledKey[T]]
	waitingCount, runningCount int
}

// NewScheduler returns a Scheduler that passes each request to start or to shed.
// Neither may call the Scheduler. A started request runs until Finish.
func NewScheduler[T any](limits Limits, concurrency Concurrency, start func(value T, key uint64), shed func(T)) *Scheduler[T] {
	return &Scheduler[T]{limits: limits, concurrency: concurrency, start: start, shed: shed, keys: map[uint64]*scheduledKey[T]{}}
}

// Enqueue starts, queues or sheds a request.
func (s *Scheduler[T]) Enqueue(value T, key uint64, now time.Duration) {
	queue := s.keys[key]
	if queue != nil && s.limits.rejectsKey(queue.requests.Len(), s.waitingCount) || s.waitingCount >= s.limits.MaxLength {
		s.shed(value)
		return
	}
	if queue == nil {
		queue = new(scheduledKey[T])
		s.keys[key] = queue
	}
	queue.requests.PushBack(request[T]{value: value, key: key, enqueuedAt: now})
	s.waitingCount++
	s.updateKey(queue, key)
	s.startRequests(now)
}

// Finish ends a started request of key, and starts others.
func (s *Scheduler[T]) Finish(key uint64, now time.Duration) {
	queue := s.keys[key]
	queue.runningCount--
	s.runningCount--
	s.updateKey(queue, key)
	s.startRequests(now)
}

// Drain removes every request that has not started.
func (s *Scheduler[T]) Drain(visit func(T)) {
	// The order of a map would make the event loop nondeterministic.
	for _, key := range slices.Sorted(maps.Keys(s.keys)) {
		queue := s.keys[key]
		for queue.requests.Len() > 0 {
			visit(queue.requests.PopFront().value)
		}
		queue.isReady = false
		s.updateKey(queue, key)
	}
	s.ready, s.waitingCount = deque.Deque[*scheduledKey[T]]{}, 0
}

func (s *Scheduler[T]) updateKey(queue *scheduledKey[T], key uint64) {
	switch {
	case queue.requests.Len() == 0 && queue.runningCount == 0:
		delete(s.keys, key)
	case queue.requests.Len() > 0 && queue.runningCount < s.concurrency.MaxKeyCount && !queue.isReady:
		queue.isReady = true
		s.ready.PushBack(queue)
	}
}

func (s *Scheduler[T]) startRequests(now time.Duration) {
	for s.runningCount < s.concurrency.MaxCount && s.ready.Len() > 0 {
		queue := s.ready.PopFront()
		next := queue.requests.PopFront()
		queue.isReady = false
		s.waitingCount--
		if now-next.enqueuedAt > s.limits.MaxDelay {
			s.shed(next.value)
		} else {
			queue.runningCount++
			s.runningCount++
			s.start(next.value, next.key)
		}
		s.updateKey(queue, next.key)
	}
}
