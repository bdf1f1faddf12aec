package wal

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const directSegmentSizeBytes = 48 << 10

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDirectLog(t *testing.T, directory string) *Log {
	t.Helper()
	log, err := Open(vfs.Default, directory, Options{SegmentSizeBytes: directSegmentSizeBytes, UsesDirectIO: true})
	requireNoError(t, err)
	if log.directFile == nil {
		requireNoError(t, log.Close())
		t.Skip("the file system has no direct I/O")
	}
	return log
}

// readFiles maps the path of each file in directory to its contents.
func readFiles(t *testing.T, directory string) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func drawPayload(random *rand.Rand) []byte {
	return bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1+random.IntN(1<<random.IntN(15)))
}

// appendTorn closes log as after a power loss during the append of payload, which has stored a random subset of its sectors.
func appendTorn(t *testing.T, log *Log, random *rand.Rand, payload []byte) {
	t.Helper()
	const sectorSizeBytes = 512
	if log.isSegmentShared() || log.length+batchHeaderSizeBytes+len(payload) > log.segmentSizeBytes {
		requireNoError(t, log.startSegment(log.header.version))
	}
	path := log.getPath(log.header.number, segmentSuffix)
	torn, err := os.ReadFile(path)
	requireNoError(t, err)
	appendBatch(t, log, payload)
	written, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, log.Close()))
	torn = append(torn, make([]byte, len(written)-len(torn))...)
	for offset := 0; offset < len(torn); offset += sectorSizeBytes {
		if random.IntN(2) == 0 {
			copy(torn[offset:min(offset+sectorSizeBytes, len(torn))], written[offset:])
		}
	}
	requireNoError(t, os.WriteFile(path, torn, 0o600))
}

// A direct append rewrites the block that has the last acknowledged batches, in a segment that is
// preallocated, recycled or growing. It must never reach a segment that a salvage copy links.
func TestTornDirectAppendKeepsAcknowledgedBatchesAndLinkedSegments(t *testing.T) {
	t.Parallel()
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	var acknowledged, linkedBatches []Batch
	var inProgress []byte
	var linkDirectory string
	var linkedFiles map[string][]byte
	for round := range 60 {
		log := openDirectLog(t, directory)
		acknowledged = checkRecovered(t, log.TakeRecovered(), acknowledged, inProgress)
		if round%15 == 10 {
			linkDirectory, linkedBatches = t.TempDir(), slices.Clone(acknowledged)
			requireNoError(t, errors.Join(log.Close(), LinkSegments(vfs.Default, directory, linkDirectory)))
			linkedFiles, log = readFiles(t, linkDirectory), openDirectLog(t, directory)
		}
		// As in a node, a segment is shared until the log is opened without the copy.
		if round%15 >= 10 {
			log.PreventSegmentReuse()
		}
		for range random.IntN(6) {
			acknowledged = append(acknowledged, appendBatch(t, log, drawPayload(random)))
		}
		if len(acknowledged) > 0 && random.IntN(3) == 0 {
			firstNeeded := acknowledged[len(acknowledged)-1].Segment
			acknowledged = slices.DeleteFunc(acknowledged, func(batch Batch) bool { return batch.Segment < firstNeeded })
			requireNoError(t, log.Recycle(firstNeeded))
		}
		inProgress = drawPayload(random)
		appendTorn(t, log, random, inProgress)
		if round%15 != 14 {
			continue
		}
		if !maps.EqualFunc(readFiles(t, linkDirectory), linkedFiles, bytes.Equal) {
			t.Fatalf("round=%d: a linked segment has changed", round)
		}
		linked := openDirectLog(t, linkDirectory)
		if recovered := linked.TakeRecovered(); !areBatchesEqual(recovered, linkedBatches) {
			t.Fatalf("round=%d: the copy has batch_count=%d; expected %d", round, len(recovered), len(linkedBatches))
		}
		requireNoError(t, errors.Join(linked.Close(), os.RemoveAll(linkDirectory)))
	}
}

func TestDirectFileKeepsEarlierBytes(t *testing.T) {
	t.Parallel()
	random := rand.NewChaCha8([32]byte{})
	for _, length := range []int{0, segmentHeaderSizeBytes, blockSizeBytes, 2*blockSizeBytes - 1} {
		path, expected := filepath.Join(t.TempDir(), "log"), make([]byte, 3*blockSizeBytes)
		_, _ = random.Read(expected)
		requireNoError(t, os.WriteFile(path, expected, 0o600))
		file, err := openDirectFile(path, length)
		if err != nil {
			t.Skipf("the file system has no direct I/O: %v", err)
		}
		expected = expected[:length]
		for _, sizeBytes := range []int{1, blockSizeBytes - 1, blockSizeBytes, 7, 3 * minDirectBufferSizeBytes, 100} {
			data := make([]byte, sizeBytes)
			_, _ = random.Read(data)
			requireNoError(t, file.appendData(data))
			expected = append(expected, data...)
			if stored, err := os.ReadFile(path); err != nil || !bytes.HasPrefix(stored, expected) {
				t.Fatalf("length=%d: the file differs after an append of size_bytes=%d: error=%v", length, sizeBytes, err)
			}
		}
		requireNoError(t, file.close())
	}
}
