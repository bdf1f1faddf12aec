package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

func TestScrubAcceptsIntactStore(t *testing.T) {
	t.Parallel()
	disk := openDisk(t, newPopulatedFileSystem(t))
	requireNoError(t, errors.Join(disk.Scrub(t.Context()), disk.Close()))
}

func TestScrubFindsDamageThatNothingReads(t *testing.T) {
	t.Parallel()
	const storeDirectory = "data/replicas/store"
	tableSizeBytes := len(getFileContents(t, newPopulatedFileSystem(t), storeDirectory, ".sst"))
	offsets := map[string][]int{".blob": {20}}
	for offset := 0; offset < tableSizeBytes-100; offset += 37 { // The footer has padding.
		offsets[".sst"] = append(offsets[".sst"], offset)
	}
	for namePart, fileOffsets := range offsets {
		for _, offset := range fileOffsets {
			fileSystem := newPopulatedFileSystem(t)
			getFileContents(t, fileSystem, storeDirectory, namePart)[offset] ^= 1
			disk := openDisk(t, fileSystem)
			if err := disk.Scrub(t.Context()); err != nil && !errors.Is(err, storage.ErrCorrupt) {
				t.Errorf("%s with offset=%d damaged: Scrub returned %v", namePart, offset, err)
			}
			requireNoError(t, disk.Close())
			disk = openDisk(t, fileSystem)
			if records, err := readAll(disk.Store); err != nil || len(records) > 0 {
				t.Errorf("%s with offset=%d damaged was not archived: %d records, error %v", namePart, offset, len(records), err)
			}
			requireNoError(t, disk.Close())
		}
	}
}

// Each flush has a blob file, and its tables overlap those of the others.
func TestScrubFindsDamageInHistoryOfEveryReplica(t *testing.T) {
	t.Parallel()
	const storeDirectory, flushCount, replicaCount = "data/replicas/store", 3, 2
	formatValue := func(flush, replica int) []byte {
		return bytes.Repeat(fmt.Appendf(nil, "value %d %d.", flush, replica), 1000)
	}
	for damagedIndex := range flushCount * replicaCount {
		fileSystem := vfs.NewMem()
		disk := openDisk(t, fileSystem)
		for flush := range flushCount {
			for replica := range replicaCount {
				var batch kv.Batch
				batch.Set([]byte{kv.SpaceHistory, 'L', byte(flush)}, []byte("small"))
				batch.Set([]byte{kv.SpaceHistory, 'L', byte(flush + flushCount)}, formatValue(flush, replica))
				batch.Set([]byte{kv.SpaceState, 'p', byte(flush)}, make([]byte, 2000))
				requireNoError(t, disk.Store.Write([]byte{0, byte(replica), 0, 1}, &batch))
			}
			requireNoError(t, disk.Store.Flush())
		}
		requireNoError(t, errors.Join(disk.Scrub(t.Context()), disk.Close()))
		names, err := fileSystem.List(storeDirectory)
		requireNoError(t, err)
		for _, name := range names {
			contents, err := fileSystem.UnsafeGetFileDataBuffer(storeDirectory + "/" + name)
			requireNoError(t, err)
			if offset := bytes.Index(contents, formatValue(damagedIndex/replicaCount, damagedIndex%replicaCount)); offset >= 0 {
				contents[offset] ^= 1
			}
		}
		disk = openDisk(t, fileSystem)
		if err := disk.Scrub(t.Context()); !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("value with index=%d damaged: Scrub returned %v, expected ErrCorrupt", damagedIndex, err)
		}
		requireNoError(t, disk.Close())
	}
}

func TestScrubExceptSkipsOnlyTablesWithinTheRanges(t *testing.T) {
	t.Parallel()
	prefix := []byte{0, 0, 0, 1}
	for _, testCase := range []struct {
		skipped        kv.Range
		expectedToFind bool
	}{
		{kv.NewPrefixRange(0, 0, 0, 1, 'h'), false}, {kv.NewPrefixRange(0, 0, 0, 1, 'h', 'K', '1'), true}, {kv.NewPrefixRange(0, 0, 0, 2), true},
	} {
		fileSystem := vfs.NewMem()
		disk := openDisk(t, fileSystem)
		var batch kv.Batch
		batch.Set([]byte("hK1"), []byte("value"))
		batch.Set([]byte("hK2"), []byte("value"))
		requireNoError(t, errors.Join(disk.Store.Write(prefix, &batch), disk.Store.Flush(), disk.Close()))
		getFileContents(t, fileSystem, "data/replicas/store", ".sst")[10] ^= 1
		disk = openDisk(t, fileSystem)
		if err := disk.ScrubExcept(t.Context(), kv.Ranges{testCase.skipped}); errors.Is(err, storage.ErrCorrupt) != testCase.expectedToFind {
			t.Errorf("%+v: ScrubExcept returned %v", testCase, err)
		}
		requireNoError(t, disk.Close())
	}
}

func TestScrubFindsDamageUnderCachedValues(t *testing.T) {
	t.Parallel()
	fileSystem := newPopulatedFileSystem(t)
	disk := openDisk(t, fileSystem)
	_, err := readAll(disk.Store)
	requireNoError(t, err)
	getFileContents(t, fileSystem, "data/replicas/store", ".blob")[20] ^= 1
	if err := disk.Scrub(t.Context()); !errors.Is(err, storage.ErrCorrupt) {
		t.Errorf("Scrub returned %v, expected ErrCorrupt", err)
	}
	requireNoError(t, disk.Close())
}

func TestScrubFindsMissingFileThatIsStillOpen(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".sst", ".blob"} {
		fileSystem := newPopulatedFileSystem(t)
		disk := openDisk(t, fileSystem)
		_, readError := readAll(disk.Store)
		names, err := fileSystem.List("data/replicas/store")
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]
		requireNoError(t, errors.Join(readError, err, fileSystem.Remove("data/replicas/store/"+name)))
		if err := disk.Scrub(t.Context()); !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("without file=%s Scrub returned %v, expected ErrCorrupt", name, err)
		}
		requireNoError(t, disk.Close())
	}
}
