package server

import (
	"slices"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	keyCounterCount = 1 << 14
	// The counts are halved when there are maxSampleCount samples.
	minSampleCount, maxSampleCount = 1 << 10, 1 << 13
	// A key is hot if it is in over 1/hotKeyShareDivisor of the samples.
	hotKeyShareDivisor = 32
	// keySamplePeriod is prime, so that it does not align with batch sizes.
	keySamplePeriod = 7
	// sampleLifetime is the time without a sample after which the counts start again.
	sampleLifetime = 500 * time.Millisecond
)

// keySketch finds the hot keys in a sample of a busy node's recent requests. It has one
// counter per hash bucket, so a key may share a hot key's counter. It is safe for concurrent use.
type keySketch struct {
	mutex       sync.Mutex
	keyCounts   [keyCounterCount]uint16
	sampleCount int
	// sampleIndex is the index of the next sample among the next requests.
	sampleIndex int
	sampledAt   time.Duration
	// hotKeys is replaced, and never modified.
	hotKeys []uint64
}

// sampleBatch returns the hashes of the hot keys, which the caller must not modify.
func (k *keySketch) sampleBatch(batch *grpccodec.Batch, now time.Duration) []uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if now-k.sampledAt > sampleLifetime {
		k.keyCounts, k.sampleCount, k.hotKeys = [keyCounterCount]uint16{}, 0, nil
	}
	k.sampledAt = now
	for kind, elements := range batch.Elements {
		for ; k.sampleIndex < len(elements); k.sampleIndex += keySamplePeriod {
			k.addSample(peekRequest(grpccodec.Kind(kind), elements[k.sampleIndex]).hashKeys())
		}
		k.sampleIndex -= len(elements)
	}
	if isCold := func(hash uint64) bool { return !k.isHot(hash) }; slices.ContainsFunc(k.hotKeys, isCold) {
		k.hotKeys = slices.DeleteFunc(slices.Clone(k.hotKeys), isCold)
	}
	return k.hotKeys
}

func (k *keySketch) addSample(hashes keyHashes) {
	if k.sampleCount == maxSampleCount {
		k.sampleCount /= 2
		for index := range k.keyCounts {
			k.keyCounts[index] /= 2
		}
	}
	k.sampleCount++
	for _, hash := range hashes {
		if hash == 0 {
			continue
		}
		// The bound holds if a caller sends many keys with one counter.
		if k.keyCounts[hash%keyCounterCount]++; k.isHot(hash) && len(k.hotKeys) < len(hashes)*hotKeyShareDivisor && !slices.Contains(k.hotKeys, hash) {
			k.hotKeys = append(slices.Clip(k.hotKeys), hash)
		}
	}
}

func (k *keySketch) isHot(hash uint64) bool {
	return int(k.keyCounts[hash%keyCounterCount]) > max(k.sampleCount, minSampleCount)/hotKeyShareDivisor
}
