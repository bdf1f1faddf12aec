package storage_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// reopenWithCorruptLog writes a record and two log batches, and damages the first batch.
func reopenWithCorruptLog(t *testing.T, fileSystem *vfs.MemFS, disk *storage.Disk) *storage.Disk {
	for range 2 {
		_, err := disk.Log.Append([]byte("batch"))
		requireNoError(t, err)
	}
	var batch kv.Batch
	batch.Set([]byte("key"), []byte("value"))
	requireNoError(t, errors.Join(disk.Store.Write(nil, &batch), disk.Store.Flush(), disk.Close()))
	getFileContents(t, fileSystem, "data/replicas/log", ".log")[58] ^= 1
	return openDisk(t, fileSystem)
}

func requireCorruptDirectories(t *testing.T, fileSystem vfs.FS, expected ...string) {
	t.Helper()
	names, err := fileSystem.List(dataDirectory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "corrupt-") })
	if slices.Sort(names); err != nil || !slices.Equal(names, expected) {
		t.Errorf("names=%q and error=%v; expected %q", names, err, expected)
	}
}

func TestOnlyTheDirectoryOfAnUnfinishedRebuildIsRemoved(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	requireNoError(t, fileSystem.MkdirAll("data/corrupt-1/store", 0o700)) // An earlier release wrote no marker.
	disk := reopenWithCorruptLog(t, fileSystem, openDisk(t, fileSystem))
	requireNoError(t, errors.Join(disk.FinishRebuild(), disk.RemoveSalvageCopies()))
	disk = reopenWithCorruptLog(t, fileSystem, disk)
	requireNoError(t, fileSystem.Rename("data/corrupt-3", "data/corrupt-3.saved"))
	requireNoError(t, reopenWithCorruptLog(t, fileSystem, disk).Close())
	requireCorruptDirectories(t, fileSystem, "corrupt-1", "corrupt-2", "corrupt-3", "corrupt-3.saved")

	disk = openDisk(t, fileSystem)
	requireNoError(t, errors.Join(disk.RemoveSalvageCopies(), disk.Close()))
	requireCorruptDirectories(t, fileSystem, "corrupt-1", "corrupt-2", "corrupt-3.saved")
}

func TestCorruptStoreIsReadableButSuppliesNoHistory(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	disk := reopenWithCorruptLog(t, fileSystem, openDisk(t, fileSystem))
	readers := disk.ListStoreCopies()
	if len(readers) != 1 || len(disk.ListSalvageReaders()) != 0 || disk.SumCorruptStoreBytes() == 0 {
		t.Fatalf("reader_count=%d, salvage_reader_count=%d and size_bytes=%d; expected 1, 0 and more than 0",
			len(readers), len(disk.ListSalvageReaders()), disk.SumCorruptStoreBytes())
	}
	var actual string
	gaps, err := readers[0].Store.ScanIntact(kv.NewPrefixRange('k'), func(_, value []byte) bool {
		actual = string(value)
		return true
	})
	if requireNoError(t, errors.Join(err, disk.Close())); actual != "value" || len(gaps) > 0 {
		t.Errorf("value=%q with gaps=%v; expected \"value\" and none", actual, gaps)
	}
}

// The log and the owner's file tell a node what it would delete.
func TestRepairCanFreeAStoreWithACorruptManifest(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	disk := openDisk(t, fileSystem)
	disk.RecordOwner("first")
	var batch kv.Batch
	batch.Set([]byte("key"), []byte("value"))
	_, err := disk.Log.Append([]byte("last"))
	requireNoError(t, errors.Join(err, disk.Store.Write(nil, &batch), disk.Store.Flush(), disk.Close()))
	getFileContents(t, fileSystem, "data/replicas/store", "MANIFEST")[20] ^= 1
	disk = openDisk(t, fileSystem)
	copied := disk.ListStoreCopies()[0]
	batches, err := copied.ReadLog()
	if requireNoError(t, errors.Join(err, disk.Close())); len(batches) == 0 || string(batches[len(batches)-1].Payload) != "last" {
		t.Errorf("batches=%v; expected the last one to have payload=last", batches)
	}
	if !copied.HasOwner("first") || copied.HasOwner("second") {
		t.Errorf("has_first_owner=%t and has_second_owner=%t; expected only the first", copied.HasOwner("first"), copied.HasOwner("second"))
	}
}
