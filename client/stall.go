package client

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// longStallDuration is the age of a verdict at which watches and event streams leave the node.
	// They are many and costly to move, and the node's successors have a burst of work before that.
	longStallDuration = 100 * time.Millisecond
	// catchUpDuration keeps searches from a node that has just resumed, until it can say that it is impaired.
	catchUpDuration = 300 * time.Millisecond
)

// applyVerdicts follows the stalled_node_ids of one of the stream's messages.
func (s *stream) applyVerdicts(table *routeTable, ids []uint32) {
	previous := s.listStalledNodeIDs()
	if len(ids) == 0 && len(previous) == 0 {
		return
	}
	s.stalledNodeIDs.Store(&ids)
	now := s.client.getTime()
	for _, id := range slices.Concat(previous, ids) {
		stalled := table.nodes[id]
		switch {
		case stalled == nil:
		case !slices.Contains(ids, id):
			stalled.suspectedUntil.Store(int64(now + catchUpDuration))
			stalled.searches.unusableUntil.Store(0)
		default:
			stalled.suspectedUntil.Store(int64(now + suspicionDuration))
			if stalled.searches.unusableUntil.Store(int64(now + suspicionDuration)); !slices.Contains(previous, id) {
				s.leaveStalledNode(table, stalled)
			}
		}
	}
}

func (s *stream) listStalledNodeIDs() []uint32 {
	if ids := s.stalledNodeIDs.Load(); ids != nil {
		return *ids
	}
	return nil
}

// leaveStalledNode follows a verdict that is new on this stream. Each stream brings the same one.
func (s *stream) leaveStalledNode(table *routeTable, stalled *node) {
	for index := range table.leaders {
		table.leaders[index].CompareAndSwap(stalled, nil)
	}
	stalled.moveAttempts(func(call *Call) bool { return call.watch.wait == 0 })
	s.client.startTimer(longStallDuration, func() {
		if slices.Contains(s.listStalledNodeIDs(), stalled.id) {
			stalled.moveAttempts(func(*Call) bool { return true })
			close(*stalled.longStallSignal.Swap(new(make(chan struct{}))))
		}
	})
}

// moveAttempts repeats the node's outstanding attempts on other nodes, for the calls that match. Their late responses still count.
func (n *node) moveAttempts(matches func(*Call) bool) {
	for class := range laneCount {
		current, other := n.links[class].stream.Load(), n.client.routes.Load().findStream(class, 0, n)
		if current == nil || other == nil || other == current {
			continue
		}
		current.failAttempts(math.MaxInt64, func(slot *attemptSlot) bool {
			// A call without a further attempt can only gain from waiting.
			if call := slot.call; call.hasAttemptsLeft() && matches(call) {
				slot.supersede()
			}
			return true
		}, fmt.Sprintf("the cell of %s has declared it stalled", n.address))
	}
}
