package transport

import (
	"sync/atomic"
	"time"
)

// CUBIC and Reno take every lost packet for congestion, so at 1% loss and 250 ms one
// connection carries 70 kB/s, whatever the link's bandwidth. A socket to another
// region therefore selects BBR. Where that is unavailable, a connection that falls
// behind adds stripes (stripes.go). See journal/lossy-links.md.

const (
	lossTolerantAlgorithm = "bbr"
	// The limits of a socket's untransmitted bytes. Beyond them a write blocks,
	// which shows that the connection is behind.
	maxUnsentSizeBytes        = 128 << 10
	maxStripedUnsentSizeBytes = 16 << 10

	// blockedWriteDuration is the time from which a chunk's write counts as blocked.
	blockedWriteDuration = 20 * time.Millisecond
	// For yieldDuration after a blocked write, each connection of a lower priority to
	// the same region sends one full chunk per yieldInterval, which is 800 kB/s.
	yieldDuration = 500 * time.Millisecond
	yieldInterval = 20 * time.Millisecond
)

// regionPath is what the connections to one other region share.
type regionPath struct {
	// The arrays are indexed by Class. A lower class has the higher priority.
	sentBytes [classStream + 1]atomic.Uint64
	// blockedAt is the Transport's time of the latest blocked write.
	blockedAt [classStream + 1]atomic.Int64
	// dialCount is the number of links whose dial has no answer yet.
	dialCount atomic.Int64
}

// isYielding reports whether a connection with a higher priority than class is behind at time now.
func (p *regionPath) isYielding(class Class, now time.Duration) bool {
	for higher := ClassLive; higher < class; higher++ {
		if blockedAt := time.Duration(p.blockedAt[higher].Load()); blockedAt != 0 && now-blockedAt < yieldDuration {
			return true
		}
	}
	return false
}

// configureSocket prepares a connection that carries class, if remote is in another region.
func (t *Transport) configureSocket(current *connection, remote *peer, class Class) {
	if !remote.isRemoteRegion {
		return
	}
	current.socket.sentBytes = &t.paths[remote.region].sentBytes[min(class, classStream)]
	if class != ClassRaft {
		current.socket.SetPoller(t.config.Poller)
	}
	if !t.config.UsesHostCongestionControl {
		err := setCongestionControl(current.socket.Conn, lossTolerantAlgorithm)
		if current.isLossTolerant = err == nil; err != nil {
			t.congestionWarning.Do(func() {
				t.config.Logger.Warn("connections to other regions cannot use BBR, and add parallel connections under loss; load the kernel module tcp_bbr", "error", err)
			})
		}
	}
	t.lacksLossTolerance.Store(!current.isLossTolerant)
	sizeBytes := maxStripedUnsentSizeBytes
	if current.isLossTolerant {
		sizeBytes = maxUnsentSizeBytes
	}
	// Without the limit a write blocks later, when the whole send buffer is full.
	_ = limitUnsentBytes(current.socket.Conn, sizeBytes)
}
