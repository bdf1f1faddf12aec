package client

import (
	"fmt"
	"math"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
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
	// isMessageDue is true if a request was sent after the last message.
	isMessageDue bool
	// silence advances by one interval per tick and not by the clock, so that a
	// pause of this process does not count as silence of the server.
	silence time.Duration
}

// armWatchdog notes a new request. The caller holds s.mutex.
func (s *stream) armWatchdog() {
	w := &s.watchdog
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
		w.silence = 0 // Requests that ended unsent get no message.
		s.mutex.Unlock()
		return
	}
	// The receiver has yet to lock s.mutex in retire, so Close is still waiting for it.
	s.client.goroutines.Add(1)
	defer s.client.goroutines.Done()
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
		s.failAttempts(math.MaxInt64, supersedeAttempt, fmt.Sprintf("no message from %s for %v", s.node.address, silence))
	default:
		now := s.client.getTime()
		s.failAttempts(now, s.newAttemptRenewer(now), "no response before the timeout")
	}
}

// renewAttempt handles the timeout of a call's latest attempt. The stream is
// reliable and its node is not silent, so the response is probably only late:
// the attempt stays outstanding, and is retried only within the retry budget.
func (c *Client) renewAttempt(slot *attemptSlot, now time.Duration) bool {
	call := slot.call
	if call.isPlainRead() && now >= call.deadline {
		c.extendReadDeadline(call)
	}
	switch {
	case now >= call.deadline || !call.hasAttemptsLeft() || c.isAbandoned(call):
		return false
	case c.classes[call.class].retryBudget.take(now):
		slot.supersede()
	default:
		slot.deadline = min(now+call.attemptTimeout, call.deadline)
	}
	return true
}

func supersedeAttempt(slot *attemptSlot) bool {
	slot.supersede()
	return true
}

func abandonAttempt(*attemptSlot) bool { return false }

// failAttempts passes to renew each call's latest attempt whose deadline is not
// after cutoff. Those that it rejects or supersedes get the outcome unknown.
func (s *stream) failAttempts(cutoff time.Duration, renew func(*attemptSlot) bool, message string) {
	var calls []*Call
	s.mutex.Lock()
	now := s.client.getTime()
	s.attempts.removeExpired(cutoff, func(slot *attemptSlot) bool {
		call := slot.call
		if call == nil {
			return now < slot.deadline
		}
		isRenewed := renew(slot)
		if !isRenewed || slot.call == nil {
			calls = append(calls, call)
		}
		return isRenewed
	})
	s.mutex.Unlock()
	for _, call := range calls {
		call.setFailure(sunreachv1.Outcome_OUTCOME_UNKNOWN, codeUnknown, message)
		s.client.finishAttempt(call, s, now)
	}
}
