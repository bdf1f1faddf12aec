package wal

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/format"
)

const smallSegmentSizeBytes = 256

func listFileNumbers(t *testing.T, fileSystem vfs.FS, suffix string) []uint64 {
	names, err := fileSystem.List(testDirectory)
	if err != nil {
		t.Fatal(err)
	}
	return parseFileNumbers(names, suffix)
}

// Each batch fills a segment. The disk use must not grow with the number of segments or restarts.
func TestRecycledSegmentsAreReusedAndBounded(t *testing.T) {
	fileSystem := vfs.NewMem()
	for _, segmentCount := range []int{3, 3, maxSpareCount + 10, 5, 1} {
		spareCount := 0
		log := openLog(t, fileSystem, smallSegmentSizeBytes)
		if len(log.TakeRecovered()) > 0 {
			spareCount = max(len(listFileNumbers(t, fileSystem, spareSuffix))-segmentCount, 0)
		}
		var last Batch
		for range segmentCount {
			last = appendBatch(t, log, make([]byte, smallSegmentSizeBytes))
		}
		expectedCount := min(spareCount+len(listFileNumbers(t, fileSystem, segmentSuffix))-1, maxSpareCount)
		if err := errors.Join(log.Recycle(last.Segment), log.Close()); err != nil {
			t.Fatal(err)
		}
		segments, spares := listFileNumbers(t, fileSystem, segmentSuffix), listFileNumbers(t, fileSystem, spareSuffix)
		if len(segments) != 1 || segments[0] != last.Segment || len(spares) != expectedCount || log.TakeRecovered() != nil {
			t.Fatalf("after segment_count=%d: segments=%v and spare_count=%d; expected segment=%d and spare_count=%d",
				segmentCount, segments, len(spares), last.Segment, expectedCount)
		}
	}
}

func TestNextSegmentIsAllocatedBeforeItsFirstAppend(t *testing.T) {
	fileSystem := vfs.NewMem()
	log := openLog(t, fileSystem, smallSegmentSizeBytes)
	for range 3 {
		segment := appendBatch(t, log, make([]byte, smallSegmentSizeBytes/2)).Segment
		information, err := fileSystem.Stat(log.getPath(segment, segmentSuffix))
		if err := errors.Join(err, log.Recycle(1), log.Recycle(1)); err != nil {
			t.Fatal(err)
		}
		if spares := listFileNumbers(t, fileSystem, spareSuffix); information.Size() != smallSegmentSizeBytes || len(spares) != 1 {
			t.Errorf("segment=%d has size_bytes=%d, and spares=%v; expected %d and one spare", segment, information.Size(), spares, smallSegmentSizeBytes)
		}
	}
}

// The previous process ended between the rename of a new segment and the sync of the directory.
func TestOpenMakesTheLastSegmentsNameDurable(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log := openLog(t, fileSystem, smallSegmentSizeBytes)
	segmentPath, sparePath := log.getPath(1, segmentSuffix), log.getPath(1, spareSuffix)
	if err := errors.Join(log.Close(), log.renameFile(segmentPath, sparePath), fileSystem.Rename(sparePath, segmentPath)); err != nil {
		t.Fatal(err)
	}
	expected := []Batch{appendBatch(t, openLog(t, fileSystem, smallSegmentSizeBytes), []byte("acknowledged"))}
	if recovered := openLog(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), smallSegmentSizeBytes).TakeRecovered(); !areBatchesEqual(recovered, expected) {
		t.Errorf("recovered %v after a power loss; expected %v", recovered, expected)
	}
}

func TestSegmentShorterThanItsHeaderIsCorrupt(t *testing.T) {
	header := segmentHeader{number: 1}.encode()
	for length := range header {
		if _, err := decodeSegment(header[:length:length]); !errors.Is(err, ErrCorrupt) {
			t.Errorf("length=%d has error=%v; expected ErrCorrupt", length, err)
		}
	}
}

func TestClosedLogWritesNothing(t *testing.T) {
	fileSystem := vfs.NewMem()
	log := openLog(t, fileSystem, smallSegmentSizeBytes)
	appendBatch(t, log, make([]byte, smallSegmentSizeBytes))
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	_, appendError := log.Append([]byte("batch"))
	raiseError := log.RaiseVersion(format.Latest)
	if segments := listFileNumbers(t, fileSystem, segmentSuffix); !errors.Is(appendError, fs.ErrClosed) || !errors.Is(raiseError, fs.ErrClosed) || len(segments) != 1 {
		t.Errorf("Append returned %v and RaiseVersion %v, with segments=%v; expected ErrClosed twice and one segment", appendError, raiseError, segments)
	}
}
