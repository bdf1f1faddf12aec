package storage_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

const overlappingTableCount = 3

// overlappingStore has tables with distinct records and overlapping bounds, as those of hashed keys have.
type overlappingStore struct {
	fileSystem *vfs.MemFS
	records    *kv.Memory
	// missingPath is the table that was moved to missingTablePath.
	missingPath string
}

const missingTablePath = "data/missing-table"

func newOverlappingStore(t *testing.T, missingIndex int) overlappingStore {
	fileSystem, records := vfs.NewCrashableMem(), kv.NewMemory()
	disk := openDisk(t, fileSystem)
	requireNoError(t, disk.Log.RaiseVersion(format.Latest))
	for tableIndex := range byte(overlappingTableCount) {
		var batch kv.Batch
		for hash := range byte(4) {
			batch.Set([]byte{0, 0, 0, 1, kv.SpaceHistory, 'T', hash, tableIndex}, []byte{tableIndex, hash})
		}
		records.Apply(&batch)
		requireNoError(t, errors.Join(disk.Store.Write(nil, &batch), disk.Store.Flush()))
	}
	requireNoError(t, disk.Close())
	missingPath := listHistoryFiles(t, fileSystem)[missingIndex]
	requireNoError(t, fileSystem.Rename(missingPath, missingTablePath))
	requireNoError(t, errors.Join(wal.SyncDirectory(fileSystem, dataDirectory), wal.SyncDirectory(fileSystem, "data/replicas/store")))
	return overlappingStore{fileSystem, records, missingPath}
}

// requireCompleteCopy checks that the store in directory lacks nothing but the missing table.
func (s overlappingStore) requireCompleteCopy(t *testing.T, source vfs.FS, directory string) {
	t.Helper()
	target := vfs.NewMem()
	_, err := vfs.Clone(source, target, directory+"/store", "data/replicas/store")
	requireNoError(t, errors.Join(err, vfs.CopyAcrossFS(source, missingTablePath, target, s.missingPath)))
	disk := openDisk(t, target)
	requireEqualContents(t, disk.Store, s.records)
	requireNoError(t, disk.Close())
}

func TestSalvageKeepsIntactRecordsAcrossAPowerLossAtAnySync(t *testing.T) {
	t.Parallel()
	store := newOverlappingStore(t, 1)
	var mutex sync.Mutex
	var crashStates []*vfs.MemFS
	requireNoError(t, openDisk(t, errorfs.Wrap(store.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			mutex.Lock()
			defer mutex.Unlock()
			crashStates = append(crashStates, store.fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))).Close())
	for _, fileSystem := range append(crashStates, store.fileSystem) {
		requireNoError(t, openDisk(t, fileSystem).Close())
		store.requireCompleteCopy(t, fileSystem, "data/salvage-1")
	}
}

func TestRemoveSalvageCopiesLeavesOtherDirectories(t *testing.T) {
	t.Parallel()
	store := newOverlappingStore(t, 1)
	disk := reopenAfterScrub(t, store.fileSystem)
	requireNoError(t, errors.Join(store.fileSystem.MkdirAll("data/salvage-1.saved", 0o700), disk.RemoveSalvageCopies(), disk.Scrub(t.Context())))
	names, err := store.fileSystem.List(dataDirectory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "salvage-") })
	if expected := []string{"salvage-1.saved"}; err != nil || !slices.Equal(names, expected) {
		t.Errorf("names=%q and error=%v; expected %q", names, err, expected)
	}
}

func TestSalvageExcisesNothingWithoutACopy(t *testing.T) {
	t.Parallel()
	for errno, expectedDirectory := range map[syscall.Errno]string{syscall.EPERM: "data/corrupt-1", syscall.ENOSPC: "data/replicas"} {
		store := newOverlappingStore(t, 1)
		disk, err := storage.Open(dataDirectory, getOptions(errorfs.Wrap(store.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpLink {
				return errno
			}
			return nil
		}))))
		if errno == syscall.EPERM {
			requireNoError(t, err)
			requireNoError(t, disk.Close())
		} else if !errors.Is(err, errno) {
			t.Fatalf("Open returned %v; expected errno=%q", err, errno)
		}
		store.requireCompleteCopy(t, store.fileSystem, expectedDirectory)
	}
}

