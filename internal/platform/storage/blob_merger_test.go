package storage

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
)

// flushPages flushes each of the pages in [firstPage, endPage) by itself, and waits for the compaction of history.
func flushPages(disk *Disk, firstPage, endPage byte, pageSizeBytes int) (err error) {
	for page := firstPage; page < endPage && err == nil; page++ {
		var batch kv.Batch
		batch.Set(formatPageKey(page), bytes.Repeat([]byte{page}, pageSizeBytes))
		err = errors.Join(disk.Store.Write(nil, &batch), disk.Store.Flush())
		countLevel0Tables(disk.store, kv.SpaceHistory, 'L')
	}
	return err
}

func TestOnlySmallBlobFilesAreMerged(t *testing.T) {
	t.Parallel()
	const pageCount = minAppendedTableCount
	for pageSizeBytes, expectedFileCount := range map[int]uint64{2 << 10: 1, 2 * minBlobFileSizeBytes: pageCount} {
		disk, err := Open("data", Options{FileSystem: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		if err := flushPages(disk, 0, pageCount, pageSizeBytes); err != nil {
			t.Fatal(err)
		}
		if fileCount := disk.store.database.Metrics().BlobFiles.LiveCount; fileCount != expectedFileCount {
			t.Errorf("pages of %d bytes are in %d blob files, expected %d", pageSizeBytes, fileCount, expectedFileCount)
		}
		for page := range byte(pageCount) {
			if value, err := disk.Store.Get(formatPageKey(page)); err != nil || !bytes.Equal(value, bytes.Repeat([]byte{page}, pageSizeBytes)) {
				t.Errorf("page=%d has %d bytes with error=%v, expected its %d bytes", page, len(value), err, pageSizeBytes)
			}
		}
		if err := disk.Close(); err != nil {
			t.Error(err)
		}
	}
}

func TestDamagedBlobFileInAMergeLosesOnlyItsOwnPage(t *testing.T) {
	t.Parallel()
	for name, distanceFromEnd := range map[string]int{"value": 1000, "index block": 60, "footer": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkMergeOfDamagedFile(t, distanceFromEnd)
		})
	}
}

func checkMergeOfDamagedFile(t *testing.T, distanceFromEnd int) {
	const pageSizeBytes = 2 << 10
	fileSystem := vfs.NewMem()
	disk, err := Open("data", Options{FileSystem: fileSystem})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(disk.Log.RaiseVersion(format.Latest), flushPages(disk, 0, 1, pageSizeBytes)); err != nil {
		t.Fatal(err)
	}
	names, _ := fileSystem.List(disk.getPath(storeName))
	for _, name := range names {
		if strings.HasSuffix(name, blobSuffix) {
			contents, _ := fileSystem.UnsafeGetFileDataBuffer(disk.getPath(storeName) + "/" + name)
			contents[len(contents)-distanceFromEnd] ^= 1
		}
	}
	if err := errors.Join(flushPages(disk, 1, minAppendedTableCount, pageSizeBytes), disk.Close(), disk.store.failure.getError()); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error=%v, expected ErrCorrupt", err)
	}
	if disk, err = Open("data", Options{FileSystem: fileSystem}); err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	for page := range byte(minAppendedTableCount) {
		if value, err := disk.Store.Get(formatPageKey(page)); err != nil || (len(value) == 0) != (page == 0) {
			t.Errorf("page=%d has %d bytes with error=%v, expected the loss of only page=0", page, len(value), err)
		}
	}
}
