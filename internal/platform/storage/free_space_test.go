package storage_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

type fixedUsageFileSystem struct{ vfs.FS }

func (fixedUsageFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 3 << 20, TotalBytes: 1 << 30}, nil
}

func TestSpaceEstimateCountsUnflushedAndLaterWrites(t *testing.T) {
	t.Parallel()
	disk, err := storage.Open("data", storage.Options{FileSystem: fixedUsageFileSystem{vfs.NewMem()}})
	requireNoError(t, err)
	defer disk.Close()
	var batch kv.Batch
	batch.Set([]byte("key"), make([]byte, 1<<20-1024))
	requireNoError(t, disk.Store.Write(nil, &batch))
	estimate, err := disk.EstimateSpace()
	requireNoError(t, err)
	for _, expectedMebibytes := range []uint64{2, 1, 0, 0} {
		if actual := estimate.GetRemainingBytes(); actual>>20 != expectedMebibytes {
			t.Errorf("remaining_bytes=%d; expected %d MiB", actual, expectedMebibytes)
		}
		requireNoError(t, disk.Store.Write(nil, &batch))
	}
}
