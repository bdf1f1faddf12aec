package storage_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// reopenWithDamagedManifest flushes flushCount keys separately, and applies damage to the manifest.
// It returns the number of logs that a repair from the archive can read, and the number of keys in the store.
func reopenWithDamagedManifest(t *testing.T, flushCount, keySizeBytes int, damage func(manifest []byte)) (logCount, keyCount int) {
	fileSystem := vfs.NewMem()
	disk := openDisk(t, fileSystem)
	for index := range flushCount {
		var batch kv.Batch
		batch.Set(fmt.Appendf(nil, "key%0*d", keySizeBytes, index), []byte("value"))
		requireNoError(t, errors.Join(disk.Store.Write(nil, &batch), disk.Store.Flush()))
	}
	requireNoError(t, disk.Close())
	damage(getFileContents(t, fileSystem, "data/replicas/store", "MANIFEST"))
	disk = openDisk(t, fileSystem)
	logs, logError := disk.ReadSalvagedLogs()
	records, readError := readAll(disk.Store)
	requireNoError(t, errors.Join(logError, readError, disk.Close()))
	return len(logs), len(records)
}

func TestDamageInTheMiddleOfTheManifestKeepsTheLog(t *testing.T) {
	t.Parallel()
	// The records of the larger keys cross block boundaries.
	for _, keySizeBytes := range []int{1, 5000} {
		if logCount, keyCount := reopenWithDamagedManifest(t, 8, keySizeBytes, func([]byte) {}); logCount != 0 || keyCount != 8 {
			t.Errorf("key_size_bytes=%d, no damage: log_count=%d and key_count=%d; expected 0 and 8", keySizeBytes, logCount, keyCount)
		}
		logCount, keyCount := reopenWithDamagedManifest(t, 8, keySizeBytes, func(manifest []byte) { copy(manifest[len(manifest)/2:], "damaged ") })
		if logCount != 1 || keyCount != 0 {
			t.Errorf("key_size_bytes=%d: log_count=%d and key_count=%d; expected 1 and 0", keySizeBytes, logCount, keyCount)
		}
	}
}

func TestTornLastRecordOfTheManifestKeepsTheStore(t *testing.T) {
	t.Parallel()
	// The last record of the larger keys has valid chunks after the invalid one.
	for keySizeBytes, tornOffsetFromEnd := range map[int]int{1: 12, 50_000: 80_000} {
		logCount, keyCount := reopenWithDamagedManifest(t, 3, keySizeBytes, func(manifest []byte) { clear(manifest[len(manifest)-tornOffsetFromEnd:][:12]) })
		if logCount != 0 || keyCount != 2 {
			t.Errorf("key_size_bytes=%d: log_count=%d and key_count=%d; expected 0 and 2", keySizeBytes, logCount, keyCount)
		}
	}
}

// Only the log shows that the last record was synced, so the replication layer requests the copy.
func TestDamageInTheLastRecordOfTheManifestKeepsTheLog(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	disk := openDisk(t, fileSystem)
	var batch kv.Batch
	batch.Set([]byte("key"), []byte("value"))
	_, err := disk.Log.Append([]byte("entry"))
	requireNoError(t, errors.Join(err, disk.Store.Write(nil, &batch), disk.Store.Flush(), disk.Close()))
	manifest := getFileContents(t, fileSystem, "data/replicas/store", "MANIFEST")
	copy(manifest[len(manifest)-8:], "damaged ")
	disk, err = storage.Open("data", storage.Options{FileSystem: fileSystem, CreatesSalvageCopy: true})
	requireNoError(t, err)
	segment, err := disk.Log.Append([]byte("later entry"))
	requireNoError(t, errors.Join(err, disk.Log.Recycle(segment), disk.Close()))
	disk = openDisk(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	logs, err := disk.ReadSalvagedLogs()
	requireNoError(t, errors.Join(err, disk.Close()))
	if len(logs) != 1 || len(logs[0]) != 1 || string(logs[0][0].Payload) != "entry" {
		t.Errorf("the salvaged logs are %v; expected one with the first entry", logs)
	}
}
