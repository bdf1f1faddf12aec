package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
)

const (
	// transferTimeout bounds the time for which a transfer stops a shard's writes. It grows with the
	// successor's latency, up to maxTransferTimeout: one that campaigns after the timeout deposes the leader and loses.
	transferTimeout    = 400 * time.Millisecond
	maxTransferTimeout = 4 * time.Second
	// rebalanceDelay is how long a node must have been eligible before it is given
	// leaderships back, so that a flapping node is not.
	rebalanceDelay = 2 * time.Second
	// rebalanceInterval separates one node's optional transfers.
	rebalanceInterval = 100 * time.Millisecond
)

// leadershipTransfer decides when a leader makes a follower campaign, and which.
type leadershipTransfer struct {
	group      *group
	leadership *leadership
	// target is zero unless a transfer is in progress.
	target    replicaID
	expiresAt time.Duration
	// committedAt is the first tick of the transfer at which the whole log was committed, or zero.
	committedAt time.Duration
	// targetRoundTrip includes a log write. It is from before the transfer, because a stall would raise it.
	// A node of another cell reports none, so it is at least half of the commit latency.
	targetRoundTrip time.Duration
	// leavingSince is the first tick at which the leader was not among the next voters, or zero.
	leavingSince time.Duration
	// failedTarget is passed over until failedAt is rebalanceDelay old.
	failedTarget replicaID
	failedAt     time.Duration
}

// tick moves the leadership away from a node that should not lead, and
// otherwise towards the front of the placement.
func (t *leadershipTransfer) tick() {
	g := t.group
	now := g.host.now
	if t.target != 0 {
		if now >= t.expiresAt || t.isTargetOverdue() {
			t.cancel()
		}
		return
	}
	if !g.mustTransferBeforeLeaving() {
		t.leavingSince = 0
	} else if t.leavingSince == 0 {
		t.leavingSince = now
	}
	var successor *follower
	var latency time.Duration
	if g.mustGiveUpLeadership() || t.leavingSince != 0 {
		successor = t.findRequiredSuccessor()
		latency = t.leadership.commitTimer.latency - tickInterval
	} else if successor = t.findPreferredSuccessor(); successor != nil {
		g.host.nextRebalanceAt = now + rebalanceInterval
	} else {
		successor = t.findSuccessorOnFasterHost()
	}
	if successor != nil {
		// The successor stores the last entries and then its vote. Each can wait for a write in progress.
		latency = max(latency, 2*g.host.comparison.GetPeerRoundTrip(successor.replica.GetNode()))
		t.targetRoundTrip = latency / 2
		t.target, t.expiresAt, t.committedAt = successor.replica, now+min(transferTimeout+2*latency, maxTransferTimeout), 0
		g.node.TransferLeader(uint64(successor.replica))
		g.hasInput = true
	}
}

// isTargetOverdue reports whether the target still lacks entries one log write after a quorum has stored them all.
// Raft has not asked such a target to campaign, so the transfer can end without the risk of a late election.
func (t *leadershipTransfer) isTargetOverdue() bool {
	g, target := t.group, t.leadership.findFollower(t.target)
	if target == nil || g.commit < g.log.last.Index {
		return false
	}
	t.committedAt = cmp.Or(t.committedAt, g.host.now)
	t.leadership.updateProgress()
	return target.match < g.log.last.Index && g.host.now-t.committedAt >= transferTimeout+t.targetRoundTrip
}

func (t *leadershipTransfer) cancel() {
	g := t.group
	g.node.TransferLeader(uint64(g.replica)) // A transfer to the leader itself cancels the one in progress.
	t.target, t.failedTarget, t.failedAt = 0, t.target, g.host.now
}

// canTakeOver reports whether a transfer to follower is possible, even if it is not eligible.
func (t *leadershipTransfer) canTakeOver(follower *follower) bool {
	return follower != nil && follower.isCaughtUp() && !t.group.host.stalls.IsSuspected(follower.replica.GetNode()) &&
		slices.Contains(t.group.data.Configuration.Voters, follower.replica) &&
		(follower.replica != t.failedTarget || t.group.host.now-t.failedAt >= rebalanceDelay)
}

func (t *leadershipTransfer) canSucceed(follower *follower) bool {
	return t.canTakeOver(follower) && follower.eligibleSince != 0
}

