package wan

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// startEmulator returns the proxy of node 1, in region 0, and the listener of node 2, in region 1.
func startEmulator(t *testing.T) (*Emulator, string, net.Listener) {
	emulator := New(1)
	t.Cleanup(emulator.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	proxyAddress, firstErr := emulator.AddNode(topology.Node{ID: 1}, 0, "127.0.0.1:0")
	_, secondErr := emulator.AddNode(topology.Node{ID: 2, PeerAddress: listener.Addr().String()}, 1, "127.0.0.1:0")
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	return emulator, proxyAddress, listener
}

func requestTunnel(t *testing.T, proxyAddress, address string) (net.Conn, int) {
	client, err := net.Dial("tcp", proxyAddress)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	fmt.Fprintf(client, "CONNECT %s HTTP/1.1\r\n\r\n", address)
	response, err := http.ReadResponse(bufio.NewReader(client), nil) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		t.Fatal(err)
	}
	return client, response.StatusCode
}

func connectNodes(t *testing.T) (emulator *Emulator, client, server net.Conn) {
	emulator, proxyAddress, listener := startEmulator(t)
	client, _ = requestTunnel(t, proxyAddress, listener.Addr().String())
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return emulator, client, server
}

func measureTransfer(t *testing.T, source, destination net.Conn, sizeBytes int) time.Duration {
	start := time.Now()
	go func() { _, _ = source.Write(make([]byte, sizeBytes)) }()
	if _, err := io.CopyN(io.Discard, destination, int64(sizeBytes)); err != nil {
		t.Fatal(err)
	}
	return time.Since(start)
}

func TestDelayAndBandwidthAreLowerBounds(t *testing.T) {
	emulator, client, server := connectNodes(t)
	emulator.SetConditions(0, 1, Conditions{RoundTrip: 200 * time.Millisecond, BitsPerSecond: 80_000_000})
	if elapsed := measureTransfer(t, server, client, 1); elapsed < 100*time.Millisecond {
		t.Errorf("one byte took %v, expected at least half the round trip", elapsed)
	}
	if elapsed := measureTransfer(t, client, server, 5_000_000); elapsed < 600*time.Millisecond {
		t.Errorf("5 MB at 80 Mbit/s took %v, expected at least 600ms", elapsed)
	}
}

func TestOneWayCutIsSilentAndLosesNoByte(t *testing.T) {
	emulator, client, server := connectNodes(t)
	emulator.SetNodeCut(1, 2, true)
	measureTransfer(t, server, client, 1)
	fmt.Fprint(client, "held")
	_ = client.Close()
	for deadline := time.Now().Add(time.Minute); emulator.GetHeldBytes() == 0; {
		_ = server.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
		if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().After(deadline) {
			t.Fatalf("read during the cut: %v, with %d bytes held", err, emulator.GetHeldBytes())
		}
	}
	emulator.HealAll()
	_ = server.SetReadDeadline(time.Now().Add(time.Minute))
	if received, err := io.ReadAll(server); string(received) != "held" || err != nil {
		t.Errorf("read after the heal: %q, %v", received, err)
	}
}

func TestProxyConnectsOnlyToRunningNodes(t *testing.T) {
	_, proxyAddress, listener := startEmulator(t)
	if _, status := requestTunnel(t, proxyAddress, proxyAddress); status != http.StatusForbidden {
		t.Errorf("status for an address that is not a node = %d", status)
	}
	_ = listener.Close()
	if _, status := requestTunnel(t, proxyAddress, listener.Addr().String()); status != http.StatusBadGateway {
		t.Errorf("status for a stopped node = %d", status)
	}
}

func TestLossDelaysTheExpectedShareOfPackets(t *testing.T) {
	const roundTrip, packetCount = 100 * time.Millisecond, 10_000
	path := link{conditions: Conditions{RoundTrip: roundTrip, LossRatio: 0.1}, random: rand.New(rand.NewPCG(1, 2))}
	delayedCount, now := 0, time.Now()
	for range packetCount {
		if _, arrival := path.scheduleTransmission(now, 100); arrival.Sub(now) > roundTrip {
			delayedCount++
		}
	}
	if delayedCount < 900 || delayedCount > 1100 {
		t.Errorf("%d of %d packets were retransmitted, expected about 10%%", delayedCount, packetCount)
	}
}

func TestProxyDoesNotForwardAnAbandonedAttempt(t *testing.T) {
	emulator, _, listener := startEmulator(t)
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprintf(client, "CONNECT %s HTTP/1.1\r\n\r\n", listener.Addr())
	if isClosedByPeer(accepted) {
		t.Error("an open connection counts as closed")
	}
	if err := client.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	// The rest of the stream is only its end, so this read returns once that has arrived.
	emulator.serveTunnel(accepted, endpoint{outbound: new(link), inbound: new(link)}, func() { _, _ = accepted.Read(make([]byte, 1)) })
	if response, _ := io.ReadAll(client); len(response) > 0 {
		t.Errorf("response = %q, expected none", response)
	}
}
