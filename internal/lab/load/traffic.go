package load

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// traffic is a sequence of requests that one region's workers divide by index.
type traffic struct {
	region topology.RegionID
	count  int
	// Open-loop traffic has a schedule. Each arrival is at a random position,
	// derived from jitterSeed, within its own share of the schedule.
	schedule   schedule
	jitterSeed uint64
	// Closed-loop traffic has inFlightCount requests outstanding instead, from
	// schedule.start until count is reached or, if end is positive, until end.
	inFlightCount int
	end           time.Duration
	emit          emitFunc
	// findShard, if set, returns the shard that the request with the given index
	// is sent to. It is the same function in every part.
	findShard func(w *worker, index int) topology.ShardID
}

// emitFunc sends the request with the given index, or starts what it stands for.
type emitFunc func(w *worker, index int, scheduled time.Duration)

func (t *traffic) getArrivalTime(index int) time.Duration {
	return t.schedule.getTime(float64(index) + hashFraction(t.jitterSeed, index))
}

// cursor is one worker's position in a traffic.
type cursor struct {
	*traffic
	index, stride int
	// workerCount share the traffic. It exceeds stride if the cursor skips other parts' shards.
	workerCount int
	// outstandingCount is the number of undecided requests that this cursor emitted.
	outstandingCount int
	nextTime         time.Duration
}

func (w *worker) newCursor(source *traffic) *cursor {
	created := &cursor{traffic: source, index: w.index, stride: w.count, workerCount: w.count}
	if w.config.HasPartAffinity && source.findShard != nil && w.ownTraffic == nil {
		// The parts' workers alternate, so this is the worker's position within its part.
		partCount := len(w.config.RegionParts[w.region])
		created.index, created.stride = w.index/partCount, w.count/partCount
	}
	created.nextTime = source.getArrivalTime(created.index)
	return created
}

func (c *cursor) isExhausted(now time.Duration) bool {
	return c.index >= c.count || c.end > 0 && now >= c.end
}

// emitNext emits or skips the next request if it is due, and reports whether it was.
func (c *cursor) emitNext(w *worker, now time.Duration) bool {
	if c.nextTime > now || c.isExhausted(now) {
		return false
	}
	scheduled := c.nextTime
	if c.inFlightCount > 0 {
		if c.outstandingCount*c.workerCount >= c.inFlightCount {
			return false
		}
		scheduled = now
	}
	if c.stride == c.workerCount || w.ownsShard(c.findShard(w, c.index)) {
		w.emittingCursor = c
		c.emit(w, c.index, scheduled)
		w.emittingCursor = nil
		w.emittedCount++
	}
	c.index += c.stride
	c.nextTime = c.getArrivalTime(c.index)
	return true
}

// timer is an action that a worker runs at a time.
type timer struct {
	at  time.Duration
	run func()
}

// timerHeap implements heap.Interface, with the earliest timer first.
type timerHeap []timer

func (h timerHeap) Len() int                    { return len(h) }
func (h timerHeap) Less(first, second int) bool { return h[first].at < h[second].at }
func (h timerHeap) Swap(first, second int)      { h[first], h[second] = h[second], h[first] }
func (h *timerHeap) Push(element any)           { *h = append(*h, element.(timer)) }

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = timer{}
	*h = (*h)[:lastIndex]
	return last
}