// findRequiredSuccessor returns the successor of a leader that is leaving or should not lead, or nil.
// A leader that blocks the shard's writes or its membership change accepts an ineligible one.
func (t *leadershipTransfer) findRequiredSuccessor() *follower {
	h, leavingSince := t.group.host, t.leavingSince
	if h.logWriter.isBehindQuorum || leavingSince != 0 && h.now-leavingSince >= rebalanceDelay {
		return cmp.Or(t.findSuccessor(t.canSucceed), t.findMostAdvancedVoter())
	}
	if leavingSince != 0 || t.group.hasLeadershipRestriction() {
		return t.findSuccessor(t.canSucceed)
	}
	// Only the log write is slow. A follower with an equally slow disk is eligible between its writes, but avoids leading.
	return t.findSuccessor(func(candidate *follower) bool {
		return t.canSucceed(candidate) && h.getPeerCondition(candidate.replica.GetNode()) < max(h.comparison.GetCondition(), health.Recovering)
	})
}

// findSuccessor returns the best follower for which isEligible holds, or nil.
func (t *leadershipTransfer) findSuccessor(isEligible func(*follower) bool) *follower {
	for _, node := range t.group.placement {
		if follower := t.leadership.findFollower(findReplica(t.group.data.Configuration.Voters, node)); isEligible(follower) {
			return follower
		}
	}
	if index := slices.IndexFunc(t.leadership.followers, isEligible); index >= 0 {
		return t.leadership.followers[index]
	}
	return nil
}

// findMostAdvancedVoter returns the follower with the longest stored log among those that can take over, or nil.
func (t *leadershipTransfer) findMostAdvancedVoter() (best *follower) {
	for _, candidate := range t.leadership.followers {
		if t.canTakeOver(candidate) && (best == nil || candidate.match > best.match) {
			best = candidate
		}
	}
	return best
}

// findPreferredSuccessor returns the follower that can take over without delay and has the
// best condition, if that is better than this node's. Among healthy nodes the placement decides.
func (t *leadershipTransfer) findPreferredSuccessor() (best *follower) {
	g := t.group
	now, own := g.host.now, g.host.getOwnCondition()
	// Until a change is settled, the successor's election may need a previous voter, whose disk may be slow.
	if now < g.host.nextRebalanceAt || !own.IsImpaired() && g.isChangingMembership() {
		return nil
	}
	// The next best has a condition below limit.
	limit := max(own, health.Recovering)
	for _, node := range g.placement {
		if node == g.host.config.Node {
			limit = min(limit, own)
			continue
		}
		follower, condition := t.leadership.findFollower(findReplica(g.data.Configuration.Voters, node)), g.host.getSuccessorCondition(node)
		if condition < limit && t.canSucceed(follower) && follower.match >= g.lag.recentCommit &&
			(own.IsImpaired() || now-follower.eligibleSince >= rebalanceDelay) {
			best, limit = follower, condition
		}
	}
	return best
}

// getSuccessorCondition adds the speed of node's host to its condition. A slower host counts as health.Recovering, so only an impaired node
// hands it a shard. A starved one counts as health.Slow, unless this node's round trips or time interval delay requests more.
func (h *Host) getSuccessorCondition(node topology.NodeID) health.Condition {
	switch condition := h.getPeerCondition(node); {
	case h.isPeerStarved(node) && !h.comparison.IsSlowerThan(node) && h.clock.IsAccurate():
		return max(condition, health.Slow)
	case h.comparison.RankPeerHost(node, h.now) <= health.HostSlower || h.comparison.WasPeerHostSlower(node, h.now):
		return max(condition, health.Recovering)
	default:
		return condition
	}
}

// findSuccessorOnFasterHost returns a healthy follower whose host withholds much less CPU time than this node's, or nil.
func (t *leadershipTransfer) findSuccessorOnFasterHost() *follower {
	g, h := t.group, t.group.host
	// A snapshot would start again at each successor, and might never end on hosts whose speeds alternate.
	isReceivingSnapshot := func(member *follower) bool { return member.catchUp.snapshot != nil }
	if !h.stalls.HasCellWork() || g.isChangingMembership() || slices.ContainsFunc(t.leadership.followers, isReceivingSnapshot) {
		return nil
	}
	return t.findSuccessor(func(candidate *follower) bool {
		if !t.canSucceed(candidate) {
			return false
		}
		node := candidate.replica.GetNode()
		return h.comparison.RankPeerHost(node, h.now) == health.HostPreferred && h.getPeerCondition(node) == health.Healthy && candidate.match >= g.lag.recentCommit
	})
}

// isRecovering reports whether a replica is being loaded or received, which
// takes the CPU and network capacity that leading another shard would need.
func (h *Host) isRecovering() bool {
	return slices.ContainsFunc(h.groups, func(group *group) bool {
		return group.data.machine == nil && group.data.failure == nil || group.incomingSnapshot != nil
	})
}

// isPossible reports whether a transfer is in progress
// or possible. A new leader does not yet know its followers.
func (t *leadershipTransfer) isPossible() bool {
	return t.target != 0 || t.group.host.now-t.leadership.startedAt < leaderTimeout || t.findSuccessor(t.canSucceed) != nil
}
