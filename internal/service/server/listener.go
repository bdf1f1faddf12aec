package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"

	"github.com/sulvane/sunreach/internal/platform/connlimit"
	"github.com/sulvane/sunreach/internal/platform/reactor"
)

// tlsHandshakeRecord is the first byte of every TLS connection, and of no HTTP request.
const tlsHandshakeRecord = 0x16

// secureListener accepts TLS from anywhere, and plaintext only on loopback.
type secureListener struct {
	net.Listener
	// config is nil if the node has no certificate.
	config *tls.Config
}

// getConnectionLimit leaves half of the file descriptors to the rest of the node.
func getConnectionLimit() int { return connlimit.GetDescriptorShare(4, maxConnectionCount) }

// newSecureListener negotiates one of protocols with ALPN, and bounds the connection count.
func newSecureListener(listener net.Listener, config *tls.Config, protocols ...string) net.Listener {
	if config = config.Clone(); config != nil {
		config.NextProtos = protocols
	}
	pool := &connlimit.Pool{MaxCount: getConnectionLimit(), GracePeriod: anonymousGracePeriod, AnonymousTimeout: anonymousTimeout}
	return secureListener{connlimit.NewListener(reactor.Listener{Listener: listener}, pool), config}
}

func (l secureListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// Detection waits for the client, so it runs on the connection's own goroutine.
	return &secureConnection{Conn: raw, getTransport: sync.OnceValues(func() (net.Conn, error) { return l.detectTransport(raw) })}, nil
}

func (l secureListener) detectTransport(raw net.Conn) (net.Conn, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(raw, first); err != nil {
		return nil, err
	}
	replayed := &replayedConnection{Conn: raw, first: first[0]}
	switch {
	case first[0] == tlsHandshakeRecord && l.config != nil:
		return tls.Server(&coalescingConnection{Conn: replayed}, l.config), nil
	case isLoopback(raw.LocalAddr()) && isLoopback(raw.RemoteAddr()):
		return replayed, nil
	default:
		return nil, fmt.Errorf("a connection from %v to %v must use TLS", raw.RemoteAddr(), raw.LocalAddr())
	}
}

func isLoopback(address net.Addr) bool {
	parsed, err := netip.ParseAddrPort(address.String())
	return err == nil && parsed.Addr().IsLoopback()
}

// secureConnection reads and writes through the detected transport. Deadlines
// and Close apply to the socket.
type secureConnection struct {
	net.Conn
	getTransport func() (net.Conn, error)
}

func (c *secureConnection) Read(buffer []byte) (int, error) {
	transport, err := c.getTransport()
	if err != nil {
		return 0, err
	}
	return transport.Read(buffer)
}

func (c *secureConnection) Write(data []byte) (int, error) {
	transport, err := c.getTransport()
	if err != nil {
		return 0, err
	}
	// A handshake waits for the answer to its writes, so those must not be held back.
	if secured, isTLS := transport.(*tls.Conn); isTLS && len(data) > maxRecordSizeBytes && secured.Handshake() == nil {
		return secured.NetConn().(*coalescingConnection).writeCoalesced(secured, data)
	}
	return transport.Write(data)
}

// replayedConnection yields the byte that detection consumed before the rest.
type replayedConnection struct {
	net.Conn
	first      byte
	isReplayed bool
}

func (c *replayedConnection) Read(buffer []byte) (int, error) {
	if c.isReplayed || len(buffer) == 0 {
		return c.Conn.Read(buffer)
	}
	buffer[0], c.isReplayed = c.first, true
	return 1, nil
}
