package simulator

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// scheduler runs callbacks in simulated time. Callbacks with equal times run
// in the order in which they were scheduled.
type scheduler struct {
	now            time.Duration
	events         eventHeap
	scheduledCount uint64
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// scheduleAfter runs callback once delay has elapsed.
func (s *scheduler) scheduleAfter(delay time.Duration, callback func()) {
	s.scheduleAt(s.now+delay, callback)
}

// scheduleAt runs callback at the given time, or next if that time has passed.
func (s *scheduler) scheduleAt(deadline time.Duration, callback func()) {
	s.scheduledCount++
	heap.Push(&s.events, &event{time: max(deadline, s.now), sequence: s.scheduledCount, run: callback})
}

// runUntil runs events until isDone returns true, which it reports, or until
// the simulated time reaches deadline.
func (s *scheduler) runUntil(deadline time.Duration, isDone func() bool) bool {
	for !isDone() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = max(s.now, deadline)
			return false
		}
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.run()
	}
	return true
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	if h[i].time != h[j].time {
		return h[i].time < h[j].time
	}
	return h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// source is the simulation's only source of randomness.
type source struct{ *rand.Rand }

// drawDuration returns a uniform duration in [lower, upper].
func (s source) drawDuration(lower, upper time.Duration) time.Duration {
	return lower + time.Duration(s.Int64N(int64(upper-lower)+1))
}

// drawBool returns true with the given probability.
func (s source) drawBool(probability float64) bool { return s.Float64() < probability }

// drawElement returns a uniform element of values, which must not be empty.
func drawElement[T any](random source, values []T) T { return values[random.IntN(len(values))] }
