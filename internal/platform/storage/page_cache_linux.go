package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictCachedPages makes the next reads of file, which must be synced, go to the device.
func evictCachedPages(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// startWriteback starts writing a range of file to the device, and does not wait for that.
func startWriteback(file vfs.File, offset, sizeBytes int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.SyncFileRange(int(file.Fd()), offset, sizeBytes, unix.SYNC_FILE_RANGE_WRITE)
}
