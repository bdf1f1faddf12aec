package feed

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	// heartbeatInterval is the longest time that a source sends nothing.
	heartbeatInterval = 500 * time.Millisecond
	// readTimeout ends a connection on a silent path.
	readTimeout = 4 * heartbeatInterval
	// writeTimeout ends a connection whose subscriber accepts no chunk.
	writeTimeout = 5 * time.Second

	chunkSizeBytes      = 64 << 10
	maxMessageSizeBytes = 1 << 30
)

// deadlineConnection applies the timeouts to each chunk instead of to a whole
// message, so that a snapshot may take as long as a slow link needs.
type deadlineConnection struct{ net.Conn }

func (c deadlineConnection) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(readTimeout)); err != nil {
		return 0, err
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

// connection carries length-prefixed messages. The subscriber sends one
// subscription. The source sends batches of updates, each ended by an empty message.
type connection struct {
	reader *bufio.Reader
	writer *bufio.Writer
	buffer bytes.Buffer
}

func newConnection(stream net.Conn) *connection {
	return &connection{
		reader: bufio.NewReaderSize(deadlineConnection{stream}, chunkSizeBytes),
		writer: bufio.NewWriterSize(deadlineConnection{stream}, chunkSizeBytes),
	}
}

// writeMessage buffers the concatenation of header and data. The writer keeps
// an error for its next Flush.
func (c *connection) writeMessage(header, data []byte) {
	prefix := binary.AppendUvarint(c.writer.AvailableBuffer(), uint64(len(header)+len(data)))
	_, _ = c.writer.Write(append(prefix, header...))
	_, _ = c.writer.Write(data)
}

// readMessage returns the next message, which is valid until the next call. It
// calls onChunk, if not nil, for each full chunk of a long message.
func (c *connection) readMessage(onChunk func()) ([]byte, error) {
	size, err := binary.ReadUvarint(c.reader)
	if err != nil {
		return nil, err
	}
	if size > maxMessageSizeBytes {
		return nil, fmt.Errorf("feed message has %d bytes; the limit is %d", size, maxMessageSizeBytes)
	}
	c.buffer.Reset()
	for remaining := int64(size); remaining > 0; remaining -= chunkSizeBytes {
		if _, err := io.CopyN(&c.buffer, c.reader, min(remaining, chunkSizeBytes)); err != nil {
			return nil, err
		}
		if remaining > chunkSizeBytes && onChunk != nil {
			onChunk()
		}
	}
	return c.buffer.Bytes(), nil
}

// detachMessage gives the caller ownership of the last message read.
func (c *connection) detachMessage() { c.buffer = bytes.Buffer{} }
