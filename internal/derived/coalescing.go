package derived

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/protocol"
)

// watchInterval is the least time between two updates to one viewer, and
// between a node's two reads of one object from its owner.
const watchInterval = 200 * time.Millisecond

// watchTarget is a listing or a drop.
type watchTarget struct {
	id     uint64
	isDrop bool
}

type sharedRead struct {
	done     chan struct{}
	response *sunreachv1.ReadResponse
}

// readCoalescer lets any number of viewers share one read per watchInterval.
// A viewer joins a read that has not started, so its result is linearizable.
type readCoalescer struct {
	readFromOwner func(watchTarget) *sunreachv1.ReadResponse

	mutex sync.Mutex
	// next has a key while a goroutine serves it. The value is nil if no viewer is waiting.
	next map[watchTarget]*sharedRead
}

// read returns a response that the caller shares with others and must not modify.
func (c *readCoalescer) read(ctx context.Context, target watchTarget) *sunreachv1.ReadResponse {
	c.mutex.Lock()
	read, isServed := c.next[target]
	if read == nil {
		if c.next == nil {
			c.next = map[watchTarget]*sharedRead{}
		}
		read = &sharedRead{done: make(chan struct{})}
		c.next[target] = read
	}
	c.mutex.Unlock()
	if !isServed {
		go c.serveTarget(target)
	}
	select {
	case <-read.done:
		return read.response
	case <-ctx.Done():
		return protocol.BuildReadError(command.CodeUnavailable, "the watch was cancelled")
	}
}

func (c *readCoalescer) serveTarget(target watchTarget) {
	for {
		c.mutex.Lock()
		read := c.next[target]
		if c.next[target] = nil; read == nil {
			delete(c.next, target)
			c.mutex.Unlock()
			return
		}
		c.mutex.Unlock()
		startedAt := time.Now()
		read.response = c.readFromOwner(target)
		close(read.done)
		time.Sleep(watchInterval - time.Since(startedAt))
	}
}

type subscription struct {
	changed         chan struct{}
	subscriberCount int
}

// changeSignal wakes the viewers of a listing when the index changes it.
type changeSignal struct {
	// totalCount spares the index the mutex while nobody is watching.
	totalCount    atomic.Int64
	mutex         sync.Mutex
	subscriptions map[uint64]*subscription
}

// subscribe returns a channel that the listing's next change closes, and a
// function that the caller must call once.
func (c *changeSignal) subscribe(listingID uint64) (<-chan struct{}, func()) {
	c.totalCount.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.subscriptions[listingID]
	if current == nil {
		if c.subscriptions == nil {
			c.subscriptions = map[uint64]*subscription{}
		}
		current = &subscription{changed: make(chan struct{})}
		c.subscriptions[listingID] = current
	}
	current.subscriberCount++
	return current.changed, func() {
		c.totalCount.Add(-1)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if current.subscriberCount--; current.subscriberCount == 0 && c.subscriptions[listingID] == current {
			delete(c.subscriptions, listingID)
		}
	}
}

func (c *changeSignal) notify(listingID uint64) {
	if c.totalCount.Load() == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.subscriptions[listingID]; current != nil {
		delete(c.subscriptions, listingID)
		// Readying thousands of viewers takes milliseconds, and the index is locked.
		go close(current.changed)
	}
}