// Package replication checks that the open stores then serve them, in TestOpenStoresServeEveryRecordAfterLosingDifferentTables.
func TestStoresWithDifferentDamagedTablesTogetherServeEveryRecord(t *testing.T) {
	t.Parallel()
	served, missing := map[string]string{}, map[string]string{}
	for missingIndex := range overlappingTableCount {
		store := newOverlappingStore(t, missingIndex)
		written, err := readAll(store.records)
		requireNoError(t, err)
		disk := reopenAfterScrub(t, store.fileSystem)
		remaining, gaps := readFirstSalvageCopy(t, disk)
		stored, storedError := readAll(disk.Store)
		lost, lostError := storage.LoadLostRanges(disk.Store)
		requireNoError(t, errors.Join(storedError, lostError))
		for key, value := range written {
			if isDamaged := int(key[len(key)-1]) == missingIndex; isDamaged && !gaps.Contains([]byte(key)) || !isDamaged && remaining[key] != value {
				t.Errorf("the copy has value=%x for key=%x and gaps=%x; expected value=%x, or a gap if its table is missing", remaining[key], key, gaps, value)
			}
			if stored[key] != value && !lost.Contains([]byte(key)) {
				t.Errorf("the open store lacks key=%x outside lost_ranges=%x", key, lost)
			}
		}
		maps.Copy(missing, written)
		maps.Copy(served, remaining)
	}
	if maps.DeleteFunc(missing, func(key, value string) bool { return served[key] == value }); len(missing) > 0 {
		t.Errorf("no store serves record_count=%d, although each record had two intact copies", len(missing))
	}
}

func TestExcisedFilesRemainOnlyInTheSalvageCopy(t *testing.T) {
	t.Parallel()
	store := newOverlappingStore(t, 1)
	disk := openDisk(t, store.fileSystem)
	requireNoError(t, errors.Join(disk.Store.(storage.Exciser).ExciseRange(replicaKeys), disk.Close()))
	disk = reopenAfterScrub(t, store.fileSystem)
	sizes, expected := disk.ListSalvagedFileSizes(), uint64(0)
	for _, sizeBytes := range sizes {
		expected += sizeBytes
	}
	if actual, err := disk.SumObsoleteBytes(sizes); err != nil || actual != expected || len(sizes) != overlappingTableCount-1 {
		t.Errorf("obsolete_bytes=%d, sizes=%v and error=%v; expected %d bytes in the intact tables", actual, sizes, err, expected)
	}
}

func TestPowerLossDuringRemovalLeavesAWholeSalvageCopyOrNone(t *testing.T) {
	t.Parallel()
	store := newOverlappingStore(t, 1)
	requireNoError(t, openDisk(t, store.fileSystem).Close())
	var crashStates []*vfs.MemFS
	disk := openDisk(t, nonAtomicRemoval{store.fileSystem, func() {
		crashStates = append(crashStates, store.fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	}})
	requireNoError(t, errors.Join(disk.RemoveSalvageCopies(), disk.Close()))
	if len(crashStates) == 0 {
		t.Fatal("RemoveSalvageCopies removed no file")
	}
	for _, fileSystem := range crashStates {
		disk := openDisk(t, fileSystem)
		names, err := disk.ListSalvageCopies()
		requireNoError(t, errors.Join(err, disk.Close()))
		for _, name := range names {
			store.requireCompleteCopy(t, fileSystem, "data/"+name)
		}
	}
}

// nonAtomicRemoval durably removes the files of a copy's store one at a time, and calls onRemoved after each.
type nonAtomicRemoval struct {
	vfs.FS
	onRemoved func()
}

func (f nonAtomicRemoval) RemoveAll(path string) error {
	names, _ := f.List(path + "/store")
	for _, name := range names {
		if err := errors.Join(f.Remove(path+"/store/"+name), wal.SyncDirectory(f.FS, path+"/store")); err != nil {
			return err
		}
		f.onRemoved()
	}
	return f.FS.RemoveAll(path)
}
