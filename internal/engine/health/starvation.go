package health

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// A host that withholds CPU time delays a node in slices of milliseconds. Those multiply its p99 long before they show
// in a mean round trip, and a path cannot say which of its ends has them. So each node measures its own withheld share of the
// time, which does not depend on what it leads. The shares only place leaders, and are no Condition (journal/slow-nodes.md).
const (
	withheldTimeConstant = 500 * time.Millisecond
	// A peer counts with at least its average over usualWithheldTimeConstant, so that a gap between its pauses attracts no shard.
	usualWithheldTimeConstant = 3 * time.Second
	// A host is slower than another from slowerHostFactor times that one's share plus slowerHostMargin.
	slowerHostFactor = 1.5
	slowerHostMargin = 0.1
	// starvedHostMargin replaces it where the move is a risk: it may saturate the faster node, or that has lately had a long episode itself.
	starvedHostMargin = 0.25
	// A slower peer gets no shard back for minHostBackoff, plus hostBackoffFactor times the length of its episodes, because those recur.
	minHostBackoff, maxHostBackoff = 10 * time.Second, 2 * time.Minute
	hostBackoffFactor              = 5

	// MinWithheldLateness exceeds a timer's resolution, and most waits for another goroutine.
	MinWithheldLateness = 3 * time.Millisecond
	// maxWithheldLateness keeps one pause below slowerHostMargin. The StallDetector covers a long one.
	maxWithheldLateness = 30 * time.Millisecond
)

// WithheldTimeMeter has what only the event loop's driver knows about the time in which the process is ready to run and cannot.
type WithheldTimeMeter struct {
	// StealShare is what the hypervisor reports. It also covers the threads that set no timer.
	StealShare float64
	// SleepDuration is the time for which the event loop has waited since its previous cycle.
	SleepDuration time.Duration
	// BusyDuration is the process's CPU time per processor in that wait. It may be zero if the wait ended less than MinWithheldLateness late.
	BusyDuration time.Duration
}

// starvation has moving averages of this node's withheld share, as of the monotonic time sampledAt.
type starvation struct {
	// latenessShare also shows the causes that are no steal time, such as a CPU quota or another process.
	stealShare, latenessShare float64
	sampledAt                 time.Duration
}

// peerStarvation has a peer's latest GetWithheldShare, and its average. reportedAt is zero for a peer that reports none.
type peerStarvation struct {
	latestShare, usualShare float64
	reportedAt              time.Duration
	// slowerUntil is the end of the peer's backoff.
	slowerUntil time.Duration
}

// SampleWithheldTime takes a cycle at the monotonic time now that was due lateness ago. The samples must
// be due at the same rate on every node, or one with fewer timers would miss more of its pauses.
func (c *Comparison) SampleWithheldTime(meter WithheldTimeMeter, lateness, now time.Duration) {
	s := &c.starvation
	weight := float64(min(now-s.sampledAt, windowDuration)) / float64(withheldTimeConstant)
	s.stealShare += weight * (meter.StealShare - s.stealShare)
	s.latenessShare, s.sampledAt = s.latenessShare*(1-weight), now
	// A long cycle is the node's own load, which would move with its shards. So is a wait for processors that run its other goroutines.
	if lateness = min(min(lateness, meter.SleepDuration)-meter.BusyDuration, maxWithheldLateness); lateness >= MinWithheldLateness {
		s.latenessShare += float64(lateness) / float64(withheldTimeConstant)
	}
}

// GetWithheldShare returns the share of about the last half second, from 0 to 1, in which the node was ready to run and could not.
func (c *Comparison) GetWithheldShare() float64 {
	return min(max(c.starvation.stealShare, c.starvation.latenessShare), 1)
}

// ReceiveWithheldShare records the GetWithheldShare of a peer.
func (c *Comparison) ReceiveWithheldShare(from topology.NodeID, share float64, now time.Duration) {
	if found := c.findPath(from); found != nil {
		s := &found.starvation
		s.usualShare += float64(min(now-s.reportedAt, usualWithheldTimeConstant)) / float64(usualWithheldTimeConstant) * (share - s.usualShare)
		if isHostSlower(share, c.GetWithheldShare(), slowerHostMargin) {
			s.slowerUntil = min(max(s.slowerUntil+(1+hostBackoffFactor)*min(now-s.reportedAt, windowDuration), now+minHostBackoff), now+maxHostBackoff)
		}
		s.latestShare, s.reportedAt = share, now
	}
}

// HostRank compares a peer's host with this node's. Each rank implies those between it and HostEqual.
type HostRank int8

// The ranks, from the slowest host to the fastest.
const (
	// HostStarved would lead worse than this node does even under a high load.
	HostStarved HostRank = iota - 2
	// HostSlower needs only half of the margin of HostFaster, so that it holds at one node whenever that does at the other.
	HostSlower
	// HostEqual includes a peer without a current report.
	HostEqual
	// HostFaster withholds so much less CPU time that it should win an election.
	HostFaster
	// HostPreferred should also take over this node's shards. A host whose last episode was long and recent needs starvedHostMargin for that.
	HostPreferred
)

// RankPeerHost compares the CPU time that node's host withholds with what this node's does.
func (c *Comparison) RankPeerHost(node topology.NodeID, now time.Duration) HostRank {
	found := c.findPath(node)
	if found == nil || found.starvation.reportedAt == 0 || now-found.starvation.reportedAt >= reportTimeout {
		return HostEqual
	}
	peer := &found.starvation
	switch share, ownShare := max(peer.latestShare, peer.usualShare), c.GetWithheldShare(); {
	case isHostSlower(share, ownShare, starvedHostMargin):
		return HostStarved
	case isHostSlower(share, ownShare, slowerHostMargin/2):
		return HostSlower
	case !isHostSlower(ownShare, share, slowerHostMargin):
		return HostEqual
	case peer.slowerUntil-now < 3*minHostBackoff || isHostSlower(ownShare, share, starvedHostMargin):
		return HostPreferred
	default:
		return HostFaster
	}
}

// WasPeerHostSlower reports whether node should get no shard back yet, whatever its present rank.
func (c *Comparison) WasPeerHostSlower(node topology.NodeID, now time.Duration) bool {
	found := c.findPath(node)
	return found != nil && now < found.starvation.slowerUntil
}

func isHostSlower(share, otherShare, margin float64) bool {
	return share >= slowerHostFactor*otherShare+margin
}

func (c *Comparison) isStarved(now time.Duration) bool {
	return slices.ContainsFunc(c.paths, func(p path) bool { return c.RankPeerHost(p.node, now) >= HostFaster })
}
