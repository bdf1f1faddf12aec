package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sulvane/sunreach/internal/base/kv"
)

func TestLargeBatchesDoNotAccumulateBehindASlowFlush(t *testing.T) {
	t.Parallel()
	delayCreation := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	})
	disk, err := Open("data", Options{FileSystem: errorfs.Wrap(vfs.NewMem(), delayCreation)})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	batch := new(kv.Batch)
	batch.SetShared([]byte{kv.SpaceHistory, 'L'}, make([]byte, memTableSizeBytes))
	for range 8 {
		if err := disk.Store.Write([]byte{0, 0, 0, 1}, batch); err != nil {
			t.Fatal(err)
		}
		// A write adds its batch and a new memtable.
		const limitBytes = maxUnflushedBytes + 3*memTableSizeBytes
		if sizeBytes := disk.Store.(*pebbleStore).database.Metrics().MemTable.Size; sizeBytes > limitBytes {
			t.Fatalf("the store has %d unflushed bytes, expected at most %d", sizeBytes, limitBytes)
		}
	}
}
