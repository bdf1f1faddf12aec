package reactor

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connectSockets(t *testing.T) (writer, reader *Socket) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	accepted, err := Listener{listener}.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { _ = errors.Join(dialed.Close(), accepted.Close()) })
	requireNoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	return NewSocket(dialed), FindSocket(accepted.LocalAddr())
}

// startRounds returns a Poller with a round every interval.
func startRounds(t *testing.T, interval time.Duration) *Poller {
	poller := new(Poller)
	var group sync.WaitGroup
	group.Go(func() {
		defer poller.Close()
		for ; t.Context().Err() == nil; time.Sleep(interval) {
			poller.Schedule(2 * pollLead)
		}
	})
	t.Cleanup(group.Wait)
	return poller
}

func transferByte(t *testing.T, writer, reader *Socket) {
	t.Helper()
	_, err := writer.Write([]byte{1})
	requireNoError(t, err)
	_, err = reader.Read(make([]byte, 2))
	requireNoError(t, err)
}

func TestSocketCarriesEveryByteWhilePollingStartsAndStops(t *testing.T) {
	t.Parallel()
	writer, reader := connectSockets(t)
	reader.SetPoller(startRounds(t, 2*pollGracePeriod))
	expected := make([]byte, 16<<20)
	_, _ = rand.Read(expected)
	go func() {
		defer writer.Close()
		rest := expected
		for sizeBytes := 1; len(rest) > 0; sizeBytes += sizeBytes/8 + 1 {
			part := rest[:min(sizeBytes, len(rest))]
			count, _ := writer.TryWrite(part)
			_, _ = writer.Write(part[count:]) // The reader notices a failure.
			rest = rest[len(part):]
			time.Sleep(time.Millisecond)
		}
	}()
	if received, err := io.ReadAll(reader); err != nil || !bytes.Equal(received, expected) {
		t.Errorf("received %d bytes with err=%v, expected the %d written ones", len(received), err, len(expected))
	}
}

func TestPolledReadEndsLikeAnyOther(t *testing.T) {
	t.Parallel()
	for expected, interrupt := range map[error]func(writer, reader *Socket) error{
		io.EOF:                 func(writer, _ *Socket) error { return writer.Close() },
		net.ErrClosed:          func(_, reader *Socket) error { return reader.Close() },
		os.ErrDeadlineExceeded: func(_, reader *Socket) error { return reader.SetReadDeadline(time.Now()) },
	} {
		writer, reader := connectSockets(t)
		reader.SetPoller(startRounds(t, 2*pollLead))
		transferByte(t, writer, reader)
		time.AfterFunc(5*time.Millisecond, func() { _ = interrupt(writer, reader) })
		if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Errorf("err=%v, expected %v", err, expected)
		}
	}
}

func TestInputWaitsForPollButNotForAnotherSchedule(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux defers reads")
	}
	writer, reader := connectSockets(t)
	poller := new(Poller)
	defer poller.Close()
	reader.SetPoller(poller)
	transferByte(t, writer, reader)
	const delay = 200 * time.Millisecond
	startedAt := time.Now()
	poller.Schedule(delay + 2*pollLead)
	if transferByte(t, writer, reader); time.Since(startedAt) < delay {
		t.Errorf("the read ended after %v, expected it at the poll after %v", time.Since(startedAt), delay)
	}
	// The reader is already waiting when the grace period ends, and the byte arrives after it.
	time.AfterFunc(10*pollGracePeriod, func() { _, _ = writer.Write([]byte{1}) })
	_, err := reader.Read(make([]byte, 2))
	requireNoError(t, err)
}

func TestTryWriteDoesNotBlock(t *testing.T) {
	t.Parallel()
	writer, _ := connectSockets(t)
	data := make([]byte, 64<<20)
	if count, err := writer.TryWrite(data); err != nil || count == len(data) {
		t.Errorf("count=%d and err=%v, expected fewer than %d bytes without a reader", count, err, len(data))
	}
}
