package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/economy/chainindex"
)

func TestScratchFileFollowsFreeSpace(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	scratch := &ScratchFile{fileSystem: vfs.Default, path: filepath.Join(directory, scratchName)}
	setFreeSpace := func(freeBytes uint64) {
		if err := scratch.SetFreeSpace(freeBytes); err != nil {
			t.Fatal(err)
		}
	}
	writeExtent := func(text string) uint64 {
		extent, err := scratch.WriteExtent([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		return extent
	}
	checkExtent := func(extent uint64, expected string) {
		buffer := make([]byte, len(expected)-1)
		if err := scratch.ReadExtent(extent, 1, buffer); err != nil || !bytes.Equal(buffer, []byte(expected[1:])) {
			t.Errorf("extent=%#x has %q with error=%v, expected the end of %q", extent, buffer, err, expected)
		}
	}
	const twoExtentBytes = scratchReserveBytes + 2*scratchDivisor*chainindex.ExtentSizeBytes
	setFreeSpace(twoExtentBytes)
	defer setFreeSpace(0)
	first, second := writeExtent("first"), writeExtent("second")
	if _, err := scratch.WriteExtent([]byte("third")); err == nil {
		t.Error("the file exceeds its share of the free space")
	}
	scratch.FreeExtent(first)
	checkExtent(writeExtent("third"), "third")
	checkExtent(second, "second")
	if names, err := os.ReadDir(directory); err != nil || len(names) != 0 {
		t.Errorf("the directory has %v with error=%v, expected nothing", names, err)
	}

	setFreeSpace(scratchReserveBytes - 1)
	if _, err := scratch.WriteExtent([]byte("fourth")); err == nil {
		t.Error("the file is written on a nearly full disk")
	}
	setFreeSpace(twoExtentBytes)
	scratch.FreeExtent(second)
	fifth, sixth := writeExtent("fifth"), writeExtent("sixth")
	checkExtent(fifth, "fifth")
	checkExtent(sixth, "sixth")
	if err := scratch.ReadExtent(second, 0, make([]byte, 1)); err == nil {
		t.Error("an extent of the discarded file is readable")
	}
}
