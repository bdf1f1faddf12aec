package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sulvane/sunreach/internal/base/kv"
)

func openInjectedDisk(t *testing.T, inject errorfs.InjectorFunc) *Disk {
	t.Helper()
	disk, err := Open("data", Options{FileSystem: errorfs.Wrap(vfs.NewMem(), inject)})
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func formatPageKey(page byte) []byte { return []byte{0, 0, 0, 1, kv.SpaceHistory, 'L', page} }

func writePages(disk *Disk, pageCount byte, pageSizeBytes int) error {
	var pages kv.Batch
	for page := range pageCount {
		pages.Set(formatPageKey(page), bytes.Repeat([]byte{page}, pageSizeBytes))
	}
	return errors.Join(disk.Store.Write(nil, &pages), disk.Store.Flush())
}

// deletePages deletes the pages below endPage, and compacts their tables.
func deletePages(t *testing.T, disk *Disk, endPage byte) error {
	var deletion kv.Batch
	deletion.DeleteRange(formatPageKey(0), formatPageKey(endPage))
	return errors.Join(disk.Store.Write(nil, &deletion), disk.store.database.Compact(t.Context(), formatPageKey(0), formatPageKey(255), false))
}

func TestStoreWorksWhileABlobFileIsVerifiedForItsRewrite(t *testing.T) {
	defer func(age time.Duration) { blobRewriteMinimumAge = age }(blobRewriteMinimumAge)
	blobRewriteMinimumAge = 0
	isReading, mayRead := make(chan struct{}, 1), make(chan struct{})
	disk := openInjectedDisk(t, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, blobSuffix) && operation.Offset == 0 {
			select {
			case isReading <- struct{}{}:
			default:
			}
			<-mayRead
		}
		return nil
	})
	results := make(chan error, 2)
	go func() { results <- errors.Join(writePages(disk, 200, 8192), deletePages(t, disk, 199)) }()
	<-isReading
	isSnapshotTaken := make(chan struct{})
	go func() {
		results <- disk.Store.NewSnapshot().Close()
		close(isSnapshotTaken)
	}()
	select {
	case <-isSnapshotTaken:
	case <-time.After(30 * time.Second):
		t.Error("NewSnapshot waits for the verification of a blob file")
	}
	close(mayRead)
	if err := errors.Join(<-results, <-results, disk.Close()); err != nil {
		t.Error(err)
	}
}

func TestFailedBlobRewriteStopsTheNode(t *testing.T) {
	defer func(age time.Duration) { blobRewriteMinimumAge = age }(blobRewriteMinimumAge)
	blobRewriteMinimumAge = 0
	var isFull atomic.Bool
	disk := openInjectedDisk(t, func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, blobSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	err := writePages(disk, 200, 8192)
	isFull.Store(true)
	err = errors.Join(err, deletePages(t, disk, 199))
	select {
	case <-disk.store.failure.occurred:
	case <-time.After(30 * time.Second):
	}
	if err = errors.Join(err, disk.Close()); err != nil || !errors.Is(disk.store.failure.getError(), syscall.ENOSPC) {
		t.Errorf("got error=%v and failure=%v; expected only a failure with ENOSPC", err, disk.store.failure.getError())
	}
}

func TestStoreWorksWithoutStatistics(t *testing.T) {
	t.Parallel()
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"statfs": func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpGetDiskUsage },
		"table": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, tableSuffix)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasFailed := make(chan struct{}, 1)
			disk := openInjectedDisk(t, func(operation errorfs.Op) error {
				if !isFailing(operation) {
					return nil
				}
				select {
				case hasFailed <- struct{}{}:
				default:
				}
				return syscall.EMFILE
			})
			// Pebble reads a new table for its statistics only if that has deletions.
			var batch kv.Batch
			batch.DeleteRange(formatPageKey(0), formatPageKey(1))
			err := errors.Join(writePages(disk, 2, 10), disk.Store.Write(nil, &batch), disk.Store.Flush())
			<-hasFailed
			if err := errors.Join(err, disk.Close(), disk.store.failure.getError()); err != nil {
				t.Errorf("got error=%v; expected the store to continue", err)
			}
		})
	}
}

// Pebble's pacer asks for the free space before each deletion, and is faster the less there is.
func TestDeletionsAreNotPacedDuringClose(t *testing.T) {
	t.Parallel()
	disk, err := Open(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	before, beforeError := disk.store.fileSystem.GetDiskUsage(disk.directory)
	closeError := disk.Close()
	after, afterError := disk.store.fileSystem.GetDiskUsage(disk.directory)
	if err := errors.Join(beforeError, closeError, afterError); err != nil || before.AvailBytes == 0 || after.AvailBytes != 0 {
		t.Errorf("Pebble sees available_bytes=%d before Close and %d after it, with error=%v; expected some and none", before.AvailBytes, after.AvailBytes, err)
	}
}

func TestScrubSkipsFilesThatACompactionHasDeleted(t *testing.T) {
	t.Parallel()
	disk := openInjectedDisk(t, func(errorfs.Op) error { return nil })
	err := writePages(disk, 2, 8192)
	files, listError := disk.store.listDataFiles(nil)
	if err = errors.Join(err, listError, deletePages(t, disk, 2)); err != nil || len(files) != 2 {
		t.Fatalf("got files=%v and error=%v; expected a table and a blob file", files, err)
	}
	for name := range files {
		// Pebble's collection of table statistics may still refer to the file.
		for deadline := time.Now().Add(time.Minute); disk.verifyFileOnDevice(name) == nil && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		if deviceError := disk.verifyFileOnDevice(name); !errors.Is(deviceError, fs.ErrNotExist) {
			t.Errorf("file=%s has error=%v; expected it to be deleted", name, deviceError)
		}
		err = errors.Join(err, disk.scrubFile(name))
	}
	if err = errors.Join(err, disk.Close()); err != nil {
		t.Error(err)
	}
}
