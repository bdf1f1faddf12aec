package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

var replicaKeys = kv.NewPrefixRange(0, 0, 0, 1)

func formatHistoryKey(number int) []byte {
	return []byte{0, 0, 0, 1, kv.SpaceHistory, 'T', byte(number >> 8), byte(number)}
}

// newInterleavedFileSystem returns a disk with three overlapping tables, each with
// several blocks, a range deletion and a blob file, and its records.
func newInterleavedFileSystem(t *testing.T) (*vfs.MemFS, map[string]string) {
	const tableCount, recordsPerTable = 3, 300
	fileSystem := vfs.NewMem()
	disk := openDisk(t, fileSystem)
	requireNoError(t, disk.Log.RaiseVersion(format.Latest))
	for tableIndex := range tableCount {
		var batch kv.Batch
		batch.DeleteRange(formatHistoryKey(100*tableIndex+10), formatHistoryKey(100*tableIndex+20))
		for index := range recordsPerTable {
			key, repeatCount := formatHistoryKey(index*tableCount+tableIndex), 12
			if index%10 == 0 {
				repeatCount = 200
			}
			batch.Set(key, bytes.Repeat(key, repeatCount))
		}
		requireNoError(t, errors.Join(disk.Store.Write(nil, &batch), disk.Store.Flush()))
	}
	records, err := readAll(disk.Store)
	requireNoError(t, errors.Join(err, disk.Close()))
	return fileSystem, records
}

func readFirstSalvageCopy(t *testing.T, disk *storage.Disk) (map[string]string, kv.Ranges) {
	t.Helper()
	readers, records := disk.ListSalvageReaders(), map[string]string{}
	if len(readers) == 0 {
		t.Fatal("the disk has no salvage copy")
	}
	gaps, err := readers[0].ScanIntact(replicaKeys, func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	})
	requireNoError(t, err)
	return records, gaps
}

func TestSalvageCopyIsExactOutsideItsGaps(t *testing.T) {
	t.Parallel()
	intact, _ := newInterleavedFileSystem(t)
	for _, filePath := range listHistoryFiles(t, intact) {
		for name, damage := range damageFuncs {
			t.Run(fmt.Sprint(path.Base(filePath), " ", name), func(t *testing.T) {
				fileSystem, expected := newInterleavedFileSystem(t)
				actual, gaps := readFirstSalvageCopy(t, reopenAfterScrub(t, damage(t, fileSystem, filePath)))
				gapKeyCount := 0
				for number := range 1000 {
					if key := formatHistoryKey(number); gaps.Contains(key) {
						gapKeyCount++
					} else if actual[string(key)] != expected[string(key)] {
						t.Fatalf("key=%x is in no gap of %x, and has value=%x; expected %x", key, gaps, actual[string(key)], expected[string(key)])
					}
				}
				if isBlockDamaged := name == "first byte" || name == "middle byte"; len(actual) < len(expected)*6/10 || isBlockDamaged && gapKeyCount > len(expected)/5 {
					t.Errorf("record_count=%d of %d and gap_key_count=%d; expected only the damaged part to be missing", len(actual), len(expected), gapKeyCount)
				}
			})
		}
	}
}

func TestMissingTableBesideADamagedOneArchivesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"first byte", "middle byte", "last byte"} {
		fileSystem, _ := newInterleavedFileSystem(t)
		tables := slices.DeleteFunc(listHistoryFiles(t, fileSystem), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
		damageFuncs[name](t, fileSystem, tables[0])
		reopenAfterScrub(t, damageFuncs["deleted"](t, fileSystem, tables[1]))
		if _, err := fileSystem.Stat("data/corrupt-1"); err == nil {
			t.Errorf("damage=%q: the whole directory was archived", name)
		}
	}
}

func TestSalvageCopyKeepsTheLogWhileItsSegmentsAreRecycled(t *testing.T) {
	t.Parallel()
	const batchCount = 10
	appendBatches := func(log *wal.Log, payload []byte) (segment uint64) {
		for range batchCount {
			var err error
			segment, err = log.Append(payload)
			requireNoError(t, err)
		}
		return segment
	}
	fileSystem, _ := newInterleavedFileSystem(t)
	disk, expected := openDisk(t, fileSystem), bytes.Repeat([]byte{1}, 1000)
	appendBatches(disk.Log, expected)
	requireNoError(t, disk.Close())
	requireNoError(t, openDisk(t, damageFuncs["deleted"](t, fileSystem, listHistoryFiles(t, fileSystem)[0])).Close())
	disk = reopenAfterScrub(t, fileSystem)
	for range 3 {
		requireNoError(t, disk.Log.Recycle(appendBatches(disk.Log, bytes.Repeat([]byte{2}, 1000))))
	}
	copied, err := wal.Open(fileSystem, "data/salvage-1/log", getOptions(fileSystem).Log)
	requireNoError(t, err)
	batches := copied.TakeRecovered()
	if len(batches) != batchCount || slices.ContainsFunc(batches, func(batch wal.Batch) bool { return !bytes.Equal(batch.Payload, expected) }) {
		t.Errorf("the copy has batch_count=%d; expected the %d batches from before the salvage", len(batches), batchCount)
	}
	requireNoError(t, copied.Close())
}

func TestSalvageCopyListsItsDeletedKeys(t *testing.T) {
	t.Parallel()
	for name, damage := range damageFuncs {
		fileSystem, _ := newInterleavedFileSystem(t)
		damagedPath, disk := listHistoryFiles(t, fileSystem)[0], openDisk(t, fileSystem)
		var batch kv.Batch
		batch.Delete(formatHistoryKey(3))
		batch.Delete(formatHistoryKey(6))
		batch.Delete(formatHistoryKey(450))
		batch.Set(formatHistoryKey(6), []byte("stored again"))
		requireNoError(t, errors.Join(disk.Store.Write(nil, &batch), disk.Store.Flush(), disk.Close()))
		var actual [][]byte
		reader := reopenAfterScrub(t, damage(t, fileSystem, damagedPath)).ListSalvageReaders()[0]
		requireNoError(t, reader.ScanDeleted(replicaKeys, func(key []byte) { actual = append(actual, bytes.Clone(key)) }))
		if expected := [][]byte{formatHistoryKey(3), formatHistoryKey(450)}; !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("damage=%q: deleted keys=%x; expected %x", name, actual, expected)
		}
	}
}
