package transport_test

import (
	"net"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

func TestDialsToASilentRegionShareOneRateOfAttempts(t *testing.T) {
	// Eight attempts in each 100 ms follow the first of each dial. A dial may repeat its own once before the others have started.
	const peerCount, attemptCount, attemptInterval, initialCount = 24, 100, 100 * time.Millisecond / 8, 2 * 24
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	config := newNetwork(t).configs[0]
	config.Proxy.Address = proxy.Addr().String()
	remote := &config.World.Cells[1]
	for len(remote.Nodes) < peerCount {
		remote.Nodes = append(remote.Nodes, topology.Node{ID: topology.NodeID(len(remote.Nodes) + 2), PeerAddress: remote.Nodes[0].PeerAddress})
	}
	source, startedAt := startEndpoint(t, config), time.Now()
	for range attemptCount {
		for _, node := range remote.Nodes {
			source.Send(node.ID, transport.ClassLive, []byte{1})
		}
		unanswered, err := proxy.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer unanswered.Close()
	}
	if elapsed, minDuration := time.Since(startedAt), (attemptCount-initialCount)*attemptInterval; elapsed < minDuration {
		t.Errorf("attempt_count=%d to peer_count=%d took %v, expected at least %v", attemptCount, peerCount, elapsed, minDuration)
	}
}
