package client

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

	rate     rateMeter
	searches searchMeter
	// mutex guards neededUntil, a time on the client's clock, and each link's isMaintained.
	mutex       sync.Mutex
	neededUntil time.Duration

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
	// isMaintained is true while maintainStream runs.
	isMaintained bool
}

func newNode(client *Client, route *sunreachv1.NodeRoute) *node {
	created := &node{client: client, id: route.GetNodeId(), address: route.GetGrpcAddress()}
	created.longStallSignal.Store(new(make(chan struct{})))
	return created
}

// start keeps the node connected from now on.
func (n *node) start() { n.connectUntil(math.MaxInt64) }

// connectUntil keeps the node connected at least until a time on the client's clock.
func (n *node) connectUntil(end time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.neededUntil = max(n.neededUntil, end)
	for class := range laneCount {
		if state := &n.links[class]; !state.isMaintained {
			state.isMaintained = true
			// Submit can get here during Close, when only startTimer may add a goroutine.
			n.client.startTimer(0, func() { n.client.goroutines.Go(func() { n.maintainStream(n.client.lifetime, class) }) })
		}
	}
}

// getNeededDuration returns how much longer the node must stay connected. If that is
// not positive, it has reset the link, and the caller, maintainStream, must return.
func (n *node) getNeededDuration(class lane) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	remaining := n.neededUntil - n.client.getTime()
	if state := &n.links[class]; remaining <= 0 {
		if current := state.stream.Swap(nil); current != nil {
			current.retire()
		}
		state.failure.Store(nil)
		state.isMaintained = false
	}
	return remaining
}

// waitForRetirement returns false if the node is no longer needed; see getNeededDuration.
func (n *node) waitForRetirement(current *stream) (isNeeded bool) {
	for {
		remaining := n.getNeededDuration(current.lane)
		if remaining <= 0 {
			return false
		}
		select {
		case <-current.retired:
			return true
		case <-time.After(min(remaining, directConnectionTimeout)):
		}
	}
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
func (n *node) isSuspected() bool { return n.isBefore(&n.suspectedUntil) }

// isBefore reports whether end, a time on the client's clock, is set. It resets one that has passed, so that later calls read no clock.
func (n *node) isBefore(end *atomic.Int64) bool {
	until := end.Load()
	if until != 0 && int64(n.client.getTime()) >= until {
		end.CompareAndSwap(until, 0)
	}
	return until != 0
}

func (n *node) isFirstConnectionPending(class lane) bool {
	return n.links[class].stream.Load() == nil && n.links[class].failure.Load() == nil
}

func (n *node) maintainStream(ctx context.Context, class lane) {
	state, wasRejected := &n.links[class], false
	for delay := minReconnectDelay; !n.isRemoved.Load() && n.getNeededDuration(class) > 0; {
		openedAt := n.client.getTime()
		current, err := openStream(ctx, n, class)
		// A rejection ends the waiting calls. But a token from GetToken may have been revoked during the handshake, so the next one decides.
		isRejected := status.Code(err) == codes.Unauthenticated
		isFirstRejection := isRejected && !wasRejected && n.client.options.GetToken != nil
		if wasRejected = isRejected; err != nil {
			if !isFirstRejection {
				state.failure.Store(&err)
			}
			// The node may have been replaced.
			n.client.requestRefresh()
		} else {
			if class == laneDerivedRead && !n.isFirstConnectionPending(class) {
				n.searches.startProbing(0) // The node may have restarted.
			}
			state.stream.Store(current)
			state.failure.Store(nil)
			if n.isRemoved.Load() {
				current.retire()
			}
			if !n.waitForRetirement(current) {
				return
			}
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
