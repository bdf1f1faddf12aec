package relay

import "time"

const (
	minBacklogWindowSizeBytes, maxBacklogWindowSizeBytes = 1 << 10, 512 << 10
	// maxBacklogFloorSizeBytes bounds the window that maxDrainDuration needs, and so what the receiver queues for a channel.
	maxBacklogFloorSizeBytes = 8 << 20
	// targetQueueDelay is how long a backlog may make live frames wait in the network.
	targetQueueDelay = 50 * time.Millisecond
	// A window grows by maxWindowFactor while pings wait less than idleQueueDelay, and shrinks by at most minWindowFactor at a time.
	idleQueueDelay                   = 10 * time.Millisecond
	minWindowFactor, maxWindowFactor = 0.5, 1.5
	// minAdjustmentInterval is that of the pings.
	minAdjustmentInterval = 200 * time.Millisecond
	// maxDrainDuration is half of the time that the guarantee of delivery allows.
	maxDrainDuration = 15 * time.Second
	// maxTransferDrainDuration replaces it for the transfer lane beside a backlog, which gets the last second of the cut at once.
	maxTransferDrainDuration = 3 * time.Second
)

// Path is what pings show of the link to a shard's region.
type Path struct {
	// RoundTrip is the latest, and BaseRoundTrip the least of the last minutes.
	RoundTrip, BaseRoundTrip time.Duration
}

// backlogWindow is the window of a backlog's channel. Like LEDBAT (RFC 6817), it yields once a queue forms in the network,
// which live frames would wait in. It never falls below what drains the channel in maxDrainDuration. See journal/lossy-links.md.
type backlogWindow struct {
	sizeBytes float64
	// peakSizeBytes is the most that has waited since the channel was empty.
	peakSizeBytes int
	// deliveryTime is that of the latest segment, from its transmission until its acknowledgement.
	deliveryTime time.Duration
	adjustedAt   time.Duration
}

func (w *backlogWindow) isInUse() bool { return w.peakSizeBytes > 0 }

// getSizeBytes returns the window of a channel with waitingSizeBytes in its outbox.
func (w *backlogWindow) getSizeBytes(waitingSizeBytes int, drainDuration time.Duration, path Path) int {
	w.peakSizeBytes = max(w.peakSizeBytes, waitingSizeBytes)
	bytesPerSecond := float64(w.peakSizeBytes) / drainDuration.Seconds()
	floor := max(bytesPerSecond*max(w.deliveryTime, path.BaseRoundTrip).Seconds(), minBacklogWindowSizeBytes)
	w.sizeBytes = max(min(w.sizeBytes, maxBacklogWindowSizeBytes), min(floor, maxBacklogFloorSizeBytes))
	return int(w.sizeBytes)
}

// observeDelivery adjusts the window about once per round trip. acknowledgementDelay is that of Network.
func (w *backlogWindow) observeDelivery(sentAt, now, acknowledgementDelay time.Duration, path Path) {
	// A segment may have waited for a heal, or for a new leader.
	w.deliveryTime = min(now-sentAt, 2*path.RoundTrip+targetQueueDelay+acknowledgementDelay)
	if sentAt < w.adjustedAt || now-w.adjustedAt < minAdjustmentInterval {
		return
	}
	factor := maxWindowFactor
	if path.RoundTrip-path.BaseRoundTrip >= idleQueueDelay {
		factor = min(max(float64(path.BaseRoundTrip+targetQueueDelay)/float64(path.RoundTrip), minWindowFactor), maxWindowFactor)
	}
	w.sizeBytes, w.adjustedAt = w.sizeBytes*factor, now
}
