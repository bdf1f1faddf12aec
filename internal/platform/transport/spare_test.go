package transport_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sulvane/sunreach/internal/platform/transport"
)

// cutAfterSpareSessions returns once first has given up its connection.
func (n *network) cutAfterSpareSessions(t *testing.T, first, second *endpoint) {
	t.Helper()
	sendUntil(t, first, "both nodes have spare sessions", func() bool {
		second.hasFrame()
		return first.HasSpareSessions(2) && second.HasSpareSessions(1)
	})
	n.emulator.SetRegionCut(0, 1, true)
	n.emulator.SetRegionCut(1, 0, true)
	// The first drop can be a write to the closed connection, before the dial has met the cut.
	for range 2 {
		droppedCount := first.GetStatistics().DroppedFrameCount
		sendUntil(t, first, "stale frames are dropped", func() bool {
			second.hasFrame()
			return first.GetStatistics().DroppedFrameCount > droppedCount
		})
	}
}

func (n *network) healAndDeliver(t *testing.T, first, second *endpoint, text string) {
	t.Helper()
	n.emulator.HealAll()
	sendUntil(t, first, "a frame sent after the heal arrives", func() bool {
		first.Send(2, transport.ClassLive, []byte(text))
		for {
			select {
			case frame := <-second.frames:
				if string(frame.data) == text {
					return true
				}
			default:
				return false
			}
		}
	})
}

func TestHealedLinkNeedsNoTLSHandshake(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.enableTLS(t)
	var failsHandshakes atomic.Bool
	n.configs[0].TLS.VerifyConnection = func(tls.ConnectionState) error {
		if failsHandshakes.Load() {
			return errors.New("the test fails every handshake")
		}
		return nil
	}
	first, second := n.startEndpoints(t)
	n.cutAfterSpareSessions(t, first, second)
	failsHandshakes.Store(true)
	n.healAndDeliver(t, first, second, "healed")
}

func TestSpareSessionIsRenewedAfterEachHeal(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.enableTLS(t)
	first, second := n.startEndpoints(t)
	for _, text := range []string{"first heal", "second heal"} {
		n.cutAfterSpareSessions(t, first, second)
		n.healAndDeliver(t, first, second, text)
	}
}

func TestPeerThatLostItsSpareSessionIsRedialed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.enableTLS(t)
	first, second := n.startEndpoints(t)
	n.cutAfterSpareSessions(t, first, second)
	second.stop()
	earlierCount := first.restoredPathCount.Load()
	config := n.configs[1]
	var err error
	if config.Listener, err = net.Listen("tcp", config.Listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	n.healAndDeliver(t, first, startEndpoint(t, config), "healed")
	// The redial reports a third if its first attempt takes longer than the interval between attempts.
	resetCount, restoredPathCount := first.resetCount.Load(), first.restoredPathCount.Load()-earlierCount
	if resetCount != 0 || restoredPathCount < 2 || restoredPathCount > 3 {
		t.Errorf("reset_count=%d and restored_path_count=%d, expected 0, and 2 or 3 for the rejected and the new connection", resetCount, restoredPathCount)
	}
}

// recordingListener records the bytes that each of its connections receives.
type recordingListener struct {
	net.Listener
	mutex      sync.Mutex
	recordings []*bytes.Buffer
}

type recordingConnection struct {
	net.Conn
	listener  *recordingListener
	recording *bytes.Buffer
}

func (l *recordingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	recording := new(bytes.Buffer)
	l.recordings = append(l.recordings, recording)
	return recordingConnection{socket, l, recording}, err
}

func (c recordingConnection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.recording.Write(buffer[:length])
	return length, err
}

func TestSpareSessionIsEncryptedAndUsedOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.enableTLS(t)
	listener := &recordingListener{Listener: n.configs[1].Listener}
	n.configs[1].Listener = listener
	first, second := n.startEndpoints(t)
	n.cutAfterSpareSessions(t, first, second)
	n.healAndDeliver(t, first, second, "healed")

	listener.mutex.Lock()
	index := slices.IndexFunc(listener.recordings, func(recording *bytes.Buffer) bool { return bytes.HasPrefix(recording.Bytes(), []byte{0}) })
	var recorded []byte
	if index >= 0 {
		recorded = slices.Clone(listener.recordings[index].Bytes())
	}
	listener.mutex.Unlock()
	if recorded == nil || bytes.Contains(recorded, []byte("healed")) {
		t.Fatalf("the connection that continued the spare session received %q, expected ciphertext", recorded)
	}
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := socket.Write(recorded); err != nil {
		t.Fatal(err)
	}
	if count, _ := io.ReadFull(socket, make([]byte, 1)); count != 0 {
		t.Error("a second connection with the same bytes was answered, expected it to be closed")
	}
}
