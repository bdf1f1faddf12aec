package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// isFirstPageCached reports whether a read at the start of the file would not reach the device.
func isFirstPageCached(t *testing.T, file vfs.File) bool {
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Error(err)
		return false
	}
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency)))
	if err := unix.Munmap(mapping); err != nil || errno != 0 {
		t.Errorf("mincore returned errno=%d, and munmap %v", errno, err)
	}
	return residency&1 != 0
}

// observedFileSystem calls onRead before each read at an offset.
type observedFileSystem struct {
	vfs.FS
	onRead func(path string, file vfs.File)
}

func (o observedFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := o.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return observedFile{file, func() { o.onRead(path, file) }}, nil
}

type observedFile struct {
	vfs.File
	onRead func()
}

func (o observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	o.onRead()
	return o.File.ReadAt(buffer, offset)
}

func TestScrubReadsTheDeviceAndNotThePageCache(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	probe, err := os.Create(filepath.Join(directory, "probe"))
	if err != nil {
		t.Fatal(err)
	}
	_, err = probe.WriteString("data")
	err = errors.Join(err, probe.Sync(), unix.Fadvise(int(probe.Fd()), 0, 0, unix.FADV_DONTNEED), probe.Close())
	file, openError := vfs.Default.Open(probe.Name())
	if err = errors.Join(err, openError); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if isFirstPageCached(t, file) {
		t.Skipf("the file system of directory=%s has no device under its cache", directory)
	}
	var uncachedSuffixes sync.Map
	disk, err := Open(directory, Options{FileSystem: observedFileSystem{vfs.Default, func(path string, file vfs.File) {
		if (strings.HasSuffix(path, tableSuffix) || strings.HasSuffix(path, blobSuffix)) && !isFirstPageCached(t, file) {
			uncachedSuffixes.Store(filepath.Ext(path), true)
		}
	}}})
	if err != nil {
		t.Fatal(err)
	}
	var batch kv.Batch
	for page := range byte(200) {
		batch.Set([]byte{0, 0, 0, 1, kv.SpaceHistory, 'L', page}, bytes.Repeat([]byte{page}, 4096))
		batch.Set([]byte{0, 0, 0, 1, kv.SpaceHistory, 'L', page, 0}, bytes.Repeat([]byte{page}, 400))
	}
	if err := errors.Join(disk.Store.Write(nil, &batch), disk.Store.Flush(), disk.Scrub(t.Context()), disk.Close()); err != nil {
		t.Fatal(err)
	}
	for _, suffix := range []string{tableSuffix, blobSuffix} {
		if _, isUncached := uncachedSuffixes.Load(suffix); !isUncached {
			t.Errorf("every read of the files with suffix=%s began with their pages cached", suffix)
		}
	}
}
