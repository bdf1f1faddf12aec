package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// Other readers return iterators to the pool at every moment of a write.
func TestReadsSeeEachCompletedWriteAndExcision(t *testing.T) {
	t.Parallel()
	disk, err := Open("data", Options{FileSystem: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	key := formatPageKey(1)
	keys := kv.NewPrefixRange(key...)
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for range 2 {
		readers.Go(func() {
			for !isDone.Load() {
				_, _ = disk.Store.Get(key)
			}
		})
	}
	for round := uint64(0); round < 2000 && !t.Failed(); round++ {
		var batch kv.Batch
		var scanned []byte
		expected := binary.AppendUvarint(nil, round)
		batch.Set(key, expected)
		if err = disk.Store.Write(nil, &batch); round%200 == 0 {
			_, _ = disk.Store.Get(key)
			expected, err = nil, errors.Join(err, disk.store.ExciseRange(keys))
		}
		value, getError := disk.Store.Get(key)
		scanError := disk.Store.Scan(keys.Lower, keys.Upper, func(_, value []byte) bool { scanned = bytes.Clone(value); return true })
		if err = errors.Join(err, getError, scanError); err != nil || !bytes.Equal(value, expected) || !bytes.Equal(scanned, expected) {
			t.Errorf("round=%d: Get has %x and Scan %x, with error=%v; expected %x", round, value, scanned, err, expected)
		}
	}
	isDone.Store(true)
	readers.Wait()
	// Pebble's Close fails if an iterator is open.
	if err := disk.Close(); err != nil {
		t.Error(err)
	}
}
