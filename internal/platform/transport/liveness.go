package transport

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// A silent path must be detected, because TCP's retransmission backoff resumes
// up to a minute after a partition heals. Any byte from the peer shows that the
// path works, so traffic that is answered needs no keepalives: a node owes one only
// after answerFrameCount frames without a write of its own. A single lost frame
// goes unnoticed until its sender's retries bring the count there.
const (
	answerFrameCount = 4
	// answerSizeBytes makes a large frame on a slow link count before its end.
	answerSizeBytes = 4 << 10
	monitorInterval = 250 * time.Millisecond
	// maxSilentTickCount is the timeout. Counting ticks keeps a stall of this node out of it.
	maxSilentTickCount = 6
	// With stripes, a retransmission timeout on any of them stops the reads.
	maxStripedSilentTickCount = 16
)

var errSilentPath = fmt.Errorf("no answer to %d frames within %v", answerFrameCount, maxSilentTickCount*monitorInterval)

// liveness is a link's state for that detection.
type liveness struct {
	// unansweredFrameCount counts the frames queued since the last read.
	unansweredFrameCount atomic.Int64
	silentTickCount      atomic.Int64
	// What has been read since the last write.
	readFrameCount, readBytes atomic.Int64
	// deliveryCount is the number of running Handler calls.
	deliveryCount atomic.Int64
}

func (l *liveness) recordRead(sizeBytes int) {
	l.unansweredFrameCount.Store(0)
	l.silentTickCount.Store(0)
	l.readBytes.Add(int64(sizeBytes))
}

func (l *liveness) recordWrite() {
	l.readFrameCount.Store(0)
	l.readBytes.Store(0)
}

func (l *liveness) beginDelivery() {
	l.readFrameCount.Add(1)
	l.deliveryCount.Add(1)
}

func (l *liveness) endDelivery() { l.deliveryCount.Add(-1) }

// observedReader records the reads of source.
type observedReader struct {
	source   io.Reader
	liveness *liveness
}

func (r observedReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer)
	if length > 0 {
		r.liveness.recordRead(length)
	}
	return length, err
}

func (t *Transport) monitorLinks() {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.context.Done():
			return
		case <-ticker.C:
		}
		for _, remote := range *t.peers.Load() {
			for class := range remote.links {
				remote.links[class].checkLiveness()
			}
			t.renewSpareSession(remote)
		}
	}
}

func (l *link) checkLiveness() {
	state := &l.liveness
	// A Handler that blocks keeps this node from reading, and must not look like
	// packet loss to either side.
	isDelivering := state.deliveryCount.Load() > 0
	if isDelivering || state.readFrameCount.Load() >= answerFrameCount || state.readBytes.Load() >= answerSizeBytes {
		l.enqueueKeepalive()
	}
	if isDelivering || state.unansweredFrameCount.Load() < answerFrameCount {
		return
	}
	l.mutex.Lock()
	connections := [...]*connection{l.dialed, l.accepted}
	current := l.getWritableConnection()
	l.mutex.Unlock()
	if current == nil || !current.isEstablished.Load() {
		return
	}
	limit := int64(maxSilentTickCount)
	if current.chunks != nil && current.chunks.hasStripes() {
		limit = maxStripedSilentTickCount
	}
	if state.silentTickCount.Add(1) <= limit {
		return
	}
	for _, failed := range connections {
		if failed != nil {
			l.removeConnection(failed, errSilentPath)
		}
	}
}
