package transport

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const readBufferSizeBytes = 32 << 10

// bufferedSocket sits below TLS, which would otherwise make one system call
// for each 16 KiB record.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	// batch, if set, collects the writes. The mutex is for the alerts that TLS
	// writes on the reader's goroutine.
	mutex sync.Mutex
	batch *bufio.Writer
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch != nil {
		return s.batch.Write(data)
	}
	return s.Conn.Write(data)
}

// beginBatch makes writes collect in batch until endBatch.
func (s *bufferedSocket) beginBatch(batch *bufio.Writer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch.Reset(s.Conn)
	s.batch = batch
}

func (s *bufferedSocket) endBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := s.batch
	s.batch = nil
	return batch.Flush()
}

// connection is a socket, with TLS on top of it if TLS is configured.
type connection struct {
	net.Conn
	socket   *bufferedSocket
	openedAt time.Time
	// hasSpareSession is set if the connection continues a spare session.
	hasSpareSession bool
	// isEstablished is set once the peer's hello has been accepted.
	isEstablished atomic.Bool
}

func newConnection(socket net.Conn) *connection {
	buffered := &bufferedSocket{Conn: socket, reader: bufio.NewReaderSize(socket, readBufferSizeBytes)}
	return &connection{Conn: buffered, socket: buffered, openedAt: time.Now()}
}

// Close closes the socket without a TLS alert, which could block on a silent path.
func (c *connection) Close() error { return c.socket.Close() }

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
