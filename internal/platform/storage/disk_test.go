package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

const dataDirectory = "data"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getOptions(fileSystem vfs.FS) storage.Options {
	return storage.Options{FileSystem: fileSystem, Log: wal.Options{SegmentSizeBytes: 4096}}
}

func openDisk(t *testing.T, fileSystem vfs.FS) *storage.Disk {
	t.Helper()
	disk, err := storage.Open(dataDirectory, getOptions(fileSystem))
	requireNoError(t, err)
	return disk
}

func readAll(reader kv.Reader) (map[string]string, error) {
	records := map[string]string{}
	err := reader.Scan(nil, nil, func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	})
	return records, err
}

func requireEqualContents(t *testing.T, actual, expected kv.Reader) {
	t.Helper()
	actualRecords, actualError := readAll(actual)
	expectedRecords, expectedError := readAll(expected)
	requireNoError(t, errors.Join(actualError, expectedError))
	if !maps.Equal(actualRecords, expectedRecords) {
		t.Fatalf("the %d records of the store differ from the %d expected ones", len(actualRecords), len(expectedRecords))
	}
	for key, expectedValue := range expectedRecords {
		if value, err := actual.Get([]byte(key)); err != nil || string(value) != expectedValue {
			t.Fatalf("Get(%q) returned %q and %v; expected %q", key, value, err, expectedValue)
		}
	}
}

func drawBatch(random *rand.Rand) *kv.Batch {
	batch := &kv.Batch{}
	for range 20 {
		key := []byte{byte(random.IntN(40))}
		switch random.IntN(8) {
		case 0:
			batch.Delete(key)
		case 1:
			batch.DeleteRange(key, []byte{key[0] + 3})
		default:
			// Large values are stored apart from their keys.
			batch.Set(key, bytes.Repeat(fmt.Append(nil, random.Uint64()), 1+100*random.IntN(2)))
		}
	}
	return batch
}

// The simulator's store must behave as the real one does, crashes included.
func TestMemoryStoreMatchesPebble(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	fileSystem, model := vfs.NewCrashableMem(), memory.NewStore()
	for range 40 {
		disk := openDisk(t, fileSystem)
		requireEqualContents(t, disk.Store, model)
		snapshot, modelSnapshot := disk.Store.NewSnapshot(), model.NewSnapshot()
		for range 10 {
			prefix, first, second := []byte{byte(random.IntN(2))}, drawBatch(random), drawBatch(random)
			requireNoError(t, errors.Join(disk.Store.Write(prefix, first, second), model.Write(prefix, first, second)))
			if random.IntN(3) == 0 {
				requireNoError(t, errors.Join(disk.Store.Flush(), model.Flush()))
			}
		}
		requireEqualContents(t, disk.Store, model)
		requireEqualContents(t, snapshot, modelSnapshot)
		fileSystem, model = fileSystem.CrashClone(vfs.CrashCloneCfg{}), model.CrashClone()
		requireNoError(t, errors.Join(snapshot.Close(), disk.Close()))
	}
}

// newPopulatedFileSystem returns a closed data directory with two log batches
// and a flushed store.
func newPopulatedFileSystem(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewMem()
	disk := openDisk(t, fileSystem)
	for range 2 {
		_, err := disk.Log.Append([]byte("batch"))
		requireNoError(t, err)
	}
	requireNoError(t, disk.Store.Write(nil, drawBatch(rand.New(rand.NewPCG(1, 1)))))
	requireNoError(t, errors.Join(disk.Store.Flush(), disk.Close()))
	return fileSystem
}

func getFileContents(t *testing.T, fileSystem *vfs.MemFS, directory, namePart string) []byte {
	names, err := fileSystem.List(directory)
	requireNoError(t, err)
	for _, name := range names {
		if strings.Contains(name, namePart) && !strings.HasPrefix(name, "marker") {
			data, err := fileSystem.UnsafeGetFileDataBuffer(directory + "/" + name)
			requireNoError(t, err)
			return data
		}
	}
	t.Fatalf("no file of %v contains %q", names, namePart)
	return nil
}

