package storage_test

import (
	"errors"
	"testing"

	"github.com/sulvane/sunreach/internal/storage"
)

func TestScrubAcceptsIntactStore(t *testing.T) {
	disk := openDisk(t, newPopulatedFileSystem(t))
	requireNoError(t, errors.Join(disk.Scrub(t.Context()), disk.Close()))
}

func TestScrubFindsDamageThatNothingReads(t *testing.T) {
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
				t.Errorf("%s with offset=%d damaged was not set aside: %d records, error %v", namePart, offset, len(records), err)
			}
			requireNoError(t, disk.Close())
		}
	}
}
