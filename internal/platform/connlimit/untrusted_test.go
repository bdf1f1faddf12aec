package connlimit

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func admitUntrusted(t *testing.T, pool *Pool, owner string) (*mockSocket, *connection) {
	socket, admitted := admitSocket(t, pool, false)
	if admitted == nil {
		t.Fatalf("the pool has no slot for a connection of owner=%s", owner)
	}
	MarkUntrusted(admitted.RemoteAddr(), owner)
	return socket, admitted
}

func TestUntrustedOwnerDisplacesOnlyItself(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pool := &Pool{MaxCount: 4 * ownerShareCount, GracePeriod: time.Hour, AnonymousTimeout: time.Minute}
		bystander, _ := admitUntrusted(t, pool, "europe:1")
		trusted, shared := admitSocket(t, pool, true)
		MarkUntrusted(shared.RemoteAddr(), "europe:2")
		var newest *mockSocket
		for range 2 * pool.MaxCount {
			newest, _ = admitUntrusted(t, pool, "europe:2")
		}
		time.Sleep(time.Hour)
		if _, admitted := admitSocket(t, pool, true); admitted == nil || bystander.isClosed.Load() || trusted.isClosed.Load() || newest.isClosed.Load() {
			t.Fatal("expected new connections to replace only the oldest ones of europe:2")
		}
	})
}

func TestManyUntrustedOwnersCannotFillThePool(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pool := &Pool{MaxCount: 3}
		var sockets [3]*mockSocket
		var connections [3]*connection
		for index := range sockets {
			sockets[index], connections[index] = admitUntrusted(t, pool, strconv.Itoa(index))
		}
		MarkUntrusted(connections[0].RemoteAddr(), "0")
		if _, admitted := admitSocket(t, pool, true); admitted == nil || sockets[0].isClosed.Load() || !sockets[1].isClosed.Load() {
			t.Fatal("expected a new connection to replace the least recently used one")
		}
		if _, _ = connections[0].Close(), connections[2].Close(); len(pool.shares) != 0 {
			t.Errorf("shares of closed connections = %v", pool.shares)
		}
	})
}

func (*mockSocket) Read([]byte) (int, error) { return 0, nil }

func TestFailedAuthenticationsLimitAnAnonymousConnection(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		for isAuthenticated, expected := range map[bool]time.Duration{false: 5 * time.Second, true: 0} {
			_, admitted := admitSocket(t, &Pool{MaxCount: 1}, isAuthenticated)
			startedAt := time.Now()
			for range 100 {
				RecordFailure(admitted.RemoteAddr())
				_, _ = admitted.Read(nil)
			}
			if elapsed := time.Since(startedAt); elapsed != expected {
				t.Errorf("isAuthenticated=%t: 100 failures took %v of virtual time, expected %v", isAuthenticated, elapsed, expected)
			}
		}
	})
}

func TestFailedAuthenticationsLimitACallerThatReconnects(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pool, startedAt := &Pool{MaxCount: 1}, time.Now()
		for range 100 {
			_, admitted := admitSocket(t, pool, false)
			for range failureBurstCount - 1 {
				RecordFailure(admitted.RemoteAddr())
				_, _ = admitted.Read(nil)
			}
			_ = admitted.Close()
		}
		if time.Since(startedAt) < 1000*failureDelay {
			t.Errorf("1,900 failed authentications on 100 consecutive connections from one address took %v of virtual time", time.Since(startedAt))
		}
	})
}

// remoteSocket is a mockSocket with an address.
type remoteSocket struct {
	mockSocket
	address netip.Addr
}

func (s *remoteSocket) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(s.address, 1))
}

func TestFailuresDelayNoOtherAddressAndNoneWithAValidToken(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pool := &Pool{MaxCount: 1}
		// measureDelay opens a connection, reads a request, and passes the connection's address to report.
		measureDelay := func(host string, report func(net.Addr)) time.Duration {
			socket, startedAt := &remoteSocket{address: netip.MustParseAddr(host)}, time.Now()
			admitted := newConnection(socket, pool.Admit(t.Context(), socket))
			_, _ = admitted.Read(nil)
			report(admitted.RemoteAddr())
			_ = admitted.Close()
			return time.Since(startedAt)
		}
		failRepeatedly := func(address net.Addr) {
			for range sourceFailureBurstCount {
				RecordFailure(address)
			}
		}
		for index, step := range []struct {
			host     string
			report   func(net.Addr)
			expected time.Duration
		}{
			{"2001:db8::1", failRepeatedly, 0},
			{"2001:db8::2", failRepeatedly, maxFailureDelay},
			{"192.0.2.1", failRepeatedly, 0},
			{"192.0.2.2", RecordFailure, 0},
			{"192.0.2.1", func(address net.Addr) { MarkUntrusted(address, "europe:1") }, maxFailureDelay},
			{"192.0.2.1", failRepeatedly, 0},
			{"192.0.2.1", RecordFailure, 0},
		} {
			if delay := measureDelay(step.host, step.report); delay != step.expected {
				t.Errorf("connection %d from host=%s waited %v, expected %v", index, step.host, delay, step.expected)
			}
		}
	})
}

func TestFailuresAreLimitedForAnAddressThatHasSentAValidToken(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const failureCount = 10 * sourceFailureBurstCount
		pool, startedAt := &Pool{MaxCount: 1}, time.Now()
		sendRequest := func(report func(net.Addr)) {
			socket := &remoteSocket{address: netip.MustParseAddr("192.0.2.1")}
			admitted := newConnection(socket, pool.Admit(t.Context(), socket))
			_, _ = admitted.Read(nil)
			report(admitted.RemoteAddr())
			_ = admitted.Close()
		}
		sendRequest(func(address net.Addr) { MarkUntrusted(address, "europe:1") })
		for range failureCount {
			sendRequest(RecordFailure)
		}
		var failure error
		if time.Since(startedAt) == 0 {
			failure = fmt.Errorf("%d connections of one address failed to authenticate, and none was delayed", failureCount)
		}
		expectedfailure.Require(t, "K45", failure)
	})
}
