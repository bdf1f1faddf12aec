package transport

import (
	"context"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// link is the queue and the connection of one peer and class. Either node may
// dial. A connection has one goroutine, which reads; the writer's goroutine runs
// only while there is something that the sender has not written itself.
type link struct {
	transport *Transport
	peer      *peer
	class     Class
	liveness  liveness
	warnings  rate.Sometimes

	mutex          sync.Mutex
	queue          [][]byte
	queueSizeBytes int
	needsKeepalive bool
	hasWriter      bool
	// Both connections exist only after the two nodes have dialed at once. The
	// one that the lower node ID dialed is then written, and the other stays idle.
	dialed, accepted *connection
	// cancelDial ends the latest dial or its backoff.
	cancelDial context.CancelFunc

	// These belong to the writer.
	// takenFrames is the last result of takeFrames, whose array becomes the next queue.
	takenFrames [][]byte
	dialedAt    time.Time
	redialDelay time.Duration
}

func (l *link) initialize(transport *Transport, remote *peer, class Class) {
	l.transport, l.peer, l.class = transport, remote, class
	l.warnings.Interval = warningInterval
}

func (l *link) enqueueFrame(frame []byte) bool {
	sizeBytes := frameHeaderSizeBytes + len(frame)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) > 0 && l.queueSizeBytes+sizeBytes > maxQueueSizeBytes {
		return false
	}
	l.queue = append(l.queue, frame)
	l.queueSizeBytes += sizeBytes
	l.transport.queuedBytes.Add(int64(sizeBytes))
	l.liveness.unansweredFrameCount.Add(1)
	if !l.tryWriteQueue() {
		l.startWriter()
	}
	return true
}

// tryWriteQueue writes a short queue without blocking, which costs less than waking a
// thread for it. It requires the mutex, and reports whether nothing is left to write.
func (l *link) tryWriteQueue() bool {
	current := l.getWritableConnection()
	if l.hasWriter || current == nil || !current.isEstablished.Load() || !current.canWriteInline(l.queueSizeBytes) {
		return false
	}
	frames, sizeBytes := l.takeFrames()
	// The writer sends the rest with its keepalive, or meets the error again.
	l.needsKeepalive = current.writeFrames(frames, false) != nil || current.socket.hasUnsentBytes()
	l.transport.sentBytes.Add(uint64(sizeBytes))
	clear(frames)
	return !l.needsKeepalive
}

// enqueueKeepalive writes a keepalive, and dials if there is no connection.
func (l *link) enqueueKeepalive() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.needsKeepalive = true
	l.startWriter()
}

// startWriter requires the mutex.
func (l *link) startWriter() {
	if !l.hasWriter {
		l.hasWriter = l.transport.startGoroutine(l.runWriter)
	}
}

// takeFrames empties the queue. It requires the mutex.
func (l *link) takeFrames() (frames [][]byte, sizeBytes int) {
	clear(l.takenFrames)
	frames, sizeBytes = l.queue, l.queueSizeBytes
	l.queue, l.takenFrames, l.queueSizeBytes, l.needsKeepalive = l.takenFrames[:0], frames, 0, false
	l.transport.queuedBytes.Add(-int64(sizeBytes))
	l.liveness.recordWrite()
	return frames, sizeBytes
}

// dropFrames empties the queue unless a connection can carry it, and returns
// the number of frames that it had.
func (l *link) dropFrames() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.getWritableConnection() != nil {
		return len(l.queue)
	}
	frames, _ := l.takeFrames()
	clear(frames)
	l.transport.droppedFrameCount.Add(uint64(len(frames)))
	return len(frames)
}

// getWritableConnection requires the mutex.
func (l *link) getWritableConnection() *connection {
	if l.accepted == nil || l.dialed != nil && l.transport.config.Node < l.peer.id {
		return l.dialed
	}
	return l.accepted
}

func (l *link) runWriter() {
	for {
		l.mutex.Lock()
		current := l.getWritableConnection()
		switch {
		case len(l.queue) == 0 && !l.needsKeepalive:
			clear(l.takenFrames)
			l.hasWriter = false
			l.mutex.Unlock()
			return
		case current == nil:
			ctx, cancel := context.WithCancel(l.peer.context)
			l.cancelDial = cancel
			l.mutex.Unlock()
			l.dial(ctx)
			cancel()
		default:
			frames, sizeBytes := l.takeFrames()
			l.mutex.Unlock()
			if err := current.writeFrames(frames, true); err != nil {
				l.transport.droppedFrameCount.Add(uint64(len(frames)))
				l.removeConnection(current, err)
			} else {
				l.transport.sentBytes.Add(uint64(sizeBytes))
			}
		}
	}
}

