// Package framed carries one batch stream on a connection of its own, as length-prefixed frames.
//
// gRPC passes each message through one more goroutine in each direction, on both sides, and adds frames for its own flow
// control. That weighs on small messages; see journal/client-stream.md. Here the goroutine that has a
// message reads or writes the socket, and TCP is the flow control. A node serves this protocol on its gRPC port.
//
// A frame is its kind, the size of its payload as four big-endian bytes, and the payload. The client
// sends KindOpen, any number of KindMessage, and KindEnd. The server sends any number of KindMessage, and KindStatus.
package framed

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Protocol is the name that TLS negotiates with ALPN. Without TLS, the first byte tells it from HTTP/2.
const Protocol = "sunreach-batch/1"

// Kind is the first byte of a frame. None is the first byte of a TLS record, of HTTP/2's preface or of its SETTINGS frame.
type Kind byte

// The kinds.
const (
	// KindOpen has the value of an Authorization header.
	KindOpen Kind = 0xf0 + iota
	// KindMessage has an encoded BatchRequest or BatchResponse.
	KindMessage
	// KindEnd is empty.
	KindEnd
	// KindStatus has a gRPC status code as one byte, and its message.
	KindStatus
)

const (
	headerSizeBytes = 5
	// A frame that exceeds readBufferSizeBytes is read straight into its destination.
	readBufferSizeBytes = 4 << 10
	// maxKeptBufferSizeBytes bounds the memory that writeBuffers keeps after a large frame.
	maxKeptBufferSizeBytes = 256 << 10
)

// ErrUnsupported means that the peer speaks another protocol, or wants this caller to use gRPC.
var ErrUnsupported = status.Error(codes.Unimplemented, "the peer does not serve "+Protocol)

// writeBuffers are shared between connections, so that they stay in the processor's cache.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Conn reads and writes frames. One goroutine at a time may read, and one may write.
type Conn struct {
	net.Conn
	reader *bufio.Reader
}

// NewConn takes a connection that has completed any TLS handshake.
func NewConn(connection net.Conn) *Conn {
	return &Conn{Conn: connection, reader: bufio.NewReaderSize(connection, readBufferSizeBytes)}
}

// WriteFrame sends a frame with one write. It blocks while the peer does not read.
func (c *Conn) WriteFrame(kind Kind, payload []byte) error {
	buffer := writeBuffers.Get().(*[]byte)
	*buffer = append(binary.BigEndian.AppendUint32(append((*buffer)[:0], byte(kind)), uint32(len(payload))), payload...)
	_, err := c.Write(*buffer)
	if cap(*buffer) <= maxKeptBufferSizeBytes {
		writeBuffers.Put(buffer)
	}
	return err
}

// WriteStatus sends the gRPC status of result, which is nil for a stream that has ended normally.
func (c *Conn) WriteStatus(result error) error {
	converted := status.Convert(result)
	return c.WriteFrame(KindStatus, append([]byte{byte(converted.Code())}, converted.Message()...))
}

// ReadFrame returns the next frame, with its payload in the memory of buffer. The error is never io.EOF, because a stream ends with a frame.
func (c *Conn) ReadFrame(buffer []byte, maxSizeBytes int) (kind Kind, payload []byte, err error) {
	header, err := c.reader.Peek(headerSizeBytes)
	if len(header) > 0 && (Kind(header[0]) < KindOpen || Kind(header[0]) > KindStatus) {
		return 0, buffer[:0], ErrUnsupported
	} else if err != nil {
		return 0, buffer[:0], convertReadError(err)
	}
	kind, sizeBytes := Kind(header[0]), int64(binary.BigEndian.Uint32(header[1:]))
	if sizeBytes > int64(maxSizeBytes) {
		return 0, buffer[:0], status.Errorf(codes.ResourceExhausted, "the message has %d bytes; the limit is %d", sizeBytes, maxSizeBytes)
	}
	_, _ = c.reader.Discard(headerSizeBytes) // Peek has buffered them.
	payload = slices.Grow(buffer[:0], int(sizeBytes))[:sizeBytes]
	if _, err := io.ReadFull(c.reader, payload); err != nil {
		return 0, payload[:0], convertReadError(err)
	}
	return kind, payload, nil
}

func convertReadError(err error) error {
	return status.Errorf(codes.Unavailable, "read from the connection: %v", err)
}

// ReadMessage returns the payload of the next KindMessage. Its error is io.EOF once the peer has ended
// the stream normally, and otherwise has a gRPC status.
func (c *Conn) ReadMessage(buffer []byte, maxSizeBytes int) ([]byte, error) {
	kind, payload, err := c.ReadFrame(buffer, maxSizeBytes)
	switch {
	case err != nil || kind == KindMessage:
		return payload, err
	case kind == KindEnd || kind == KindStatus && len(payload) > 0 && codes.Code(payload[0]) == codes.OK:
		return payload[:0], io.EOF
	case kind == KindStatus && len(payload) > 0:
		return payload[:0], status.Error(codes.Code(payload[0]), string(payload[1:]))
	default:
		return payload[:0], status.Errorf(codes.Internal, "a frame of kind=%#x with %d bytes is not valid within a stream", kind, len(payload))
	}
}
