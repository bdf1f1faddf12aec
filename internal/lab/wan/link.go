package wan

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	packetSizeBytes = 1448
	// lossDetectionDelay is the recoveryDelay of a link between regions.
	lossDetectionDelay     = 10 * time.Millisecond
	maxRetransmissionCount = 15
	// minRetransmissionTimeout replaces lossDetectionDelay at a node, as for a connection with few packets in flight.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// link is one direction between two regions, or of one node.
type link struct {
	mutex      sync.Mutex
	conditions Conditions
	random     *rand.Rand
	// recoveryDelay is added to one round trip for each retransmission.
	recoveryDelay time.Duration
	// busyUntil is when the bytes scheduled so far have passed the bandwidth cap.
	busyUntil time.Time
}

func (l *link) setConditions(conditions Conditions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conditions = conditions
}

// scheduleTransmission returns when sizeBytes, offered at now, have left the
// sender and when they reach the receiver.
func (l *link) scheduleTransmission(now time.Time, sizeBytes int) (departure, arrival time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conditions := &l.conditions
	departure = now
	if conditions.BitsPerSecond > 0 {
		if l.busyUntil.After(now) {
			departure = l.busyUntil
		}
		departure = departure.Add(time.Duration(int64(sizeBytes) * 8 * int64(time.Second) / conditions.BitsPerSecond))
		l.busyUntil = departure
	}
	delay := conditions.RoundTrip / 2
	if conditions.Jitter > 0 {
		delay += time.Duration(l.random.Int64N(int64(conditions.Jitter)) / 2)
	}
	if conditions.LossRatio > 0 {
		probability := 1 - math.Pow(1-conditions.LossRatio, float64(sizeBytes/packetSizeBytes+1))
		for count := 0; count < maxRetransmissionCount && l.random.Float64() < probability; count++ {
			delay += conditions.RoundTrip + l.recoveryDelay
			probability = conditions.LossRatio
		}
	}
	return departure, departure.Add(delay)
}
