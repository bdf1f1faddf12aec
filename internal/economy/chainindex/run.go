package chainindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// ExtentSizeBytes is the greatest size of one write to a Scratch.
const ExtentSizeBytes = 256 << 10

// Scratch is disk space whose contents may be lost at any time. It is safe for concurrent use.
type Scratch interface {
	// WriteExtent stores at most ExtentSizeBytes. It fails if there is no space.
	WriteExtent(data []byte) (extent uint64, err error)
	// ReadExtent fills buffer from offset in extent.
	ReadExtent(extent uint64, offset int, buffer []byte) error
	FreeExtent(extent uint64)
}

var errNoSpace = errors.New("the ledger index has no scratch space")

const (
	checksumSizeBytes = 4
	// A read scans one bucket, and copies it first if it is on disk. Each bucket takes 8 bytes of memory.
	memoryBucketSizeBytes, diskBucketSizeBytes = 256, 2 << 10
	// maxBucketSizeBytes bounds a read if many accounts share a bucket, or their entries are large.
	maxBucketSizeBytes = 128 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// hashAccount orders the players in a run. Accounts with equal hashes share their pieces.
func hashAccount(account uint64) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := account * multiplier
	return uint32((mixed ^ mixed>>32) * multiplier >> 32)
}

// piece is a hash, a count of entries, a length, and a ledger.Selection of entries whose accounts have that hash.
type piece []byte

const pieceHeaderSizeBytes = 8

func appendPiece(buffer []byte, hash uint32, entryCount int, selection []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(hash)|uint64(entryCount)<<32|uint64(len(selection))<<40), selection...)
}

// splitPiece takes a non-empty part of a bucket whose checksum is valid.
func splitPiece(pieces []byte) (first piece, rest []byte) {
	end := pieceHeaderSizeBytes + binary.LittleEndian.Uint64(pieces)>>40
	return pieces[:end], pieces[end:]
}

func (p piece) getHash() uint32      { return binary.LittleEndian.Uint32(p) }
func (p piece) countEntries() int    { return int(p[4]) }
func (p piece) getSelection() []byte { return p[pieceHeaderSizeBytes:] }

// run has the newest entries of each player in [first, end). It is a list of buckets, each of which is
// pieces and their checksum. The pieces are in ascending order of their hashes, and then newest first.
type run struct {
	first, end uint64
	level      int
	// bucketOffsets has the start of each bucket, and the run's size.
	bucketOffsets []int64
	// A run of level 0 is in data, and any other in extents.
	data    []byte
	extents []uint64
	scratch Scratch
}

func (r *run) getSizeBytes() int64 { return r.bucketOffsets[len(r.bucketOffsets)-1] }

func locateBucket(hash uint32, bucketCount int) int {
	return int(uint64(hash) * uint64(bucketCount) >> 32)
}

// ReadAt implements io.ReaderAt, for a range within a run on disk.
func (r *run) ReadAt(buffer []byte, offset int64) (int, error) {
	for rest := buffer; len(rest) > 0; {
		extentOffset := int(offset % ExtentSizeBytes)
		length := min(len(rest), ExtentSizeBytes-extentOffset)
		if err := r.scratch.ReadExtent(r.extents[offset/ExtentSizeBytes], extentOffset, rest[:length]); err != nil {
			return 0, err
		}
		rest, offset = rest[length:], offset+int64(length)
	}
	return len(buffer), nil
}

// readBucket returns the pieces of the bucket of hash, which may alias *buffer.
func (r *run) readBucket(hash uint32, buffer *[]byte) ([]byte, error) {
	index := locateBucket(hash, len(r.bucketOffsets)-1)
	start, end := r.bucketOffsets[index], r.bucketOffsets[index+1]
	if r.level == 0 {
		return r.data[start : end-checksumSizeBytes], nil
	}
	*buffer = resizeBuffer(*buffer, int(end-start))
	if _, err := r.ReadAt(*buffer, start); err != nil {
		return nil, err
	}
	return r.verifyBucket(index, *buffer)
}

func resizeBuffer(buffer []byte, length int) []byte { return slices.Grow(buffer[:0], length)[:length] }

// computeChecksum depends on the bucket's position, so that zeros or an extent's earlier contents fail it.
func (r *run) computeChecksum(bucketIndex int, pieces []byte) uint32 {
	return crc32.Update(hashAccount(r.first+r.end)+uint32(bucketIndex), checksumTable, pieces)
}

// verifyBucket returns the pieces of bucket.
func (r *run) verifyBucket(index int, bucket []byte) ([]byte, error) {
	pieces := bucket[:len(bucket)-checksumSizeBytes]
	if binary.LittleEndian.Uint32(bucket[len(pieces):]) != r.computeChecksum(index, pieces) {
		return nil, fmt.Errorf("bucket=%d of the ledger index's run at sequence=%d has a wrong checksum", index, r.first)
	}
	return pieces, nil
}

func (r *run) freeExtents() {
	for _, extent := range r.extents {
		r.scratch.FreeExtent(extent)
	}
}

// runWriter builds a run from pieces in the run's order.
type runWriter struct {
	*run
	bucketCount int
	// buffer follows the run's extents. The open bucket starts at bucketStart in it.
	buffer      []byte
	bucketStart int
}

func newRunWriter(target *run, expectedSizeBytes int64, buffer []byte) runWriter {
	bucketSizeBytes := int64(diskBucketSizeBytes)
	if target.level == 0 {
		bucketSizeBytes = memoryBucketSizeBytes
	}
	bucketCount := int(expectedSizeBytes/bucketSizeBytes) + 1
	target.bucketOffsets = make([]int64, 1, bucketCount+1)
	return runWriter{run: target, bucketCount: bucketCount, buffer: buffer[:0]}
}

// prepareAppend reports whether sizeBytes of pieces with hash fit in their bucket. If so, the caller appends them to buffer.
func (w *runWriter) prepareAppend(hash uint32, sizeBytes int) bool {
	w.closeBuckets(locateBucket(hash, w.bucketCount))
	return len(w.buffer)-w.bucketStart+sizeBytes <= maxBucketSizeBytes
}

// closeBuckets closes the buckets before endIndex.
func (w *runWriter) closeBuckets(endIndex int) {
	for index := len(w.bucketOffsets) - 1; index < endIndex; index++ {
		w.buffer = binary.LittleEndian.AppendUint32(w.buffer, w.computeChecksum(index, w.buffer[w.bucketStart:]))
		w.bucketOffsets, w.bucketStart = append(w.bucketOffsets, int64(len(w.extents))*ExtentSizeBytes+int64(len(w.buffer))), len(w.buffer)
	}
}

// writeExtents moves the closed buckets to the scratch while they have at least minSizeBytes.
func (w *runWriter) writeExtents(minSizeBytes int) error {
	for w.bucketStart >= minSizeBytes {
		if w.scratch == nil {
			return errNoSpace
		}
		length := min(w.bucketStart, ExtentSizeBytes)
		extent, err := w.scratch.WriteExtent(w.buffer[:length])
		if err != nil {
			return errors.Join(errNoSpace, err)
		}
		w.extents, w.buffer, w.bucketStart = append(w.extents, extent), slices.Delete(w.buffer, 0, length), w.bucketStart-length
	}
	return nil
}
