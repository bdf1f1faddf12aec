package transport

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sync"
)

// A frame on the wire is its length, as 4 little-endian bytes, and its content.
const (
	frameHeaderSizeBytes = 4
	// keepaliveHeader has no content, and is not delivered.
	keepaliveHeader = math.MaxUint32
	// recordSizeBytes is the largest TLS record. Frames are packed into full records.
	recordSizeBytes = 16 << 10
	// socketBatchSizeBytes is the size of a system call's write while more is queued.
	socketBatchSizeBytes = 256 << 10
	// maxInlineWriteSizeBytes is what a sender encrypts and writes in about the time of a wake-up.
	maxInlineWriteSizeBytes = 32 << 10
)

// writeBuffers are shared by all connections, of which few write at once.
type writeBuffers struct {
	records, socket *bufio.Writer
	header          [frameHeaderSizeBytes]byte
}

var writeBufferPool = sync.Pool{New: func() any {
	return &writeBuffers{records: bufio.NewWriterSize(nil, maxChunkSizeBytes), socket: bufio.NewWriterSize(nil, socketBatchSizeBytes)}
}}

// writeHeader ignores errors, because bufio.Writer returns its first one from Flush.
func (b *writeBuffers) writeHeader(header uint32) {
	binary.LittleEndian.PutUint32(b.header[:], header)
	_, _ = b.records.Write(b.header[:])
}

// canWriteInline reports whether writeFrames can write sizeBytes without mayBlock. No other write may be running.
// Between regions that is a single live chunk, which never yields to another class or waits for a stripe.
func (c *connection) canWriteInline(sizeBytes int) bool {
	if c.chunks == nil {
		return sizeBytes <= maxInlineWriteSizeBytes
	}
	return c.chunks.class <= ClassLive && sizeBytes <= maxChunkSizeBytes && !c.chunks.isStriping.Load()
}

// writeFrames writes a keepalive if frames is empty.
func (c *connection) writeFrames(frames [][]byte, mayBlock bool) error {
	buffers := writeBufferPool.Get().(*writeBuffers)
	defer writeBufferPool.Put(buffers)
	buffers.records.Reset(c)
	// Chunks that may block bypass the batch, because the time that each takes shows congestion.
	if c.chunks == nil || !mayBlock {
		c.socket.beginBatch(buffers.socket, mayBlock)
	}
	if len(frames) == 0 {
		buffers.writeHeader(keepaliveHeader)
	}
	for _, frame := range frames {
		buffers.writeHeader(uint32(len(frame)))
		_, _ = buffers.records.Write(frame)
	}
	return cmp.Or(buffers.records.Flush(), c.socket.endBatch())
}

type frameReader struct {
	source io.Reader
	header [frameHeaderSizeBytes]byte
}

func (r *frameReader) readFrame() ([]byte, error) {
	sizeBytes := uint32(keepaliveHeader)
	for sizeBytes == keepaliveHeader {
		if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
			return nil, err
		}
		sizeBytes = binary.LittleEndian.Uint32(r.header[:])
	}
	if sizeBytes > MaxFrameSizeBytes {
		return nil, fmt.Errorf("frame size %d exceeds the limit of %d bytes", sizeBytes, MaxFrameSizeBytes)
	}
	frame := make([]byte, sizeBytes)
	_, err := io.ReadFull(r.source, frame)
	return frame, err
}
