package transport

import (
	"context"
	"errors"
	"net"
	"time"
)

const acceptRetryDelay = 250 * time.Millisecond

func (t *Transport) acceptConnections() {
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
		t.goroutines.Go(func() { t.serveAccepted(newConnection(socket)) })
	}
}

func (t *Transport) serveAccepted(accepted *connection) {
	stopAbort := context.AfterFunc(t.context, accepted.abort)
	remote, class, err := t.acceptHandshake(accepted)
	stopAbort()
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
	case class == classStream:
		t.streams.deliverStream(accepted)
	default:
		remote.links[class].installAccepted(accepted)
		remote.links[class].serveConnection(accepted)
	}
}
