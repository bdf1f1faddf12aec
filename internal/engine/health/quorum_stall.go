package health

import "time"

// minQuorumStall is the wait from which a node's scheduler takes a queue for overloaded.
const minQuorumStall = 100 * time.Millisecond

// observeQuorum notes a stall of this node, whose cycle has lateness, or of a peer, while every commit needs both.
func (d *StallDetector) observeQuorum(lateness time.Duration) {
	for index := range d.peers {
		peer := &d.peers[index]
		if duration := d.now - peer.heardAt; (peer.isSuspected || lateness >= minQuorumStall) && duration < MaxNeededPeerSilence && d.IsPeerNeeded(peer.node) {
			// A cell that has the headroom to run without one node serves the backlog in less than half of the stall's length.
			d.backlogEndsAt = max(d.backlogEndsAt, d.now+minQuorumStall+duration/2)
		}
	}
}

// HasStallBacklog reports whether requests wait for a stall that no election could hide, or behind its backlog. Their waits are then no sign of an overload.
func (d *StallDetector) HasStallBacklog() bool { return d.now < d.backlogEndsAt }
