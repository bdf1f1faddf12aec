package connlimit

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

const (
	// trackedSourceCount bounds the memory of a sourceTable. The least recently used source is evicted.
	trackedSourceCount = 1 << 14
	// A source may have sourceFailureBurstCount failed authentications on all of its connections, and one more for each failureDelay.
	sourceFailureBurstCount = 10 * failureBurstCount
	// sourceExemption is how long a source is exempt after a valid token.
	sourceExemption = 24 * time.Hour
	// ipv6SourceBits is the prefix that one subscriber usually has.
	ipv6SourceBits = 64
)

// sourceTable counts the failed authentications of each network address, so that a caller cannot evade their limit by reconnecting.
// An address that has sent a valid token is exempt, because it may be that of a proxy or NAT. It is safe for concurrent use.
type sourceTable struct {
	mutex   sync.Mutex
	sources *simplelru.LRU[netip.Prefix, *source]
}

type source struct {
	failures    *rate.Limiter
	exemptUntil time.Time
}

// getSourceKey returns the zero Prefix for an address that is not of TCP.
func getSourceKey(address net.Addr) netip.Prefix {
	tcpAddress, _ := address.(*net.TCPAddr)
	host := tcpAddress.AddrPort().Addr().Unmap()
	key, _ := host.Prefix(min(host.BitLen(), ipv6SourceBits)) // It fails only for a length that host lacks.
	return key
}

// findOrAddSource needs the mutex.
func (t *sourceTable) findOrAddSource(key netip.Prefix) *source {
	if t.sources == nil {
		t.sources, _ = simplelru.NewLRU[netip.Prefix, *source](trackedSourceCount, nil) // It fails only for a size below 1.
	}
	found, exists := t.sources.Get(key)
	if !exists {
		found = &source{failures: rate.NewLimiter(rate.Every(failureDelay), sourceFailureBurstCount)}
		t.sources.Add(key, found)
	}
	return found
}

func (t *sourceTable) recordFailure(key netip.Prefix) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findOrAddSource(key).failures.Allow()
}

func (t *sourceTable) recordValidToken(key netip.Prefix) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findOrAddSource(key).exemptUntil = time.Now().Add(sourceExemption)
}

// isThrottled reports whether a source has used half of its burst of failures, and is not exempt.
func (t *sourceTable) isThrottled(key netip.Prefix) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.findOrAddSource(key)
	return time.Now().After(found.exemptUntil) && found.failures.Tokens() < sourceFailureBurstCount/2
}
