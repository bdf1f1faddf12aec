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

// lane is a class of requests with a connection of its own to each node, so
// that large responses never queue in front of small ones.
type lane uint8

const (
	laneWrite lane = iota
	// laneShardRead carries the reads that a shard answers.
	laneShardRead
	// laneDerivedRead carries searches and the other reads that any node answers.
	laneDerivedRead
	laneCount
)

// node is one server.
type node struct {
	client  *Client
	id      uint32
	address string
	links   [laneCount]link

	startOnce sync.Once
	isRemoved atomic.Bool
	// suspectedUntil is a time on the client's clock. Until then, requests that
	// any node can take prefer other nodes.
	suspectedUntil atomic.Int64
	// longStallSignal is closed and replaced when a verdict on the node has lasted for longStallDuration.
	longStallSignal atomic.Pointer[chan struct{}]
}

// link is the state of one lane to one node. Requests go only to an established
// stream, so a failed connection attempt never makes an outcome unknown.
type link struct {
	// stream is the latest stream, which may be retired.
	stream atomic.Pointer[stream]
	// failure is the error of the last connection attempt, or nil after a success.
	failure atomic.Pointer[error]
}

func newNode(client *Client, route *sunreachv1.NodeRoute) *node {
	created := &node{client: client, id: route.GetNodeId(), address: route.GetGrpcAddress()}
	created.longStallSignal.Store(new(make(chan struct{})))
	return created
}

// start begins connecting, unless it has been called before.
func (n *node) start() {
	n.startOnce.Do(func() {
		for class := range laneCount {
			// Submit can get here during Close, when only startTimer may add a goroutine.
			n.client.startTimer(0, func() { n.client.goroutines.Go(func() { n.maintainStream(n.client.lifetime, class) }) })
		}
	})
}

// remove lets the outstanding requests finish and stops reconnecting.
func (n *node) remove() {
	n.isRemoved.Store(true)
	for class := range laneCount {
		if current := n.links[class].stream.Load(); current != nil {
			current.retire()
		}
	}
}

// getStream returns a stream that accepts requests and is not silent, or nil.
func (n *node) getStream(class lane) *stream {
	if current := n.links[class].stream.Load(); current != nil && current.isUsable.Load() {
		return current
	}
	return nil
}

// isSuspected reports whether the node has recently failed to reach a leader, said that it is impaired, or been stalled.
func (n *node) isSuspected() bool {
	until := n.suspectedUntil.Load()
	if until != 0 && int64(n.client.getTime()) >= until {
		n.suspectedUntil.CompareAndSwap(until, 0)
	}
	return until != 0
}

func (n *node) isFirstConnectionPending(class lane) bool {
	return n.links[class].stream.Load() == nil && n.links[class].failure.Load() == nil
}

func (n *node) maintainStream(ctx context.Context, class lane) {
	state := &n.links[class]
	for delay := minReconnectDelay; !n.isRemoved.Load(); {
		openedAt := n.client.getTime()
		current, err := openStream(ctx, n, class)
		if err != nil {
			state.failure.Store(&err)
			// The node may have been replaced.
			n.client.requestRefresh()
		} else {
			state.stream.Store(current)
			state.failure.Store(nil)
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
