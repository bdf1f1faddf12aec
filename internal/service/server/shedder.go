package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	controlInterval = 50 * time.Millisecond
	// The limit applies after onsetIntervalCount intervals with a queue delay over
	// busyDelay, so that one stall does not cause refusals. It ends after
	// recoveryIntervalCount intervals with neither such a delay nor a refusal.
	busyDelay             = 10 * time.Millisecond
	onsetIntervalCount    = 4
	recoveryIntervalCount = 10
	// The limit is the number of requests that the node serves in targetLatency.
	targetLatency = 100 * time.Millisecond
	// minConcurrencyLimit keeps batches efficient on a node that cannot meet targetLatency.
	minConcurrencyLimit = 4096
	// The limit grows by limitGrowthFactor in each interval with a queue delay under idleDelay.
	idleDelay           = 5 * time.Millisecond
	limitGrowthFactor   = 1.25
	maxConcurrencyLimit = 1 << 20
	// maxExemptShare bounds the running requests that are attributed to hot keys.
	maxExemptShare = 0.9
	// keySamplePeriod is prime, so that it does not align with batch sizes.
	keySamplePeriod = 7
)

// loadShedder limits a busy node's concurrent requests, and refuses the excess
// before it is decoded. A refusal by a shard costs about a third of a write, so
// shards alone cannot sustain their goodput (journal/overload.md).
//
// Requests that wait for an election, a disk or another region use no CPU, so
// the limit applies only while requests also wait for the event loop.
type loadShedder struct {
	// runningCount is the number of admitted requests without a result, except watches and shared reads.
	runningCount atomic.Int64
	// servedCount counts this interval's results other than overloaded.
	servedCount  atomic.Int64
	refusedCount atomic.Uint64

	mutex             sync.Mutex
	intervalStartedAt time.Duration
	// servedRate is a moving average, in requests per second.
	servedRate float64
	// The numbers of consecutive intervals over busyDelay, and with neither that nor a refusal.
	busyIntervalCount, quietIntervalCount int
	// limit bounds runningCount, unless it is zero.
	limit float64
	keys  keySketch
	// sampleIndex is the index of the next sample among the next requests.
	sampleIndex int
}

// admitUnlessBusy admits count requests if the node is not busy. Otherwise the
// caller passes them to filterBatch. queueDelay is that of the event loop.
func (s *loadShedder) admitUnlessBusy(count int, now, queueDelay time.Duration) (isAdmitted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now-s.intervalStartedAt >= controlInterval {
		s.adjustLimit(now, queueDelay)
	}
	if s.limit != 0 || s.busyIntervalCount > 0 {
		return false
	}
	s.runningCount.Add(int64(count))
	return true
}

// filterBatch moves the IDs of the requests that it refuses from batch to refused, and admits the others.
func (s *loadShedder) filterBatch(batch *grpccodec.Batch, refused *refusedIDs) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sampleKeys(batch)
	if offeredCount := batch.Len(); s.limit != 0 {
		if s.refuseExcess(batch, refused); batch.Len() < offeredCount {
			s.quietIntervalCount = 0
			s.refusedCount.Add(uint64(offeredCount - batch.Len()))
		}
	}
	s.runningCount.Add(int64(batch.Len()))
}

func (s *loadShedder) sampleKeys(batch *grpccodec.Batch) {
	for kind, elements := range batch.Elements {
		for ; s.sampleIndex < len(elements); s.sampleIndex += keySamplePeriod {
			s.keys.addSample(peekRequest(grpccodec.Kind(kind), elements[s.sampleIndex]).hashKeys())
		}
		s.sampleIndex -= len(elements)
	}
}

// refuseExcess refuses requests with a hot key first. For the others, the hot
// keys' share of the running requests does not count.
func (s *loadShedder) refuseExcess(batch *grpccodec.Batch, refused *refusedIDs) {
	runningCount := s.runningCount.Load()
	hotLimit, otherLimit := int64(s.limit), int64(s.limit/(1-min(s.keys.getHotShare(), maxExemptShare)))
	for kind, elements := range batch.Elements {
		ids, admittedCount := batch.IDs[kind], 0
		for index, element := range elements {
			if runningCount >= hotLimit {
				request := peekRequest(grpccodec.Kind(kind), element)
				if !request.isOperator && (runningCount >= otherLimit || s.keys.hasHotKey(request.hashKeys())) {
					refused[kind] = append(refused[kind], ids[index])
					continue
				}
			}
			ids[admittedCount], elements[admittedCount] = ids[index], element
			admittedCount++
			runningCount++
		}
		batch.IDs[kind], batch.Elements[kind] = ids[:admittedCount], elements[:admittedCount]
	}
}

// finishRequests records that count admitted requests have a result, of which
// overloadedCount are refusals by a shard.
func (s *loadShedder) finishRequests(count, overloadedCount int) {
	s.runningCount.Add(int64(-count))
	s.servedCount.Add(int64(count - overloadedCount))
}

// adjustLimit ends a control interval.
func (s *loadShedder) adjustLimit(now, queueDelay time.Duration) {
	elapsed := now - s.intervalStartedAt
	s.intervalStartedAt = now
	s.servedRate += (float64(s.servedCount.Swap(0))/elapsed.Seconds() - s.servedRate) / 4
	if queueDelay > busyDelay {
		s.busyIntervalCount, s.quietIntervalCount = s.busyIntervalCount+1, 0
	} else {
		s.busyIntervalCount, s.quietIntervalCount = 0, s.quietIntervalCount+int(elapsed/controlInterval)
	}
	if s.limit == 0 && s.busyIntervalCount < onsetIntervalCount || s.quietIntervalCount >= recoveryIntervalCount {
		s.limit = 0
		if s.busyIntervalCount == 0 && s.keys.sampleCount > 0 {
			s.keys = keySketch{}
		}
		return
	}
	limit := max(s.servedRate*targetLatency.Seconds(), minConcurrencyLimit)
	if queueDelay < idleDelay {
		// The running requests wait for something other than this node's CPU.
		limit = max(limit, min(s.limit*limitGrowthFactor, maxConcurrencyLimit))
	}
	s.limit = limit
}