// dial installs a connection or drops the queue. ctx ends early if the peer connects first.
func (l *link) dial(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(l.redialDelay - time.Since(l.dialedAt)):
	}
	// A connection that outlived the longest backoff restarts the sequence.
	if time.Since(l.dialedAt) > 2*maxRedialDelay {
		l.redialDelay = 0
	}
	l.dialedAt, l.redialDelay = time.Now(), min(max(2*l.redialDelay, minRedialDelay), maxRedialDelay)
	dialed, err := l.openSocket(ctx)
	if err == nil {
		err = l.transport.startHandshake(ctx, dialed, l.peer, l.class, stripeAddress{})
	}
	if err != nil {
		l.dropFrames()
		if ctx.Err() == nil {
			l.reportFailure(err, isConnectionReset(err))
		}
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.transport.startGoroutine(func() { l.serveConnection(dialed) }) {
		l.dialed = dialed
	} else {
		dialed.abort()
	}
}

// installAccepted makes the link use a connection that the peer has dialed.
func (l *link) installAccepted(accepted *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The peer dials only when it has no connection, so it has closed the earlier
	// ones, though the path may have lost the FIN. It cannot yet know of a new one.
	if l.accepted != nil {
		l.accepted.abort()
	}
	if l.dialed != nil && time.Since(l.dialed.openedAt) > handshakeTimeout {
		l.dialed.abort()
		l.dialed = nil
	}
	if l.accepted = accepted; l.cancelDial != nil {
		l.cancelDial()
	}
}

// serveConnection delivers a connection's frames until it fails.
func (l *link) serveConnection(current *connection) {
	defer context.AfterFunc(l.peer.context, current.abort)()
	if !current.isEstablished.Load() {
		if err := l.transport.readHelloReply(current, l.peer); err != nil {
			l.removeConnection(current, err)
			return
		}
	}
	if l.class == ClassLive && l.peer.keepsSpareSession {
		l.peer.spares.needsRenewal.Store(true)
	}
	l.removeConnection(current, l.deliverFrames(current))
}

// removeConnection closes failed. Only the first call for a connection reports err.
func (l *link) removeConnection(failed *connection, err error) {
	l.mutex.Lock()
	wasInstalled := l.dialed == failed || l.accepted == failed
	if l.dialed == failed {
		l.dialed = nil
	} else if wasInstalled {
		l.accepted = nil
	}
	l.mutex.Unlock()
	failed.abort()
	if !wasInstalled || l.peer.context.Err() != nil {
		return
	}
	// A running peer also closes a connection, when it finds the path silent.
	// Only the answer to a new dial shows whether its process has ended.
	isEstablished := failed.isEstablished.Load()
	isRejected := !isEstablished && isConnectionReset(err)
	l.reportFailure(err, isRejected && !failed.hasSpareSession)
	if isRejected && failed.hasSpareSession {
		// The peer has restarted and lost the session, and the frames that used it.
		l.transport.config.Handler.OnPathRestored(l.peer.id, l.class)
	}
	if isEstablished || failed.hasSpareSession {
		l.enqueueKeepalive()
	}
}

func (l *link) deliverFrames(current *connection) error {
	l.liveness.recordRead(0)
	frames := frameReader{source: observedReader{current, &l.liveness}}
	for {
		frame, err := frames.readFrame()
		if err != nil {
			return err
		}
		l.transport.receivedBytes.Add(uint64(frameHeaderSizeBytes + len(frame)))
		l.liveness.beginDelivery()
		l.transport.config.Handler.OnFrame(l.peer.id, l.class, frame)
		l.liveness.endDelivery()
	}
}

func (l *link) reportFailure(err error, isReset bool) {
	if isReset {
		l.transport.config.Handler.OnConnectionReset(l.peer.id)
	}
	l.warnings.Do(func() {
		l.transport.config.Logger.Warn("peer connection failed", "peer", l.peer.id, "class", l.class, "error", err)
	})
}

func isConnectionReset(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNREFUSED) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
