package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// A frame on the wire is its length, as 4 little-endian bytes, and its content.

type frameWriter struct {
	records *bufio.Writer
	socket  *bufferedSocket
	header  [frameHeaderSizeBytes]byte
}

func newFrameWriter(link *connection) *frameWriter {
	return &frameWriter{records: bufio.NewWriterSize(link, recordSizeBytes), socket: link.socket}
}

func (w *frameWriter) writeBatch(frames [][]byte) error {
	for _, frame := range frames {
		binary.LittleEndian.PutUint32(w.header[:], uint32(len(frame)))
		// bufio.Writer keeps its first error and returns it from Flush.
		_, _ = w.records.Write(w.header[:])
		_, _ = w.records.Write(frame)
	}
	if err := w.records.Flush(); err != nil {
		return err
	}
	return w.socket.flush()
}

type frameReader struct {
	source io.Reader
	header [frameHeaderSizeBytes]byte
}

func (r *frameReader) readFrame() ([]byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return nil, err
	}
	sizeBytes := binary.LittleEndian.Uint32(r.header[:])
	if sizeBytes > MaxFrameSizeBytes {
		return nil, fmt.Errorf("frame size %d exceeds the limit of %d bytes", sizeBytes, MaxFrameSizeBytes)
	}
	frame := make([]byte, sizeBytes)
	_, err := io.ReadFull(r.source, frame)
	return frame, err
}
