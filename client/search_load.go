package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// searchLatencySampleCount is the number of messages that the moving average spans.
	searchLatencySampleCount = 8
	// A node counts as slower than another from slowLatencyFactor times its latency plus latencyTolerance, which covers waits for rounds and tokens.
	slowLatencyFactor = 1.5
	latencyTolerance  = 10 * time.Millisecond
	// minRetainedShare of a slow node's searches still go to it, and show when it has recovered.
	minRetainedShare = 1.0 / 16
	// A search that the node answers itself earns one credit, up to maxRelayCredit, and a relayed one costs relayCost.
	maxRelayCredit, relayCost = 32, 4
	// searchProbeInterval is the longest that an unanswered probe keeps the next search from its node.
	searchProbeInterval = 250 * time.Millisecond
)

// searchMeter describes a node's responses to searches, which come on two of its streams. Concurrent updates may lose some.
type searchMeter struct {
	// latency is a moving average of the lowest in each message.
	latency     atomic.Int64
	relayCredit atomic.Int32
	// unusableUntil follows a verdict, or a query that the node has failed. Unlike the other
	// causes of a suspicion, these make even a relay the better choice. Times are on the client's clock.
	unusableUntil atomic.Int64
	// overloadedUntil follows a search that the node has refused.
	overloadedUntil atomic.Int64
	// nextProbeAt is positive while the node gets one search at a time, until it has relayCost of credit.
	// Otherwise a node that is loading or catching up would get its whole share for a round trip after each suspicion.
	nextProbeAt atomic.Int64
}

// observeLatency limits the sample, so that one search that has waited for its token diverts no others.
func (m *searchMeter) observeLatency(sample time.Duration) {
	current := m.latency.Load()
	m.latency.Store(current + (min(int64(sample), 2*(current+int64(latencyTolerance)))-current)/searchLatencySampleCount)
}

// shouldDivertTo reports whether a search should go to the node of other instead. The probability grows with the ratio
// of their latencies. A threshold would make all clients move all searches at once.
func (m *searchMeter) shouldDivertTo(other *searchMeter) bool {
	latency, limit := float64(m.latency.Load()), slowLatencyFactor*float64(other.latency.Load())+float64(latencyTolerance)
	return latency > limit && rand.Float64() >= max(minRetainedShare, limit*limit/(latency*latency))
}

// startProbing lets the first probe start at startAt, or after a local answer.
func (m *searchMeter) startProbing(startAt time.Duration) {
	m.relayCredit.Store(0)
	m.nextProbeAt.Store(int64(max(startAt, 1)))
}

func (m *searchMeter) isProbing() bool { return m.nextProbeAt.Load() != 0 }

func (m *searchMeter) countLocalAnswer() {
	if credit := m.relayCredit.Load(); credit < maxRelayCredit {
		m.relayCredit.Store(credit + 1)
	}
	if !m.isProbing() {
		return
	}
	if m.nextProbeAt.Store(1); m.relayCredit.Load() >= relayCost {
		m.nextProbeAt.Store(0)
	}
}

// isProbeOutstanding reports whether the node should get no search now.
func (n *node) isProbeOutstanding() bool {
	nextProbeAt := n.searches.nextProbeAt.Load()
	return nextProbeAt > 1 && int64(n.client.getTime()) < nextProbeAt
}

// recordSearch notes that the node is about to get a search.
func (n *node) recordSearch() {
	if nextProbeAt := n.searches.nextProbeAt.Load(); nextProbeAt != 0 {
		n.searches.nextProbeAt.CompareAndSwap(nextProbeAt, int64(n.client.getTime()+searchProbeInterval))
	}
}

// countRelay reports whether the node relays over a fifth of its searches. One that relays only those with the newest tokens keeps the others.
func (m *searchMeter) countRelay(now time.Duration) (isExcessive bool) {
	if isExcessive = m.relayCredit.Add(-relayCost) < 0; isExcessive {
		m.startProbing(now + suspicionDuration)
	}
	return isExcessive
}

// observeRelay suspects a node that has relayed call, unless that says nothing about its index.
func (s *stream) observeRelay(call *Call, now time.Duration) {
	table, search := s.client.routes.Load(), call.search
	if search == nil || table.hasIndexFor(s.node, search) && s.node.searches.countRelay(now) {
		table.suspectNode(s.node, call, now)
	}
	s.client.requestRefresh() // A finalization changes the index nodes, but not the topology's version.
}
