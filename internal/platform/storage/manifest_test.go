package storage_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/kv"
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

// A fix needs evidence outside the manifest that its last record was synced.
func TestDamageInTheLastRecordOfTheManifestKeepsTheLog(t *testing.T) {
	t.Parallel()
	var failure error
	if logCount, keyCount := reopenWithDamagedManifest(t, 3, 1, func(manifest []byte) { copy(manifest[len(manifest)-8:], "damaged ") }); logCount == 0 && keyCount < 3 {
		failure = fmt.Errorf("the store has key_count=%d of 3, and no copy of the log is kept", keyCount)
	}
	expectedfailure.Require(t, "manifest-tail-damaged-on-every-replica", failure)
}
