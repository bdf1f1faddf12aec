package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sulvane/sunreach/internal/base/format"
)

const testDirectory = "data/log"

func openLog(t *testing.T, fileSystem vfs.FS, segmentSizeBytes int) *Log {
	t.Helper()
	log, err := Open(fileSystem, testDirectory, Options{SegmentSizeBytes: segmentSizeBytes})
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func appendBatch(t *testing.T, log *Log, payload []byte) Batch {
	t.Helper()
	segment, err := log.Append(payload)
	if err != nil {
		t.Fatal(err)
	}
	return Batch{segment, payload}
}

func areBatchesEqual(left, right []Batch) bool {
	return slices.EqualFunc(left, right, func(a, b Batch) bool { return a.Segment == b.Segment && bytes.Equal(a.Payload, b.Payload) })
}

// Power fails before a random file operation, and a random part of the unsynced
// data survives. Each recovery must hold every acknowledged batch that was not
// recycled, and at most the one batch that was in progress.
func TestRecoveryAfterPowerLoss(t *testing.T) {
	const segmentSizeBytes = 32 << 10
	random := rand.New(rand.NewPCG(1, 1))
	disk := vfs.NewCrashableMem()
	var acknowledged []Batch
	var inProgress []byte
	for range 1000 {
		var crashed *vfs.MemFS
		remainingCount := random.IntN(120)
		log, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount >= 0 {
				return nil
			}
			if crashed == nil {
				crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			}
			return syscall.EIO
		})), testDirectory, Options{SegmentSizeBytes: segmentSizeBytes})
		if err == nil {
			acknowledged, inProgress = checkRecovered(t, log.TakeRecovered(), acknowledged, inProgress), nil
		}
		for err == nil {
			inProgress = bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(12<<10))
			var segment uint64
			if segment, err = log.Append(inProgress); err != nil {
				break
			}
			acknowledged, inProgress = append(acknowledged, Batch{segment, inProgress}), nil
			if random.IntN(8) == 0 {
				firstNeeded := segment - uint64(random.IntN(2))
				acknowledged = slices.DeleteFunc(acknowledged, func(batch Batch) bool { return batch.Segment < firstNeeded })
				err = log.Recycle(firstNeeded)
			}
		}
		if !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
		disk = crashed
	}
}

func checkRecovered(t *testing.T, recovered, acknowledged []Batch, inProgress []byte) []Batch {
	t.Helper()
	endsWithAcknowledged := func(batches []Batch) bool {
		return areBatchesEqual(batches[max(len(batches)-len(acknowledged), 0):], acknowledged)
	}
	last := len(recovered) - 1
	if !endsWithAcknowledged(recovered) && (last < 0 || !bytes.Equal(recovered[last].Payload, inProgress) || !endsWithAcknowledged(recovered[:last])) {
		t.Fatalf("the %d recovered batches do not end with the %d acknowledged ones", len(recovered), len(acknowledged))
	}
	return recovered
}

func TestEveryFlippedByteIsDetected(t *testing.T) {
	const segmentSizeBytes, payloadSizeBytes = 160, 24
	disk := vfs.NewMem()
	log := openLog(t, disk, segmentSizeBytes)
	var written []Batch
	for index := range 6 {
		written = append(written, appendBatch(t, log, bytes.Repeat([]byte{byte(index)}, payloadSizeBytes)))
	}
	for segment := uint64(1); segment <= 2; segment++ {
		for offset := range segmentSizeBytes {
			data, err := disk.UnsafeGetFileDataBuffer(log.getPath(segment, segmentSuffix))
			if err != nil {
				t.Fatal(err)
			}
			data[offset] ^= 0x10
			reopened, err := Open(disk, testDirectory, Options{SegmentSizeBytes: segmentSizeBytes})
			data[offset] ^= 0x10
			if isInLastBatch := segment == 2 && offset >= segmentSizeBytes-batchHeaderSizeBytes-payloadSizeBytes; !isInLastBatch {
				if !errors.Is(err, ErrCorrupt) {
					t.Fatalf("segment=%d offset=%d: Open returned %v; expected ErrCorrupt", segment, offset, err)
				}
			} else if err != nil || !areBatchesEqual(reopened.TakeRecovered(), written[:5]) {
				t.Fatalf("segment=%d offset=%d: Open returned %v; expected it to drop only the last batch", segment, offset, err)
			}
		}
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk, 64)
	for range 3 {
		appendBatch(t, log, make([]byte, 64))
	}
	if err := disk.Remove(log.getPath(2, segmentSuffix)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(disk, testDirectory, Options{}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Open returned %v; expected ErrCorrupt", err)
	}
}

func TestFailedSyncIsNotRetried(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var syncError error
	log := openLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			return syncError
		}
		return nil
	})), 4096)
	for _, syncError = range []error{syscall.ENOSPC, nil} {
		if _, err := log.Append([]byte("unsynced")); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Append returned %v; expected ENOSPC", err)
		}
	}
	// The next process reads the batch from the page cache, so it must sync it.
	recovered := openLog(t, disk, 4096).TakeRecovered()
	if durable := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}), 4096).TakeRecovered(); len(recovered) != 1 || !areBatchesEqual(recovered, durable) {
		t.Errorf("Open recovered %v, of which %v was durable", recovered, durable)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	header := segmentHeader{version: 99, number: 1}.encode()
	if _, err := decodeSegment(header); !errors.Is(err, ErrNewerFormat) || !strings.Contains(err.Error(), "format_version=99") {
		t.Errorf("decodeSegment returned %v; expected ErrNewerFormat with format_version=99", err)
	}
}

func TestRaisedVersionIsDurableAndSurvivesRecycling(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openLog(t, disk, 4096)
	_, err := log.Append([]byte("before"))
	if err != nil || log.GetVersion() != format.Oldest {
		t.Fatalf("a new log has version=%d, error=%v", log.GetVersion(), err)
	}
	if err := log.RaiseVersion(format.Latest + 1); err == nil {
		t.Error("RaiseVersion accepted an unknown version")
	}
	if err := errors.Join(log.RaiseVersion(format.Latest), log.RaiseVersion(format.Oldest)); err != nil {
		t.Fatal(err)
	}
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	if log = openLog(t, disk, 4096); log.GetVersion() != format.Latest || len(log.TakeRecovered()) != 1 {
		t.Fatalf("after a power loss the log has version=%d, or lacks its batch", log.GetVersion())
	}
	for range 3 {
		segment, err := log.Append(make([]byte, 3000))
		if err = errors.Join(err, log.Recycle(segment)); err != nil {
			t.Fatal(err)
		}
	}
	if version := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}), 4096).GetVersion(); version != format.Latest {
		t.Errorf("later segments have version=%d, expected %d", version, format.Latest)
	}
}

func FuzzDecodeSegment(f *testing.F) {
	header := segmentHeader{number: 2, salt: [saltSizeBytes]byte{1, 2, 3}, previousLength: 4}
	f.Add(header.appendBatch(header.appendBatch(header.encode(), []byte("first")), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		contents, err := decodeSegment(data)
		if err != nil {
			return
		}
		var batches []byte
		for _, payload := range contents.payloads {
			batches = contents.header.appendBatch(batches, payload)
		}
		if !bytes.Equal(batches, data[segmentHeaderSizeBytes:contents.length]) {
			t.Errorf("the batches of %x encode as %x", data, batches)
		}
	})
}
