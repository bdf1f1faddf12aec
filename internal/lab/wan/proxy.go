package wan

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

// synRetransmissionInterval is TCP's initial retransmission timeout.
const synRetransmissionInterval = time.Second

// maxUnreadRequestCount leaves a proxy's further connections in the kernel's queue, where they need no file descriptor.
const maxUnreadRequestCount = 32

func (e *Emulator) acceptConnections(listener net.Listener, source endpoint) {
	unreadRequests := semaphore.NewWeighted(maxUnreadRequestCount)
	for e.context.Err() == nil && unreadRequests.Acquire(e.context, 1) == nil {
		client, err := listener.Accept()
		if err != nil {
			unreadRequests.Release(1)
			sleepUntil(e.context, time.Now().Add(10*time.Millisecond))
			continue
		}
		e.goroutines.Go(func() { e.serveTunnel(client, source, func() { unreadRequests.Release(1) }) })
	}
}

func (e *Emulator) serveTunnel(client net.Conn, source endpoint, onRequestRead func()) {
	ctx, cancel := context.WithCancel(e.context)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	defer client.Close()
	request, err := http.ReadRequest(bufio.NewReaderSize(client, 256))
	onRequestRead()
	// A node repeats an unanswered attempt ten times a second. An emulator that is short of CPU would never catch up if it forwarded those that have timed out.
	if err != nil || isClosedByPeer(client) {
		return
	}
	e.mutex.RLock()
	destination, found := e.destinations[request.Host]
	e.mutex.RUnlock()
	if !found || request.Method != http.MethodConnect {
		writeStatus(client, http.StatusForbidden)
		return
	}
	if !e.waitForPath(client, source, destination) {
		return
	}
	sleepUntil(ctx, time.Now().Add(e.GetConditions(source.region, destination.region).RoundTrip))
	server, err := new(net.Dialer).DialContext(ctx, "tcp", request.Host)
	if err != nil {
		writeStatus(client, http.StatusBadGateway)
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	writeStatus(client, http.StatusOK)
	var directions sync.WaitGroup
	directions.Go(func() { e.newPipe(source, destination).forwardBytes(ctx, client, server) })
	e.newPipe(destination, source).forwardBytes(ctx, server, client)
	directions.Wait()
}

// isClosedByPeer reports whether the next read of connection, a TCP one, would return the end of its stream.
func isClosedByPeer(connection net.Conn) (isClosed bool) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	return err != nil || raw.Control(func(descriptor uintptr) {
		length, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		isClosed = length == 0 && err == nil
	}) != nil || isClosed
}

// waitForPath emulates lost SYN packets. It returns false if the client closes first.
func (e *Emulator) waitForPath(client net.Conn, source, destination endpoint) bool {
	for {
		isForwardCut, _ := e.checkCut(source, destination)
		isReverseCut, _ := e.checkCut(destination, source)
		if !isForwardCut && !isReverseCut {
			return client.SetReadDeadline(time.Time{}) == nil
		}
		_ = client.SetReadDeadline(time.Now().Add(synRetransmissionInterval))
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
	}
}

func writeStatus(client net.Conn, status int) {
	_, _ = fmt.Fprintf(client, "HTTP/1.1 %d %s\r\n\r\n", status, http.StatusText(status))
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	if duration := time.Until(deadline); duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
}
