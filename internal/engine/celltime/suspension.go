package celltime

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// A suspension of the machine stops its monotonic clock, so the previous interval is late by its length.
// A majority of other clocks contradicts that interval, but a bare majority that includes this node's does not.

// jumpLifetime outlasts the samples of a peer that has stopped during the suspension.
const jumpLifetime = 5 * sampleLifetime

// ForgetPeer follows a restart of node, whose steady clock does not continue that of its previous process.
func (c *Clock) ForgetPeer(node topology.NodeID) {
	if peer := c.findPeer(node); peer != nil {
		peer.lastSample = unbounded
	}
}

// SetPeersReportSteps sets whether every peer reports the step that it holds. Otherwise
// a jump of a peer's clock may be a step that it has followed, and shows no suspension.
func (c *Clock) SetPeersReportSteps(areReported bool) { c.areStepsReported = areReported }

// checkPeerJump notes a jump of peer's steady clock to reading. That clock holds its steps,
// so unless the peer has reported one, this node's monotonic clock may have stopped.
func (c *Clock) checkPeerJump(peer *peerClock, reading hlc.Timestamp) {
	jump := reading.Sub(peer.lastSample.advance(peer.sampledAt, c.monotonic).latest)
	isReportedStep := c.monotonic < peer.heldStepExpiresAt && jump <= peer.heldStep+hlc.MaxFollowedStep
	if c.areStepsReported && jump > hlc.MaxFollowedStep && !isReportedStep {
		peer.jumpExpiresAt = c.monotonic + jumpLifetime
	}
}

// checkSuspension raises the upper bound to a peer's clock that has jumped. Until a later sample, it also takes
// ownStep, the last change of the held step, as a possible suspension.
func (c *Clock) checkSuspension(ownStep time.Duration) {
	heardCount, jumpedTo := 1, MinTime
	for _, peer := range c.peers {
		if peer.bounds != unbounded {
			if heardCount++; c.monotonic < peer.jumpExpiresAt {
				jumpedTo = max(jumpedTo, peer.bounds.earliest)
			}
		}
	}
	if len(c.peers) == 0 || heardCount > len(c.lowerBounds)/2+1 {
		return
	}
	if ownStep > hlc.MaxFollowedStep {
		c.suspectedSuspension, c.suspectedAt = c.suspectedSuspension+ownStep, c.monotonic
	}
	if jumpedTo > c.bounds.latest {
		c.bounds.latest = jumpedTo.Add(MaxAccurateWidth)
		c.startDispute()
	}
}

// getLatest returns the upper bound, including a suspected suspension.
func (c *Clock) getLatest() hlc.Timestamp {
	return min(c.bounds.latest.Add(c.suspectedSuspension), MaxTime)
}
