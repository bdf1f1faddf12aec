package transport_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/lab/wan"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// newNarrowNetwork returns a network whose writes block, and whose nodes keep the host's congestion control.
func newNarrowNetwork(t *testing.T) *network {
	n := newNetwork(t)
	n.enableTLS(t)
	n.emulator.SetConditions(0, 1, wan.Conditions{RoundTrip: 10 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRatio: 0.01, BitsPerSecond: 16e6})
	for index := range n.configs {
		n.configs[index].UsesHostCongestionControl = true
	}
	return n
}

// buildFrame returns incompressible content that only index determines.
func buildFrame(index int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(index))
	frame := make([]byte, 1+index*7919%100_000)
	_, _ = rand.NewChaCha8(seed).Read(frame)
	return frame
}

// exchangeFrames sends count frames from firstIndex, and requires them in order.
func exchangeFrames(t *testing.T, from, to *endpoint, firstIndex, count int) {
	t.Helper()
	for index := firstIndex; index < firstIndex+count; index++ {
		from.Send(2, transport.ClassBulk, buildFrame(index))
	}
	for index := firstIndex; index < firstIndex+count; index++ {
		if frame := to.receiveFrame(t); !bytes.Equal(frame.data, buildFrame(index)) {
			t.Fatalf("frame %d has size %d and other content than was sent", index, len(frame.data))
		}
	}
}

func TestFramesKeepTheirOrderWhileStripesOpenAndClose(t *testing.T) {
	t.Parallel()
	first, second := newNarrowNetwork(t).startEndpoints(t)
	const batchCount = 40
	index := 0
	for deadline := time.Now().Add(testTimeout); first.GetStatistics().StripeCount == 0; index += batchCount {
		if exchangeFrames(t, first, second, index, batchCount); time.Now().After(deadline) {
			t.Fatal("a connection whose writes block has opened no stripe")
		}
	}
	exchangeFrames(t, first, second, index, batchCount)
	for deadline := time.Now().Add(testTimeout); first.GetStatistics().StripeCount > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("an idle connection keeps %d stripes", first.GetStatistics().StripeCount)
		}
	}
	exchangeFrames(t, first, second, index, 3)
	statistics := first.GetStatistics()
	if sent := statistics.InterRegionBytes[1]; statistics.DroppedFrameCount != 0 || sent.Bulk < statistics.SentBytes || sent.Bulk > statistics.SentBytes*11/10 {
		t.Errorf("statistics=%+v; expected no dropped frame, and slightly more bulk bytes than frame bytes", statistics)
	}
}

// A feed's source writes on a stream that its subscriber has dialed.
func TestAcceptorOfAStreamOpensStripesAndClosesThemWithIt(t *testing.T) {
	t.Parallel()
	first, second := newNarrowNetwork(t).startEndpoints(t)
	dialed, err := first.DialStream(t.Context(), 2)
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := second.StreamListener().Accept()
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		defer accepted.Close()
		for index, err := 0, error(nil); err == nil; index++ {
			_, err = accepted.Write(buildFrame(index))
		}
	}()
	if err := dialed.SetReadDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	for index, stripedCount := 0, 0; stripedCount < 40; index++ {
		actual := make([]byte, len(buildFrame(index)))
		if _, err := io.ReadFull(dialed, actual); err != nil || !bytes.Equal(actual, buildFrame(index)) {
			t.Fatalf("write %d arrived with error=%v or other content, with %d stripes", index, err, second.GetStatistics().StripeCount)
		}
		if second.GetStatistics().StripeCount > 0 {
			stripedCount++
		}
	}
	_ = dialed.Close()
	for deadline := time.Now().Add(testTimeout); second.GetStatistics().StripeCount > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a closed stream keeps %d stripes", second.GetStatistics().StripeCount)
		}
	}
}

func TestBacklogIsCompressedAndLiveTrafficIsNot(t *testing.T) {
	t.Parallel()
	first, second := newNetwork(t).startEndpoints(t)
	frame := bytes.Repeat([]byte("transfer 1 gold to oceania "), 4000)
	for _, class := range []transport.Class{transport.ClassLive, transport.ClassBulk} {
		if first.Send(2, class, frame); !bytes.Equal(second.receiveFrame(t).data, frame) {
			t.Fatalf("the frame of class %d has changed", class)
		}
	}
	if sent := first.GetStatistics().InterRegionBytes[1]; sent.Live < uint64(len(frame)) || sent.Bulk > uint64(len(frame)/10) {
		t.Errorf("a frame of %d bytes took %+v; expected all of it live, and under a tenth as bulk", len(frame), sent)
	}
}
