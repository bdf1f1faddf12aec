package transport

import (
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// A spare session is a TLS session whose handshake was completed in advance, on a
// socket that both nodes then closed. After a cut, the first live connection to a
// node of another region continues it, and so carries frames a round trip sooner.
// crypto/tls has no early data, and an idle spare connection would not outlive the
// state of the firewalls on its path.
//
// The two sockets carry one TLS byte stream, and each node uses its end of a
// session once. So a replayed or altered record fails as on any TLS connection.

const (
	// spareMarker is no TLS record type, which is the first byte of other connections.
	spareMarker     = 0
	spareTokenLabel = "EXPORTER-sunreach-spare-session"
)

// spareToken is derived from a session's keys, so only its two nodes can select it.
type spareToken [16]byte

// sparePreamble precedes the TLS records of a connection that continues a spare session.
type sparePreamble struct {
	Marker uint8
	From   topology.NodeID
	Token  spareToken
}

type spareSession struct {
	secured *tls.Conn
	token   spareToken
}

// spareSessions are those of one peer. Each node continues the session that it dialed.
type spareSessions struct {
	dialed, accepted atomic.Pointer[spareSession]
	// needsRenewal is set by each new live connection, because that has used the
	// session or may follow a restart of the peer.
	needsRenewal, isRenewing atomic.Bool
}

// socketHandle lets a TLS session change its socket.
type socketHandle struct{ net.Conn }

// detachSession closes the socket of an established TLS connection and returns its session.
func (c *connection) detachSession() (*spareSession, error) {
	c.abort()
	secured, isTLS := c.Conn.(*tls.Conn)
	if !isTLS {
		return nil, fmt.Errorf("%w: a spare session needs TLS", errIncompatiblePeer)
	}
	state := secured.ConnectionState()
	token, err := state.ExportKeyingMaterial(spareTokenLabel, nil, len(spareToken{}))
	if err != nil {
		return nil, err
	}
	secured.NetConn().(*socketHandle).Conn = nil
	return &spareSession{secured, spareToken(token)}, nil
}

func (c *connection) attachSession(spare *spareSession) {
	spare.secured.NetConn().(*socketHandle).Conn = c.socket
	c.Conn, c.hasSpareSession = spare.secured, true
}

// renewSpareSession starts a renewal if one is needed. It runs on the monitor's goroutine.
func (t *Transport) renewSpareSession(remote *peer) {
	spares := &remote.spares
	if spares.isRenewing.Load() || !spares.needsRenewal.Swap(false) {
		return
	}
	// The peer discards its end of the old session even if its reply is lost.
	spares.dialed.Store(nil)
	spares.isRenewing.Store(true)
	t.startGoroutine(func() {
		defer spares.isRenewing.Store(false)
		// After a failure, the next connection makes a handshake of its own.
		if dialed, err := t.dialConnection(remote.context, remote, classSpare, stripeAddress{}); err == nil {
			spare, _ := dialed.detachSession()
			spares.dialed.Store(spare)
		}
	})
}

// continueDialedSession makes dialed continue the spare session with remote, if there is one.
func (t *Transport) continueDialedSession(dialed *connection, remote *peer) {
	spare := remote.spares.dialed.Swap(nil)
	if spare == nil {
		return
	}
	// A socket that fails this write fails that of the hello too.
	_ = binary.Write(dialed.socket, binary.LittleEndian, sparePreamble{spareMarker, t.config.Node, spare.token})
	dialed.attachSession(spare)
}

// acceptSession gives accepted the spare session that its dialer names, or a new TLS session.
func (t *Transport) acceptSession(accepted *connection) error {
	first, err := accepted.socket.reader.Peek(1)
	if err != nil {
		return err
	}
	if first[0] != spareMarker {
		return accepted.startServerTLS(t.config.TLS)
	}
	var preamble sparePreamble
	if err := binary.Read(accepted.socket, binary.LittleEndian, &preamble); err != nil {
		return err
	}
	if remote := t.findPeer(preamble.From); remote != nil {
		spare := remote.spares.accepted.Load()
		if spare != nil && subtle.ConstantTimeCompare(spare.token[:], preamble.Token[:]) == 1 && remote.spares.accepted.CompareAndSwap(spare, nil) {
			accepted.attachSession(spare)
			return nil
		}
	}
	return fmt.Errorf("the spare session of node %d is unknown, as it is after a restart of this node", preamble.From)
}
