package client

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// A node that is short of CPU answers late, but too often to get a verdict. So a search that another
// copy of the index would have answered by now is sent there too. journal/search-routing.md has the measurements.
const (
	// minSearchHedgeDelay is added to slowLatencyFactor times the latency of the other copy.
	minSearchHedgeDelay = 2 * latencyTolerance
	// hedgeTokensPerSearch bounds the load that hedges add.
	hedgeTokensPerSearch = 0.2
	// searchRefusalDuration is how long after a refusal a node gets no hedges, and none of the searches that others refuse.
	searchRefusalDuration = 250 * time.Millisecond
)

// mayHedge reports whether the latest attempt of call is one that a hedge may follow.
func (call *Call) mayHedge() bool {
	return call.class == classSearch && call.AttemptCount == 1 && call.Node == 0 && call.MaxAttemptCount <= 0 && !call.setsBulk && !call.isBulk
}

// getAttemptDeadline returns the timeout of the latest attempt of call.
func (call *Call) getAttemptDeadline() time.Duration {
	return min(call.attemptStart+call.attemptTimeout, call.deadline)
}

// getFirstCheckTime returns when the watchdog first looks at the latest attempt of call.
func (call *Call) getFirstCheckTime() time.Duration {
	if call.mayHedge() {
		return min(call.attemptStart+minSearchHedgeDelay, call.getAttemptDeadline())
	}
	return call.getAttemptDeadline()
}

// getSearchHedgeDelay returns the age from which the node's searches are hedged. It fails if no other index node can take them.
func (n *node) getSearchHedgeDelay() (delay time.Duration, exists bool) {
	for _, other := range n.client.routes.Load().searchNodes {
		meter := &other.searches
		if other == n || other.getStream(laneDerivedRead) == nil || other.isBefore(&meter.unusableUntil) || other.isBefore(&meter.overloadedUntil) || meter.isProbing() {
			continue
		}
		if candidate := time.Duration(slowLatencyFactor*float64(meter.latency.Load())) + minSearchHedgeDelay; !exists || candidate < delay {
			delay, exists = candidate, true
		}
	}
	return delay, exists
}

// newAttemptRenewer returns renewAttempt for one check of the stream's attempts, but hedges the searches that have yet to time out.
func (s *stream) newAttemptRenewer(now time.Duration) func(*attemptSlot) bool {
	delay, hasAlternative := s.node.getSearchHedgeDelay()
	return func(slot *attemptSlot) bool {
		switch call := slot.call; {
		case !call.mayHedge() || now >= call.getAttemptDeadline() || s.client.isAbandoned(call):
			return s.client.renewAttempt(slot, now)
		case !hasAlternative || s.isDispatching.Load() || now < call.attemptStart+delay:
			slot.deadline = min(now+watchdogInterval/2, call.getAttemptDeadline())
		case s.client.searchHedgeBudget.take(now):
			slot.supersede()
			slot.hedge.searchStream, slot.hedge.searchStart = s, call.attemptStart
		default:
			slot.deadline = call.getAttemptDeadline()
		}
		return true
	}
}

// redirectRefusedSearch reports whether it has sent a search that the stream's node has refused as overloaded to another copy.
// That repeats no work, so it needs neither a delay nor a budget.
func (s *stream) redirectRefusedSearch(call *Call, now time.Duration) bool {
	s.node.searches.overloadedUntil.Store(int64(now + searchRefusalDuration))
	if _, hasAlternative := s.node.getSearchHedgeDelay(); !hasAlternative || !call.mayHedge() {
		return false
	}
	if onAttempt := s.client.options.OnAttempt; onAttempt != nil {
		onAttempt(call, Attempt{call.AttemptCount, s.node.id, sunreachv1.Outcome_OUTCOME_REFUSED, codeOverloaded, now - call.attemptStart})
	}
	call.avoidedNode = s.node
	s.client.scheduleAttempt(call, now, 0)
	return true
}
