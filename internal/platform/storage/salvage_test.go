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
)

const salvageFlushCount, salvagePageCount = 3, 4

// newAgedFileSystem returns a disk whose flushes each have a table and a blob file, and its records.
func newAgedFileSystem(t *testing.T, version format.Version) (*vfs.MemFS, *kv.Memory) {
	fileSystem, records := vfs.NewMem(), kv.NewMemory()
	disk := openDisk(t, fileSystem)
	requireNoError(t, disk.Log.RaiseVersion(version))
	for flush := range byte(salvageFlushCount) {
		var batch kv.Batch
		for page := range byte(salvagePageCount) {
			batch.Set([]byte{0, 0, 0, 1, kv.SpaceHistory, 'L', flush, page}, bytes.Repeat([]byte{flush, page}, 2000))
		}
		records.Apply(&batch)
		requireNoError(t, errors.Join(disk.Store.Write(nil, &batch), disk.Store.Flush()))
	}
	requireNoError(t, disk.Close())
	return fileSystem, records
}

// reopenAfterScrub returns the disk as a node has it once the damage is found.
func reopenAfterScrub(t *testing.T, fileSystem vfs.FS) *storage.Disk {
	disk := openDisk(t, fileSystem)
	if err := disk.Scrub(t.Context()); err != nil {
		requireNoError(t, disk.Close())
		disk = openDisk(t, fileSystem)
		requireNoError(t, disk.Scrub(t.Context()))
	}
	t.Cleanup(func() { requireNoError(t, disk.Close()) })
	return disk
}

func listHistoryFiles(t *testing.T, fileSystem vfs.FS) []string {
	return slices.DeleteFunc(listDataFiles(t, fileSystem), func(name string) bool {
		return !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob")
	})
}

func TestDamagedFileLosesOnlyItsOwnRecords(t *testing.T) {
	t.Parallel()
	intact, _ := newAgedFileSystem(t, format.Latest)
	for _, filePath := range listHistoryFiles(t, intact) {
		for name, damage := range damageFuncs {
			t.Run(fmt.Sprint(path.Base(filePath), " ", name), func(t *testing.T) {
				fileSystem, expected := newAgedFileSystem(t, format.Latest)
				store := reopenAfterScrub(t, damage(t, fileSystem, filePath)).Store
				lost, err := storage.LoadLostRanges(store)
				if requireNoError(t, err); len(lost) != 1 {
					t.Fatalf("lost_ranges=%x; expected one", lost)
				}
				var loss kv.Batch
				loss.DeleteRange(lost[0].Lower, lost[0].Upper)
				loss.Set(storage.LostRangesKey, lost.AppendTo(nil))
				expected.Apply(&loss)
				requireEqualContents(t, store, expected)
				if records, err := readAll(store); err != nil || len(records) <= (salvageFlushCount-1)*salvagePageCount {
					t.Errorf("record_count=%d and error=%v; expected the pages of the other flushes", len(records), err)
				}
			})
		}
	}
}

// The first release would not know that records are missing.
func TestDamagedFileOfVersion1ArchivesAll(t *testing.T) {
	t.Parallel()
	fileSystem, _ := newAgedFileSystem(t, format.Version1)
	damaged := damageFuncs["middle byte"](t, fileSystem, listHistoryFiles(t, fileSystem)[0])
	requireEqualContents(t, reopenAfterScrub(t, damaged).Store, kv.NewMemory())
}
