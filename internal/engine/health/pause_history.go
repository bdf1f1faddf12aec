package health

import "time"

const (
	// A silence of a busy peer from minShortPause to maxShortPause is a pause that can start a failover, which would not shorten it.
	minShortPause = 55 * time.Millisecond
	maxShortPause = 100 * time.Millisecond
	// After two such pauses within pauseMemory, the peer's timeout is at least pausingPeerTimeout. A
	// longer one would let a long stall of that peer exceed the latency limit (journal/fast-failover.md).
	pauseMemory        = time.Minute
	pausingPeerTimeout = 80 * time.Millisecond
)

// pauseHistory finds a peer whose host pauses it briefly, and too rarely for a jitterEstimate.
type pauseHistory struct {
	// endedAt has the monotonic times of the last two short pauses, oldest first, or zero.
	endedAt [2]time.Duration
}

func (h *pauseHistory) recordSilence(silence, now time.Duration) {
	if silence >= minShortPause && silence <= maxShortPause {
		h.endedAt = [2]time.Duration{h.endedAt[1], now}
	}
}

func (h *pauseHistory) getMinTimeout(now time.Duration) time.Duration {
	if h.endedAt[0] == 0 || now-h.endedAt[0] >= pauseMemory {
		return 0
	}
	return pausingPeerTimeout
}
