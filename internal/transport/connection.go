package transport

import (
	"bufio"
	"crypto/tls"
	"net"
)

const (
	readBufferSizeBytes = 32 << 10
	// flushThresholdBytes bounds the write buffer of a socket.
	flushThresholdBytes = 256 << 10
)

// bufferedSocket sits below TLS, which would otherwise make one system call
// for each 16 KiB record.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	// While isBatching is set, writes collect in writeBuffer until flush. Both
	// fields belong to the goroutine that writes frames.
	isBatching  bool
	writeBuffer []byte
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	if !s.isBatching {
		return s.Conn.Write(data)
	}
	s.writeBuffer = append(s.writeBuffer, data...)
	if len(s.writeBuffer) >= flushThresholdBytes {
		return len(data), s.flush()
	}
	return len(data), nil
}

func (s *bufferedSocket) flush() error {
	if len(s.writeBuffer) == 0 {
		return nil
	}
	_, err := s.Conn.Write(s.writeBuffer)
	s.writeBuffer = s.writeBuffer[:0]
	return err
}

// connection is a socket, with TLS on top of it if TLS is configured.
type connection struct {
	net.Conn
	socket *bufferedSocket
}

func newConnection(socket net.Conn) *connection {
	buffered := &bufferedSocket{Conn: socket, reader: bufio.NewReaderSize(socket, readBufferSizeBytes)}
	return &connection{Conn: buffered, socket: buffered}
}

// Close closes the socket without a TLS alert, which could block on a silent path.
func (c *connection) Close() error { return c.socket.Close() }

// abort closes the connection and unblocks its readers and writers.
func (c *connection) abort() { _ = c.Close() }

func (c *connection) startClientTLS(base *tls.Config, serverName string) error {
	config := base.Clone()
	config.ServerName = serverName
	secured := tls.Client(c.socket, config)
	c.Conn = secured
	return secured.Handshake()
}

func (c *connection) startServerTLS(base *tls.Config) error {
	config := base.Clone()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.SessionTicketsDisabled = true
	secured := tls.Server(c.socket, config)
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
