package storage

import (
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
)

const opaqueKeyShardCount = 6

var isFullScale = flag.Bool("full-scale", false, "look up absent keys among 200M")

// formatOpaqueKey returns the store key of an opaque idempotency key, without the replica's prefix.
func formatOpaqueKey(high, low uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{kv.SpaceHistory, kv.KindProbed}, high|1<<63), low)
}

// writeOpaqueKeys writes keyCount uniformly distributed keys in ascending order, which is the store's best case.
func writeOpaqueKeys(store Store, random *rand.Rand, keyCount uint64) error {
	const batchKeyCount = 50_000
	shardKeyCount, value := keyCount/opaqueKeyShardCount, make([]byte, 20)
	stride := math.MaxInt64 / shardKeyCount
	for shard := range byte(opaqueKeyShardCount) {
		for firstIndex := uint64(0); firstIndex < shardKeyCount; firstIndex += batchKeyCount {
			var batch kv.Batch
			for index := firstIndex; index < min(firstIndex+batchKeyCount, shardKeyCount); index++ {
				batch.Set(formatOpaqueKey(index*stride+random.Uint64N(stride), random.Uint64()), value)
			}
			if err := store.Write([]byte{0, shard, 0, 1}, &batch); err != nil {
				return err
			}
		}
	}
	return store.Flush()
}

// countingFileSystem counts the bytes that are read at an offset.
type countingFileSystem struct {
	vfs.FS
	readBytes *atomic.Int64
}

func (c countingFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return countingFile{file, c.readBytes}, nil
}

type countingFile struct {
	vfs.File
	readBytes *atomic.Int64
}

func (c countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	c.readBytes.Add(int64(len(buffer)))
	return c.File.ReadAt(buffer, offset)
}

// Opaque keys are never deleted, and each write with one first looks up an absent key. By default
// the keys and the limit for filters are scaled down together; -full-scale takes minutes and 10 GB of disk.
func TestAbsentKeyLookupCostDoesNotGrowWithKeyCount(t *testing.T) {
	t.Parallel()
	const lookupCount, maxBytesPerLookup = 20_000, 400
	keyCounts := []uint64{40_000_000, 200_000_000}
	if !*isFullScale {
		keyCounts = []uint64{100_000, 1_200_000}
	}
	for _, keyCount := range keyCounts {
		var readBytes atomic.Int64
		directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
		disk, err := Open(directory, Options{FileSystem: countingFileSystem{vfs.Default, &readBytes}})
		if err != nil {
			t.Fatal(err)
		}
		err = errors.Join(writeOpaqueKeys(disk.Store, random, keyCount), disk.store.database.Compact(t.Context(), []byte{0}, []byte{1}, false))
		var duration time.Duration
		filter := disk.store.filter
		if !*isFullScale {
			filter.maxSizeBytes = 3 << 19
		}
		for range 2 { // The first pass starts the build of the filter.
			waitStart := time.Now()
			filter.waitForBuild()
			t.Logf("previous_lookup_duration=%v build_wait=%v", duration, time.Since(waitStart))
			readBytes.Store(0)
			filter.missCount.Store(0)
			startedAt := time.Now()
			for range lookupCount {
				key := append([]byte{0, byte(random.IntN(opaqueKeyShardCount)), 0, 1}, formatOpaqueKey(random.Uint64(), random.Uint64())...)
				if value, err := disk.Store.Get(key); err != nil || value != nil {
					t.Fatalf("Get(%x) returned value=%x and error=%v; expected neither", key, value, err)
				}
			}
			duration = time.Since(startedAt) / lookupCount
		}
		bytesPerLookup, missCount := readBytes.Load()/lookupCount, filter.missCount.Load()
		t.Logf("key_count=%d lookup_duration=%v bytes_per_lookup=%d", keyCount, duration, bytesPerLookup)
		if bytesPerLookup > maxBytesPerLookup || missCount > lookupCount/25 {
			t.Errorf("key_count=%d: bytes_per_lookup=%d and store_read_count=%d; expected at most %d and %d",
				keyCount, bytesPerLookup, missCount, maxBytesPerLookup, lookupCount/25)
		}
		if err := errors.Join(err, disk.Close(), os.RemoveAll(directory)); err != nil {
			t.Fatal(err)
		}
	}
}
