package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/porttest"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/wan"
	"github.com/sulvane/sunreach/internal/platform/credentials"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const testTimeout = 30 * time.Second

type receivedFrame struct {
	from  topology.NodeID
	class transport.Class
	data  []byte
}

// endpoint is a Transport and its Handler.
type endpoint struct {
	*transport.Transport
	frames                        chan receivedFrame
	resetCount, restoredPathCount atomic.Int64
	closing                       chan struct{}
	stop                          func()
}

func (e *endpoint) OnFrame(from topology.NodeID, class transport.Class, frame []byte) {
	select {
	case e.frames <- receivedFrame{from, class, frame}:
	case <-e.closing:
	}
}

func (e *endpoint) OnConnectionReset(topology.NodeID) { e.resetCount.Add(1) }

func (e *endpoint) OnPathRestored(topology.NodeID, transport.Class) { e.restoredPathCount.Add(1) }

func (e *endpoint) receiveFrame(t *testing.T) receivedFrame {
	t.Helper()
	select {
	case frame := <-e.frames:
		return frame
	case <-time.After(testTimeout):
		t.Fatal("no frame arrived")
		return receivedFrame{}
	}
}

// network has node 1 in region 0 and node 2 in region 1, behind the emulator.
type network struct {
	emulator *wan.Emulator
	configs  [2]transport.Config
}

func newNetwork(t testing.TB) *network {
	n := &network{emulator: wan.New(1)}
	t.Cleanup(n.emulator.Close)
	world := &topology.World{Epoch: 7, ClusterVersion: format.Latest}
	for index := range n.configs {
		listener := porttest.Listen(t)
		node := topology.Node{ID: topology.NodeID(index + 1), PeerAddress: listener.Addr().String()}
		world.Cells = append(world.Cells, topology.Cell{Region: topology.RegionID(index), Nodes: []topology.Node{node}})
		proxyAddress, err := n.emulator.AddNode(node, topology.RegionID(index), "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		n.configs[index] = transport.Config{
			Node: node.ID, World: world, Listener: listener, Proxy: transport.Proxy{Address: proxyAddress},
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}
	}
	return n
}

func startEndpoint(t testing.TB, config transport.Config) *endpoint {
	started := &endpoint{frames: make(chan receivedFrame), closing: make(chan struct{})}
	config.Handler = started
	started.Transport = transport.New(config)
	started.stop = sync.OnceFunc(func() {
		close(started.closing)
		_ = started.Close()
	})
	t.Cleanup(started.stop)
	return started
}

func (n *network) startEndpoints(t testing.TB) (first, second *endpoint) {
	return startEndpoint(t, n.configs[0]), startEndpoint(t, n.configs[1])
}

// sendUntil sends frames to node 2 until condition holds.
func sendUntil(t *testing.T, source *endpoint, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
		source.Send(2, transport.ClassLive, []byte("probe"))
	}
}

func (e *endpoint) hasFrame() bool {
	select {
	case <-e.frames:
		return true
	default:
		return false
	}
}

func TestFramesArriveInOrder(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.enableTLS(t)
	n.emulator.SetConditions(0, 1, wan.Conditions{RoundTrip: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRatio: 0.01})
	first, second := n.startEndpoints(t)
	sizes := []int{0, 1, 16<<10 - 4, 16 << 10, 1 << 20, 5, 6 << 20, 100}
	for index, size := range sizes {
		first.Send(2, transport.ClassBulk, bytes.Repeat([]byte{byte(index)}, size))
	}
	for index, size := range sizes {
		frame := second.receiveFrame(t)
		if frame.from != 1 || frame.class != transport.ClassBulk || !bytes.Equal(frame.data, bytes.Repeat([]byte{byte(index)}, size)) {
			t.Fatalf("frame %d: from=%d class=%d size=%d, expected size %d", index, frame.from, frame.class, len(frame.data), size)
		}
	}
}

