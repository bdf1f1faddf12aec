package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/platform/reactor"
)

const readBufferSizeBytes = 32 << 10

// bufferedSocket sits below TLS, which would otherwise make one system call
// for each 16 KiB record.
type bufferedSocket struct {
	*reactor.Socket
	reader *bufio.Reader
	// batch, if set, collects the writes. The mutex is for the alerts that TLS
	// writes on the reader's goroutine.
	mutex sync.Mutex
	batch *bufio.Writer
	// unsent is the end of a batch that did not block. It precedes any other write.
	unsent []byte
	// sentBytes, if set, counts the writes.
	sentBytes *atomic.Uint64
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sentBytes != nil {
		s.sentBytes.Add(uint64(len(data)))
	}
	if s.batch != nil {
		return s.batch.Write(data)
	}
	return (*blockingWriter)(s).Write(data)
}

// blockingWriter and nonblockingWriter write a bufferedSocket, and require its mutex.
type (
	blockingWriter    bufferedSocket
	nonblockingWriter bufferedSocket
)

func (w *blockingWriter) Write(data []byte) (int, error) {
	if unsent := w.unsent; len(unsent) > 0 {
		w.unsent = nil
		if _, err := w.Socket.Write(unsent); err != nil {
			return 0, err
		}
	}
	return w.Socket.Write(data)
}

func (w *nonblockingWriter) Write(data []byte) (int, error) {
	writtenCount := 0
	if len(w.unsent) == 0 {
		writtenCount, _ = w.TryWrite(data) // The blocking write of the rest fails too.
	}
	w.unsent = append(w.unsent, data[writtenCount:]...)
	return len(data), nil
}

func (s *bufferedSocket) hasUnsentBytes() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent) > 0
}

// beginBatch makes writes collect in batch until endBatch.
func (s *bufferedSocket) beginBatch(batch *bufio.Writer, mayBlock bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if mayBlock {
		batch.Reset((*blockingWriter)(s))
	} else {
		batch.Reset((*nonblockingWriter)(s))
	}
	s.batch = batch
}

func (s *bufferedSocket) endBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := s.batch
	if batch == nil {
		return nil
	}
	s.batch = nil
	return batch.Flush()
}

// connection is a socket, with TLS on top of it if TLS is configured.
type connection struct {
	net.Conn
	socket   *bufferedSocket
	openedAt time.Time
	// context ends when the connection closes.
	context context.Context
	cancel  context.CancelFunc
	// chunks, if set, carries the bytes that follow the hellos.
	chunks *chunkedStream
	// isLossTolerant is set if the socket uses lossTolerantAlgorithm.
	isLossTolerant bool
	// hasSpareSession is set if the connection continues a spare session.
	hasSpareSession bool
	// isEstablished is set once the peer's hello has been accepted.
	isEstablished atomic.Bool
}

func newConnection(socket net.Conn) *connection {
	buffered := &bufferedSocket{Socket: reactor.NewSocket(socket)}
	buffered.reader = bufio.NewReaderSize(buffered.Socket, readBufferSizeBytes)
	created := &connection{Conn: buffered, socket: buffered, openedAt: time.Now()}
	created.context, created.cancel = context.WithCancel(context.Background())
	return created
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.chunks != nil {
		return c.chunks.Read(buffer)
	}
	return c.Conn.Read(buffer)
}

func (c *connection) Write(data []byte) (int, error) {
	if c.chunks != nil {
		return c.chunks.Write(data)
	}
	return c.Conn.Write(data)
}

// SetDeadline, SetReadDeadline and SetWriteDeadline apply to the stripes from their next use.
func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	if c.chunks != nil {
		c.chunks.readDeadline.Store(&deadline)
	}
	return c.socket.SetReadDeadline(deadline)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	if c.chunks != nil {
		c.chunks.writeDeadline.Store(&deadline)
	}
	return c.socket.SetWriteDeadline(deadline)
}

// Close closes the socket without a TLS alert, which could block on a silent path.
func (c *connection) Close() error {
	c.cancel()
	return c.socket.Close()
}

// abort closes the connection and unblocks its readers and writers.
func (c *connection) abort() { _ = c.Close() }

func (c *connection) startClientTLS(base *tls.Config, serverName string) error {
	config := base.Clone()
	config.ServerName = serverName
	secured := tls.Client(&socketHandle{c.socket}, config)
	c.Conn = secured
	return secured.Handshake()
}

func (c *connection) startServerTLS(base *tls.Config) error {
	config := base.Clone()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.SessionTicketsDisabled = true
	secured := tls.Server(&socketHandle{c.socket}, config)
	c.Conn = secured
	return secured.Handshake()
}

// verifyPeerName checks the client certificate of an accepted TLS connection.
func (c *connection) verifyPeerName(name string) error {
	if secured, isTLS := c.Conn.(*tls.Conn); isTLS {
		return secured.ConnectionState().PeerCertificates[0].VerifyHostname(name)
	}
	return nil
}
