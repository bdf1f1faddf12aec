package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	connectTimeout    = 5 * time.Second
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond
	suspicionDuration = time.Second
)

// node keeps one stream open to one server. Requests go only to an established
// stream, so a failed connection attempt never makes an outcome unknown.
type node struct {
	client  *Client
	id      uint32
	address string

	startOnce sync.Once
	isRemoved atomic.Bool
	// stream is the latest stream, which may be retired.
	stream atomic.Pointer[stream]
	// failure is the error of the last connection attempt, or nil after a success.
	failure atomic.Pointer[error]
	// suspectedUntil is a time on the client's clock. Until then, requests that
	// any node can take prefer other nodes.
	suspectedUntil atomic.Int64
}

func newNode(client *Client, route *sunreachv1.NodeRoute) *node {
	return &node{client: client, id: route.GetNodeId(), address: route.GetGrpcAddress()}
}

// start begins connecting, unless it has been called before.
func (n *node) start() {
	n.startOnce.Do(func() {
		if n.client.lifetime.Err() == nil {
			n.client.goroutines.Go(func() { n.maintainStream(n.client.lifetime) })
		}
	})
}

// remove lets the outstanding requests finish and stops reconnecting.
func (n *node) remove() {
	n.isRemoved.Store(true)
	if current := n.stream.Load(); current != nil {
		current.retire()
	}
}

// getStream returns a stream that accepts requests and is not silent, or nil.
func (n *node) getStream() *stream {
	if current := n.stream.Load(); current != nil && current.isUsable.Load() {
		return current
	}
	return nil
}

// isSuspected reports whether the node has recently failed to reach a leader.
func (n *node) isSuspected() bool {
	until := n.suspectedUntil.Load()
	if until != 0 && int64(n.client.getTime()) >= until {
		n.suspectedUntil.CompareAndSwap(until, 0)
	}
	return until != 0
}

func (n *node) isFirstConnectionPending() bool {
	return n.stream.Load() == nil && n.failure.Load() == nil
}

func (n *node) maintainStream(ctx context.Context) {
	for delay := minReconnectDelay; !n.isRemoved.Load(); {
		openedAt := n.client.getTime()
		current, err := openStream(ctx, n)
		if err != nil {
			n.failure.Store(&err)
			// The node may have been replaced.
			n.client.requestRefresh()
		} else {
			n.stream.Store(current)
			n.failure.Store(nil)
			if n.isRemoved.Load() {
				current.retire()
			}
			<-current.retired
			if n.client.getTime()-openedAt > maxReconnectDelay && ctx.Err() == nil {
				delay = minReconnectDelay
				continue
			}
		}
		if !sleep(ctx, delay) {
			return
		}
		delay = min(2*delay, maxReconnectDelay)
	}
}
