package chainindex

import (
	"bufio"
	"io"
	"math"
	"slices"
)

const (
	// mergeStepSizeBytes is the input of one step of a merge, which takes about 1 ms.
	mergeStepSizeBytes  = 384 << 10
	readBufferSizeBytes = 32 << 10
	// endHash follows every hash.
	endHash = math.MaxUint32 + 1
)

// cursor reads the pieces of a run in order.
type cursor struct {
	source *run
	// reader is nil for a run in memory.
	reader          *bufio.Reader
	nextBucketIndex int
	buffer, pieces  []byte
}

// peekHash returns the hash of the first of pieces, which it refills, or endHash.
func (c *cursor) peekHash() (uint64, error) {
	for offsets := c.source.bucketOffsets; len(c.pieces) == 0; c.nextBucketIndex++ {
		if c.nextBucketIndex == len(offsets)-1 {
			return endHash, nil
		}
		start, end := offsets[c.nextBucketIndex], offsets[c.nextBucketIndex+1]
		if c.reader == nil {
			c.pieces = c.source.data[start : end-checksumSizeBytes]
			continue
		}
		c.buffer = resizeBuffer(c.buffer, int(end-start))
		_, err := io.ReadFull(c.reader, c.buffer)
		if err == nil {
			c.pieces, err = c.source.verifyBucket(c.nextBucketIndex, c.buffer)
		}
		if err != nil {
			return endHash, err
		}
	}
	return uint64(piece(c.pieces).getHash()), nil
}

// merge copies the pieces of consecutive runs into one, without decoding them.
type merge struct {
	inputs []*run
	// cursors are in descending order of their runs, and hashes has the peekHash of each.
	cursors []cursor
	hashes  []uint64
	writer  runWriter
}

func newMerge(inputs []*run, output *run) *merge {
	m := &merge{inputs: slices.Clone(inputs)}
	var sizeBytes int64
	for _, input := range slices.Backward(inputs) {
		added := cursor{source: input}
		if input.level > 0 {
			added.reader = bufio.NewReaderSize(io.NewSectionReader(input, 0, input.getSizeBytes()), readBufferSizeBytes)
		}
		m.cursors, sizeBytes = append(m.cursors, added), sizeBytes+input.getSizeBytes()
	}
	m.writer = newRunWriter(output, sizeBytes, make([]byte, 0, ExtentSizeBytes+ExtentSizeBytes/8))
	return m
}

// runStep does a bounded amount of work, and reports whether the output is complete.
func (m *merge) runStep() (isComplete bool, err error) {
	for index := len(m.hashes); index < len(m.cursors); index++ {
		m.hashes = append(m.hashes, 0)
		if m.hashes[index], err = m.cursors[index].peekHash(); err != nil {
			return false, err
		}
	}
	for readBytes := 0; readBytes < mergeStepSizeBytes; {
		hash := slices.Min(m.hashes)
		if hash == endHash {
			m.writer.closeBuckets(m.writer.bucketCount)
			return true, m.writer.writeExtents(1)
		}
		sizeBytes, err := m.copyPlayer(hash)
		if err != nil {
			return false, err
		}
		if err := m.writer.writeExtents(ExtentSizeBytes); err != nil {
			return false, err
		}
		readBytes += sizeBytes
	}
	return false, nil
}

// copyPlayer consumes the pieces with hash, and copies the newest.
func (m *merge) copyPlayer(hash uint64) (readBytes int, err error) {
	entryCount := 0
	for index := range m.hashes {
		for m.hashes[index] == hash {
			source := &m.cursors[index]
			var next piece
			next, source.pieces = splitPiece(source.pieces)
			if entryCount < maxPlayerEntryCount && m.writer.prepareAppend(uint32(hash), len(next)) {
				m.writer.buffer = append(m.writer.buffer, next...)
			}
			entryCount, readBytes = entryCount+next.countEntries(), readBytes+len(next)
			if m.hashes[index], err = source.peekHash(); err != nil {
				return 0, err
			}
		}
	}
	return readBytes, nil
}
