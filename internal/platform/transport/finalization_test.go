package transport_test

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

func TestFinalizationClosesConnectionsThatOpenedAfterThePromise(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.configs[0].World.ClusterVersion = format.OldestServing
	first, second := n.startEndpoints(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	openStream := func() (dialed io.Reader, accepted io.Writer) {
		stream, err := first.DialStream(ctx, 2)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = stream.Close() })
		peer, err := second.StreamListener().Accept()
		if err = errors.Join(err, stream.SetReadDeadline(time.Now().Add(testTimeout))); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = peer.Close() })
		return stream, peer
	}
	earlier, earlierPeer := openStream()
	second.SetPromisedVersion(format.Latest)
	later, _ := openStream()
	second.SetWorld(n.configs[1].World.WithClusterVersion(format.Latest))
	if _, err := later.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("reading the connection that opened after the promise returned %v; expected it to be closed", err)
	}
	_, writeErr := earlierPeer.Write([]byte{1})
	if _, err := earlier.Read(make([]byte, 1)); errors.Join(writeErr, err) != nil {
		t.Errorf("the connection that opened before the promise failed: %v", errors.Join(writeErr, err))
	}
}

func TestNodeOfALaterTopologyIsAnswered(t *testing.T) { checkAnswerToLaterNode(t, 0) }

func TestLaterNodeOfAnotherRegionIsAnswered(t *testing.T) { checkAnswerToLaterNode(t, 1) }

func checkAnswerToLaterNode(t *testing.T, region topology.RegionID) {
	t.Parallel()
	n := newNetwork(t)
	n.enableTLS(t)
	n.configs[1].World.Cells[1].Region = region
	n.configs[0].World = &topology.World{Epoch: 7, ClusterVersion: format.Latest, LastNodeID: 1, Cells: n.configs[0].World.Cells[:1]}
	outdated, added := n.startEndpoints(t)
	added.Send(1, transport.ClassLive, []byte("ping"))
	outdated.Send(outdated.receiveFrame(t).from, transport.ClassLive, []byte("rank"))
	if frame := added.receiveFrame(t); string(frame.data) != "rank" {
		t.Errorf("got frame %q, expected the answer", frame.data)
	}
}
