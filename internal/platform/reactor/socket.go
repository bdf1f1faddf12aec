// Package reactor is socket I/O that wakes few threads. A wake-up costs as much as tens of requests.
//
// A Socket makes system calls that bypass the Go scheduler, and a Poller reads sockets once per commit
// round instead of once per packet. Outside Linux a Socket is a plain connection. See journal/wake-ups.md.
package reactor

import (
	"net"
	"sync/atomic"
)

// Socket is a connection whose reads a Poller can defer.
type Socket struct {
	net.Conn
	// raw is nil if Conn is not a TCP socket of Linux.
	raw    *rawSocket
	poller atomic.Pointer[Poller]
	// polled ends the reader's wait for a Poller.
	polled chan struct{}

	// These belong to the reader, and to the Poller while the reader waits.
	isDrained, areWakeUpsSuppressed bool
	emptyPollCount                  int
	// undeferredReadCount is the number of reads until the socket is polled again.
	undeferredReadCount int
}

// NewSocket wraps connection. Only one goroutine at a time may read the result.
func NewSocket(connection net.Conn) *Socket {
	return &Socket{Conn: connection, raw: newRawSocket(connection), polled: make(chan struct{}, 1)}
}

// SetPoller lets poller defer the following reads. Nil ends that.
func (s *Socket) SetPoller(poller *Poller) { s.poller.Store(poller) }

// Read implements net.Conn. A deferred read notices a deadline or Close at the next poll.
func (s *Socket) Read(buffer []byte) (int, error) {
	if s.raw == nil || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	if poller := s.poller.Load(); s.undeferredReadCount > 0 {
		s.undeferredReadCount--
	} else if poller != nil && s.isDrained {
		poller.waitForPoll(s)
	}
	count, err := s.raw.read(buffer, !s.areWakeUpsSuppressed)
	if count == 0 && err == nil {
		if err = s.setWakeUpsSuppressed(false); err == nil {
			count, err = s.raw.read(buffer, true)
		}
	}
	s.isDrained = count < len(buffer)
	return count, err
}

func (s *Socket) setWakeUpsSuppressed(areSuppressed bool) error {
	if areSuppressed == s.areWakeUpsSuppressed {
		return nil
	}
	sizeBytes := 1
	if areSuppressed {
		sizeBytes = maxDeferredSizeBytes
	}
	err := s.raw.setLowWatermark(sizeBytes)
	if err == nil {
		s.areWakeUpsSuppressed = areSuppressed
	}
	return err
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	if s.raw == nil {
		return s.Conn.Write(data)
	}
	return s.raw.write(data, true)
}

// TryWrite writes the prefix of data that the kernel accepts at once, which may be empty.
// It must not be concurrent with Write.
func (s *Socket) TryWrite(data []byte) (int, error) {
	if s.raw == nil {
		return 0, nil
	}
	return s.raw.write(data, false)
}

// socketAddress leads from an RPC to its Socket: gRPC shows a handler no more of its connection than the addresses.
type socketAddress struct {
	net.Addr
	socket *Socket
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return socketAddress{s.Conn.LocalAddr(), s} }

// FindSocket returns the Socket whose LocalAddr is localAddress, or nil.
func FindSocket(localAddress net.Addr) *Socket {
	address, _ := localAddress.(socketAddress)
	return address.socket
}

// Listener accepts Sockets.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewSocket(connection), nil
}
