package connlimit

import (
	"context"
	"net"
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
	return &connection{socket, slot}, nil
}

func (l *listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

type connection struct {
	net.Conn
	slot *Slot
}

func (c *connection) Close() error {
	defer c.slot.Release()
	return c.Conn.Close()
}

// slotAddress leads from an RPC to its slot: gRPC shows a handler no more of its connection than the addresses.
type slotAddress struct {
	net.Addr
	slot *Slot
}

func (c *connection) RemoteAddr() net.Addr { return slotAddress{c.Conn.RemoteAddr(), c.slot} }

// MarkAuthenticated lets the connection of a NewListener whose RemoteAddr is remoteAddress keep its slot.
func MarkAuthenticated(remoteAddress net.Addr) {
	if address, hasSlot := remoteAddress.(slotAddress); hasSlot {
		address.slot.clearAnonymous()
	}
}
