package client

import (
	"sync"
	"time"
)

// The pause after a poll is pollIdleFactor times its duration, between minRetryDelay and maxBackoff.
const pollIdleFactor = 4

// streamQueue holds the calls that no stream could take. One timer polls for all
// of them: with a timer each, an outage's calls left no CPU time to reconnect.
type streamQueue struct {
	mutex sync.Mutex
	calls []*Call
	// isPolling is true from the first call until a poll leaves none.
	isPolling bool
}

// queueForStream starts another attempt of call at the next poll.
func (c *Client) queueForStream(call *Call) {
	queue := &c.streamQueue
	queue.mutex.Lock()
	queue.calls = append(queue.calls, call)
	if queue.isPolling {
		queue.mutex.Unlock()
	} else {
		c.schedulePollAndUnlock(minRetryDelay)
	}
}

// schedulePollAndUnlock starts the timer if calls are queued, or fails them if the
// client is closed. The caller holds the queue's mutex.
func (c *Client) schedulePollAndUnlock(delay time.Duration) {
	queue := &c.streamQueue
	var unsentCalls []*Call
	if queue.isPolling = len(queue.calls) > 0 && c.startTimer(delay, c.pollStreamQueue); !queue.isPolling {
		unsentCalls, queue.calls = queue.calls, nil
	}
	queue.mutex.Unlock()
	for _, call := range unsentCalls {
		c.failUnsentCall(call)
	}
}

func (c *Client) pollStreamQueue() {
	queue, startedAt := &c.streamQueue, c.getTime()
	queue.mutex.Lock()
	calls := queue.calls
	queue.calls = make([]*Call, 0, len(calls))
	queue.mutex.Unlock()
	for _, call := range calls {
		if c.isAbandoned(call) {
			c.failUnsentCall(call)
		} else {
			c.startAttempt(call, c.getTime())
		}
	}
	queue.mutex.Lock()
	c.schedulePollAndUnlock(min(max(minRetryDelay, pollIdleFactor*(c.getTime()-startedAt)), maxBackoff))
}
