// Package client is the Go client of Sunreach.
//
// A Client batches requests over streams to the nodes of its region, sends each
// to the leader of its shard, directly or through an entry node, and retries with the same idempotency
// key until it has a final result or the timeout expires. One Client serves a
// whole process and is safe for concurrent use.
//
// A write that ends with OUTCOME_UNKNOWN or OUTCOME_PENDING may still take
// effect, and so may one whose context was cancelled. Send it again with the
// same key to learn its result.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// Client is a connection to one region of a world.
type Client struct {
	options Options
	// startTime is the origin of the client's monotonic clock.
	startTime time.Time
	keyClock  *keyClock
	// lifetime is cancelled by Close.
	lifetime context.Context
	cancel   context.CancelFunc
	// goroutines counts everything that can run a callback outside Submit, pending timers included.
	goroutines sync.WaitGroup
	timers     timerSet

	routes         atomic.Pointer[routeTable]
	clusterVersion clusterVersion
	// refreshSignal asks the refresh goroutine to fetch the routes again.
	refreshSignal chan struct{}
	callCount     atomic.Int64
	// cancelCount counts the calls whose context was cancelled.
	cancelCount atomic.Uint64
	// slowReadAt is when a read that was not delayed and has taken minSlowReadDuration last got a result.
	slowReadAt        atomic.Int64
	classes           [classCount]classState
	searchHedgeBudget retryBudget
	streamQueue       streamQueue
	defaultSession    *Session
	assetNameCache    assetNameCache
}

// Connect fetches the routes from one of options.Addresses, and returns once a
// node of the region accepts requests. ctx bounds only the connection attempt.
func Connect(ctx context.Context, options Options) (*Client, error) {
	if len(options.Addresses) == 0 {
		return nil, errors.New("connect: Options.Addresses is empty")
	}
	options.applyDefaults()
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	clock := new(keyClock)
	routes, err := fetchInitialRoutes(ctx, options, clock)
	if err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	client := &Client{options: options, keyClock: clock, startTime: time.Now(), refreshSignal: make(chan struct{}, 1)}
	client.assetNameCache.fetchSignal = make(chan struct{}, 1)
	client.defaultSession = &Session{client: client, isShared: true}
	client.lifetime, client.cancel = context.WithCancel(context.WithoutCancel(ctx))
	client.clusterVersion.observeRoutes(routes, 0)
	err = client.installRoutes(routes)
	for class := laneWrite; class < laneCount && err == nil; class++ {
		err = client.waitForStream(ctx, class)
	}
	if err != nil {
		client.Close()
		return nil, fmt.Errorf("connect: %w", err)
	}
	client.goroutines.Go(client.refreshRoutes)
	client.goroutines.Go(client.refreshAssetNames)
	return client, nil
}

// fetchInitialRoutes repeats fetchRoutes after an error of Options.GetToken, until ctx ends.
func fetchInitialRoutes(ctx context.Context, options Options, clock *keyClock) (*sunreachv1.Routes, error) {
	var hasTokenError atomic.Bool
	if getToken := options.GetToken; getToken != nil {
		options.GetToken = func(ctx context.Context) (string, error) {
			token, err := getToken(ctx)
			if err != nil {
				hasTokenError.Store(true)
			}
			return token, err
		}
	}
	for {
		routes, err := fetchRoutes(ctx, options.Addresses, options, clock)
		if err == nil || !hasTokenError.Swap(false) || !sleep(ctx, addJitter(maxBackoff)) {
			return routes, err
		}
	}
}

func (c *Client) waitForStream(ctx context.Context, class lane) error {
	for table := c.routes.Load(); table.findStream(class, 0, nil) == nil; {
		select {
		case <-ctx.Done():
			return fmt.Errorf("no node of region %q accepts a stream: %w", table.getRegionName(), errors.Join(ctx.Err(), table.findFailure(class)))
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}

// Close ends the client. Outstanding calls complete as if they had timed out, and
// Close waits for their callbacks. Afterwards, Call.Done runs only inside Submit,
// for the call that Submit refuses. Called from a callback, Close does not wait.
func (c *Client) Close() {
	c.cancel()
	c.timers.expireTimers()
	if !isInCallback() {
		c.goroutines.Wait()
	}
}

// Write is Session.Write on a session that the whole client shares.
func (c *Client) Write(ctx context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	return c.defaultSession.Write(ctx, request)
}

// Read is Session.Read on a session that the whole client shares.
func (c *Client) Read(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	return c.defaultSession.Read(ctx, request)
}

func (c *Client) getTime() time.Duration { return time.Since(c.startTime) }

// sleep waits for duration and reports whether ctx is still live.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