func TestSilentPathIsRedialedAndNotReportedAsReset(t *testing.T) {
	for name, cut := range map[string][2]topology.RegionID{"forward": {0, 1}, "reverse": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			first, second := n.startEndpoints(t)
			sendUntil(t, first, "a frame arrives", second.hasFrame)
			n.emulator.SetRegionCut(cut[0], cut[1], true)
			droppedCount := first.GetStatistics().DroppedFrameCount
			sendUntil(t, first, "stale frames are dropped", func() bool {
				second.hasFrame()
				return first.GetStatistics().DroppedFrameCount > droppedCount
			})
			n.emulator.HealAll()
			sendUntil(t, first, "a frame sent after the heal arrives", func() bool {
				first.Send(2, transport.ClassLive, []byte("healed"))
				return string(second.receiveFrame(t).data) == "healed"
			})
			if first.restoredPathCount.Load() == 0 {
				t.Error("the restored path was not reported")
			}
			if count := first.resetCount.Load() + second.resetCount.Load(); count != 0 {
				t.Errorf("%d resets were reported for a silent path", count)
			}
		})
	}
}

// countingListener counts the connections that it accepts.
type countingListener struct {
	net.Listener
	acceptedCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err == nil {
		l.acceptedCount.Add(1)
	}
	return socket, err
}

func TestAnswerUsesTheDialersConnection(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	var acceptedCount atomic.Int64
	n.configs[0].Listener = countingListener{n.configs[0].Listener, &acceptedCount}
	first, second := n.startEndpoints(t)
	first.Send(2, transport.ClassLive, []byte("request"))
	second.receiveFrame(t)
	second.Send(1, transport.ClassLive, []byte("answer"))
	if frame := first.receiveFrame(t); string(frame.data) != "answer" || acceptedCount.Load() != 0 {
		t.Errorf("received %q after %d connections to the dialer, expected none", frame.data, acceptedCount.Load())
	}
}

func TestSimultaneousDialsLoseNoFrame(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.enableTLS(t)
	n.emulator.SetConditions(0, 1, wan.Conditions{RoundTrip: 20 * time.Millisecond})
	first, second := n.startEndpoints(t)
	const frameCount = 200
	for index := range frameCount {
		first.Send(2, transport.ClassLive, []byte{byte(index)})
		second.Send(1, transport.ClassLive, []byte{byte(index)})
		time.Sleep(time.Millisecond)
	}
	for _, receiver := range []*endpoint{first, second} {
		var isReceived [frameCount]bool
		for range frameCount {
			index := receiver.receiveFrame(t).data[0]
			if isReceived[index] {
				t.Fatalf("frame %d arrived twice", index)
			}
			isReceived[index] = true
		}
	}
}

func TestBlockedHandlerLosesNoFrame(t *testing.T) {
	t.Parallel()
	first, second := newNetwork(t).startEndpoints(t)
	const frameCount = 40
	for index := range uint32(frameCount) {
		first.Send(2, transport.ClassBulk, binary.LittleEndian.AppendUint32(make([]byte, 1<<20), index))
	}
	time.Sleep(3 * time.Second) // Twice the timeout of a silent path.
	for index := range uint32(frameCount) {
		if actual := binary.LittleEndian.Uint32(second.receiveFrame(t).data[1<<20:]); actual != index {
			t.Fatalf("received frame %d, expected %d", actual, index)
		}
	}
}

// The sender writes small frames itself, until the socket accepts only a part of one.
func TestFullSocketNeitherBlocksSenderNorLosesSmallFrame(t *testing.T) {
	t.Parallel()
	nodes := newNetwork(t)
	nodes.configs[0].World.Cells[1].Region = 0
	first, second := nodes.startEndpoints(t)
	const frameCount, paddingSizeBytes = 40_000, 1000
	second.Send(1, transport.ClassBulk, []byte("connect"))
	first.receiveFrame(t)
	for index := range uint32(frameCount) {
		first.Send(2, transport.ClassBulk, binary.LittleEndian.AppendUint32(make([]byte, paddingSizeBytes), index))
	}
	for index := range uint32(frameCount) {
		if actual := binary.LittleEndian.Uint32(second.receiveFrame(t).data[paddingSizeBytes:]); actual != index {
			t.Fatalf("received frame %d, expected %d", actual, index)
		}
	}
}