func TestCorruptDataIsArchived(t *testing.T) {
	t.Parallel()
	cases := []struct {
		directory, namePart string
		offset              int
	}{
		{"data/replicas/log", ".log", 58},
		{"data/replicas/store", "MANIFEST", 20},
		{"data/replicas/store", ".sst", 20},
		{"data/replicas/store", ".blob", 20},
	}
	for _, testCase := range cases {
		t.Run(testCase.namePart, func(t *testing.T) {
			fileSystem := newPopulatedFileSystem(t)
			getFileContents(t, fileSystem, testCase.directory, testCase.namePart)[testCase.offset] ^= 1
			disk := openDisk(t, fileSystem)
			// A damaged table is found only when it is read.
			if _, err := readAll(disk.Store); errors.Is(err, storage.ErrCorrupt) {
				requireNoError(t, disk.Close())
				disk = openDisk(t, fileSystem)
			}
			requireEqualContents(t, disk.Store, kv.NewMemory())
			if batches := disk.Log.TakeRecovered(); len(batches) > 0 {
				t.Errorf("the log still holds %d batches", len(batches))
			}
			_, err := fileSystem.Stat("data/corrupt-1/log")
			requireNoError(t, errors.Join(err, disk.Close()))
		})
	}
}

func TestGetReportsDamagedValue(t *testing.T) {
	t.Parallel()
	fileSystem := newPopulatedFileSystem(t)
	getFileContents(t, fileSystem, "data/replicas/store", ".blob")[20] ^= 1
	disk := openDisk(t, fileSystem)
	var err error
	for key := 0; key < 256 && err == nil; key++ {
		_, err = disk.Store.Get([]byte{byte(key)})
	}
	if !errors.Is(err, storage.ErrCorrupt) {
		t.Errorf("Get returned %v; expected ErrCorrupt", err)
	}
	requireNoError(t, disk.Close())
}

func TestFullDiskIsNotCorruption(t *testing.T) {
	t.Parallel()
	fileSystem := newPopulatedFileSystem(t)
	var fullPathPart atomic.Pointer[string]
	options := getOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWriteAt
		if part := fullPathPart.Load(); isWrite && part != nil && strings.Contains(operation.Path, *part) {
			return syscall.ENOSPC
		}
		return nil
	})))
	for _, part := range []string{".log", "dbtmp"} {
		fullPathPart.Store(&part)
		if _, err := storage.Open(dataDirectory, options); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("with writes to %q failing, Open returned %v; expected ENOSPC", part, err)
		}
	}

	fullPathPart.Store(nil)
	failures := make(chan error, 1)
	options.OnFailure = func(err error) { failures <- err }
	disk, err := storage.Open(dataDirectory, options)
	requireNoError(t, err)
	fullPathPart.Store(new(".sst"))
	requireNoError(t, disk.Store.Write(nil, drawBatch(rand.New(rand.NewPCG(2, 2)))))
	if err := disk.Store.Flush(); !errors.Is(err, syscall.ENOSPC) || !errors.Is(<-failures, syscall.ENOSPC) {
		t.Errorf("Flush returned %v; expected ENOSPC", err)
	}
	requireNoError(t, disk.Close())

	disk = openDisk(t, fileSystem)
	if records, err := readAll(disk.Store); err != nil || len(records) == 0 || len(disk.Log.TakeRecovered()) != 2 {
		t.Errorf("the data did not survive: %d records, error %v", len(records), err)
	}
	requireNoError(t, disk.Close())
}

func TestDirectoryIsLocked(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	disk := openDisk(t, fileSystem)
	if _, err := storage.Open(dataDirectory, getOptions(fileSystem)); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("the second Open returned %v; expected a lock error", err)
	}
	requireNoError(t, disk.Close())
}
