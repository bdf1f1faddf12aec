package reactor

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// pollLead is how long before a round its poll is, so that the readers can decode what has arrived.
	// A long round has up to twice that, because a request that misses it waits longer.
	pollLead      = time.Millisecond
	leadsPerRound = 6
	// pollGracePeriod is how long after a poll the Poller waits for the next Schedule.
	pollGracePeriod = 2*pollLead + 2*time.Millisecond
	// A socket that has maxDeferredSizeBytes at a poll needs more than pollLead to be decoded,
	// and amortizes its wake-ups anyway. Its next busyReadCount reads are not deferred.
	maxDeferredSizeBytes = 32 << 10
	busyReadCount        = 256
	// maxEmptyPollCount is the number of polls after which a silent socket waits for an event again.
	maxEmptyPollCount = 16
	// maxPolledSocketCount keeps a poll well under pollLead.
	maxPolledSocketCount = 512
)

// Poller defers the reads of sockets whose input only the next commit round can use. It
// does so only while rounds are scheduled, and a read never depends on the scheduler's progress.
// The zero value has no scheduled round.
type Poller struct {
	mutex       sync.Mutex
	timer       *time.Timer
	waiting     []*Socket
	isScheduled bool
	// isActive lasts from a Schedule until a grace period has passed without another.
	isActive, isClosed bool
}

// Schedule announces a round after delay.
func (p *Poller) Schedule(delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		if p.timer == nil {
			p.timer = time.AfterFunc(math.MaxInt64, p.pollSockets)
		}
		p.isScheduled, p.isActive = true, true
		p.timer.Reset(delay - min(max(delay/leadsPerRound, pollLead), 2*pollLead))
	}
}

// Close releases the waiting readers.
func (p *Poller) Close() {
	p.mutex.Lock()
	p.isScheduled, p.isClosed = false, true
	p.mutex.Unlock()
	p.pollSockets()
}

// waitForPoll returns when socket has input at a poll, or is not polled.
func (p *Poller) waitForPoll(socket *Socket) {
	p.mutex.Lock()
	isPolled := p.isActive && len(p.waiting) < maxPolledSocketCount && socket.setWakeUpsSuppressed(true) == nil
	if isPolled {
		p.waiting, socket.emptyPollCount = append(p.waiting, socket), 0
	}
	p.mutex.Unlock()
	if isPolled {
		<-socket.polled
	}
}

func (p *Poller) pollSockets() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isActive, p.isScheduled = p.isScheduled, false; p.isActive {
		p.timer.Reset(pollGracePeriod)
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(socket *Socket) bool {
		sizeBytes, err := socket.raw.countUnreadBytes()
		if socket.emptyPollCount++; p.isActive && err == nil && sizeBytes == 0 && socket.emptyPollCount < maxEmptyPollCount {
			return false
		}
		if sizeBytes >= maxDeferredSizeBytes {
			socket.undeferredReadCount = busyReadCount
		}
		socket.polled <- struct{}{}
		return true
	})
}
