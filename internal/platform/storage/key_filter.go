package storage

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
)

const (
	// A filter is built with initialBitsPerKey, and built again once it has under minBitsPerKey.
	initialBitsPerKey, minBitsPerKey = 24, 8
	// Under minUsefulBitsPerKey, a filter would pass most absent keys.
	minUsefulBitsPerKey = 2
	minFilterBytes      = 256 << 10
	// defaultMaxFilterBytes passes 2% of the absent keys among 200M.
	defaultMaxFilterBytes = 256 << 20
	// filterCheckInterval is the number of store reads for absent keys between two checks of the filter's size.
	filterCheckInterval = 1 << 10
	// A build reads filterStepKeyCount keys at a time, and then sleeps for as long as that took.
	filterStepKeyCount = 1 << 15
)

// bloomFilter keeps all bits of a key in one word, so that a lookup is one cache miss.
type bloomFilter struct {
	words    []atomic.Uint64
	keyCount atomic.Uint64
}

func (f *bloomFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := xxhash.Sum64(key)
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

// addKey does nothing on a nil filter.
func (f *bloomFilter) addKey(key []byte) {
	if f != nil {
		word, mask := f.locateKey(key)
		word.Or(mask)
		f.keyCount.Add(1)
	}
}

// keyFilter proves from memory that a key of kv.KindProbed is absent. Pebble's own filters
// take an iterator for each lookup, and must be read again whenever its cache has evicted them.
// It is built in the background, and from the first lookup of an absent key.
type keyFilter struct {
	database     *pebble.DB
	source       kv.Reader
	maxSizeBytes uint64
	// complete is nil, or has every key in the store.
	complete  atomic.Pointer[bloomFilter]
	missCount atomic.Uint64

	// A write holds mutex for reading from its first addKey until it is committed. So each
	// key is either added to building, or is in the store before the build scans it.
	mutex    sync.RWMutex
	building *bloomFilter

	// builderMutex is held for the duration of a build.
	builderMutex sync.Mutex
	isClosed     atomic.Bool
}

var probedSuffix = []byte{kv.SpaceHistory, kv.KindProbed}

func isProbed(key []byte) bool {
	return len(key) > kv.ReplicaPrefixSizeBytes && bytes.HasPrefix(key[kv.ReplicaPrefixSizeBytes:], probedSuffix)
}

// addKey requires mutex.
func (f *keyFilter) addKey(key []byte) {
	if isProbed(key) {
		f.complete.Load().addKey(key)
		f.building.addKey(key)
	}
}

// getValue is kv.Reader.Get for a key that satisfies isProbed.
func (f *keyFilter) getValue(key []byte) ([]byte, error) {
	if complete := f.complete.Load(); complete != nil {
		if word, mask := complete.locateKey(key); word.Load()&mask != mask {
			return nil, nil
		}
	}
	value, err := f.source.Get(key)
	if value == nil && f.missCount.Add(1)%filterCheckInterval == 1 && f.builderMutex.TryLock() {
		go func() {
			defer f.builderMutex.Unlock()
			if sizeBytes := f.selectSize(); sizeBytes > 0 {
				f.buildFilter(sizeBytes)
			}
		}()
	}
	return value, err
}

// selectSize returns zero unless a new filter would be better than the current one.
func (f *keyFilter) selectSize() (sizeBytes uint64) {
	var keyCount uint64
	if complete := f.complete.Load(); complete == nil {
		keyCount = f.estimateKeyCount()
	} else if keyCount, sizeBytes = complete.keyCount.Load(), uint64(len(complete.words))*8; sizeBytes >= min(keyCount*minBitsPerKey/8, f.maxSizeBytes) {
		return 0
	}
	if keyCount*minUsefulBitsPerKey/8 > f.maxSizeBytes {
		return 0
	}
	return min(max(keyCount*initialBitsPerKey/8, minFilterBytes), f.maxSizeBytes)
}

func (f *keyFilter) estimateKeyCount() (keyCount uint64) {
	const tableBytesPerKey = 40
	levels, _ := f.database.SSTables() // Without options it cannot fail.
	for _, table := range slices.Concat(levels...) {
		if isProbed(table.Smallest.UserKey) {
			keyCount += table.Size / tableBytesPerKey
		}
	}
	return keyCount
}

// buildFilter keeps the current filter if a read fails. The source reports corruption itself.
func (f *keyFilter) buildFilter(sizeBytes uint64) {
	built := &bloomFilter{words: make([]atomic.Uint64, sizeBytes/8)}
	f.mutex.Lock()
	f.building = built
	f.mutex.Unlock()
	var err error
	next := []byte{0}
	for next != nil && err == nil && !f.isClosed.Load() {
		startedAt := time.Now()
		next, err = f.addStoredKeys(built, next)
		time.Sleep(time.Since(startedAt))
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.building = nil; next == nil && err == nil {
		f.complete.Store(built)
	}
}

// addStoredKeys adds some keys from lower on, and returns the key to continue at, or nil at the end.
func (f *keyFilter) addStoredKeys(target *bloomFilter, lower []byte) (next []byte, err error) {
	keyCount := 0
	err = f.source.Scan(lower, nil, func(key, _ []byte) bool {
		if isProbed(key) {
			if keyCount++; keyCount <= filterStepKeyCount {
				target.addKey(key)
			} else {
				next = bytes.Clone(key)
			}
		} else if len(key) >= kv.ReplicaPrefixSizeBytes {
			next = skipToProbedKeys(key)
		}
		return next == nil
	})
	return next, err
}

// skipToProbedKeys returns a key above key, with no key in between that satisfies isProbed.
func skipToProbedKeys(key []byte) []byte {
	prefix := key[:kv.ReplicaPrefixSizeBytes]
	for _, suffix := range [][]byte{probedSuffix, {0xff}} {
		if next := slices.Concat(prefix, suffix); bytes.Compare(next, key) > 0 {
			return next
		}
	}
	return slices.Concat(key, []byte{0})
}

// close waits for a build to stop, and keeps another from starting.
func (f *keyFilter) close() {
	if !f.isClosed.Swap(true) {
		f.builderMutex.Lock()
	}
}
