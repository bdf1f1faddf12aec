package transport

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/sulvane/sunreach/internal/platform/connlimit"
)

const (
	acceptRetryDelay = 250 * time.Millisecond
	// maxHandshakeCount bounds the accepted connections that have not proven to be a peer's.
	maxHandshakeCount = 1024
	// handshakeGracePeriod allows for three round trips between regions.
	handshakeGracePeriod = time.Second
)

func (t *Transport) acceptConnections() {
	handshakes := &connlimit.Pool{MaxCount: connlimit.GetDescriptorShare(8, maxHandshakeCount), GracePeriod: handshakeGracePeriod}
	for {
		socket, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.config.Logger.Error("accept on the peer listener failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
			_ = tcpSocket.SetKeepAlive(false) // A failure costs two packets every 15 s.
		}
		if slot := handshakes.Admit(t.context, socket); slot != nil {
			t.goroutines.Go(func() { t.serveAccepted(newConnection(socket), slot) })
		}
	}
}

func (t *Transport) serveAccepted(accepted *connection, slot *connlimit.Slot) {
	stopAbort := context.AfterFunc(t.context, accepted.abort)
	remote, class, err := t.acceptHandshake(accepted)
	stopAbort()
	slot.Release()
	if err == nil && class == classSpare {
		var spare *spareSession
		if spare, err = accepted.detachSession(); err == nil {
			remote.spares.accepted.Store(spare)
			return
		}
	}
	switch {
	case err != nil:
		if !isConnectionReset(err) && t.context.Err() == nil {
			t.handshakeWarnings.Do(func() {
				t.config.Logger.Warn("peer handshake failed", "remote_address", accepted.RemoteAddr().String(), "error", err)
			})
		}
		accepted.abort()
	case class&flagStripe != 0:
	case class == classStream:
		t.streams.deliverStream(accepted)
	default:
		remote.links[class].installAccepted(accepted)
		remote.links[class].serveConnection(accepted)
	}
}
