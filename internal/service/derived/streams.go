package derived

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// streamKind is the first byte of a stream between two nodes.
type streamKind byte

const (
	streamFeed streamKind = iota
	streamRelay
	streamKindCount
)

const streamKindTimeout = 3 * time.Second

type dialFunction = func(context.Context, topology.NodeID) (net.Conn, error)

func newStreamDialer(dial dialFunction, kind streamKind) dialFunction {
	return func(ctx context.Context, node topology.NodeID) (net.Conn, error) {
		stream, err := dial(ctx, node)
		if err != nil {
			return nil, err
		}
		if _, err := stream.Write([]byte{byte(kind)}); err != nil {
			_ = stream.Close()
			return nil, err
		}
		return stream, nil
	}
}

// streamDemultiplexer passes each stream of a listener to the listener of its kind.
type streamDemultiplexer struct {
	source    net.Listener
	listeners [streamKindCount]*kindListener
	closed    chan struct{}
}

// kindListener closes the source, and so the listeners of all kinds.
type kindListener struct {
	net.Listener
	streams chan net.Conn
	closed  <-chan struct{}
}

func (l *kindListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func newStreamDemultiplexer(source net.Listener) *streamDemultiplexer {
	d := &streamDemultiplexer{source: source, closed: make(chan struct{})}
	for kind := range d.listeners {
		d.listeners[kind] = &kindListener{Listener: source, streams: make(chan net.Conn), closed: d.closed}
	}
	return d
}

// acceptStreams returns once the source is closed.
func (d *streamDemultiplexer) acceptStreams() {
	var group sync.WaitGroup
	defer group.Wait()
	defer close(d.closed)
	for {
		stream, err := d.source.Accept()
		if err != nil {
			return
		}
		group.Go(func() {
			if !d.deliverStream(stream) {
				_ = stream.Close()
			}
		})
	}
}

func (d *streamDemultiplexer) deliverStream(stream net.Conn) bool {
	var kind [1]byte
	_ = stream.SetReadDeadline(time.Now().Add(streamKindTimeout)) // A closed stream fails the read too.
	if _, err := io.ReadFull(stream, kind[:]); err != nil || streamKind(kind[0]) >= streamKindCount || stream.SetReadDeadline(time.Time{}) != nil {
		return false
	}
	select {
	case d.listeners[kind[0]].streams <- stream:
		return true
	case <-d.closed:
		return false
	}
}
