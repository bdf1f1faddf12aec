package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	frameHeaderSizeBytes = 4
	// recordSizeBytes is the largest TLS record. Frames are packed into full records.
	recordSizeBytes = 16 << 10
)

// sender owns the outbound connection of one peer and class.
type sender struct {
	transport *Transport
	peer      *peer
	class     Class
	startOnce sync.Once
	// frameSignal reports that the queue is not empty.
	frameSignal chan struct{}
	// redialSignal ends the backoff when the peer is known to be running.
	redialSignal chan struct{}

	mutex          sync.Mutex
	queue          [][]byte
	queueSizeBytes int
}

func (s *sender) initialize(transport *Transport, remote *peer, class Class) {
	s.transport, s.peer, s.class = transport, remote, class
	s.frameSignal, s.redialSignal = make(chan struct{}, 1), make(chan struct{}, 1)
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (s *sender) enqueueFrame(frame []byte) bool {
	s.startOnce.Do(func() { s.transport.startGoroutine(s.run) })
	sizeBytes := frameHeaderSizeBytes + len(frame)
	s.mutex.Lock()
	wasEmpty := len(s.queue) == 0
	hasCapacity := wasEmpty || s.queueSizeBytes+sizeBytes <= maxQueueSizeBytes
	if hasCapacity {
		s.queue = append(s.queue, frame)
		s.queueSizeBytes += sizeBytes
		s.transport.queuedBytes.Add(int64(sizeBytes))
	}
	s.mutex.Unlock()
	if wasEmpty {
		sendSignal(s.frameSignal)
	}
	return hasCapacity
}

// takeFrames empties the queue, which continues in the storage of spare.
func (s *sender) takeFrames(spare [][]byte) (frames [][]byte, sizeBytes int) {
	clear(spare)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames, sizeBytes = s.queue, s.queueSizeBytes
	s.queue, s.queueSizeBytes = spare[:0], 0
	s.transport.queuedBytes.Add(-int64(sizeBytes))
	return frames, sizeBytes
}

// run dials whenever there is a frame to send and no connection.
func (s *sender) run() {
	ctx, transport := s.peer.context, s.transport
	defer s.takeFrames(nil)
	redialDelay := minRedialDelay
	warnings := rate.Sometimes{Interval: warningInterval}
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.frameSignal:
		}
		dialTime := time.Now()
		wasEstablished, err := s.runConnection(ctx)
		if ctx.Err() != nil {
			return
		}
		staleFrames, _ := s.takeFrames(nil)
		transport.droppedFrameCount.Add(uint64(len(staleFrames)))
		if isConnectionReset(err) {
			transport.config.Handler.OnConnectionReset(s.peer.id)
		}
		if wasEstablished {
			redialDelay = minRedialDelay
		}
		warnings.Do(func() {
			transport.config.Logger.Warn("peer connection failed", "peer", s.peer.id, "class", s.class, "error", err)
		})
		select {
		case <-ctx.Done():
		case <-s.redialSignal:
		case <-time.After(redialDelay - time.Since(dialTime)):
		}
		redialDelay = min(2*redialDelay, maxRedialDelay)
	}
}

func isConnectionReset(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNREFUSED) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// runConnection dials and then writes frames until the connection fails.
func (s *sender) runConnection(parent context.Context) (wasEstablished bool, err error) {
	link, err := s.transport.dialPeer(parent, s.peer, s.class)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancelCause(parent)
	context.AfterFunc(ctx, link.abort)
	link.socket.isBatching = true
	monitor := &acknowledgementMonitor{link: link}
	var reader sync.WaitGroup
	reader.Go(func() {
		readErr := s.transport.readHelloReply(link, s.peer)
		if wasEstablished = readErr == nil; wasEstablished {
			readErr = monitor.readAcknowledgements()
		}
		cancel(readErr)
	})
	cancel(s.writeFrames(ctx, link, monitor))
	reader.Wait()
	return wasEstablished, context.Cause(ctx)
}

func (s *sender) writeFrames(ctx context.Context, link *connection, monitor *acknowledgementMonitor) error {
	var frames [][]byte
	writer := newFrameWriter(link)
	for {
		var sizeBytes int
		if frames, sizeBytes = s.takeFrames(frames); len(frames) == 0 {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-s.frameSignal:
				continue
			}
		}
		monitor.addSentBytes(sizeBytes)
		if err := writer.writeBatch(frames); err != nil {
			return err
		}
		s.transport.sentBytes.Add(uint64(sizeBytes))
	}
}

// acknowledgementMonitor fails a connection whose peer is silent for
// acknowledgementTimeout while bytes are unacknowledged.
type acknowledgementMonitor struct {
	link              *connection
	mutex             sync.Mutex
	isEstablished     bool
	sentBytes         uint64
	acknowledgedBytes uint64
}

func (m *acknowledgementMonitor) addSentBytes(sizeBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasIdle := m.sentBytes == m.acknowledgedBytes
	m.sentBytes += uint64(sizeBytes)
	if wasIdle && m.isEstablished {
		m.updateDeadline()
	}
}

func (m *acknowledgementMonitor) updateDeadline() {
	var deadline time.Time
	if m.acknowledgedBytes != m.sentBytes {
		deadline = time.Now().Add(acknowledgementTimeout)
	}
	_ = m.link.SetReadDeadline(deadline) // It fails only after a close, which the next read reports.
}

func (m *acknowledgementMonitor) readAcknowledgements() error {
	var acknowledgement [8]byte
	for {
		m.mutex.Lock()
		m.isEstablished = true
		m.acknowledgedBytes = binary.LittleEndian.Uint64(acknowledgement[:])
		m.updateDeadline()
		m.mutex.Unlock()
		if _, err := io.ReadFull(m.link, acknowledgement[:]); err != nil {
			return err
		}
	}
}
