package feed

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"
)

const (
	// heartbeatInterval is the longest time that a source sends nothing.
	heartbeatInterval = 200 * time.Millisecond
	// readTimeout ends a connection on a silent path.
	readTimeout = 2 * time.Second
	// writeTimeout ends a connection whose subscriber accepts no chunk.
	writeTimeout = 5 * time.Second

	chunkSizeBytes = 64 << 10
	// maxMessageSizeBytes exceeds the size of any log.
	maxMessageSizeBytes = 256 << 20
)

// deadlineConnection applies the timeouts to each chunk instead of to a whole
// message, so that a backlog may take as long as a slow link needs.
type deadlineConnection struct {
	net.Conn
	hasReadTimeout bool
}

func (c deadlineConnection) Read(buffer []byte) (int, error) {
	if c.hasReadTimeout {
		if err := c.SetReadDeadline(time.Now().Add(readTimeout)); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(buffer)
}

func (c deadlineConnection) Write(data []byte) (int, error) {
	writtenCount := 0
	for writtenCount < len(data) {
		if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return writtenCount, err
		}
		count, err := c.Conn.Write(data[writtenCount:min(writtenCount+chunkSizeBytes, len(data))])
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// connection carries length-prefixed messages. The subscriber sends its cursors,
// and again if it is offered a snapshot that it no longer needs. The source
// sends batches of updates, each ended by an empty message.
type connection struct {
	reader *bufio.Reader
	writer *bufio.Writer
	buffer []byte
}

// newConnection wraps a stream. Only a subscriber sets hasReadTimeout: a source
// detects a silent path when its heartbeats cannot be written.
func newConnection(stream net.Conn, hasReadTimeout bool) *connection {
	wrapped := deadlineConnection{stream, hasReadTimeout}
	return &connection{reader: bufio.NewReaderSize(wrapped, chunkSizeBytes), writer: bufio.NewWriterSize(wrapped, chunkSizeBytes)}
}

// writeMessage buffers the concatenation of header and data. The writer keeps
// an error for its next Flush.
func (c *connection) writeMessage(header, data []byte) {
	prefix := binary.AppendUvarint(c.writer.AvailableBuffer(), uint64(len(header)+len(data)))
	_, _ = c.writer.Write(append(prefix, header...))
	_, _ = c.writer.Write(data)
}

func (c *connection) writeUpdate(update *Update) {
	var header [maxHeaderSizeBytes]byte
	c.writeMessage(update.appendHeader(header[:0]), update.Data)
}

// finishBatch ends a batch and sends it.
func (c *connection) finishBatch() error {
	c.writeMessage(nil, nil)
	return c.writer.Flush()
}

// readMessage returns the next message, which is valid until the next call.
func (c *connection) readMessage() ([]byte, error) {
	size, err := binary.ReadUvarint(c.reader)
	if err != nil {
		return nil, err
	}
	if size > maxMessageSizeBytes {
		return nil, fmt.Errorf("feed message has %d bytes; the limit is %d", size, maxMessageSizeBytes)
	}
	c.buffer = slices.Grow(c.buffer[:0], int(size))[:size]
	_, err = io.ReadFull(c.reader, c.buffer)
	return c.buffer, err
}
