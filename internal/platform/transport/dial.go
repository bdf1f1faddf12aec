package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"
)

// Proxy is an HTTP CONNECT proxy for connections to nodes of other regions.
type Proxy struct {
	Address string `toml:"address"`
	// IncludeOwnRegion sends connections inside the region through the proxy too.
	IncludeOwnRegion bool `toml:"include_own_region"`
}

// connectAttempt is the result of one connectSocket call.
type connectAttempt struct {
	socket  *connection
	err     error
	isFirst bool
}

// getConnectInterval returns the time until the next attempt of an unanswered dial. The dials to
// another region share one rate of attempts, so that a silent region costs the same at any size.
func (l *link) getConnectInterval() time.Duration {
	if !l.peer.isRemoteRegion {
		return localConnectInterval
	}
	dialCount := l.transport.paths[l.peer.region].dialCount.Load()
	return interRegionConnectInterval * time.Duration(max(dialCount, maxFullRateDialCount)) / maxFullRateDialCount
}

// openSocket starts an attempt after each getConnectInterval and returns the first
// answer, because the kernel repeats a lost SYN only after a second or more. It
// drops the queue every connectTimeout, and gives up when that is empty.
func (l *link) openSocket(ctx context.Context) (*connection, error) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan connectAttempt)
	startAttempt := func(isFirst bool) {
		goroutines.Go(func() {
			socket, err := l.transport.connectSocket(ctx, l.peer)
			if os.IsTimeout(err) {
				return
			}
			select {
			case attempts <- connectAttempt{socket, err, isFirst}:
			case <-ctx.Done():
				if err == nil {
					socket.abort()
				}
			}
		})
	}
	dialCount := &l.transport.paths[l.peer.region].dialCount
	dialCount.Add(1)
	defer dialCount.Add(-1)
	startAttempt(true)
	nextAttempt, nextDrop := time.NewTimer(l.getConnectInterval()), time.NewTicker(connectTimeout)
	defer nextAttempt.Stop()
	defer nextDrop.Stop()
	for hasTimedOut := false; ; {
		select {
		case <-ctx.Done():
			if hasTimedOut && l.peer.context.Err() == nil {
				l.transport.config.Handler.OnPathRestored(l.peer.id, l.class) // The peer has connected first.
			}
			return nil, ctx.Err()
		case attempt := <-attempts:
			if attempt.err == nil && !attempt.isFirst {
				if l.class == ClassLive {
					l.transport.continueDialedSession(attempt.socket, l.peer)
				}
				l.transport.config.Handler.OnPathRestored(l.peer.id, l.class)
			}
			return attempt.socket, attempt.err
		case <-nextAttempt.C:
			startAttempt(false)
			nextAttempt.Reset(l.getConnectInterval())
		case <-nextDrop.C:
			if hasTimedOut = true; l.dropFrames() == 0 {
				return nil, errConnectTimeout
			}
			l.reportFailure(errConnectTimeout, false)
		}
	}
}

var errConnectTimeout = fmt.Errorf("no answer to a connection attempt within %v", connectTimeout)

// connectSocket opens a TCP connection to remote, or a tunnel through the proxy.
func (t *Transport) connectSocket(ctx context.Context, remote *peer) (*connection, error) {
	address := remote.address
	if remote.hasProxy {
		address = t.config.Proxy.Address
	}
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	dialed := newConnection(socket)
	if remote.hasProxy {
		stopAbort := context.AfterFunc(ctx, dialed.abort)
		if err = openTunnel(dialed, remote.address); !stopAbort() || err != nil {
			dialed.abort()
			return nil, cmp.Or(ctx.Err(), err)
		}
	}
	return dialed, nil
}

func openTunnel(dialed *connection, address string) error {
	if err := dialed.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(dialed, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address); err != nil {
		return err
	}
	//nolint:bodyclose // The body of a CONNECT response is the tunnel.
	response, err := http.ReadResponse(dialed.socket.reader, &http.Request{Method: http.MethodConnect})
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK:
		return nil
	case response.StatusCode == http.StatusBadGateway:
		return fmt.Errorf("proxy cannot connect to %s: %w", address, syscall.ECONNREFUSED)
	}
	return fmt.Errorf("proxy answered CONNECT %s with status %q", address, response.Status)
}
