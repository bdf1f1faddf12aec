package connlimit

import (
	"context"
	"net"
	"time"
)

const (
	// After failureBurstCount failed authentications, a connection is not read for failureDelay for each.
	failureBurstCount = 20
	failureDelay      = 50 * time.Millisecond
	// maxFailureDelay is for a client that has sent many concurrent requests with an expired token.
	maxFailureDelay = time.Second
)

type listener struct {
	net.Listener
	pool *Pool
	// lifetime is cancelled by Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

// NewListener gives each connection of source a slot of pool until it is closed.
func NewListener(source net.Listener, pool *Pool) net.Listener {
	lifetime, cancel := context.WithCancel(context.Background())
	return &listener{source, pool, lifetime, cancel}
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	slot := l.pool.Admit(l.lifetime, socket)
	if slot == nil {
		return nil, net.ErrClosed
	}
	return newConnection(socket, slot), nil
}

func (l *listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

type connection struct {
	net.Conn
	slot *Slot
	// lifetime is cancelled by Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

func newConnection(socket net.Conn, slot *Slot) *connection {
	lifetime, cancel := context.WithCancel(context.Background())
	return &connection{socket, slot, lifetime, cancel}
}

// Read first waits for the failures that RecordFailure has reported.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.slot.isThrottled.Load() {
		c.slot.isThrottled.Store(false)
		c.slot.failureCount.Store(0)
		time.Sleep(maxFailureDelay)
	} else if c.slot.failureCount.Load() >= failureBurstCount {
		time.Sleep(min(time.Duration(c.slot.failureCount.Swap(0))*failureDelay, maxFailureDelay))
	}
	return c.Conn.Read(buffer)
}

func (c *connection) Close() error {
	defer c.slot.Release()
	defer c.cancel()
	return c.Conn.Close()
}

// slotAddress leads from an RPC to its slot: gRPC shows a handler no more of its connection than the addresses.
type slotAddress struct {
	net.Addr
	slot     *Slot
	lifetime context.Context
}

func (c *connection) RemoteAddr() net.Addr {
	return slotAddress{c.Conn.RemoteAddr(), c.slot, c.lifetime}
}

// GetLifetime returns a context that ends when the connection of a NewListener whose
// RemoteAddr is remoteAddress is closed. For any other address it never ends.
func GetLifetime(remoteAddress net.Addr) context.Context {
	if address, hasSlot := remoteAddress.(slotAddress); hasSlot {
		return address.lifetime
	}
	return context.Background()
}

// MarkAuthenticated lets the connection of a NewListener whose RemoteAddr is remoteAddress keep its slot.
func MarkAuthenticated(remoteAddress net.Addr) {
	if address, hasSlot := remoteAddress.(slotAddress); hasSlot {
		address.slot.markTrusted()
	}
}

// MarkUntrusted is MarkAuthenticated for a caller who must not be able to take every slot.
// The connection does not time out, but a new one may replace it when the pool is full.
func MarkUntrusted(remoteAddress net.Addr, owner string) {
	if address, hasSlot := remoteAddress.(slotAddress); hasSlot {
		address.slot.markUntrusted(owner)
	}
}

// RecordFailure reports a failed authentication on a connection. Unless that has been
// marked, and so may carry other callers' requests, its next read is delayed.
func RecordFailure(remoteAddress net.Addr) {
	if address, hasSlot := remoteAddress.(slotAddress); hasSlot && address.slot.isAnonymous() {
		slot := address.slot
		slot.failureCount.Add(1)
		slot.pool.sources.recordFailure(slot.source)
		slot.isThrottled.Store(slot.pool.sources.isThrottled(slot.source))
	}
}
