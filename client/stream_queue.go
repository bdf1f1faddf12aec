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
	defer queue.mutex.Unlock()
	queue.calls = append(queue.calls, call)
	if !queue.isPolling {
		queue.isPolling = true
		time.AfterFunc(minRetryDelay, c.pollStreamQueue)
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
	defer queue.mutex.Unlock()
	if queue.isPolling = len(queue.calls) > 0; queue.isPolling {
		time.AfterFunc(min(max(minRetryDelay, pollIdleFactor*(c.getTime()-startedAt)), maxBackoff), c.pollStreamQueue)
	} else {
		queue.calls = nil
	}
}
