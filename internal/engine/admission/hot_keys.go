package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	hotKeyCounterCount = 16
	// hotKeySamplePeriod is prime, so that it does not align with batch sizes.
	hotKeySamplePeriod = 17
	minHotKeyRate      = 500
)

// HotKey is a key and a lower bound on its sampled request rate.
type HotKey[K comparable] struct {
	Key               K
	RequestsPerSecond float64
}

type hotKeyCounter[K comparable] struct {
	key   K
	count int
}

// HotKeyTracker finds the most frequent keys, with the Misra-Gries algorithm over a sample.
type HotKeyTracker[K comparable] struct {
	// Window is the time over which rates are measured.
	Window time.Duration

	counters        [hotKeyCounterCount]hotKeyCounter[K]
	requestCount    uint64
	windowStartedAt time.Duration
	previousWindow  []HotKey[K]
}

// Observe counts one request for key.
func (t *HotKeyTracker[K]) Observe(key K, now time.Duration) {
	t.requestCount++
	if t.requestCount%hotKeySamplePeriod != 0 {
		return
	}
	t.rotateWindow(now)
	freeIndex := -1
	for index := range t.counters {
		counter := &t.counters[index]
		if counter.count == 0 {
			freeIndex = index
		} else if counter.key == key {
			counter.count++
			return
		}
	}
	if freeIndex >= 0 {
		t.counters[freeIndex] = hotKeyCounter[K]{key, 1}
		return
	}
	for index := range t.counters {
		t.counters[index].count--
	}
}

// ListHotKeys returns the hot keys of the last complete window, hottest first.
func (t *HotKeyTracker[K]) ListHotKeys(now time.Duration) []HotKey[K] {
	t.rotateWindow(now)
	return t.previousWindow
}

func (t *HotKeyTracker[K]) rotateWindow(now time.Duration) {
	elapsed := now - t.windowStartedAt
	if elapsed < t.Window {
		return
	}
	t.previousWindow = nil
	for _, counter := range t.counters {
		if rate := float64(counter.count*hotKeySamplePeriod) / elapsed.Seconds(); rate >= minHotKeyRate {
			t.previousWindow = append(t.previousWindow, HotKey[K]{counter.key, rate})
		}
	}
	slices.SortFunc(t.previousWindow, func(left, right HotKey[K]) int {
		return cmp.Compare(right.RequestsPerSecond, left.RequestsPerSecond)
	})
	clear(t.counters[:])
	t.windowStartedAt = now
}
