package transport

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// DialStream opens an authenticated byte stream that the node's StreamListener
// accepts. A stream has no keepalives: its user detects a silent path,
// for example with gRPC keepalives.
func (t *Transport) DialStream(ctx context.Context, node topology.NodeID) (net.Conn, error) {
	remote := t.findPeer(node)
	if remote == nil {
		return nil, fmt.Errorf("node %d is not in the topology", node)
	}
	stream, err := t.dialConnection(ctx, remote, classStream, stripeAddress{})
	if err != nil {
		return nil, err
	}
	return stream, nil
}

// StreamListener returns the listener for streams from other nodes.
func (t *Transport) StreamListener() net.Listener { return t.streams }

type streamListener struct {
	address   net.Addr
	streams   chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func newStreamListener(address net.Addr) *streamListener {
	return &streamListener{address: address, streams: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *streamListener) deliverStream(stream *connection) {
	select {
	case l.streams <- stream:
	case <-l.closed:
		stream.abort()
	}
}

func (l *streamListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *streamListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *streamListener) Addr() net.Addr { return l.address }
