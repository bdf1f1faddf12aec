package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

func TestLinkedLogSharesEverySegmentAndSurvivesRecycling(t *testing.T) {
	t.Parallel()
	sourceDirectory, targetDirectory := t.TempDir(), t.TempDir()
	openLog := func(directory string) *wal.Log {
		log, err := wal.Open(vfs.Default, directory, wal.Options{SegmentSizeBytes: 4096})
		requireNoError(t, err)
		return log
	}
	createPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1500) }
	const linkedBatchCount = 3
	log := openLog(sourceDirectory)
	for index := range linkedBatchCount {
		_, err := log.Append(createPayload(index))
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(log.Recycle(1), log.Close(), wal.LinkSegments(vfs.Default, sourceDirectory, targetDirectory)))
	names, err := vfs.Default.List(targetDirectory)
	requireNoError(t, err)
	for _, name := range names {
		source, sourceError := os.Stat(filepath.Join(sourceDirectory, name))
		target, targetError := os.Stat(filepath.Join(targetDirectory, name))
		if requireNoError(t, errors.Join(sourceError, targetError)); !os.SameFile(source, target) {
			t.Errorf("segment=%s is a separate file; expected a hard link", name)
		}
	}

	expectedEnd := log.GetEnd()
	log = openLog(sourceDirectory)
	if log.PreventSegmentReuse(); log.GetEnd() != expectedEnd {
		t.Errorf("end=%v; expected %v", log.GetEnd(), expectedEnd)
	}
	newSegment, appendError := log.Append([]byte("batch"))
	info, statError := os.Stat(filepath.Join(sourceDirectory, fmt.Sprintf("%012d.log", newSegment)))
	if requireNoError(t, errors.Join(appendError, statError)); info.Size() > 100 {
		t.Errorf("segment=%d has size_bytes=%d; expected only a header and one batch", newSegment, info.Size())
	}
	for index := range 12 {
		segment, err := log.Append(createPayload(linkedBatchCount + index))
		requireNoError(t, errors.Join(err, log.Recycle(segment)))
	}
	linked := openLog(targetDirectory)
	batches := linked.TakeRecovered()
	requireNoError(t, errors.Join(log.Close(), linked.Close()))
	for index := range linkedBatchCount {
		if index >= len(batches) || !bytes.Equal(batches[index].Payload, createPayload(index)) {
			t.Errorf("the linked log lacks the batch at index=%d", index)
		}
	}
}

// RemoveSalvageCopies is a node's only means of freeing disk space for a repair.
func TestRepairCanFreeTheStoreOfACorruptLog(t *testing.T) {
	t.Parallel()
	fileSystem := newPopulatedFileSystem(t)
	getFileContents(t, fileSystem, "data/replicas/log", ".log")[58] ^= 1
	disk := openDisk(t, fileSystem)
	_, err := fileSystem.Stat("data/corrupt-1/store")
	requireNoError(t, errors.Join(err, disk.RemoveSalvageCopies(), disk.Close()))
	if _, err := fileSystem.Stat("data/corrupt-1/store"); !errors.Is(err, fs.ErrNotExist) {
		t.Error("corrupt-1/store remains, so the rebuild needs the disk space of a second store")
	}
}
