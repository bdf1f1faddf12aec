// Package measure holds a benchmark's latencies and counts, and implements the
// measurement rules of docs/scenarios.md. Its values merge exactly, so that
// several goroutines and machines can record one run.
//
// Times are durations since the end of the warm-up.
package measure

import (
	"math"
	"math/bits"
	"time"
)

// Infinite is the latency of a request that ended without a final result.
const Infinite = time.Duration(math.MaxInt64)

const (
	resolution = 8 * time.Microsecond
	// precisionBits gives 64 buckets to each power of two, an error below 1.6%.
	precisionBits = 6
)

// Histogram counts latencies in log-linear buckets. Unlike the usual
// fixed-range implementations, it counts infinite latencies, and its size
// follows its largest sample: a long run keeps 100,000 of them.
type Histogram struct {
	Buckets       []uint64
	FiniteCount   uint64
	InfiniteCount uint64
}

// Record adds one sample. A negative latency counts as zero.
func (h *Histogram) Record(latency time.Duration) {
	if latency == Infinite {
		h.InfiniteCount++
		return
	}
	units := uint64(max(latency, 0) / resolution)
	shift := max(bits.Len64(units)-precisionBits-1, 0)
	*getElement(&h.Buckets, shift<<precisionBits+int(units>>shift))++
	h.FiniteCount++
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	mergeElements(&h.Buckets, other.Buckets, addCount)
	h.FiniteCount += other.FiniteCount
	h.InfiniteCount += other.InfiniteCount
}

// GetCount returns the number of samples.
func (h *Histogram) GetCount() uint64 { return h.FiniteCount + h.InfiniteCount }

// GetQuantile returns the upper bound of the bucket that holds the sample of
// rank ceil(quantile * count), or zero without samples.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	if h.GetCount() == 0 {
		return 0
	}
	remaining := max(uint64(math.Ceil(quantile*float64(h.GetCount()))), 1)
	for index, count := range h.Buckets {
		if remaining <= count {
			shift := max(index>>precisionBits-1, 0)
			return time.Duration(index-shift<<precisionBits+1) << shift * resolution
		}
		remaining -= count
	}
	return Infinite
}

// GetP99 returns the 0.99 quantile.
func (h *Histogram) GetP99() time.Duration { return h.GetQuantile(0.99) }

// getElement returns the element at index, extending the slice if necessary.
func getElement[S ~[]T, T any](slice *S, index int) *T {
	if index >= len(*slice) {
		*slice = append(*slice, make(S, index+1-len(*slice))...)
	}
	return &(*slice)[index]
}

func mergeElements[S ~[]T, T any](destination *S, source S, merge func(destination, source *T)) {
	for index := len(source) - 1; index >= 0; index-- {
		merge(getElement(destination, index), &source[index])
	}
}

func addCount(destination, source *uint64) { *destination += *source }
