package client

import (
	"fmt"
	"math"
	"time"
)

const (
	watchdogInterval = 20 * time.Millisecond
	// deadStreamTimeout is the silence, beyond Options.SilenceTimeout, after which
	// a stream is replaced. Until then it may recover: reconnecting to a node
	// that is only short of CPU would add to its load.
	deadStreamTimeout = 3 * time.Second
)

// watchdog is the state of a stream's timeout and silence detection. It runs
// only while the server owes a message.
type watchdog struct {
	timer   *time.Timer
	isArmed bool
	// isMessageDue is true if a request was enqueued after the last message.
	isMessageDue bool
	// silence advances by one interval per tick and not by the clock, so that a
	// pause of this process does not count as silence of the server.
	silence time.Duration
}

// armWatchdog notes a new request. The caller holds s.mutex.
func (s *stream) armWatchdog() {
	w := &s.watchdog
	w.isMessageDue = true
	switch {
	case w.isArmed:
	case w.timer == nil:
		w.isArmed, w.timer = true, time.AfterFunc(watchdogInterval, s.checkProgress)
	default:
		w.isArmed = true
		w.timer.Reset(watchdogInterval)
	}
}

// recordMessage notes a message from the server. The caller holds s.mutex.
func (s *stream) recordMessage() {
	s.watchdog.isMessageDue, s.watchdog.silence = false, 0
	s.isUsable.Store(!s.isRetired())
}

func (s *stream) checkProgress() {
	silenceTimeout := s.client.options.SilenceTimeout
	hasAlternative := false
	if other := s.client.routes.Load().findStream(s.lane, 0, s.node); other != nil {
		hasAlternative = other != s
	}
	s.mutex.Lock()
	w := &s.watchdog
	w.isArmed = (s.attempts.count > 0 || w.isMessageDue) && s.rpc.Context().Err() == nil
	if !w.isArmed {
		s.mutex.Unlock()
		return
	}
	w.timer.Reset(watchdogInterval)
	if !s.isDispatching.Load() {
		w.silence += watchdogInterval
	}
	silence := w.silence
	shouldFailOver := silence >= silenceTimeout && hasAlternative
	if shouldFailOver {
		// isMessageDue keeps the watchdog armed after the attempts have moved.
		w.isMessageDue = true
		s.isUsable.Store(false)
	}
	s.mutex.Unlock()

	switch {
	case silence >= silenceTimeout+deadStreamTimeout:
		s.cancel(fmt.Errorf("no message for %v", silence))
	case shouldFailOver:
		s.failAttempts(math.MaxInt64, fmt.Sprintf("no message from %s for %v", s.node.address, silence))
	default:
		s.failAttempts(s.client.getTime(), "no response before the timeout")
	}
}
