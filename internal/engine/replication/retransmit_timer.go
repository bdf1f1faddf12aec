package replication

import "time"

// maxRetransmitDelay permits a retransmission within snapshotTimeout.
const maxRetransmitDelay = snapshotTimeout / 2

// retransmitTimer adapts a bulk transfer's timeout to its path. On a slow link the first
// copy is still queued when a fixed timeout expires, and the duplicates then fill the link.
type retransmitTimer struct{ delay time.Duration }

func (t retransmitTimer) getDelay(minimum time.Duration) time.Duration {
	return min(max(t.delay, minimum), maxRetransmitDelay)
}

func (t *retransmitTimer) recordTimeout(minimum time.Duration) { t.delay = 2 * t.getDelay(minimum) }

// recordAnswer takes the delay of an answer to something that was sent only once.
func (t *retransmitTimer) recordAnswer(delay time.Duration) { t.delay = max(2*delay, t.delay*3/4) }
