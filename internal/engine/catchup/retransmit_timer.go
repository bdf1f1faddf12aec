package catchup

import "time"

const (
	// MinRetransmitDelay is the least time after which a sender repeats a chunk.
	MinRetransmitDelay = 300 * time.Millisecond
	// MaxRetransmitDelay permits a retransmission within Timeout.
	MaxRetransmitDelay = Timeout / 2
)

// RetransmitTimer adapts a bulk transfer's timeout to its path. On a slow link the first
// copy is still queued when a fixed timeout expires, and the duplicates then fill the link.
type RetransmitTimer struct {
	MinDelay time.Duration

	delay time.Duration
}

// GetDelay returns the current timeout.
func (t *RetransmitTimer) GetDelay() time.Duration {
	return min(max(t.delay, t.MinDelay), MaxRetransmitDelay)
}

// RecordTimeout doubles the timeout.
func (t *RetransmitTimer) RecordTimeout() { t.delay = 2 * t.GetDelay() }

// RecordAnswer takes the delay of an answer to something that was sent only once.
func (t *RetransmitTimer) RecordAnswer(delay time.Duration) { t.delay = max(2*delay, t.delay*3/4) }
