package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cockroachdb/pebble/v2/vfs/vfstest"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// damageFunc damages the file at filePath, and returns the file system to open.
type damageFunc func(t *testing.T, fileSystem *vfs.MemFS, filePath string) vfs.FS

func changeContents(change func(contents []byte) []byte) damageFunc {
	return func(t *testing.T, fileSystem *vfs.MemFS, filePath string) vfs.FS {
		contents, err := fileSystem.UnsafeGetFileDataBuffer(filePath)
		requireNoError(t, err)
		if len(contents) > 0 {
			contents = change(bytes.Clone(contents))
		}
		file, err := fileSystem.Create(filePath, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(contents)
		requireNoError(t, errors.Join(err, file.Close()))
		return fileSystem
	}
}

// failReads affects the file until it is moved, as a bad sector does.
func failReads(errno syscall.Errno, kinds ...errorfs.OpKind) damageFunc {
	return func(_ *testing.T, fileSystem *vfs.MemFS, filePath string) vfs.FS {
		return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if _, err := fileSystem.Stat("data/corrupt-1"); err != nil && operation.Path == filePath && slices.Contains(kinds, operation.Kind) {
				return errno
			}
			return nil
		}))
	}
}

var damageFuncs = map[string]damageFunc{
	"first byte":  changeContents(func(data []byte) []byte { data[0] ^= 1; return data }),
	"middle byte": changeContents(func(data []byte) []byte { data[len(data)/2] ^= 1; return data }),
	"last byte":   changeContents(func(data []byte) []byte { data[len(data)-1] ^= 1; return data }),
	"halved":      changeContents(func(data []byte) []byte { return data[:len(data)/2] }),
	"emptied":     changeContents(func([]byte) []byte { return nil }),
	"zeroed":      changeContents(func(data []byte) []byte { clear(data); return data }),
	"extended":    changeContents(func(data []byte) []byte { return append(data, "trailing bytes"...) }),
	"deleted": func(t *testing.T, fileSystem *vfs.MemFS, filePath string) vfs.FS {
		requireNoError(t, fileSystem.Remove(filePath))
		return fileSystem
	},
	"read error": failReads(syscall.EIO, errorfs.OpFileRead, errorfs.OpFileReadAt),
	"open error": failReads(syscall.EIO, errorfs.OpOpen),
}

func listDataFiles(t *testing.T, fileSystem vfs.FS) (paths []string) {
	for _, directory := range []string{"data/replicas/log", "data/replicas/store"} {
		names, err := fileSystem.List(directory)
		requireNoError(t, err)
		for _, name := range slices.Sorted(slices.Values(names)) {
			paths = append(paths, path.Join(directory, name))
		}
	}
	return paths
}

// A damaged file may be one that the store does not need. Otherwise the store is empty after at most one restart.
func TestStoreIsIntactOrEmptyAfterAnyDamageToAnyFile(t *testing.T) {
	t.Parallel()
	intact := openDisk(t, newPopulatedFileSystem(t))
	defer intact.Close()
	for _, filePath := range listDataFiles(t, newPopulatedFileSystem(t)) {
		for name, damage := range damageFuncs {
			t.Run(fmt.Sprint(path.Base(filePath), " ", name), func(t *testing.T) {
				// A node rebuilds without restarting its process, so no file may stay open.
				fileSystem, dumpOpenFiles := vfstest.WithOpenFileTracking(damage(t, newPopulatedFileSystem(t), filePath))
				defer func() {
					var openFiles strings.Builder
					if dumpOpenFiles(&openFiles); openFiles.Len() > 0 {
						t.Error(openFiles.String())
					}
				}()
				disk := openDisk(t, fileSystem)
				if err := disk.Scrub(t.Context()); err != nil {
					requireNoError(t, disk.Close())
					disk = openDisk(t, fileSystem)
					requireNoError(t, disk.Scrub(t.Context()))
				}
				records, err := readAll(disk.Store)
				if requireNoError(t, err); len(records) > 0 {
					requireEqualContents(t, disk.Store, intact.Store)
				}
				requireNoError(t, disk.Close())
			})
		}
	}
}

// These errors affect every node that is configured alike, so a rebuild could discard all replicas.
func TestErrorOfTheEnvironmentIsNotCorruption(t *testing.T) {
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.EMFILE, syscall.ENOMEM} {
		for _, filePath := range listDataFiles(t, newPopulatedFileSystem(t)) {
			fileSystem := newPopulatedFileSystem(t)
			disk, err := storage.Open(dataDirectory, getOptions(failReads(errno, errorfs.OpOpen)(t, fileSystem, filePath)))
			if err == nil {
				err = errors.Join(disk.Scrub(t.Context()), disk.Close())
			}
			disk = openDisk(t, fileSystem)
			if records, readError := readAll(disk.Store); readError != nil || len(records) == 0 || errors.Is(err, storage.ErrCorrupt) {
				t.Errorf("errno=%q for %s: error=%v, then record_count=%d and error=%v; expected intact data", errno, filePath, err, len(records), readError)
			}
			requireNoError(t, disk.Close())
		}
	}
}

func TestBlobFileLostWhileOpenIsCorruption(t *testing.T) {
	t.Parallel()
	fileSystem := newPopulatedFileSystem(t)
	disk := openDisk(t, fileSystem)
	for _, filePath := range listDataFiles(t, fileSystem) {
		if strings.HasSuffix(filePath, ".blob") {
			requireNoError(t, fileSystem.Remove(filePath))
		}
	}
	if _, err := readAll(disk.Store); !errors.Is(err, storage.ErrCorrupt) {
		t.Errorf("Scan returned %v; expected ErrCorrupt", err)
	}
	requireNoError(t, disk.Close())
	disk = openDisk(t, fileSystem)
	requireEqualContents(t, disk.Store, kv.NewMemory())
	requireNoError(t, disk.Close())
}

func TestCorruptionIsRememberedAcrossAPowerLossAndArchivedEachTime(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	for number, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG} {
		var isUnreadable atomic.Bool
		disk := openDisk(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt {
				return errno
			}
			return nil
		})))
		requireNoError(t, errors.Join(disk.Store.Write(nil, drawBatch(rand.New(rand.NewPCG(1, 1)))), disk.Store.Flush()))
		isUnreadable.Store(true)
		if err := disk.Scrub(t.Context()); !errors.Is(err, storage.ErrCorrupt) {
			t.Fatalf("errno=%q: Scrub returned %v; expected ErrCorrupt", errno, err)
		}
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		requireNoError(t, errors.Join(disk.Close(), openDisk(t, fileSystem).Close()))
		_, err := fileSystem.Stat(fmt.Sprintf("data/corrupt-%d/store", number+1))
		requireNoError(t, err)
	}
}
