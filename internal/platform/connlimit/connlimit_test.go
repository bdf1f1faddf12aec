package connlimit

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

type mockSocket struct {
	net.Conn
	isClosed atomic.Bool
}

func (s *mockSocket) Close() error {
	s.isClosed.Store(true)
	return nil
}

func (*mockSocket) RemoteAddr() net.Addr { return &net.TCPAddr{} }

// admitSocket returns nil if the pool has no slot within a second.
func admitSocket(t *testing.T, pool *Pool, isAuthenticated bool) (*mockSocket, *connection) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	socket := &mockSocket{}
	slot := pool.Admit(ctx, socket)
	if slot == nil {
		return socket, nil
	}
	admitted := newConnection(socket, slot)
	if isAuthenticated {
		MarkAuthenticated(admitted.RemoteAddr())
	}
	return socket, admitted
}

func TestFullPoolReplacesOnlyAnonymousConnections(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pool, startedAt := &Pool{MaxCount: 3, GracePeriod: 100 * time.Millisecond}, time.Now()
		authenticated, first := admitSocket(t, pool, true)
		older, _ := admitSocket(t, pool, false)
		newer, _ := admitSocket(t, pool, false)
		admitSocket(t, pool, true)
		if authenticated.isClosed.Load() || !older.isClosed.Load() || newer.isClosed.Load() || time.Since(startedAt) < pool.GracePeriod {
			t.Fatal("expected only the oldest anonymous connection to be closed, after its grace period")
		}
		admitSocket(t, pool, true)
		if socket, admitted := admitSocket(t, pool, true); admitted != nil || !socket.isClosed.Load() {
			t.Fatal("a pool of 3 admitted a fourth authenticated connection")
		}
		_, _ = first.Close(), first.Close()
		_, replacement := admitSocket(t, pool, true)
		if _, excess := admitSocket(t, pool, true); replacement == nil || excess != nil {
			t.Fatal("closing a connection twice did not free exactly one slot")
		}
	})
}

func TestAnonymousConnectionsAreBoundedInTimeAndCount(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pool := &Pool{MaxCount: 2 * maxAnonymousCount, AnonymousTimeout: time.Minute}
		authenticated, _ := admitSocket(t, pool, true)
		oldest, _ := admitSocket(t, pool, false)
		var newest *mockSocket
		for range maxAnonymousCount {
			newest, _ = admitSocket(t, pool, false)
		}
		if !oldest.isClosed.Load() || newest.isClosed.Load() {
			t.Fatalf("expected the oldest of %d anonymous connections to be closed", maxAnonymousCount+1)
		}
		time.Sleep(time.Minute + time.Second)
		if authenticated.isClosed.Load() || !newest.isClosed.Load() {
			t.Fatal("expected the timeout to close only the anonymous connections")
		}
	})
}