func TestQueueIsBounded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.emulator.SetRegionCut(0, 1, true)
	first, _ := n.startEndpoints(t)
	frame := make([]byte, 1<<20)
	for range 200 {
		first.Send(2, transport.ClassBulk, frame)
	}
	if statistics := first.GetStatistics(); statistics.QueuedBytes > 64<<20 || statistics.DroppedFrameCount < 136 {
		t.Errorf("statistics after 200 MiB: %+v", statistics)
	}
}

func TestClosedPeerIsReported(t *testing.T) {
	t.Parallel()
	first, second := newNetwork(t).startEndpoints(t)
	first.Send(2, transport.ClassRaft, nil)
	second.receiveFrame(t)
	if err := second.Close(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(testTimeout); first.resetCount.Load() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the close of an idle connection was not reported")
		}
	}
}

func TestStreamCarriesBothDirections(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.enableTLS(t)
	first, second := n.startEndpoints(t)
	go func() {
		if stream, err := second.StreamListener().Accept(); err == nil {
			_, _ = io.CopyN(stream, stream, 4)
			_ = stream.Close()
		}
	}()
	stream, err := first.DialStream(t.Context(), 2)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if _, err := stream.Write([]byte("echo")); err != nil {
		t.Fatal(err)
	}
	if reply, _ := io.ReadAll(stream); string(reply) != "echo" {
		t.Errorf("reply = %q", reply)
	}
}

func TestNodeThatMissedFinalizationAdoptsItFromHello(t *testing.T) {
	for finalizedIndex := range 2 {
		n := newNetwork(t)
		n.enableTLS(t)
		n.configs[finalizedIndex].World = n.configs[finalizedIndex].World.WithClusterVersion(format.Latest)
		first, second := n.startEndpoints(t)
		sendUntil(t, first, "a frame arrives", second.hasFrame)
	}
}

func TestHandshakeRejectsForeignNodes(t *testing.T) {
	for name, changeDialer := range map[string]func(t *testing.T, n *network){
		"another epoch": func(_ *testing.T, n *network) {
			n.configs[0].World = n.configs[0].World.Clone()
			n.configs[0].World.Epoch++
		},
		"removed from the topology": func(_ *testing.T, n *network) {
			n.configs[1].World = &topology.World{Epoch: 7, Cells: n.configs[1].World.Cells[1:]}
		},
		"certificate of another node": func(_ *testing.T, n *network) { n.configs[0].TLS = n.configs[1].TLS },
		"no certificate":              func(_ *testing.T, n *network) { n.configs[0].TLS.Certificates = []tls.Certificate{} },
		"plaintext":                   func(_ *testing.T, n *network) { n.configs[0].TLS = nil },
		"another authority": func(t *testing.T, n *network) {
			var other network
			other.enableTLS(t)
			n.configs[0].TLS.Certificates = other.configs[0].TLS.Certificates
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			n.enableTLS(t)
			changeDialer(t, n)
			first, second := n.startEndpoints(t)
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			first.Send(2, transport.ClassRaft, []byte("vote"))
			if _, err := first.DialStream(ctx, 2); err == nil {
				t.Error("DialStream succeeded")
			}
			sendUntil(t, first, "20 frames are written or dropped", func() bool {
				statistics := first.GetStatistics()
				return statistics.DroppedFrameCount+statistics.SentBytes/uint64(4+len("probe")) >= 20
			})
			if second.GetStatistics().ReceivedBytes != 0 {
				t.Error("a frame was delivered")
			}
		})
	}
}

func (n *network) enableTLS(t testing.TB) {
	authority, err := credentials.CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for index := range n.configs {
		files := credentials.NewFiles(t.TempDir())
		name := transport.GetCertificateName(topology.NodeID(index + 1))
		if err := authority.IssueNodeFiles(files, name, nil); err != nil {
			t.Fatal(err)
		}
		if n.configs[index].TLS, err = files.LoadPeerConfig(name); err != nil {
			t.Fatal(err)
		}
	}
}
