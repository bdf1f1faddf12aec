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
)

// searchMeter describes a node's responses to the searches on one stream. Only the stream's receiver updates it.
type searchMeter struct {
	// latency is a moving average of the lowest in each message.
	latency     atomic.Int64
	relayCredit int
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

func (m *searchMeter) countLocalAnswer() { m.relayCredit = min(m.relayCredit+1, maxRelayCredit) }

// countRelay reports whether the node relays over a fifth of its searches. One that relays only those with the newest tokens keeps the others.
func (m *searchMeter) countRelay() (isExcessive bool) {
	isExcessive = m.relayCredit < relayCost
	m.relayCredit = max(m.relayCredit-relayCost, 0)
	return isExcessive
}

// observeRelay suspects a node that has relayed call, unless that says nothing about its index.
func (s *stream) observeRelay(call *Call, now time.Duration) {
	table, search := s.client.routes.Load(), call.Read.GetSearchListings()
	if search == nil || table.hasIndexFor(s.node, search) && s.searches.countRelay() {
		table.suspectNode(s.node, call, now)
	}
	s.client.requestRefresh() // A finalization changes the index nodes, but not the topology's version.
}
